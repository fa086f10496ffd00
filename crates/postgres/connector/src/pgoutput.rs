//! The messages of `pgoutput`, in version 2 of its protocol, with values as text.

use anyhow::{Context, Result, bail, ensure};
use bytes::Buf;
use serde::{Deserialize, Serialize};

/// One decoded message. Transaction ids have 32 bits.
pub enum Event<'a> {
    /// The changes of a committed transaction follow, or some more of a large one that may be running.
    Begin {
        xid: u32,
        is_streamed: bool,
    },
    /// That part of a large transaction has ended.
    Pause,
    /// Its record ends at `end`. A large transaction is named, since others came in between.
    Commit {
        xid: Option<u32>,
        end: u64,
    },
    /// A large transaction has rolled back one of its subtransactions, or itself.
    Abort {
        xid: u32,
        subtransaction: u32,
    },
    /// The columns of a table's later changes.
    Relation {
        table: u32,
        columns: Vec<RelationColumn>,
    },
    Change(Change<'a>),
    Truncate(Vec<u32>),
    /// What `pg_logical_emit_message` was given.
    Message {
        prefix: &'a [u8],
        content: &'a [u8],
    },
    /// The name of a type or of a replication origin.
    Name,
}

#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub struct RelationColumn {
    pub name: String,
    pub type_id: u32,
    pub modifier: i32,
}

/// An insert, an update or a delete. Each row has a text or NULL for each column.
pub struct Change<'a> {
    pub table: u32,
    pub old: Option<Vec<Option<&'a [u8]>>>,
    pub new: Option<Vec<Option<&'a [u8]>>>,
    /// Whether the old row was left out, as it is without `REPLICA IDENTITY FULL`.
    pub is_incomplete: bool,
}

/// Reads a message. Within a part of a large transaction, most also name their subtransaction.
pub fn parse(mut data: &[u8], is_streamed: bool) -> Result<(Option<u32>, Event<'_>)> {
    let data = &mut data;
    let tag = data.try_get_u8()?;
    let has_id = is_streamed && b"RYIUDTM".contains(&tag);
    let subtransaction = has_id.then(|| data.try_get_u32()).transpose()?;
    let event = match tag {
        b'B' => {
            let _position_and_time = data.try_get_u128()?;
            Event::Begin { xid: data.try_get_u32()?, is_streamed: false }
        }
        b'S' => Event::Begin { xid: data.try_get_u32()?, is_streamed: true },
        b'E' => Event::Pause,
        b'C' | b'c' => {
            let xid = (tag == b'c').then(|| data.try_get_u32()).transpose()?;
            let _flags_and_start = take(data, 9)?;
            Event::Commit { xid, end: data.try_get_u64()? }
        }
        b'A' => Event::Abort { xid: data.try_get_u32()?, subtransaction: data.try_get_u32()? },
        b'R' => relation(data)?,
        b'I' | b'U' | b'D' => Event::Change(change(tag, data)?),
        b'T' => {
            let count = data.try_get_u32()?;
            let _options = data.try_get_u8()?;
            Event::Truncate((0..count).map(|_| data.try_get_u32()).collect::<Result<_, _>>()?)
        }
        b'M' => {
            let _flags_and_position = take(data, 9)?;
            Event::Message { prefix: string(data)?, content: counted(data)? }
        }
        b'Y' | b'O' => Event::Name,
        _ => bail!("pgoutput has sent a message of the unknown kind {tag}"),
    };
    Ok((subtransaction, event))
}

fn relation<'a>(data: &mut &[u8]) -> Result<Event<'a>> {
    let table = data.try_get_u32()?;
    let _schema_name_and_identity = (string(data)?, string(data)?, data.try_get_u8()?);
    let columns = (0..data.try_get_u16()?).map(|_| {
        let _flags = data.try_get_u8()?;
        let name = str::from_utf8(string(data)?)?.into();
        Ok(RelationColumn { name, type_id: data.try_get_u32()?, modifier: data.try_get_i32()? })
    });
    Ok(Event::Relation { table, columns: columns.collect::<Result<_>>()? })
}

fn change<'a>(tag: u8, data: &mut &'a [u8]) -> Result<Change<'a>> {
    let mut change =
        Change { table: data.try_get_u32()?, old: None, new: None, is_incomplete: false };
    while let Ok(version) = data.try_get_u8() {
        let count = data.try_get_u16()?.into();
        let mut row = Vec::with_capacity(count);
        for column in 0..count {
            row.push(match data.try_get_u8()? {
                b'n' => None,
                b't' => Some(counted(data)?),
                // A TOAST value that the update left alone is only in the old row.
                b'u' => {
                    let old = change.old.as_ref().and_then(|old| old.get(column));
                    change.is_incomplete |= old.is_none();
                    old.copied().flatten()
                }
                kind => bail!("pgoutput has sent a value of the unknown kind {kind}"),
            });
        }
        match version {
            b'O' => change.old = Some(row),
            b'N' => change.new = Some(row),
            _ => ensure!(version == b'K', "pgoutput has sent a row of the unknown kind {version}"),
        }
    }
    change.is_incomplete |= tag != b'I' && change.old.is_none();
    Ok(change)
}

fn take<'a>(data: &mut &'a [u8], bytes: usize) -> Result<&'a [u8]> {
    data.split_off(..bytes).context("a message of pgoutput is cut short")
}

fn counted<'a>(data: &mut &'a [u8]) -> Result<&'a [u8]> {
    let bytes = data.try_get_u32()?;
    take(data, bytes as usize)
}

fn string<'a>(data: &mut &'a [u8]) -> Result<&'a [u8]> {
    let text = std::ffi::CStr::from_bytes_until_nul(data)?.to_bytes();
    data.advance(text.len() + 1);
    Ok(text)
}
