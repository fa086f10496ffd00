//! The columns and keys of the table: every type that can be indexed, with awkward values.

use rand::RngExt;
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use serde_json::{Value, json};

use super::values::{Kind, Literal, quoted};

/// The types that the columns need.
pub const TYPES: &str = "CREATE DOMAIN cents AS numeric(9,2); CREATE EXTENSION citext;
    CREATE TYPE size AS ENUM ('small', 'medium', 'Large', '')";

pub struct Column {
    /// The field's name. With a dot, it is a member of a `jsonb` column.
    pub name: &'static str,
    /// The function that gives a value as the field holds it, if one is needed.
    pub function: &'static str,
    /// The SQL type of one value.
    pub sql_type: &'static str,
    /// The field's mapping.
    pub mapping: &'static str,
    pub kind: Kind,
    pub is_array: bool,
    /// What rows hold, in a form that both SQL and a request can read.
    pub values: &'static [&'static str],
    /// Intervals for histograms. Those that are fine enough would give too many buckets unless
    /// `min_doc_count` is 1.
    pub intervals: &'static [&'static str],
    /// Whether the values lie so close together that a histogram can list its empty buckets.
    pub is_narrow: bool,
}

/// A primary key, made from the row's number `n`.
pub struct Key {
    /// The definitions of its columns, and its constraint.
    pub definition: &'static str,
    pub columns: &'static str,
    /// The values of those columns, with `{n}` for the row's number.
    pub values: &'static str,
    /// What `_id` is.
    pub id: &'static str,
    pub order: &'static str,
}

pub const KEYS: &[Key] = &[
    Key {
        definition: "id bigint PRIMARY KEY",
        columns: "id",
        values: "({n} - 40) * 9007199254740993",
        id: "id::text",
        order: "id",
    },
    Key {
        definition: "id text PRIMARY KEY",
        columns: "id",
        values: "(ARRAY['a', 'B', 'é', '', '-'])[{n} % 5 + 1] || {n}",
        id: "id",
        order: "id COLLATE \"C\"",
    },
    Key {
        definition: "id uuid PRIMARY KEY",
        columns: "id",
        values: "md5('{n}')::uuid",
        id: "id::text",
        order: "id",
    },
    Key {
        definition: "id smallint PRIMARY KEY",
        columns: "id",
        values: "({n} - 60) * 500",
        id: "id::text",
        order: "id",
    },
    Key {
        definition: "id integer, region text, since date, PRIMARY KEY (region, since, id)",
        columns: "region, since, id",
        values: "(ARRAY['a', 'a b', 'B', '\"', ''])[{n} % 5 + 1], '1969-12-31'::date + {n} % 3, ({n} - 60) * 129",
        id: "array_to_json(ARRAY[region, since::text, id::text])::text",
        order: "region COLLATE \"C\", since, id",
    },
];

const WORDS: &[&str] = &[
    "",
    " ",
    "a",
    "A",
    "a ",
    "ab",
    "abc",
    "b",
    "B",
    "Z",
    "z",
    "e",
    "é",
    "e\u{301}",
    "É",
    "ß",
    "ss",
    "10",
    "9",
    "-1",
    "true",
    "null",
    "it's",
    "\"",
    "\\",
    "%",
    "_",
    "a\nb",
    "\u{7f}",
    "\u{ff5e}",
    "\u{ffff}",
    "😀",
    "\u{10ffff}",
    "東京",
];

const INSTANTS: &[&str] = &[
    "1969-12-31T23:59:59.999999Z",
    "1970-01-01T00:00:00.000000Z",
    "1970-01-01T00:00:00.000500Z",
    "1900-03-01T00:00:00.000000Z",
    "1582-10-10T12:00:00.000000Z",
    "0001-01-01T00:00:00.000000Z",
    "9999-12-31T23:59:59.999999Z",
    "2038-01-19T03:14:08.000000Z",
    "2000-02-29T23:59:59.999000+14:00",
    "2024-05-15T10:30:00.123456Z",
    "2024-05-15T10:30:00.123457Z",
];

