//! Results go to standard output, as text or JSON. Progress and errors go to standard error.

use std::fmt::Display;
use std::fs::File;
use std::io::{self, IsTerminal, Write};
use std::os::fd::AsFd;

use serde::Serialize;
use serde_json::json;

use super::{Incomplete, Options, Queued};

impl Options {
    /// Prints one result. Nobody is listening once the pipe has closed, so that ends the program.
    pub fn show(&self, json: impl Serialize, text: impl Display) {
        let line = if self.json { json!(json).to_string() } else { harmless(&text.to_string()) };
        if !line.is_empty()
            && let Err(error) = writeln!(io::stdout().lock(), "{line}")
        {
            if error.kind() != io::ErrorKind::BrokenPipe {
                note(format_args!(
                    "error: cannot print the result, though what was done stays done: {error}"
                ));
            }
            std::process::exit(BROKEN_PIPE);
        }
    }

    pub fn report(&self, error: &anyhow::Error) {
        let (prefix, json) = if let Some(Queued { id, reason }) = error.downcast_ref() {
            ("", json!({ "state": "queued", "id": id, "reason": reason }))
        } else if let Some(Incomplete { reasons, partial }) = error.downcast_ref() {
            ("", json!({ "incomplete": reasons, "partial": partial }))
        } else if let Some(folkmoot_runtime::Error::Unconfirmed { id, reason }) =
            error.downcast_ref()
        {
            ("", json!({ "state": "unconfirmed", "id": id, "reason": reason }))
        } else if let Some(folkmoot_runtime::Error::Undecided(reason)) = error.downcast_ref() {
            ("", json!({ "state": "unconfirmed", "id": null, "reason": reason }))
        } else {
            ("error: ", json!({ "error": format!("{error:#}") }))
        };
        note(format_args!("{prefix}{error:#}"));
        self.show(json, "");
    }
}

/// What a shell reports for a program killed by SIGPIPE.
const BROKEN_PIPE: i32 = 141;

/// Whether results go to a terminal or a file. A pipe's reader may drop any part of them.
pub fn is_output_kept() -> bool {
    let file = io::stdout().as_fd().try_clone_to_owned().map(File::from);
    io::stdout().is_terminal() || file.and_then(|file| file.metadata()).is_ok_and(|it| it.is_file())
}

pub fn note(text: impl Display) {
    _ = writeln!(io::stderr().lock(), "{}", harmless(&text.to_string()));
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
