//! What SET changes and SHOW shows.
//!
//! Settings are transactional. [`Settings`] is only a few shared pointers, so a transaction or
//! savepoint keeps a copy to restore on rollback.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use jiff::tz::TimeZone;

use crate::error::{self, Error, Result, SqlState};
use crate::value::{parse_bool, time};

/// The most that the names and values of one session's settings may take.
const MAX_SETTINGS_BYTES: usize = 256 << 10;
const MAX_SETTINGS: usize = 1000;
const MAX_VALUE_BYTES: usize = 1 << 16;

#[derive(Clone, Copy)]
enum SettingKind {
    Fixed,
    /// Can be set only to a value whose first word is that of the default.
    DefaultOnly,
    Text,
    Boolean,
    Timeout,
    Zone,
    Isolation,
    Encoding,
}

/// Names and defaults. Clients are told whenever one of the first [`REPORTED`] changes.
const KNOWN: [(&str, &str, SettingKind); 34] = [
    ("application_name", "", SettingKind::Text),
    ("client_encoding", "UTF8", SettingKind::Encoding),
    ("DateStyle", "ISO, MDY", SettingKind::DefaultOnly),
    ("default_transaction_read_only", "off", SettingKind::Boolean),
    ("in_hot_standby", "off", SettingKind::Fixed),
    ("integer_datetimes", "on", SettingKind::Fixed),
    ("IntervalStyle", "postgres", SettingKind::DefaultOnly),
    ("is_superuser", "on", SettingKind::Fixed),
    ("server_encoding", "UTF8", SettingKind::Fixed),
    ("server_version", "15.0 (Snapdex)", SettingKind::Fixed),
    ("session_authorization", "", SettingKind::Fixed),
    ("standard_conforming_strings", "on", SettingKind::DefaultOnly),
    ("TimeZone", "UTC", SettingKind::Zone),
    ("database", "", SettingKind::Fixed),
    ("default_transaction_isolation", "read committed", SettingKind::Isolation),
    ("idle_in_transaction_session_timeout", "0", SettingKind::Timeout),
    ("lc_collate", "C", SettingKind::Fixed),
    ("lock_timeout", "0", SettingKind::Timeout),
    ("max_identifier_length", "63", SettingKind::Fixed),
    ("server_version_num", "150000", SettingKind::Fixed),
    ("statement_timeout", "0", SettingKind::Timeout),
    // Drivers and scripts set these, and they change nothing here.
    ("client_min_messages", "notice", SettingKind::Text),
    ("deadlock_timeout", "1s", SettingKind::Timeout),
    ("default_transaction_deferrable", "off", SettingKind::Boolean),
    ("enable_seqscan", "on", SettingKind::Boolean),
    ("extra_float_digits", "1", SettingKind::Text),
    ("jit", "off", SettingKind::Boolean),
    ("maintenance_work_mem", "64MB", SettingKind::Text),
    ("max_parallel_workers_per_gather", "0", SettingKind::Text),
    ("row_security", "on", SettingKind::Boolean),
    ("search_path", "\"$user\", public", SettingKind::Text),
    ("synchronous_commit", "on", SettingKind::Text),
    ("transaction_deferrable", "off", SettingKind::Boolean),
    ("work_mem", "4MB", SettingKind::Text),
];
const REPORTED: usize = 13;

const UNITS: [(&str, u64); 5] =
    [("d", 86_400_000), ("h", 3_600_000), ("min", 60_000), ("s", 1000), ("ms", 1)];

#[derive(Clone)]
pub(crate) struct Settings {
    now: Arc<SettingValues>,
    /// The values without the effects of SET LOCAL.
    lasting: Arc<SettingValues>,
    /// What RESET goes back to.
    initial: Arc<SettingValues>,
}

/// Every setting as text, and parsed copies of those that each statement needs.
#[derive(Clone)]
pub(crate) struct SettingValues {
    texts: BTreeMap<String, String>,
    pub zone: TimeZone,
    pub statement_timeout: Option<Duration>,
    pub lock_timeout: Option<Duration>,
    pub idle_timeout: Option<Duration>,
    pub default_isolation: &'static str,
    pub is_read_only_by_default: bool,
}

