//! PostgreSQL's types: which [`ColumnType`] each is, and how its values are read.
//!
//! No value depends on a setting such as `TimeZone` or `DateStyle`, so every session reads the same.

use std::ffi::CStr;
use std::ptr::null_mut;

use pgrx::PgMemoryContexts;
use pgrx::pg_sys::{self, Datum, Oid};
pub use snapdex_relay::sql_type::SqlType;
use snapdex_relay::sql_type::{DAY_MICROS, ReadResult, built_in, date, of_extension, wide_numeric};
use snapdex_schema::{ColumnType, GeoPoint, Value, decimal_units};

/// A type as the server itself has it.
pub trait StoredType {
    fn of(attribute: &pg_sys::FormData_pg_attribute) -> Self;

    fn of_type(id: Oid, modifier: i32) -> Self;

    /// Whether a datum of this type can be read as one of the other.
    fn is_stored_like(&self, other: Self) -> bool;

    /// Reads a value, and leaves nothing allocated in PostgreSQL's memory.
    ///
    /// # Safety
    /// The datum has this type.
    unsafe fn read(self, datum: Datum) -> ReadResult;

    /// Reads an array's elements, or any other value as a list of one.
    ///
    /// # Safety
    /// The datum has this type.
    unsafe fn read_each(self, datum: Datum) -> ReadResult<Vec<Value>>;
}

impl StoredType for SqlType {
    fn of(attribute: &pg_sys::FormData_pg_attribute) -> SqlType {
        SqlType::of_type(attribute.atttypid, attribute.atttypmod)
    }

    fn of_type(id: Oid, modifier: i32) -> SqlType {
        let (id, modifier) = base_type(id, modifier);
        if let Some(element) = built_in(id.to_u32(), modifier) {
            return SqlType { element, is_array: false };
        }
        let element = match id {
            // This is asked for each value, so the usual array is not looked up.
            pg_sys::TEXTARRAYOID => pg_sys::TEXTOID,
            // SAFETY: it only reads the catalogues.
            _ => unsafe { pg_sys::get_element_type(id) },
        };
        let is_array = element != Oid::INVALID;
        // An array's modifier is that of its elements.
        let (id, modifier) = if is_array { base_type(element, modifier) } else { (id, modifier) };
        SqlType {
            element: built_in(id.to_u32(), modifier).unwrap_or_else(|| user_defined(id, modifier)),
            is_array,
        }
    }

    fn is_stored_like(&self, other: SqlType) -> bool {
        use ColumnType::*;
        let storage = |kind| match kind {
            Char | Citext => Text,
            Cidr => Inet,
            Numeric { .. } => WideNumeric,
            Vector { .. } => Vector { dimension: 0 },
            other => other,
        };
        self.is_array == other.is_array && storage(self.element) == storage(other.element)
    }

    unsafe fn read(self, datum: Datum) -> ReadResult {
        // SAFETY: the caller guarantees this.
        unsafe {
            match self.is_array {
                true => Ok(snapdex_query::array_value(self.element, self.read_each(datum)?)),
                false => read(self.element, datum),
            }
        }
    }

    unsafe fn read_each(self, datum: Datum) -> ReadResult<Vec<Value>> {
        // SAFETY: the caller guarantees this.
        unsafe {
            match self.is_array {
                true => read_array(self.element, datum),
                false => Ok(vec![read(self.element, datum)?]),
            }
        }
    }
}

fn base_type(id: Oid, mut modifier: i32) -> (Oid, i32) {
    if id.to_u32() < pg_sys::FirstGenbkiObjectId {
        return (id, modifier);
    }
    // SAFETY: it only reads the catalogues.
    (unsafe { pg_sys::getBaseTypeAndTypmod(id, &mut modifier) }, modifier)
}

fn user_defined(id: Oid, modifier: i32) -> ColumnType {
    // SAFETY: the entry is a row of `pg_type`, which is read before it is released.
    unsafe {
        let entry = pg_sys::SearchSysCache1(pg_sys::SysCacheIdentifier::TYPEOID as _, id.into());
        if entry.is_null() {
            return ColumnType::Unsupported;
        }
        let form = &*pg_sys::GETSTRUCT(entry).cast::<pg_sys::FormData_pg_type>();
        let name = CStr::from_ptr(form.typname.data.as_ptr());
        let kind = match form.typtype as u8 {
            pg_sys::TYPTYPE_ENUM => ColumnType::Enum,
            pg_sys::TYPTYPE_BASE if form.typlen == -1 => of_extension(name.to_bytes(), modifier),
            _ => ColumnType::Unsupported,
        };
        pg_sys::ReleaseSysCache(entry);
        kind
    }
}

