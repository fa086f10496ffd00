//! The one shard, with one keyword a row, that all the tests use.

use std::path::Path;
use std::sync::Arc;

use snapdex_index::{CatchUpError, IndexError, Replica, ReplicaSizeThresholds, ReplicaState};
use snapdex_mvcc::{
    FeedBatch, FeedCursor, FeedRecord, Generation, HighWaterMarks, Position, Serial, ShardId,
    Snapshot,
};
use snapdex_schema::{Field, FieldId, FieldType, Key, KeyType, Mapping, PrimaryKey, Row, Value};

pub const SHARD: ShardId = ShardId { generation: Generation(1), number: 0 };

pub fn mapping() -> Arc<Mapping> {
    Arc::new(Mapping::plain(
        PrimaryKey::single("id", KeyType::Int),
        [Field::new("label", FieldType::Keyword)],
    ))
}

pub fn row(key: i64, label: &str) -> Row {
    Row { key: Key::Int(key), values: vec![Value::Text(label.into())] }
}

/// The marks of a writer that has changed this shard up to `mark`, if at all, and another shard.
pub fn marks(mark: Option<Serial>) -> HighWaterMarks {
    let mut marks = HighWaterMarks::default();
    marks.advance(ShardId { number: 1, ..SHARD }, Serial(u64::MAX));
    mark.into_iter().for_each(|mark| marks.advance(SHARD, mark));
    marks
}

/// A batch of a feed whose nonce never changes.
pub fn batch(after: Position, through: Position, records: Vec<Arc<FeedRecord>>) -> FeedBatch {
    let [after, through] = [after, through].map(|position| FeedCursor::default().at(position));
    FeedBatch { after, through, records }
}

/// Limits so low that a few rows reach them.
pub fn limits() -> ReplicaSizeThresholds {
    ReplicaSizeThresholds {
        manifest_docs: 3,
        undone_versions: 4,
        cached_views: 4,
        cached_writers: 3,
        assembly_slice_rows: 8,
        ..ReplicaSizeThresholds::default()
    }
}

pub fn open(dir: &Path, start: Position) -> Result<Replica, IndexError> {
    Ok(Replica::open(dir, SHARD, mapping(), FeedCursor::default().at(start))?.with_limits(limits()))
}

/// Does every job that the replica asks for, and lets ticks pass until it is idle.
pub fn settle(replica: &mut Replica) {
    for _tick in 0..3 {
        while let Some(job) = replica.start_checkpoint().or_else(|| replica.start_merge()) {
            replica.finish(job.run()).unwrap();
        }
    }
}

/// The key and label of each version that `snapshot` sees, in order.
pub fn read(state: &ReplicaState, snapshot: &Snapshot) -> Result<Vec<(i64, String)>, CatchUpError> {
    let mut rows = Vec::new();
    for view in state.views(snapshot)? {
        // Every row has one label, so the totals for scoring must agree with the bitmap.
        let docs = view.docs().count() as u64;
        assert_eq!((view.count(), view.totals(FieldId(0)).unwrap().length), (docs, docs));
        for Row { key, values } in view.docs().map(|doc| view.part().row(doc).unwrap()) {
            let (Key::Int(key), [Value::Text(label)]) = (key, &values[..]) else {
                panic!("no test wrote {values:?}");
            };
            rows.push((key, label.clone()));
        }
    }
    rows.sort();
    Ok(rows)
}