impl Settings {
    pub fn new(user: &str, database: &str, given: &[(String, String)]) -> Result<Settings> {
        let texts =
            KNOWN.iter().map(|(name, default, _)| (name.to_lowercase(), default.to_string()));
        let mut values = SettingValues {
            texts: texts.collect(),
            zone: TimeZone::UTC,
            // These timeouts free the locks and snapshots of a stuck client; that gain has not been
            // measured. They are off, like read-only mode, because PostgreSQL has them off. Set
            // them in sessions that must not wait or hold locks for long. See
            // journal/sql-against-postgres.md.
            statement_timeout: None,
            lock_timeout: None,
            idle_timeout: None,
            default_isolation: "read committed",
            is_read_only_by_default: false,
        };
        values.texts.insert("session_authorization".into(), user.into());
        values.texts.insert("database".into(), database.into());
        given.iter().try_for_each(|(name, value)| values.set(&name.to_lowercase(), value))?;
        let values = Arc::new(values);
        Ok(Settings { now: values.clone(), lasting: values.clone(), initial: values })
    }

    pub fn now(&self) -> &Arc<SettingValues> {
        &self.now
    }

    pub fn set(&mut self, name: &str, value: Option<&str>, is_local: bool) -> Result<()> {
        let initial = self.initial.clone();
        let value = value.unwrap_or_else(|| initial.get(name).unwrap_or_default());
        Arc::make_mut(&mut self.now).set(name, value)?;
        if is_local { Ok(()) } else { Arc::make_mut(&mut self.lasting).set(name, value) }
    }

    /// Whether the two share their memory.
    pub fn is_same(&self, other: &Settings) -> bool {
        Arc::ptr_eq(&self.now, &other.now) && Arc::ptr_eq(&self.lasting, &other.lasting)
    }

    pub fn size_bytes(&self) -> usize {
        self.now.size_bytes() + self.lasting.size_bytes()
    }

    pub fn reset_all(&mut self) {
        self.now = self.initial.clone();
        self.lasting = self.initial.clone();
    }

    pub fn commit(&mut self) {
        self.now = self.lasting.clone();
    }
}

impl SettingValues {
    pub fn get(&self, name: &str) -> Result<&str> {
        self.texts.get(name).map(String::as_str).ok_or_else(|| unknown(name))
    }

    /// The reported settings that differ from `earlier`, for ParameterStatus messages.
    pub fn changes_since(
        &self,
        earlier: Option<&SettingValues>,
    ) -> impl Iterator<Item = (&'static str, &str)> {
        KNOWN[..REPORTED].iter().filter_map(move |(name, ..)| {
            let key = name.to_lowercase();
            let value = self.texts.get(&key)?;
            (earlier.and_then(|it| it.texts.get(&key)) != Some(value)).then_some((*name, &**value))
        })
    }

    fn size_bytes(&self) -> usize {
        let size = |(name, value): (&String, &String)| name.len() + value.len();
        self.texts.iter().map(size).sum::<usize>() + self.texts.len() * size_of::<[String; 2]>()
    }

    fn set(&mut self, name: &str, value: &str) -> Result<()> {
        if self.size_bytes() + name.len() + value.len() > MAX_SETTINGS_BYTES {
            return Err(SqlState::PROGRAM_LIMIT_EXCEEDED
                .because(format!("a session's settings may take {MAX_SETTINGS_BYTES} bytes")));
        }
        let known = KNOWN.iter().find(|(known, ..)| known.eq_ignore_ascii_case(name));
        let is_custom = name.contains('.') && self.texts.len() < MAX_SETTINGS;
        let custom = is_custom.then_some(&("", "", SettingKind::Text));
        let (_, default, kind) = known.or(custom).ok_or_else(|| unknown(name))?;
        let text = canonical(name, value, default, *kind)?;
        let timeout = || millis(&text).filter(|millis| *millis > 0).map(Duration::from_millis);
        match name {
            "timezone" => self.zone = time::zone(&text)?,
            "statement_timeout" => self.statement_timeout = timeout(),
            "lock_timeout" => self.lock_timeout = timeout(),
            "idle_in_transaction_session_timeout" => self.idle_timeout = timeout(),
            "default_transaction_isolation" => self.default_isolation = isolation(name, &text)?,
            "default_transaction_read_only" => self.is_read_only_by_default = text == "on",
            _ => {}
        }
        self.texts.insert(name.into(), text);
        Ok(())
    }
}

