//! Checkpoints: the whole database at one position, in one file.
//!
//! Versions never change, so a checkpoint is just a long read at a snapshot, and commits continue
//! meanwhile. It includes old versions, because a pin survives a restart. The caller must keep the
//! pins' snapshots open until the checkpoint is written. The file is a magic number and a sequence
//! of frames, each with its length and checksum:
//!
//! ```text
//!   magic │ Begin │ Blob … │ Table │ Versions … │ Table │ Versions … │ End
//! ```

use std::io::{self, Read, Write};
use std::sync::Arc;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::catalogue::{Catalogue, FormerAttachment, TableMetadata};
use crate::row::{RowSlot, append};
use crate::{Database, Position, Row, Snapshot, Table};

/// The last two bytes are the format's version.
const MAGIC: [u8; 8] = *b"SDXROW01";

/// The maximum number of slots that are read while a table's latch is held. A commit takes that
/// latch for each of its rows, and statements queue behind the commit. So a checkpoint must not
/// hold the latch for longer than a statement does.
const CHUNK: u32 = 8;
/// The same for ended generated rows, which are adjacent in memory and much faster to read.
const ENDED_CHUNK: usize = 256;

/// A frame ends after the first version that makes it this large.
const FRAME_BYTES: usize = 256 << 10;

/// The row that a key has from a position on, or `None` if it was deleted there.
type StoredVersion = (Position, Option<Row>);

/// The database at one position, ready to be written to a file.
pub struct Checkpoint {
    catalogue: Arc<Catalogue>,
    former_attachments: Vec<FormerAttachment>,
    snapshot: Snapshot,
}

#[derive(Serialize, Deserialize)]
enum CheckpointFrame<'a> {
    Begin(Position),
    Blob(&'a [u8]),
    Table(Box<TableMetadata>),
    /// Versions in slot order, and oldest first within a slot. A deletion has no row. It applies to
    /// the key of the version before it.
    Versions(#[serde(borrow)] Vec<(Position, Option<&'a [u8]>)>),
    End,
    /// The slots of generated rows that have ended, and when. These come before a table's versions.
    Ended(Vec<(u32, Position)>),
    FormerAttachment(FormerAttachment),
}

impl Checkpoint {
    /// Takes the checkpoint's snapshot. This is instant.
    pub fn begin(database: &Database) -> Checkpoint {
        let (catalogue, snapshot) = database.catalogue_and_snapshot("checkpoint");
        let former_attachments = database.former_attachments().clone();
        Checkpoint { catalogue, former_attachments, snapshot }
    }

    /// Writes the checkpoint, together with `blobs`: the caller's own state at the same position.
    pub fn write(&self, blobs: &[Bytes], out: &mut impl Write) -> io::Result<()> {
        out.write_all(&MAGIC)?;
        write_frame(out, &CheckpointFrame::Begin(self.snapshot.position()))?;
        for blob in blobs {
            write_frame(out, &CheckpointFrame::Blob(blob))?;
        }
        for former in &self.former_attachments {
            write_frame(out, &CheckpointFrame::FormerAttachment(former.clone()))?;
        }
        for table in self.catalogue.values() {
            write_frame(
                out,
                &CheckpointFrame::Table(Box::new(TableMetadata::clone(&table.metadata))),
            )?;
            self.write_ended(table, out)?;
            self.write_versions(table, out)?;
        }
        write_frame(out, &CheckpointFrame::End)
    }

    /// Reads back a database and the caller's blobs.
    pub fn read(input: &mut impl Read) -> io::Result<(Database, Vec<Bytes>)> {
        let mut magic = [0; MAGIC.len()];
        input.read_exact(&mut magic)?;
        if magic != MAGIC {
            return Err(invalid("it is not a checkpoint, or is in another version's format"));
        }
        let database = Database::new();
        let mut position = Position(0);
        let mut blobs = Vec::new();
        let mut tables = Vec::<Table>::new();
        let mut buffer = Vec::new();
        let mut last_row = None;
        loop {
            match read_frame(input, &mut buffer)? {
                CheckpointFrame::Begin(at) => position = at,
                CheckpointFrame::Blob(blob) => blobs.push(Bytes::copy_from_slice(blob)),
                CheckpointFrame::Table(metadata) => tables.push(Table::new(*metadata)),
                CheckpointFrame::Versions(versions) => {
                    let table = tables.last().ok_or_else(|| invalid("rows precede their table"))?;
                    load(table, versions, &mut last_row);
                }
                CheckpointFrame::Ended(ended) => {
                    let table = tables.last().ok_or_else(|| invalid("rows precede their table"))?;
                    let mut heap = table.heap.write();
                    for (slot, at) in ended {
                        heap.generated.end(RowSlot(slot), at);
                        heap.last_written = heap.last_written.max(at);
                    }
                }
                CheckpointFrame::FormerAttachment(it) => database.former_attachments().push(it),
                CheckpointFrame::End => break,
            }
        }
        tables.iter().for_each(Table::build_indexes);
        let named = tables.into_iter().map(|table| (table.schema().name.clone(), table));
        database.install(Arc::new(named.collect()), position);
        Ok((database, blobs))
    }

    fn write_ended(&self, table: &Table, out: &mut impl Write) -> io::Result<()> {
        let mut next = RowSlot(0);
        loop {
            let chunk = Vec::from_iter(table.heap.read().generated.ended(next..).take(ENDED_CHUNK));
            let Some((last, _)) = chunk.last() else { return Ok(()) };
            next = RowSlot(last.0 + 1);
            let ended = chunk.into_iter().filter(|(_, at)| *at <= self.snapshot.position());
            write_frame(
                out,
                &CheckpointFrame::Ended(ended.map(|(slot, at)| (slot.0, at)).collect()),
            )?;
        }
    }

    fn write_versions(&self, table: &Table, out: &mut impl Write) -> io::Result<()> {
        let slots = table.heap.read().slot_count();
        let mut pending = Vec::new();
        let mut bytes = 0;
        for start in (0..slots).step_by(CHUNK as usize) {
            for stored in self.chunk(table, start..slots.min(start.saturating_add(CHUNK))) {
                bytes += size_of::<StoredVersion>() + stored.1.as_ref().map_or(0, Row::size_bytes);
                pending.push(stored);
                if bytes >= FRAME_BYTES {
                    write_frame(out, &versions_frame(&pending))?;
                    pending = Vec::new();
                    bytes = 0;
                }
            }
        }
        write_frame(out, &versions_frame(&pending))
    }

    fn chunk(&self, table: &Table, slots: std::ops::Range<u32>) -> Vec<StoredVersion> {
        let heap = table.heap.read();
        let mut chunk = Vec::<StoredVersion>::new();
        for slot in slots {
            let mut versions = heap.versions(RowSlot(slot)).peekable();
            while let Some(version) = versions.next() {
                chunk.push((version.since, Some(version.row.clone())));
                // A gap that cleanup left between two versions is written as a deletion. That is
                // safe, because no open snapshot is inside the gap.
                if versions.peek().is_none_or(|next| next.since > version.until) {
                    chunk.push((version.until, None));
                }
            }
        }
        chunk.retain(|(since, _)| *since <= self.snapshot.position());
        chunk
    }
}

fn versions_frame(versions: &[StoredVersion]) -> CheckpointFrame<'_> {
    let borrowed = versions.iter().map(|(since, row)| (*since, row.as_ref().map(Row::bytes)));
    CheckpointFrame::Versions(borrowed.collect())
}

