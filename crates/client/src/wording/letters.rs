//! What each character counts as: its script, its lower case, and the Latin letter that it can pass for.

use std::borrow::Cow;
use std::sync::OnceLock;

use icu_properties::props::{
    DefaultIgnorableCodePoint, GeneralCategory, GeneralCategoryGroup, Script,
};
use icu_properties::{CodePointMapData, CodePointSetData};
use unicode_normalization::char::canonical_combining_class;
use unicode_normalization::{IsNormalized, UnicodeNormalization, is_nfkc_quick};
use unicode_security::skeleton;

/// Unicode's confusables lack most of these, which sites for "fancy text" offer.
const SMALL_CAPITALS: &str = "ᴀʙᴄᴅᴇꜰɢʜɪᴊᴋʟᴍɴᴏᴘꞯʀꜱᴛᴜᴠᴡxʏᴢ";
/// They lack these too: 🅐 to 🅩, and 🅰 to 🆉. Each is the start of an alphabet.
const WHITE_ON_BLACK: [char; 2] = ['🅐', '🅰'];

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Kind {
    /// Spaces and punctuation.
    Gap,
    /// Markdown may draw nothing for it.
    Markup,
    Digit,
    Latin,
    /// A letter of another script, and whether it is drawn as a Latin one is.
    Foreign {
        passes: bool,
    },
    /// An emoji, or a letter of a script that is written without spaces. It is a word by itself.
    Alone,
    /// No letter, but it is drawn like one.
    Symbol,
}

#[derive(Debug, Clone, Copy)]
pub struct Letter {
    pub kind: Kind,
    pub lower: char,
    /// What it looks like, in lower case.
    pub glyph: char,
    /// It is a capital that is drawn as both `I` and `l`.
    pub is_bar: bool,
    pub is_lowercase: bool,
    /// It is drawn on the letter before it.
    pub is_mark: bool,
    /// [`tidy`] leaves it as it is, whatever is beside it.
    is_tidy: bool,
}

impl Letter {
    /// Unicode's tables take a tenth of a microsecond for each, so the answers are kept.
    pub fn of(c: char) -> Self {
        static PAGES: [OnceLock<Box<[Letter]>>; 0x300] = [const { OnceLock::new() }; _];
        let Some(page) = PAGES.get(c as usize >> 8) else { return Self::look_up(c) };
        let all = (0..=0xff).map(|low| char::from_u32(c as u32 & !0xff | low).unwrap_or(' '));
        page.get_or_init(|| all.map(Self::look_up).collect())[c as usize & 0xff]
    }

    fn look_up(c: char) -> Self {
        let upper = only(c.to_uppercase()).filter(|_| c != 'ı').unwrap_or(c);
        let lower = upper.to_lowercase().next().unwrap_or(c);
        let own = latin_twin(c);
        let is_bar = c.is_uppercase() && own == Some('l') && !matches!(c, 'L' | '🅛' | '🅻');
        let twin = || own.or_else(|| latin_twin(lower)).or_else(|| latin_twin(upper));
        let glyph = match c {
            _ if c.is_ascii() => lower,
            _ if is_bar => 'i',
            _ => twin().or_else(|| only(skeleton(&lower.to_string()))).unwrap_or(lower),
        };
        let is_tidy = !matches!(c, 'ß' | 'ẞ')
            && !draws_nothing(c)
            && !is_loose_accent(c)
            && canonical_combining_class(c) == 0
            && is_nfkc_quick([c].into_iter()) == IsNormalized::Yes;
        let kind = kind(c, own.is_some());
        Self {
            kind,
            lower,
            glyph,
            is_bar,
            is_lowercase: c.is_lowercase(),
            is_mark: is_mark(c),
            is_tidy,
        }
    }

    pub fn is_in_a_word(self) -> bool {
        matches!(self.kind, Kind::Digit | Kind::Latin | Kind::Foreign { .. })
    }

    pub fn is_foreign(self) -> bool {
        matches!(self.kind, Kind::Foreign { .. })
    }
}

fn only(mut chars: impl Iterator<Item = char>) -> Option<char> {
    chars.next().filter(|_| chars.next().is_none())
}

/// A letter with an accent is a letter of its own, as `año` is not `ano`.
fn latin_twin(c: char) -> Option<char> {
    let boxed = WHITE_ON_BLACK.into_iter().flat_map(|first| (first..).zip('a'..='z'));
    if let Some((_, letter)) = SMALL_CAPITALS.chars().zip('a'..).chain(boxed).find(|it| it.0 == c) {
        return Some(letter);
    }
    match &*String::from_iter(skeleton(c.encode_utf8(&mut [0; 4]))) {
        "rn" => Some('m'),
        twin => {
            only(twin.chars().map(|it| it.to_ascii_lowercase())).filter(char::is_ascii_alphabetic)
        }
    }
}

fn kind(c: char, passes: bool) -> Kind {
    use Script as S;
    let category = CodePointMapData::<GeneralCategory>::new().get(c);
    let is_letter = c.is_alphanumeric() || is_mark(c);
    match CodePointMapData::<Script>::new().get(c) {
        _ if "*~`[]()".contains(c) => Kind::Markup,
        _ if c.is_ascii_digit() => Kind::Digit,
        S::Latin => Kind::Latin,
        _ if c.is_ascii() => Kind::Gap,
        S::Han | S::Hiragana | S::Katakana | S::Thai | S::Lao | S::Khmer | S::Myanmar => {
            Kind::Alone
        }
        _ if is_letter => Kind::Foreign { passes },
        _ if passes => Kind::Symbol,
        _ if category == GeneralCategory::OtherSymbol => Kind::Alone,
        _ => Kind::Gap,
    }
}

fn is_mark(c: char) -> bool {
    GeneralCategoryGroup::Mark.contains(CodePointMapData::<GeneralCategory>::new().get(c))
}

fn draws_nothing(c: char) -> bool {
    CodePointSetData::new::<DefaultIgnorableCodePoint>().contains(c)
        || c.is_control() && !c.is_whitespace()
        || matches!(c, '\u{fff9}'..='\u{fffc}')
}

/// One that has not become part of a letter, such as the stroke in `s̶c̶a̶m̶`.
fn is_loose_accent(c: char) -> bool {
    CodePointMapData::<Script>::new().get(c) == Script::Inherited
}

/// In one spelling of each letter, and without the characters that draw nothing.
pub fn tidy(text: &str) -> Cow<'_, str> {
    if is_plain_ascii(text) || text.chars().all(|c| Letter::of(c).is_tidy) {
        return text.into();
    }
    // Each of these two stands for a whole phrase, which would make a text eighteen times as long.
    let short = text.chars().map(|c| if matches!(c, '\u{fdfa}' | '\u{fdfb}') { ' ' } else { c });
    let normal = short.filter(|&c| !draws_nothing(c)).nfkc();
    String::from_iter(normal.filter(|&c| !is_loose_accent(c))).replace(['ß', 'ẞ'], "ss").into()
}

fn is_plain_ascii(text: &str) -> bool {
    text.bytes().fold(true, |is, byte| is & matches!(byte, b' '..=b'~' | b'\n'))
}

/// With each character as what it looks like. ASCII keeps its case.
pub fn without_disguise(text: &str) -> Cow<'_, str> {
    match is_plain_ascii(text) {
        true => text.into(),
        false => tidy(text).chars().map(|c| Letter::of(c).glyph).collect(),
    }
}

/// With each character as what it looks like once its accents are gone.
pub fn without_accents(text: &str) -> String {
    text.nfd().filter(|&c| !is_loose_accent(c)).map(|c| Letter::of(c).glyph).collect()
}
