//! The names that staff give to a community, its channels, their categories and its roles.

use icu_properties::CodePointSetData;
use icu_properties::props::DefaultIgnorableCodePoint;
use unicode_normalization::UnicodeNormalization;

use crate::limits::MAX_LABEL_CHARS;
use crate::{Error, Result};

/// A name as a reader tells it from others: in lower case, in one spelling of each letter and blank, and without the
/// characters that draw nothing.
pub(crate) fn as_seen(name: &str) -> String {
    let folded = match name.is_ascii() {
        true => name.to_ascii_lowercase(),
        false => {
            String::from_iter(name.chars().filter(|&c| !is_invisible(c)).nfkc()).to_lowercase()
        }
    };
    Vec::from_iter(folded.trim().split(' ').filter(|word| !word.is_empty())).join(" ")
}

/// A name as it is looked up. People put an @ before one, and so that cannot tell two apart.
pub(crate) fn bare(name: &str) -> String {
    as_seen(name).trim_start_matches('@').into()
}

/// A name as lists sort and filter it: without the accents that people leave out when they type.
pub(crate) fn unaccented(name: &str) -> String {
    let is_accent = |c: &char| ('\u{300}'..='\u{36f}').contains(c);
    match name.is_ascii() {
        true => name.to_ascii_lowercase(),
        false => as_seen(name).nfd().filter(|c| !is_accent(c)).nfc().collect(),
    }
}

pub(crate) fn is_invisible(c: char) -> bool {
    CodePointSetData::new::<DefaultIgnorableCodePoint>().contains(c)
}

/// Whether nothing of a name would show.
pub fn is_blank(name: &str) -> bool {
    as_seen(name).is_empty()
}

/// `name` without the spaces round it, if it can name a `what`.
pub fn checked(what: &str, name: &str) -> Result<String> {
    let name = name.trim();
    let fault = match name.chars().count() {
        length if length > MAX_LABEL_CHARS => format!("this one has {length}"),
        _ if is_blank(name) => "this one is blank".into(),
        _ if name.contains(char::is_control) => "this one has a control character".into(),
        _ => return Ok(name.into()),
    };
    Err(Error::invalid(format!(
        "a {what}'s name takes 1 to {MAX_LABEL_CHARS} characters of plain text, and {fault}"
    )))
}

/// The same for a name that must not look like any of `used`.
pub(crate) fn unused<'a>(
    what: &'static str,
    name: &str,
    used: impl IntoIterator<Item = &'a str>,
) -> Result<String> {
    let name = checked(what, name.trim().trim_start_matches('#'))?;
    let seen = bare(&name);
    match used.into_iter().any(|used| bare(used) == seen) {
        true => Err(Error::Taken { what, name }),
        false => Ok(name),
    }
}

/// A blank category is none.
pub fn category(name: &str) -> Result<String> {
    if is_blank(name) { Ok(String::new()) } else { checked("category", name) }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn refusal(name: &str) -> String {
        checked("community", name).unwrap_err().to_string()
    }

    #[test]
    fn a_name_that_shows_nothing_is_refused() {
        for name in ["", "   ", "\u{a0}\u{3000}", "\u{200b} \u{200b}", "\u{3164}"] {
            assert!(refusal(name).contains("is blank"), "{name:?}");
        }
        assert_eq!(category(" \u{200b}").unwrap(), "");
    }

    #[test]
    fn the_limit_is_the_same_in_every_script_and_the_refusal_names_it() {
        for letter in ["a", "я", "潮"] {
            assert_eq!(
                checked("role", &format!(" {} ", letter.repeat(100))).unwrap(),
                letter.repeat(100)
            );
            let refusal = refusal(&letter.repeat(101));
            assert!(refusal.contains("1 to 100 characters") && refusal.contains("has 101"));
        }
    }

    #[test]
    fn case_and_invisible_characters_do_not_make_a_name_new() {
        for name in ["Owner", "# owner", "@owner", "Ow\u{200d}ner", "Ｏwner"] {
            assert!(
                matches!(unused("role", name, ["owner"]), Err(Error::Taken { .. })),
                "{name:?}"
            );
        }
        let twin = unused("channel", "comit\u{e9}", ["comite\u{301}"]);
        assert!(matches!(twin, Err(Error::Taken { .. })));
    }
}