/// Changes of key are not restored. Only a running READ COMMITTED statement needs them, and no
/// statement survives the loading of a checkpoint.
fn load(table: &Table, versions: Vec<(Position, Option<&[u8]>)>, last_row: &mut Option<Row>) {
    let mut heap = table.heap.write();
    let key_column = table.schema().key;
    for (since, bytes) in versions {
        match (bytes.map(Row::from_bytes), last_row.take()) {
            (Some(row), _) => heap.put(row.key(key_column), last_row.insert(row).clone(), since),
            (None, Some(ended)) => heap.remove(ended.key(key_column), None, since),
            (None, None) => {}
        }
    }
}

fn write_frame(out: &mut impl Write, frame: &CheckpointFrame) -> io::Result<()> {
    let mut bytes = Vec::new();
    append(frame, &mut bytes);
    out.write_all(&(bytes.len() as u64).to_le_bytes())?;
    out.write_all(&crc32fast::hash(&bytes).to_le_bytes())?;
    out.write_all(&bytes)
}

fn read_frame<'a>(
    input: &mut impl Read,
    buffer: &'a mut Vec<u8>,
) -> io::Result<CheckpointFrame<'a>> {
    let mut length = [0; 8];
    let mut checksum = [0; 4];
    input.read_exact(&mut length)?;
    input.read_exact(&mut checksum)?;
    // The buffer grows only as bytes arrive, so a damaged length costs at most the file's size.
    let length = u64::from_le_bytes(length);
    buffer.clear();
    let read = input.take(length).read_to_end(buffer)?;
    if read as u64 != length || crc32fast::hash(buffer) != u32::from_le_bytes(checksum) {
        return Err(invalid("a checksum does not match"));
    }
    postcard::from_bytes(buffer).map_err(|_| invalid("a frame is malformed"))
}

fn invalid(reason: &str) -> io::Error {
    io::Error::new(io::ErrorKind::InvalidData, reason)
}
