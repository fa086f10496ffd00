//! The types of expressions, with PostgreSQL's names and OIDs, and the conversions between them.
//!
//! A table stores only a few of these. The rest exist because drivers choose a parameter's type
//! themselves: psycopg sends a small integer as `smallint`, and JDBC a string as `varchar`.

use std::fmt;

/// The type of an expression.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(crate) enum Type {
    /// A quoted literal, NULL or parameter whose type will be inferred from its context.
    Unknown,
    Bool,
    Int2,
    Int4,
    Int8,
    Numeric,
    Float4,
    Float8,
    Varchar,
    Text,
    Date,
    Timestamp,
    Timestamptz,
    Interval,
    Json,
    Jsonb,
    Void,
    Array(&'static Type),
}

/// The arguments in parentheses after a type's name: PostgreSQL's `typmod`.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub(crate) enum TypeModifier {
    #[default]
    None,
    Digits {
        precision: u16,
        scale: u16,
    },
    Length(u32),
}

/// The contexts in which a conversion is allowed, as in `pg_cast.castcontext`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum CoercionContext {
    /// Anywhere.
    Implicit,
    /// When the value is stored in a column.
    Assignment,
    /// Only by a cast.
    Explicit,
}

/// Each type with its OID, its array type's OID, its size, its catalogue name and its SQL name.
static CATALOGUE: [(Type, u32, u32, i16, &str, &str); 17] = [
    (Type::Unknown, 705, 0, -2, "unknown", "unknown"),
    (Type::Bool, 16, 1000, 1, "bool", "boolean"),
    (Type::Int2, 21, 1005, 2, "int2", "smallint"),
    (Type::Int4, 23, 1007, 4, "int4", "integer"),
    (Type::Int8, 20, 1016, 8, "int8", "bigint"),
    (Type::Numeric, 1700, 1231, -1, "numeric", "numeric"),
    (Type::Float4, 700, 1021, 4, "float4", "real"),
    (Type::Float8, 701, 1022, 8, "float8", "double precision"),
    (Type::Varchar, 1043, 1015, -1, "varchar", "character varying"),
    (Type::Text, 25, 1009, -1, "text", "text"),
    (Type::Date, 1082, 1182, 4, "date", "date"),
    (Type::Timestamp, 1114, 1115, 8, "timestamp", "timestamp without time zone"),
    (Type::Timestamptz, 1184, 1185, 8, "timestamptz", "timestamp with time zone"),
    (Type::Interval, 1186, 1187, 16, "interval", "interval"),
    (Type::Json, 114, 199, -1, "json", "json"),
    (Type::Jsonb, 3802, 3807, -1, "jsonb", "jsonb"),
    (Type::Void, 2278, 0, 4, "void", "void"),
];

/// Within a family, each type converts implicitly to those after it.
const FAMILIES: [&[Type]; 3] = [
    &[Type::Int2, Type::Int4, Type::Int8, Type::Numeric, Type::Float4, Type::Float8],
    &[Type::Varchar, Type::Text],
    &[Type::Date, Type::Timestamp, Type::Timestamptz],
];

impl Type {
    pub const TEXT_ARRAY: Type = Type::Array(&Type::Text);

    pub fn from_oid(oid: u32) -> Option<Type> {
        if oid == 0 {
            return Some(Type::Unknown);
        }
        let (kind, scalar, ..) = CATALOGUE.iter().find(|row| row.1 == oid || row.2 == oid)?;
        Some(if *scalar == oid { *kind } else { Type::Array(kind) })
    }

    pub fn from_catalogue_name(name: &str) -> Option<Type> {
        CATALOGUE.iter().find(|row| row.4 == name && row.2 != 0).map(|row| row.0)
    }

