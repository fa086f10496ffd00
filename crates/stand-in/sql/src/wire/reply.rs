//! Encoding the more complex replies: errors, row descriptions and data rows.

use std::time::Duration;

use bytes::{BufMut, BytesMut};
use jiff::tz::TimeZone;
use pgwire::messages::data::{FieldDescription, NoData, RowDescription};
use pgwire::messages::response::{ErrorResponse, NoticeResponse};

use super::Connection;
use crate::error::Error;
use crate::plan::Field;
use crate::value::{Value, WireFormat};

/// Errors quote their input, which may be huge.
const MAX_MESSAGE_BYTES: usize = 4096;
const CLOSE_TIMEOUT: Duration = Duration::from_secs(1);

#[derive(Clone, Copy)]
pub(crate) enum Severity {
    Notice,
    Warning,
    Error,
    Fatal,
}

impl Connection {
    pub fn report(&mut self, severity: Severity, report: &Error) {
        let word = match severity {
            Severity::Notice => "NOTICE",
            Severity::Warning => "WARNING",
            Severity::Error => "ERROR",
            Severity::Fatal => "FATAL",
        };
        let always = [(b'S', word), (b'V', word), (b'C', report.state.0), (b'M', &report.message)];
        let fields = always.into_iter().chain(report.detail.as_deref().map(|text| (b'D', text)));
        let cut =
            |text: &str| text[..text.floor_char_boundary(MAX_MESSAGE_BYTES)].replace('\0', " ");
        let fields = fields.map(|(code, text)| (code, cut(text))).collect();
        match severity {
            Severity::Notice | Severity::Warning => self.send(NoticeResponse::new(fields)),
            Severity::Error | Severity::Fatal => self.send(ErrorResponse::new(fields)),
        }
    }

    /// Tells the client why the connection is closing, if it still reads.
    ///
    /// A driver that receives an error straight after a commit's reply may report the error instead
    /// of the reply. Its caller would then think that the commit failed. So after a commit, the
    /// reason is sent only as a warning.
    pub async fn close_with(&mut self, error: &Error) {
        self.report(if self.has_committed { Severity::Warning } else { Severity::Fatal }, error);
        let closing = async {
            if self.flush().await.is_ok() {
                self.drain().await;
            }
        };
        let _ = tokio::time::timeout(CLOSE_TIMEOUT, closing).await;
    }

    /// Describes a result's columns, or says that there is no result.
    pub fn describe(&mut self, fields: Option<&[Field]>, formats: &[WireFormat]) {
        let describe = |(ordinal, Field { name, kind, modifier }): (usize, &Field)| {
            let format = WireFormat::at(formats, ordinal) as i16;
            let oid = kind.oid();
            let size = kind.size_bytes();
            FieldDescription::new(name.clone(), 0, 0, oid, size, modifier.encode(), format)
        };
        match fields {
            Some(all) => {
                self.send(RowDescription::new(all.iter().enumerate().map(describe).collect()))
            }
            None => self.send(NoData::new()),
        }
    }

    /// Sends messages that are already encoded.
    pub fn append(&mut self, messages: &[u8]) {
        self.output.extend_from_slice(messages);
    }
}

/// Encodes a DataRow message directly into `out`, without a buffer for each row.
pub(crate) fn data_row(
    row: &[Value],
    fields: &[Field],
    formats: &[WireFormat],
    zone: &TimeZone,
    out: &mut BytesMut,
) {
    out.put_u8(b'D');
    let start = out.len();
    out.put_u32(0);
    out.put_u16(row.len() as u16);
    for (ordinal, (value, field)) in row.iter().zip(fields).enumerate() {
        value.encode(field.kind, WireFormat::at(formats, ordinal), zone, out);
    }
    let length = (out.len() - start) as u32;
    out[start..start + 4].copy_from_slice(&length.to_be_bytes());
}
