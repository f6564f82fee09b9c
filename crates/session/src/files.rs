//! A file's name and type, which its author may have made anything at all.

use folkmoot_protocol::file::Attachment;
use folkmoot_protocol::limits::{MAX_FILE_NAME_BYTES, MAX_MEDIA_TYPE_BYTES};

use crate::label::is_invisible;

pub const UNKNOWN_TYPE: &str = "application/octet-stream";

/// An extension that is longer is cut like the rest of the name.
const MAX_EXTENSION_BYTES: usize = 16;

/// A name that shows all that it has, and that names a plain, visible file within a folder on any system.
pub fn safe_name(name: &str) -> String {
    let last = name.rsplit(['/', '\\']).find(|part| !part.is_empty()).unwrap_or_default();
    let is_reserved = |c: char| c.is_control() || "<>:\"|?*".contains(c);
    let plain = last.replace(is_invisible, "").replace(is_reserved, "_");
    // A long blank would push the extension out of sight.
    let plain = Vec::from_iter(
        plain.split(|c: char| c.is_whitespace() || c == '\u{2800}').filter(|word| !word.is_empty()),
    )
    .join(" ");
    let mut name = plain.trim_end_matches(['.', ' ']).to_owned();
    let stem = name.split('.').next().unwrap_or_default().trim_end().to_ascii_uppercase();
    let is_device = matches!(&*stem, "CON" | "PRN" | "AUX" | "NUL")
        || matches!(
            stem.as_bytes(),
            [b'C', b'O', b'M', b'0'..=b'9'] | [b'L', b'P', b'T', b'0'..=b'9']
        );
    if name.is_empty() {
        return "file".into();
    } else if is_device || name.starts_with(['.', '-', '~']) {
        name.insert(0, '_');
    }
    fit(&name, "")
}

/// `name` with `suffix` before its extension, and cut to the limit.
pub fn fit(name: &str, suffix: &str) -> String {
    let dot = name.rfind('.').filter(|dot| name.len() - dot <= MAX_EXTENSION_BYTES);
    let (stem, extension) = name.split_at(dot.unwrap_or(name.len()));
    let room = MAX_FILE_NAME_BYTES - suffix.len() - extension.len();
    let whole = [&stem[..stem.floor_char_boundary(room)], suffix, extension].concat();
    whole.trim_end_matches(['.', ' ']).into()
}

/// A well-formed type without parameters. It is still only a claim, so never show a file by it.
pub fn safe_type(media_type: &str) -> String {
    let bare = media_type.split(';').next().unwrap_or_default().trim().to_ascii_lowercase();
    let is_word = |word: &str| {
        !word.is_empty() && word.chars().all(|c| c.is_ascii_alphanumeric() || "+-._".contains(c))
    };
    let is_sound = bare.split_once('/').is_some_and(|(kind, rest)| is_word(kind) && is_word(rest));
    if is_sound && bare.len() <= MAX_MEDIA_TYPE_BYTES { bare } else { UNKNOWN_TYPE.into() }
}

pub fn made_safe(file: Attachment) -> Attachment {
    Attachment { name: safe_name(&file.name), media_type: safe_type(&file.media_type), ..file }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_hostile_name_becomes_a_plain_one_and_an_ordinary_one_stays() {
        for (given, safe) in [
            ("Ünï 写真 (2).tar.gz", "Ünï 写真 (2).tar.gz"),
            ("../../.ssh/authorized_keys", "authorized_keys"),
            ("C:\\Windows\\run.bat", "run.bat"),
            ("..", "file"),
            ("/", "file"),
            ("\u{200b} ", "file"),
            (".bashrc", "_.bashrc"),
            ("\u{200b}.bashrc", "_.bashrc"),
            ("-rf", "_-rf"),
            ("nul.txt", "_nul.txt"),
            ("a.txt:hidden. .", "a.txt_hidden"),
            ("photo\u{202e}gpj.exe", "photogpj.exe"),
            ("photo.jpg \u{2800}\u{3000}      .exe", "photo.jpg .exe"),
            ("one\ntwo\0\u{1b}[2J", "one_two__[2J"),
        ] {
            assert_eq!(safe_name(given), safe);
            assert_eq!(safe_name(safe), safe);
        }
    }

    #[test]
    fn a_long_name_keeps_its_extension() {
        let long = safe_name(&format!("{}.jpeg", "潮".repeat(200)));
        assert!(long.len() <= MAX_FILE_NAME_BYTES && long.ends_with("潮.jpeg"));
        let second = fit(&long, " (2)");
        assert!(second.len() <= MAX_FILE_NAME_BYTES && second.ends_with("潮 (2).jpeg"));
    }

    #[test]
    fn only_a_well_formed_type_is_kept() {
        assert_eq!(safe_type(" Text/HTML; charset=utf-8"), "text/html");
        for bad in ["", "image", "a/b/c", "a/b\r\nSet-Cookie: c", "<b>/x", &"a/b".repeat(50)] {
            assert_eq!(safe_type(bad), UNKNOWN_TYPE);
        }
    }
}