/// These lie around changes of the clocks, and around the ends of weeks, months and a year.
const RECENT_INSTANTS: &[&str] = &[
    "2023-12-31T23:59:59.999999Z",
    "2024-01-01T00:00:00.000000Z",
    "2024-01-01T04:59:59.999999Z",
    "2024-02-29T12:00:00.000000Z",
    "2024-03-10T06:59:59.999999Z",
    "2024-03-10T07:00:00.000000Z",
    "2024-03-31T00:59:59.000000Z",
    "2024-03-31T22:00:00.000000Z",
    "2024-06-30T18:30:00.000000Z",
    "2024-10-27T00:30:00.000000Z",
    "2024-10-27T01:30:00.000000Z",
    "2024-11-03T05:30:00.000000Z",
    "2024-11-03T06:30:00.000000Z",
    "2024-12-30T00:00:00.000000Z",
];

const KEYWORD: Column = Column {
    name: "word",
    function: "",
    sql_type: "text",
    mapping: r#"{"type": "keyword"}"#,
    kind: Kind::Keyword,
    is_array: false,
    values: WORDS,
    intervals: &[],
    is_narrow: false,
};

/// With any other mapping, a range or a sort of an enum or an address is refused.
const ORDERED_AS_TEXT: &str = r#"{"type": "keyword", "collation": "C"}"#;

const INTEGER: Column = Column {
    name: "stock",
    sql_type: "integer",
    mapping: r#"{"type": "integer"}"#,
    kind: Kind::Exact,
    values: &["-7", "-3", "-1", "0", "1", "2", "3", "5", "6", "7", "10", "21"],
    intervals: &["1", "2", "7", "0.1", "0.3", "2.5"],
    is_narrow: true,
    ..KEYWORD
};

const DECIMAL: Column = Column {
    name: "rating",
    sql_type: "numeric(2,1)",
    mapping: r#"{"type": "scaled_float", "scaling_factor": 10}"#,
    values: &["-4.1", "-0.3", "0", "0.1", "0.3", "0.6", "0.7", "1.2", "2.9", "4.1", "4.6", "4.8"],
    intervals: &["0.1", "0.2", "0.3", "0.05", "0.25", "1", "1.1"],
    ..INTEGER
};

const DOUBLE: Column = Column {
    name: "weight",
    sql_type: "float8",
    mapping: r#"{"type": "double"}"#,
    kind: Kind::Double,
    values: &["-2.5", "-0.0", "0", "0.1", "0.3", "0.30000000000000004", "1", "4.1", "4.6", "9.99"],
    intervals: &["0.1", "0.5", "3"],
    ..INTEGER
};

const INSTANT: Column = Column {
    name: "sold_at",
    sql_type: "timestamptz",
    mapping: r#"{"type": "date"}"#,
    kind: Kind::Date,
    values: RECENT_INSTANTS,
    ..KEYWORD
};

const BOOLEAN: Column = Column {
    name: "flag",
    sql_type: "boolean",
    mapping: r#"{"type": "boolean"}"#,
    kind: Kind::Boolean,
    values: &["true", "false"],
    ..KEYWORD
};

const UUID: Column = Column {
    name: "owner",
    sql_type: "uuid",
    values: &[
        "00000000-0000-0000-0000-000000000000",
        "00000000-0000-4000-8000-00000000000a",
        "7fffffff-0000-4000-8000-000000000009",
        "ffffffff-ffff-ffff-ffff-ffffffffffff",
    ],
    ..KEYWORD
};

