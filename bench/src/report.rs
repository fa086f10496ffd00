//! The results of a run: named figures, printed first for people and then as one line of JSON.

use std::fmt;
use std::process::ExitCode;

use serde_json::{Map, Value};

const MAX_LISTED: usize = 12;

/// The figures of a run.
#[derive(Debug, Default)]
pub struct BenchmarkReport(Map<String, Value>);

impl BenchmarkReport {
    /// Adds the members of a JSON object.
    pub(crate) fn add(&mut self, mut figures: Value) {
        round(&mut figures);
        self.0.extend(figures.as_object().cloned().unwrap_or_default());
    }

    /// The figures so far.
    pub(crate) fn figures(&self) -> Value {
        Value::Object(self.0.clone())
    }

    /// Prints a run's report or its error, and returns the program's exit code.
    pub fn conclude(outcome: anyhow::Result<BenchmarkReport>) -> ExitCode {
        match outcome {
            Ok(report) => {
                println!("{report}");
                ExitCode::from(report.exit_code())
            }
            Err(error) => {
                eprintln!("error: {error:#}");
                ExitCode::from(2)
            }
        }
    }

    /// 0 if every answer was right, and 1 otherwise.
    pub fn exit_code(&self) -> u8 {
        u8::from(self.0.get("wrong").is_none_or(|wrong| wrong != 0))
    }
}

impl fmt::Display for BenchmarkReport {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        writeln!(f)?;
        list(f, &self.0, 0)?;
        write!(f, "\n{}", self.figures())
    }
}

fn list(f: &mut fmt::Formatter, figures: &Map<String, Value>, indent: usize) -> fmt::Result {
    figures.iter().try_for_each(|(name, value)| {
        let name = format!("{:indent$}{}", "", name.replace('_', " "));
        match value {
            // Scenarios with this many kinds print a table of their own.
            Value::Object(more)
                if more.len() > MAX_LISTED && more.values().all(Value::is_object) =>
            {
                writeln!(f, "{name:44} {}, in the last line", more.len())
            }
            Value::Object(more) => writeln!(f, "{name}").and_then(|()| list(f, more, indent + 2)),
            Value::Array(items) => writeln!(f, "{name:44} {}, in the last line", items.len()),
            Value::String(text) => writeln!(f, "{name:44} {text}"),
            value => writeln!(f, "{name:44} {value}"),
        }
    })
}

fn round(value: &mut Value) {
    match value {
        Value::Object(members) => members.values_mut().for_each(round),
        Value::Array(items) => items.iter_mut().for_each(round),
        Value::Number(number) if number.is_f64() => {
            *value = number.as_f64().map(|exact| (exact * 1000.0).round() / 1000.0).into();
        }
        _ => {}
    }
}
