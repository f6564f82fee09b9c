//! Results go to standard output, as text or JSON. Progress and errors go to standard error.

use std::fmt::Display;

use folkmoot_runtime::Error;
use serde::Serialize;
use serde_json::json;

use super::{Held, Incomplete, Options, Queued};
use crate::owner::{Ending, caller};

const FAILED: u8 = 1;
const WRONG_USAGE: u8 = 2;
/// The work is safely queued, but no relay quorum has it yet.
const QUEUED: u8 = 3;
/// An answer was printed, but it may be out of date or lack something.
const INCOMPLETE: u8 = 4;
/// A message was given up after it may have gone out, or the disk or the home's owner failed after the client had the command.
const UNCONFIRMED: u8 = 5;
/// The work was overtaken, and is done only if it is resumed.
const HELD: u8 = 6;
/// As Rust has it.
const PANICKED: u8 = 101;

impl Options {
    /// Prints one result. Nobody is listening once the pipe has closed, so that ends the command.
    pub fn show(&self, json: impl Serialize, text: impl Display) {
        let line = self.line(json, text);
        if !line.is_empty() {
            caller::print(line);
        }
    }

    /// What [`Self::show`] prints.
    pub fn line(&self, json: impl Serialize, text: impl Display) -> String {
        let line = if self.json { json!(json).to_string() } else { harmless(&text.to_string()) };
        if line.is_empty() { line } else { line + "\n" }
    }

    pub fn ending(&self, result: &anyhow::Result<()>) -> Ending {
        let Err(error) = result else { return Ending::default() };
        let (code, json) = if let Some(Queued { id, reason }) = error.downcast_ref() {
            (QUEUED, json!({ "state": "queued", "id": id, "reason": reason }))
        } else if let Some(Held { id, reason }) = error.downcast_ref() {
            (HELD, json!({ "state": "held", "id": id.to_string(), "reason": reason }))
        } else if let Some(Incomplete { reasons, partial }) = error.downcast_ref() {
            (INCOMPLETE, json!({ "incomplete": reasons, "partial": partial }))
        } else if let Some(Error::Unconfirmed { id, reason }) = error.downcast_ref() {
            (UNCONFIRMED, json!({ "state": "unconfirmed", "id": id, "reason": reason }))
        } else if let Some(Error::Undecided(reason)) = error.downcast_ref() {
            (UNCONFIRMED, json!({ "state": "unconfirmed", "id": null, "reason": reason }))
        } else {
            (FAILED, json!({ "error": format!("{error:#}") }))
        };
        let prefix = if code == FAILED { "error: " } else { "" };
        let errors = noted(format_args!("{prefix}{error:#}"));
        Ending { code, output: self.line(json, ""), errors }
    }
}

impl Ending {
    pub fn of_wrong_usage(error: &clap::Error) -> Self {
        Self { code: WRONG_USAGE, errors: error.to_string(), ..Self::default() }
    }

    pub fn of_a_panic() -> Self {
        let errors = noted("error: the command has crashed, and may have taken effect");
        Self { code: PANICKED, errors, ..Self::default() }
    }
}

/// Whether results go to a terminal or a file. A pipe's reader may drop any part of them.
pub fn is_output_kept() -> bool {
    let streams = caller::streams();
    streams.is_output_a_terminal || streams.is_output_a_file
}

pub fn note(text: impl Display) {
    caller::notes()(noted(text));
}

/// What [`note`] prints.
pub fn noted(text: impl Display) -> String {
    harmless(&text.to_string()) + "\n"
}

/// Strangers write names and messages, and must not get to steer the terminal or reverse a line.
fn harmless(text: &str) -> String {
    let steers = |c: char| {
        c.is_control() && c != '\n' && c != '\t'
            || matches!(c, '\u{202a}'..='\u{202e}' | '\u{2066}'..='\u{2069}')
    };
    text.replace("\r\n", "\n").replace(steers, "\u{fffd}")
}

/// Indents all lines but the first, so that nobody's text can pass for a line of ours.
pub fn indented(text: &str) -> String {
    text.replace('\n', "\n    ")
}

/// Rows in aligned columns.
pub fn table<const N: usize>(rows: impl IntoIterator<Item = [String; N]>) -> String {
    let rows: Vec<_> = rows
        .into_iter()
        .map(|row| row.map(|cell| Vec::from_iter(cell.lines()).join(" ")))
        .collect();
    let width =
        |column: usize| rows.iter().map(|row| row[column].chars().count()).max().unwrap_or(0);
    let widths: [usize; N] = std::array::from_fn(width);
    let line = |row: &[String; N]| {
        let cells = row.iter().zip(widths).filter(|(_, width)| *width > 0);
        let line: String = cells
            .map(|(cell, width)| cell.clone() + &" ".repeat(width + 2 - cell.chars().count()))
            .collect();
        line.trim_end().to_owned()
    };
    rows.iter().map(line).collect::<Vec<_>>().join("\n")
}

/// "1 relay", "2 relays".
pub fn count(number: usize, noun: &str) -> String {
    format!("{number} {noun}{}", if number == 1 { "" } else { "s" })
}

/// Those of the remarks that apply, with commas.
pub fn remarks<const N: usize>(remarks: [(bool, String); N]) -> String {
    let applying = remarks.into_iter().filter_map(|(applies, remark)| applies.then_some(remark));
    applying.collect::<Vec<_>>().join(", ")
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_carriage_return_ends_a_line_but_cannot_overwrite_one() {
        assert_eq!(harmless(&indented("one\r\ntwo")), "one\n    two");
        assert_eq!(table([["one\r\ntwo".to_owned()]]), "one two");
        assert_eq!(harmless("one\rtwo"), "one\u{fffd}two");
    }
}