pub const COLUMNS: &[Column] = &[
    KEYWORD,
    Column { name: "code", sql_type: "varchar(8)", ..KEYWORD },
    Column { name: "tags", is_array: true, ..KEYWORD },
    INTEGER,
    Column {
        name: "small",
        sql_type: "smallint",
        values: &["-32768", "-1", "0", "1", "255", "256", "32767"],
        intervals: &["1000", "32767", "999.9"],
        ..INTEGER
    },
    Column {
        name: "views",
        mapping: r#"{"type": "long"}"#,
        values: &["-2147483648", "-1", "0", "16777217", "2147483646", "2147483647"],
        is_narrow: false,
        ..INTEGER
    },
    Column {
        name: "serial",
        sql_type: "bigint",
        mapping: r#"{"type": "long"}"#,
        values: &[
            "-9223372036854775808",
            "-9007199254740993",
            "-1",
            "0",
            "4294967296",
            "9007199254740992",
            "9007199254740993",
            "9007199254740995",
            "9223372036854775806",
            "9223372036854775807",
        ],
        intervals: &["1", "2", "3", "1000000007", "9007199254740993"],
        is_narrow: false,
        ..INTEGER
    },
    DECIMAL,
    Column {
        name: "price",
        sql_type: "cents",
        mapping: r#"{"type": "scaled_float", "scaling_factor": 100}"#,
        values: &["-19.99", "-0.01", "0", "0.07", "0.29", "0.57", "1.1", "1.15", "8.2", "19.99"],
        intervals: &["0.07", "0.1", "0.05", "1.15", "10"],
        ..DECIMAL
    },
    Column {
        name: "balance",
        sql_type: "numeric(38,10)",
        mapping: r#"{"type": "scaled_float", "scaling_factor": 1}"#,
        values: &[
            "-9999999999999999999999999999.9999999999",
            "-0.0000000001",
            "0",
            "0.0000000001",
            "0.3",
            "922337203.6854775807",
            "922337203.6854775808",
            "12345678901234567890.0123456789",
            "12345678901234567890.012345679",
            "9999999999999999999999999999.9999999999",
        ],
        intervals: &["10000000000000000000", "123456789012345678.9"],
        is_narrow: false,
        ..DECIMAL
    },
    DOUBLE,
    Column {
        name: "reading",
        values: &[
            "-Infinity",
            "-1e300",
            "-5e-324",
            "-0.0",
            "0",
            "5e-324",
            "0.1",
            "9007199254740992",
            "1e300",
            "Infinity",
            "NaN",
        ],
        intervals: &[],
        ..DOUBLE
    },
    BOOLEAN,
    Column { is_narrow: true, ..INSTANT },
    Column { name: "born_at", values: INSTANTS, ..INSTANT },
    UUID,
    Column {
        name: "size",
        sql_type: "size",
        mapping: ORDERED_AS_TEXT,
        values: &["small", "medium", "Large", ""],
        ..KEYWORD
    },
    Column {
        name: "country",
        sql_type: "char(3)",
        values: &["", "a", "ab", " ab", "éé", "B"],
        ..KEYWORD
    },
    Column {
        name: "address",
        sql_type: "inet",
        mapping: ORDERED_AS_TEXT,
        function: "abbrev",
        values: &["10.0.0.1", "9.0.0.1", "10.0.0.1/8", "::1", "2001:db8::ff/64"],
        ..KEYWORD
    },
    Column {
        name: "email",
        sql_type: "citext",
        function: "lower",
        values: &["a", "A", "aB", "Ab", "B", "z", "_"],
        ..KEYWORD
    },
    Column { name: "floor", sql_type: "smallint", mapping: r#"{"type": "short"}"#, ..INTEGER },
    Column { name: "ratio", sql_type: "real", mapping: r#"{"type": "float"}"#, ..DOUBLE },
    Column { name: "half", sql_type: "real", values: &["-2.5", "0", "0.5", "1.25", "8"], ..DOUBLE },
    Column {
        name: "amount",
        sql_type: "numeric",
        mapping: r#"{"type": "scaled_float", "scaling_factor": 100}"#,
        ..DECIMAL
    },
    Column {
        name: "rounded",
        sql_type: "numeric(9,2)",
        values: &["-0.01", "0", "0.07", "0.3", "NaN"],
        intervals: &[],
        ..DOUBLE
    },
    Column {
        name: "huge",
        sql_type: "numeric",
        values: &["-Infinity", "0.1", "0.10000000000000000000001", "1e60", "NaN"],
        intervals: &[],
        ..DOUBLE
    },
    Column {
        name: "unknown",
        values: &["-4.1", "0", "0.1", "9.9", "NaN"],
        intervals: &[],
        is_narrow: false,
        ..DECIMAL
    },
    Column { name: "seen_at", sql_type: "timestamp", ..INSTANT },
    Column {
        name: "day",
        sql_type: "date",
        values: &[
            "1969-12-31T00:00:00.000Z",
            "2024-02-29T00:00:00.000Z",
            "2024-03-10T00:00:00.000Z",
        ],
        ..INSTANT
    },
    Column {
        name: "ends_at",
        values: &[
            "-infinity",
            "0001-01-01T00:00:00.000000+01:00",
            "2024-05-15T10:30:00.000000Z",
            "9999-12-31T23:59:59.000000-05:00",
            "infinity",
        ],
        ..INSTANT
    },
    Column { name: "owners", is_array: true, ..UUID },
    Column { name: "counts", is_array: true, ..INTEGER },
    Column { name: "ratings", is_array: true, ..DECIMAL },
    Column { name: "weights", is_array: true, ..DOUBLE },
    Column { name: "flags", is_array: true, ..BOOLEAN },
    Column { name: "visits", is_array: true, ..INSTANT },
    Column { name: "look.colour", ..KEYWORD },
    Column { name: "labels.names", is_array: true, ..KEYWORD },
    Column { name: "box.depth", ..INTEGER },
    Column { name: "offers.prices", is_array: true, ..DECIMAL },
    Column { name: "parcel.weight", ..DOUBLE },
    Column { name: "state.is_new", ..BOOLEAN },
    Column { name: "history.times", is_array: true, ..INSTANT },
];

/// Numbers that an exact column may not be able to hold, and that a double would round.
const OTHER_NUMBERS: &[&str] = &[
    "0.5",
    "-0.5",
    "2.5",
    "4.15",
    "4.10000000000000000001",
    "4.09999999999999999999",
    "0.29999999999999999999",
    "1e1",
    "41e-1",
    "1e-30",
    "1e30",
    "-1e30",
    "9007199254740992.5",
    "9223372036854775808",
    "-9223372036854775809",
];

impl Column {
    pub fn draw(random: &mut StdRng) -> &'static Column {
        COLUMNS.choose(random).expect("there are columns")
    }

    pub fn draw_such_that(random: &mut StdRng, test: impl Fn(&Column) -> bool) -> &'static Column {
        let columns = Vec::from_iter(COLUMNS.iter().filter(|column| test(column)));
        columns.choose(random).expect("there is such a column")
    }

    pub fn column_name(&self) -> &'static str {
        self.name.split_once('.').map_or(self.name, |(column, _)| column)
    }

    pub fn definition(&self) -> String {
        if self.name.contains('.') {
            return format!("{} jsonb", self.column_name());
        }
        format!("{} {}{}", self.name, self.sql_type, if self.is_array { "[]" } else { "" })
    }

    /// SQL for what a row has in this column.
    pub fn draw_cell(&self, random: &mut StdRng) -> String {
        let values = self.draw_values(random);
        let Some((_, member)) = self.name.split_once('.') else { return values };
        let brackets = if self.is_array { "[]" } else { "" };
        format!("jsonb_build_object('{member}', {values}::{}{brackets}, 'other', 1)", self.sql_type)
    }

    fn draw_values(&self, random: &mut StdRng) -> String {
        let element = |random: &mut StdRng| match random.random_bool(0.15) {
            true => "NULL".to_owned(),
            false => quoted(self.values.choose(random).expect("it has values")),
        };
        if self.is_array && random.random_bool(0.9) {
            let elements = Vec::from_iter((0..random.random_range(0..4)).map(|_| element(random)));
            format!("ARRAY[{}]::{}[]", elements.join(", "), self.sql_type)
        } else if self.is_array {
            "NULL".into()
        } else {
            element(random)
        }
    }

    /// A value that the column can hold.
    pub fn draw_value(&self, random: &mut StdRng) -> Literal {
        let text = *self.values.choose(random).expect("it has values");
        self.literal(
            &if self.function == "lower" { text.to_lowercase() } else { text.into() },
            random,
        )
    }

    /// A value to compare the column with.
    pub fn draw_bound(&self, random: &mut StdRng) -> Literal {
        match self.kind {
            Kind::Exact if random.random_bool(0.3) => {
                self.literal(OTHER_NUMBERS.choose(random).expect("there are some"), random)
            }
            _ => self.literal(self.values.choose(random).expect("it has values"), random),
        }
    }

    /// A query for the values that row `t` has, as the column `v`, in the type that they compare in.
    pub fn values_sql(&self) -> String {
        let name = self.name;
        let element = match name.split_once('.') {
            Some((column, member)) => format!(
                "(jsonb_path_query(t.{column}, '$.{member}[*]') #>> '{{}}')::{}",
                self.sql_type
            ),
            None if self.is_array => format!("unnest(t.{name})"),
            None => format!("t.{name}"),
        };
        format!(
            "SELECT {} AS v FROM (SELECT {element}) e (e) WHERE e IS NOT NULL",
            self.kind.cast(&format!("{}(e)", self.function))
        )
    }

    fn literal(&self, text: &str, random: &mut StdRng) -> Literal {
        let sql_type = if self.kind == Kind::Exact { "numeric" } else { self.sql_type };
        let is_bare = matches!(self.kind, Kind::Exact | Kind::Double | Kind::Boolean);
        let bare =
            (is_bare && random.random_bool(0.8)).then(|| serde_json::from_str::<Value>(text));
        Literal {
            json: bare.and_then(Result::ok).unwrap_or_else(|| json!(text)),
            sql: self.kind.cast(&format!("{}({}::{sql_type})", self.function, quoted(text))),
        }
    }
}