/// # Safety
/// The datum has this type.
unsafe fn read(kind: ColumnType, datum: Datum) -> ReadResult {
    let bits = datum.value();
    // SAFETY: the caller guarantees this, and each arm reads the datum as its own type.
    let stored = || utf8(unsafe { bytes(datum) });
    // SAFETY: the same holds.
    let printed = |function| utf8(unsafe { output(function, datum) });
    Ok(match kind {
        ColumnType::BigInt => Value::Int(bits as i64),
        ColumnType::Integer => Value::Int((bits as i32).into()),
        ColumnType::SmallInt => Value::Int((bits as i16).into()),
        ColumnType::Double => Value::Double(f64::from_bits(bits as u64)),
        ColumnType::Real => Value::Double(f32::from_bits(bits as u32).into()),
        ColumnType::Boolean => Value::Bool(bits as u8 != 0),
        ColumnType::Numeric { scale } => {
            // SAFETY: it is a `numeric`.
            let units = unsafe { decimal(datum, scale) };
            Value::Decimal(units.ok_or("a number with more digits than its type allows")?)
        }
        ColumnType::WideNumeric => wide_numeric(printed(pg_sys::F_NUMERIC_OUT)?),
        ColumnType::Text | ColumnType::Citext => Value::Text(stored()?),
        ColumnType::Char => Value::Text(kind.canonical(stored()?)),
        ColumnType::Uuid => Value::Text(printed(pg_sys::F_UUID_OUT)?),
        ColumnType::Enum => Value::Text(printed(pg_sys::F_ENUM_OUT)?),
        ColumnType::Inet => Value::Text(printed(pg_sys::F_INET_OUT)?),
        ColumnType::Cidr => Value::Text(printed(pg_sys::F_CIDR_OUT)?),
        ColumnType::Timestamptz | ColumnType::Timestamp => date(bits as i64, i64::MAX, 1)?,
        ColumnType::Date => date((bits as i32).into(), i32::MAX.into(), DAY_MICROS)?,
        ColumnType::Json => Value::Json(stored()?),
        ColumnType::Jsonb => Value::Json(printed(pg_sys::F_JSONB_OUT)?),
        ColumnType::Point => {
            // SAFETY: a `point` is two doubles, passed by reference.
            let [x, y] = unsafe { datum.cast_mut_ptr::<[f64; 2]>().read_unaligned() };
            GeoPoint::column_value(x, y)
        }
        ColumnType::Vector { .. } => {
            // SAFETY: it has a variable length. The floats follow a 16-bit dimension and as much padding.
            let bytes = unsafe { bytes(datum) };
            let floats = bytes
                .as_chunks()
                .0
                .iter()
                .skip(1)
                .map(|&it| Value::Double(f32::from_ne_bytes(it).into()));
            snapdex_query::array_value(ColumnType::Real, floats)
        }
        ColumnType::Unsupported => return Err("a value of this type"),
    })
}

/// # Safety
/// The datum is a `numeric`.
unsafe fn decimal(datum: Datum, scale: u8) -> Option<i128> {
    // SAFETY: the caller guarantees this. Its digits are a string made for us, and what is not the
    // datum itself is a copy.
    unsafe {
        let number = pg_sys::pg_detoast_datum(datum.cast_mut_ptr());
        let digits = pg_sys::numeric_normalize(number.cast());
        let units = CStr::from_ptr(digits).to_str().ok().and_then(|it| decimal_units(it, scale));
        pg_sys::pfree(digits.cast());
        if number != datum.cast_mut_ptr() {
            pg_sys::pfree(number.cast());
        }
        units
    }
}

/// Reads the elements of an array of any dimensions as one list.
///
/// # Safety
/// The datum is an array of this type.
unsafe fn read_array(kind: ColumnType, datum: Datum) -> ReadResult<Vec<Value>> {
    // SAFETY: the caller guarantees this. The array is taken apart into `count` elements, with the
    // layout that the catalogue gives for their type.
    in_own_memory(|| unsafe {
        let array = pg_sys::pg_detoast_datum(datum.cast_mut_ptr()).cast::<pg_sys::ArrayType>();
        let id = (*array).elemtype;
        let mut length = 0;
        let mut is_by_value = false;
        let mut align = 0;
        pg_sys::get_typlenbyvalalign(id, &mut length, &mut is_by_value, &mut align);
        let mut datums = null_mut();
        let mut nulls = null_mut();
        let mut count = 0;
        pg_sys::deconstruct_array(
            array,
            id,
            length.into(),
            is_by_value,
            align,
            &mut datums,
            &mut nulls,
            &mut count,
        );
        let element =
            |at| if *nulls.add(at) { Ok(Value::Null) } else { read(kind, *datums.add(at)) };
        (0..count as usize).map(element).collect()
    })
}

/// # Safety
/// The datum is a `text`, a `bytea`, or is stored like them.
pub(super) unsafe fn bytes(datum: Datum) -> Vec<u8> {
    // SAFETY: the caller guarantees this. What is not the datum itself is a copy made for us.
    unsafe {
        let whole = pg_sys::pg_detoast_datum_packed(datum.cast_mut_ptr());
        let bytes = pgrx::varlena_to_byte_slice(whole).to_vec();
        if whole != datum.cast_mut_ptr() {
            pg_sys::pfree(whole.cast());
        }
        bytes
    }
}

/// # Safety
/// `function` is the output function of the datum's type.
pub(super) unsafe fn output(function: u32, datum: Datum) -> Vec<u8> {
    // SAFETY: the caller guarantees this, and such a function returns a string.
    in_own_memory(|| unsafe {
        CStr::from_ptr(pg_sys::OidOutputFunctionCall(function.into(), datum)).to_bytes().to_vec()
    })
}

/// Frees all that `work` allocates in PostgreSQL's memory. A build reads a whole table in one call.
fn in_own_memory<T>(work: impl FnOnce() -> T) -> T {
    // SAFETY: the callers return nothing that points into the context. After an error, it is freed
    // with its parent.
    unsafe {
        let context = pg_sys::AllocSetContextCreateInternal(
            pg_sys::CurrentMemoryContext,
            c"Snapdex value".as_ptr(),
            pg_sys::ALLOCSET_DEFAULT_MINSIZE as _,
            pg_sys::ALLOCSET_DEFAULT_INITSIZE as _,
            pg_sys::ALLOCSET_DEFAULT_MAXSIZE as _,
        );
        let result = PgMemoryContexts::For(context).switch_to(|_| work());
        pg_sys::MemoryContextDelete(context);
        result
    }
}

fn utf8(bytes: Vec<u8>) -> ReadResult<String> {
    String::from_utf8(bytes).map_err(|_| "text that is not UTF-8")
}