/// A setting's name as a column's heading.
pub(crate) fn heading(name: &str) -> &str {
    KNOWN.iter().map(|known| known.0).find(|known| known.eq_ignore_ascii_case(name)).unwrap_or(name)
}

pub(crate) fn switch(name: &str, value: &str) -> Result<bool> {
    parse_bool(value).ok_or_else(|| invalid(name, value))
}

pub(crate) fn isolation(name: &str, value: &str) -> Result<&'static str> {
    error::refuse([(value.eq_ignore_ascii_case("serializable"), "SERIALIZABLE")])?;
    let levels = ["read uncommitted", "read committed", "repeatable read"];
    levels.into_iter().find(|it| it.eq_ignore_ascii_case(value)).ok_or_else(|| invalid(name, value))
}

/// The value as SHOW prints it.
fn canonical(name: &str, value: &str, default: &str, kind: SettingKind) -> Result<String> {
    let first_word = |text: &str| text.split(',').next().unwrap_or_default().trim().to_lowercase();
    Ok(match kind {
        SettingKind::Fixed => {
            return Err(SqlState::CANT_CHANGE_RUNTIME_PARAM
                .because(format!("parameter \"{name}\" cannot be changed")));
        }
        _ if value.len() > MAX_VALUE_BYTES => return Err(invalid(name, "…")),
        SettingKind::DefaultOnly if first_word(value) == first_word(default) => default.into(),
        SettingKind::DefaultOnly => return Err(error::unsupported(format!("{name} = {value}"))),
        SettingKind::Text => value.into(),
        SettingKind::Boolean => if switch(name, value)? { "on" } else { "off" }.into(),
        SettingKind::Isolation => isolation(name, value)?.into(),
        SettingKind::Timeout => {
            let millis = millis(value).ok_or_else(|| invalid(name, value))?;
            let unit = UNITS.iter().find(|(_, size)| millis > 0 && millis % size == 0);
            unit.map_or("0".into(), |(unit, size)| format!("{}{unit}", millis / size))
        }
        // A bare number counts hours eastwards, although an offset in a zone's name counts west.
        SettingKind::Zone => match value.parse::<i8>() {
            Ok(0) => "<+00>-00".into(),
            Ok(hours) => format!("<{hours:+03}>{:+03}", -i16::from(hours)),
            Err(_) => match time::zone(value)?.iana_name() {
                Some(name) if name.eq_ignore_ascii_case(value) => name.into(),
                _ => value.to_ascii_uppercase(),
            },
        },
        SettingKind::Encoding => {
            // As in PostgreSQL, only letters and digits count. Some drivers send quotes.
            let name: String = value.chars().filter(char::is_ascii_alphanumeric).collect();
            match &*name.to_ascii_uppercase() {
                "UTF8" | "UNICODE" => "UTF8".into(),
                "SQLASCII" => "SQL_ASCII".into(),
                _ => return Err(error::unsupported(format!("the encoding {value}"))),
            }
        }
    })
}

fn millis(text: &str) -> Option<u64> {
    let (count, unit) = text.split_at(text.find(char::is_alphabetic).unwrap_or(text.len()));
    let size = if unit.is_empty() { 1 } else { UNITS.iter().find(|it| it.0 == unit.trim())?.1 };
    let millis = count.trim().parse::<f64>().ok()? * size as f64;
    (0.0..=i32::MAX.into()).contains(&millis).then_some(millis.round() as u64)
}

fn unknown(name: &str) -> Error {
    SqlState::UNDEFINED_OBJECT.because(format!("unrecognized configuration parameter \"{name}\""))
}

fn invalid(name: &str, value: &str) -> Error {
    SqlState::INVALID_PARAMETER_VALUE
        .because(format!("invalid value for parameter \"{name}\": \"{value}\""))
}
