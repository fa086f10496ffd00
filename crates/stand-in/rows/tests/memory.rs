//! What a Larkspur row costs, as the allocator sees it, when it is new and after many writes.

use std::alloc::{GlobalAlloc, Layout, System};
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::{Duration, Instant};

use snapdex_larkspur::{Catalogue, Listing, Random, table};
use snapdex_rows::*;
use snapdex_schema::{FieldType, Value};
use tokio::sync::Mutex;

const ROWS: i64 = 200_000;

static IN_USE_BYTES: AtomicUsize = AtomicUsize::new(0);

/// There is one count, so the tests take turns.
static TURN: Mutex<()> = Mutex::const_new(());

#[global_allocator]
static ALLOCATOR: CountingAllocator = CountingAllocator;

struct CountingAllocator;

/// What glibc spends on a block: a word of header, rounded up to 16 bytes, and at least 32.
fn footprint_bytes(layout: Layout) -> usize {
    (layout.size() + 8).next_multiple_of(16).max(32)
}

// SAFETY: every call is passed on unchanged to the system's allocator.
unsafe impl GlobalAlloc for CountingAllocator {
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
            FieldType::Keyword if field.is_multi_valued => ColumnType::TextArray,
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

fn row(listings: &Table, listing: &Listing) -> Result<Row> {
    let fields = listing.to_row().values.into_iter().map(datum);
    listings.schema().row([Datum::Int(listing.id)].into_iter().chain(fields).collect())
}

/// An empty table of listings, with an index on the seller.
async fn listings(database: &Database) -> Result<Table> {
    let mut setup = begin(database)?;
    setup.create_table(schema()).await?;
    let listings = setup.open(table::NAME).await?;
    setup
        .create_index(&listings, SecondaryIndexDefinition { name: "by_seller".into(), column: 1 })
        .await?;
    setup.commit()?;
    begin(database)?.open(table::NAME).await
}

fn begin(database: &Database) -> Result<Transaction> {
    let mut transaction = Transaction::begin(database, "a test");
    transaction.begin_statement()?;
    Ok(transaction)
}

#[tokio::test]
async fn a_listing_with_an_index_on_its_seller_takes_at_most_300_bytes() -> Result<()> {
    let _turn = TURN.lock().await;
    let catalogue = Catalogue::new(1, ROWS as u64);
    let before = IN_USE_BYTES.load(Ordering::Relaxed);
    let database = Database::new();
    let listings = listings(&database).await?;

    let mut load = begin(&database)?;
    let mut packed_bytes = 0;
    for id in catalogue.ids() {
        let row = row(&listings, &catalogue.listing(id))?;
        packed_bytes += row.size_bytes();
        load.insert(&listings, row, OnConflict::Fail).await?;
    }
    let used = || (IN_USE_BYTES.load(Ordering::Relaxed) - before) / ROWS as usize;
    let open = used();
    load.commit()?;
    let packed = packed_bytes / ROWS as usize;
    let committed = used();
    println!("bytes a row: {packed} packed, {open} before the commit, {committed} after it");
    assert!((packed..=300).contains(&committed));
    // Another thread would free the rows, during the next test's count.
    std::mem::forget(database);
    Ok(())
}

/// Most writes change a row, seller and all. The rest replace one by a row with a new key. The pin
/// is there throughout, so in the end there are two versions a row.
#[tokio::test]
async fn memory_levels_off_under_updates_deletions_and_insertions_beside_a_pin() -> Result<()> {
    const LIVE: usize = 5_000;
    let _turn = TURN.lock().await;
    let catalogue = Catalogue::new(1, ROWS as u64);
    let mut ids = Vec::from_iter(catalogue.ids().take(LIVE));
    let mut random = Random::new(1);
    let mut unused_ids = ROWS + 1..;
    let database = Database::new();
    let before = IN_USE_BYTES.load(Ordering::Relaxed);
    let used = || (IN_USE_BYTES.load(Ordering::Relaxed) - before) / LIVE;
    let listings = listings(&database).await?;
    let mut load = begin(&database)?;
    for &id in &ids {
        load.insert(&listings, row(&listings, &catalogue.listing(id))?, OnConflict::Fail).await?;
    }
    load.commit()?;

    let pin = database.snapshot("a pin");
    let mut cleaning = Duration::ZERO;
    let mut levels = vec![used()];
    for write in 1..=120 * LIVE {
        let id = &mut ids[random.below(LIVE as u64) as usize];
        let mut edit = begin(&database)?;
        let old = edit.view(&listings).get(&Key::Int(*id)).next().expect("it is live");
        let other = catalogue.listing(random.within(1..=ROWS as u64 - 1) as i64);
        edit.delete(&listings, &old).await?;
        if random.percent(8) {
            *id = unused_ids.next().expect("there is no end to them");
        }
        let new = row(&listings, &Listing { id: *id, ..other })?;
        edit.insert(&listings, new, OnConflict::Fail).await?;
        edit.commit()?;
        if write % 1000 == 0 {
            let began = Instant::now();
            database.clean(|| {});
            cleaning += began.elapsed();
        }
        levels.extend((write % (40 * LIVE) == 0).then(used));
    }
    drop(pin);
    database.clean(|| {});
    let released = used();
    let each = cleaning / (120 * LIVE as u32);
    println!("bytes a row: {levels:?}, then {released} without the pin; {each:?} to clean a write");
    assert!(levels[3] * 100 <= levels[1] * 103 && levels[3] <= 3 * levels[0]);
    assert!(released * 10 <= levels[0] * 13);
    // As in the other test.
    std::mem::forget(database);
    Ok(())
}