    /// The catalogue's row for this type, or for its elements.
    fn entry(self) -> &'static (Type, u32, u32, i16, &'static str, &'static str) {
        let scalar = self.element().unwrap_or(self);
        CATALOGUE.iter().find(|row| row.0 == scalar).unwrap_or(&CATALOGUE[0])
    }

    pub fn oid(self) -> u32 {
        if self.element().is_some() { self.entry().2 } else { self.entry().1 }
    }

    /// The size of a value, or a negative number if it varies.
    pub fn size_bytes(self) -> i16 {
        if self.element().is_some() { -1 } else { self.entry().3 }
    }

    /// The name in PostgreSQL's catalogue, which is also the default name of a cast's result
    /// column.
    pub fn catalogue_name(self) -> &'static str {
        self.entry().4
    }

    pub fn element(self) -> Option<Type> {
        if let Type::Array(element) = self { Some(*element) } else { None }
    }

    /// The array of this type, if there is one. Arrays have one dimension.
    pub fn array(self) -> Option<Type> {
        let (kind, _, array, ..) = self.entry();
        (self.element().is_none() && *array != 0).then_some(Type::Array(kind))
    }

    pub fn is_integer(self) -> bool {
        matches!(self, Type::Int2 | Type::Int4 | Type::Int8)
    }

    pub fn is_float(self) -> bool {
        matches!(self, Type::Float4 | Type::Float8)
    }

    pub fn is_number(self) -> bool {
        FAMILIES[0].contains(&self)
    }

    pub fn is_string(self) -> bool {
        FAMILIES[1].contains(&self)
    }

    pub fn is_time(self) -> bool {
        FAMILIES[2].contains(&self)
    }

    /// Whether values can be compared, sorted and grouped.
    pub fn is_ordered(self) -> bool {
        !matches!(self.element().unwrap_or(self), Type::Json | Type::Jsonb | Type::Void)
    }

    /// The least explicit context in which this type converts to `target`, or `None` if it never
    /// does.
    pub fn coercion_to(self, target: Type) -> Option<CoercionContext> {
        let rank = |family: &[Type], kind| family.iter().position(|member| *member == kind);
        let widens = FAMILIES.iter().find_map(|f| Some(rank(f, self)? < rank(f, target)?));
        match (self, target) {
            _ if self == target || self == Type::Unknown => Some(CoercionContext::Implicit),
            (Type::Text, Type::Varchar) => Some(CoercionContext::Implicit),
            _ if widens == Some(true) => Some(CoercionContext::Implicit),
            _ if widens == Some(false) => Some(CoercionContext::Assignment),
            (Type::Array(from), Type::Array(to)) => from.coercion_to(*to),
            (Type::Json, Type::Jsonb) | (Type::Jsonb, Type::Json) => {
                Some(CoercionContext::Assignment)
            }
            (_, Type::Text | Type::Varchar) => Some(CoercionContext::Assignment),
            (Type::Text | Type::Varchar, _) => Some(CoercionContext::Explicit),
            (Type::Int4, Type::Bool) | (Type::Bool, Type::Int4) => Some(CoercionContext::Explicit),
            (Type::Jsonb, _) if target.is_number() || target == Type::Bool => {
                Some(CoercionContext::Explicit)
            }
            _ => None,
        }
    }

    pub fn widens_to(self, target: Type) -> bool {
        self.coercion_to(target) == Some(CoercionContext::Implicit)
    }

    /// The type that both convert to implicitly.
    pub fn common(self, other: Type) -> Option<Type> {
        match (self, other) {
            _ if other.widens_to(self) => Some(self),
            _ if self.widens_to(other) => Some(other),
            _ => None,
        }
    }
}

impl fmt::Display for Type {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}{}", self.entry().5, if self.element().is_some() { "[]" } else { "" })
    }
}

impl TypeModifier {
    /// The modifier as it is encoded in a RowDescription message.
    pub fn encode(self) -> i32 {
        match self {
            TypeModifier::None => -1,
            TypeModifier::Digits { precision, scale } => {
                (i32::from(precision) << 16 | i32::from(scale)) + 4
            }
            TypeModifier::Length(chars) => chars as i32 + 4,
        }
    }
}
