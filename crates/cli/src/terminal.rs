//! Output for the person who ran the command.
//!
//! Failed writes are ignored, because a closed pipe (as with `head`) must not cause a panic that
//! leaves processes behind. Progress is drawn only on a terminal, and is erased when it is dropped.

use std::fmt::Display;
use std::io::{self, Write};
use std::time::Duration;

use indicatif::{ProgressBar, ProgressFinish, ProgressStyle};

/// Prints a line to standard output.
pub fn say(line: impl Display) {
    _ = writeln!(io::stdout(), "{}", printable(line));
}

/// Prints a line to standard error.
pub fn warn(line: impl Display) {
    _ = writeln!(io::stderr(), "{}", printable(line));
}

/// Escapes what a terminal would obey. Any role can put that in a table's name or in a row.
fn printable(line: impl Display) -> String {
    let mut text = String::new();
    for character in line.to_string().chars() {
        if character.is_control() && !matches!(character, '\n' | '\t') {
            text.extend(character.escape_default());
        } else {
            text.push(character);
        }
    }
    text
}

/// Shows a wait of unknown length.
pub fn spinner(message: &'static str) -> ProgressBar {
    show(ProgressBar::new_spinner(), "{spinner} {msg} ({elapsed})", message)
}

/// Shows work on a known number of rows.
pub fn row_bar(message: &'static str, rows: u64) -> ProgressBar {
    let template = "{msg} [{bar:30}] {human_pos} of {human_len} rows, {eta} left";
    show(ProgressBar::new(rows), template, message)
}

fn show(bar: ProgressBar, template: &str, message: &'static str) -> ProgressBar {
    let style = ProgressStyle::with_template(template).expect("the template is valid");
    bar.set_style(style.progress_chars("=> "));
    bar.enable_steady_tick(Duration::from_millis(100));
    bar.with_message(message).with_finish(ProgressFinish::AndClear)
}

/// Formats a count with its noun, as in "1 node" or "3 nodes".
pub fn count(number: impl Into<u64>, noun: &str) -> String {
    match number.into() {
        1 => format!("1 {noun}"),
        number => format!("{} {noun}s", indicatif::HumanCount(number)),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn control_characters_do_not_reach_the_terminal() {
        assert_eq!(printable("é\u{1b}[2J\r\u{9b}\n"), "é\\u{1b}[2J\\r\\u{9b}\n");
    }
}
