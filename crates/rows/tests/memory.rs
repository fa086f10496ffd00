//! What a Larkspur row costs, as the allocator sees it.

use std::alloc::{GlobalAlloc, Layout, System};
use std::sync::atomic::{AtomicUsize, Ordering};

use snapdex_larkspur::{Catalogue, table};
use snapdex_rows::*;
use snapdex_schema::{FieldType, Value};

const ROWS: i64 = 200_000;

static IN_USE_BYTES: AtomicUsize = AtomicUsize::new(0);

#[global_allocator]
static ALLOCATOR: Counting = Counting;

struct Counting;

/// What glibc spends on a block: a word of header, rounded up to 16 bytes, and at least 32.
fn footprint_bytes(layout: Layout) -> usize {
    (layout.size() + 8).next_multiple_of(16).max(32)
}

// SAFETY: every call is passed on unchanged to the system's allocator.
unsafe impl GlobalAlloc for Counting {
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        IN_USE_BYTES.fetch_add(footprint_bytes(layout), Ordering::Relaxed);
        // SAFETY: the caller's promises are the same.
        unsafe { System.alloc(layout) }
    }

    unsafe fn dealloc(&self, block: *mut u8, layout: Layout) {
        IN_USE_BYTES.fetch_sub(footprint_bytes(layout), Ordering::Relaxed);
        // SAFETY: the caller's promises are the same.
        unsafe { System.dealloc(block, layout) }
    }
}

fn schema() -> Schema {
    let fields = table::mapping().fields.into_iter().map(|field| {
        let kind = match field.kind {
            FieldType::Long | FieldType::Integer => ColumnType::BigInt,
            FieldType::Date => ColumnType::Timestamptz,
            FieldType::Keyword { array: true } => ColumnType::TextArray,
            _ => ColumnType::Text,
        };
        Column::new(field.name, kind)
    });
    let columns = [Column::new("id", ColumnType::BigInt)].into_iter().chain(fields).collect();
    Schema { name: table::NAME.into(), columns, key: 0 }
}

fn datum(value: Value) -> Datum {
    match value {
        Value::Int(value) => Datum::Int(value),
        Value::Date(micros) => Datum::Timestamp(micros),
        Value::Text(text) => Datum::Text(text),
        Value::Texts(texts) => Datum::TextArray(texts),
        other => panic!("Larkspur has no {other:?}"),
    }
}

#[tokio::test]
async fn a_listing_with_an_index_on_its_seller_takes_at_most_300_bytes() -> Result<()> {
    let catalogue = Catalogue::new(1, ROWS as u64);
    let before = IN_USE_BYTES.load(Ordering::Relaxed);
    let database = Database::new();
    let mut load = Transaction::begin(&database, "the load");
    load.begin_statement()?;
    load.create_table(schema()).await?;
    let listings = load.open(table::NAME).await?;
    load.create_index(&listings, Index { name: "by_seller".into(), column: 1 }).await?;
    load.commit()?;

    let (mut load, mut packed_bytes) = (Transaction::begin(&database, "the load"), 0);
    load.begin_statement()?;
    for id in catalogue.ids() {
        let fields = catalogue.listing(id).to_row().values.into_iter().map(datum);
        let row = listings.schema().row([Datum::Int(id)].into_iter().chain(fields).collect())?;
        packed_bytes += row.size_bytes();
        load.insert(&listings, row, OnConflict::Fail).await?;
    }
    let used = || (IN_USE_BYTES.load(Ordering::Relaxed) - before) / ROWS as usize;
    let open = used();
    load.commit()?;
    let (packed, committed) = (packed_bytes / ROWS as usize, used());
    println!("bytes a row: {packed} packed, {open} before the commit, {committed} after it");
    assert!((packed..=300).contains(&committed));
    Ok(())
}
