//! Where the words of a message begin and end, for searches and mentions.

use std::fmt::Write;

pub use folkmoot_client::unvaried;
use unicode_normalization::UnicodeNormalization;
use unicode_normalization::char::{canonical_combining_class, is_combining_mark};

/// How far back from an `@` a web address is looked for, so that a text full of them takes linear time.
const ADDRESS_REACH: usize = 256;
const FENCE: &str = "```";
/// Marks that make one name of two words, as in `ana-maria`, `ana.m` and `o'neill`.
const JOINERS: [char; 7] = ['-', '\u{2010}', '.', '\'', '’', '·', '@'];
/// What may be joined to a person's name and leave it theirs: honorifics, and English's short words.
const ENDINGS: [(&[char], &[&str]); 2] = [
    (&['-'], &["san", "sama", "kun", "chan", "senpai", "sensei", "nim", "ssi", "ji"]),
    (&APOSTROPHES, &["s", "d", "ll", "re", "ve"]),
];
const APOSTROPHES: [char; 2] = ['\'', '’'];
/// Turkish joins its endings to a name with an apostrophe, any number in a row. The first begins with one of these.
const TURKISH_INITIALS: &str = "aeıiuüyndtlscçmk";

/// Whether a word can end at this character with no space after it: Chinese, Japanese, Thai, Lao, Myanmar and Khmer,
/// and Korean, which joins particles to its words.
fn is_unspaced(c: char) -> bool {
    matches!(c,
        '\u{0e00}'..='\u{0eff}' // Thai and Lao
        | '\u{1000}'..='\u{109f}' // Myanmar
        | '\u{1780}'..='\u{17ff}' // Khmer
        | '\u{3005}'..='\u{31ff}' // Kana, Bopomofo and marks of repetition
        | '\u{3400}'..='\u{9fff}' // Han
        | '\u{ac00}'..='\u{d7af}' // Hangul
        | '\u{f900}'..='\u{faff}' // Compatibility Han
        | '\u{ff66}'..='\u{ff9f}' // Half-width Katakana
        | '\u{20000}'..='\u{3ffff}' // Rare Han
    )
}

pub(crate) fn in_word(c: char) -> bool {
    (c.is_alphanumeric() || is_combining_mark(c)) && !is_unspaced(c)
}

/// Whether the word before this text goes on in it.
pub(crate) fn goes_on(rest: &str) -> bool {
    rest.strip_prefix(JOINERS).unwrap_or(rest.trim_start_matches('_')).starts_with(in_word)
}

/// What follows a person's name, without the ending of `ann-san`, `ann's` or `ana'ya`.
pub(crate) fn without_ending<'a>(name: &str, rest: &'a str) -> &'a str {
    // One letter before an apostrophe only begins a name, as in `o'neill`.
    if name.chars().nth_back(1).is_some_and(in_word)
        && let Some(joined) = rest.strip_prefix(APOSTROPHES)
        && joined.starts_with(|c| TURKISH_INITIALS.contains(c))
    {
        return joined.trim_start_matches(in_word);
    }
    let after = ENDINGS.iter().find_map(|(marks, endings)| {
        let joined = rest.strip_prefix(*marks)?;
        let (word, after) = joined.split_at(joined.find(|c| !in_word(c)).unwrap_or(joined.len()));
        endings.contains(&word).then_some(after)
    });
    after.unwrap_or(rest)
}

/// For each full stop, whether it ends a sentence that lacks its space: `ana.Look`, but not `ana.maria` or `Ana.Maria`.
pub(crate) fn sentence_ends(text: &str) -> Vec<bool> {
    let text = String::from_iter(text.nfkc());
    let ends = |(at, _): (usize, &str)| {
        let word = text[..at].rsplit(|c| !in_word(c)).next().unwrap_or_default();
        !word.contains(char::is_uppercase) && text[at + 1..].starts_with(char::is_uppercase)
    };
    text.match_indices('.').map(ends).collect()
}

/// Signs that mean something by themselves, unlike punctuation and Markdown's marks.
fn is_symbol(c: char) -> bool {
    matches!(c,
        '+' | '#' | '$' | '%' | '&' | '@' | '=' | '<' | '>' | '^' | '|' | '¢'..='¥' | '©' | '®' | '°' | '±' | '×' | '÷'
        | '\u{20a0}'..='\u{20cf}' // Currencies
        | '\u{2190}'..='\u{2bff}' // Arrows, mathematics, shapes and the older emoji
        | '\u{1f000}'..='\u{1faff}' // Emoji
    )
}

/// Marks that are as often left out, or that cannot be seen.
fn is_optional(c: char) -> bool {
    matches!(c,
        '\u{0591}'..='\u{05bd}' | '\u{05bf}' | '\u{05c1}' | '\u{05c2}' | '\u{05c7}' // Hebrew points
        | '\u{0610}'..='\u{061a}' | '\u{0640}' | '\u{064b}'..='\u{065f}' | '\u{0670}' // Arabic vowels and tatweel
        | '\u{00ad}' | '\u{200c}'..='\u{200f}' | '\u{2060}' | '\u{fe00}'..='\u{fe0f}' | '\u{feff}'
    )
}

/// Nasal signs and the nukta, which spellings differ in, and the virama, which an ending replaces.
fn varies_in_indic(c: char) -> bool {
    const NUKTA: u8 = 7;
    const VIRAMA: u8 = 9;
    // Each of these scripts has 128 places, with its nasal signs in the same two.
    matches!(c, '\u{0900}'..='\u{0d7f}')
        && (matches!(u32::from(c) % 128, 1 | 2)
            || matches!(canonical_combining_class(c), NUKTA | VIRAMA))
}

/// The index drops accents from Latin letters alone, and knows only one small I.
fn plainer(c: char) -> char {
    match c {
        '\u{0386}'..='\u{03ce}' | '\u{1f00}'..='\u{1fff}' => c.nfd().next().unwrap_or(c), // Greek
        'ı' => 'i',
        _ => c,
    }
}

/// The index would drop the vowels and tones of Indic scripts, Thai and their neighbours. It keeps a private-use character.
fn as_letter(c: char) -> char {
    const PRIVATE_PLANE: u32 = 0xf_0000;
    let is_sign = matches!(c, '\u{0900}'..='\u{17ff}') && is_combining_mark(c);
    char::from_u32(PRIVATE_PLANE + u32::from(c)).filter(|_| is_sign).unwrap_or(c)
}

/// A message or a query as the words of the search index, which splits at whatever is not a letter or a digit.
///
/// Texts that look alike give the same words. Each symbol, each number and each character of a script without spaces
/// becomes a word of its own. A query for `c++`, `1.2.3` or `天気` is then a phrase, and is found anywhere in a sentence.
///
/// An index holds these words, so a change here needs an upgrade of the archive that empties it.
pub fn spaced(text: &str) -> String {
    let mut spaced = String::with_capacity(text.len());
    // Otherwise it would become the last two letters of its word.
    let text = text.replace('™', " ™ ");
    let mut chars =
        text.nfkc().filter(|&c| !is_optional(c) && !varies_in_indic(c)).map(plainer).peekable();
    while let Some(c) = chars.next() {
        let is_half_a_flag = |c: &char| matches!(c, '🇦'..='🇿');
        if is_unspaced(c) {
            spaced.extend([' ', as_letter(c), ' ']);
        } else if let Some(other) = chars.next_if(|next| is_half_a_flag(&c) && is_half_a_flag(next))
        {
            let [first, second] = [c, other].map(u32::from);
            write!(spaced, " \u{e000}{first:05x}{second:05x} ").expect("a string takes any text");
        } else if is_symbol(c) {
            // The index takes a private-use character for a letter, and no real word begins with it.
            write!(spaced, " \u{e000}{:05x} ", u32::from(c)).expect("a string takes any text");
        } else if spaced.ends_with(|last: char| last.is_numeric() != c.is_numeric()) {
            spaced.extend([' ', c]);
        } else {
            spaced.push(as_letter(c));
        }
    }
    spaced
}

/// The first run of backticks, with what comes before and after it.
fn split_at_ticks(text: &str) -> Option<(&str, &str, &str)> {
    let (before, rest) = text.split_at(text.find('`')?);
    let (ticks, after) = rest.split_at(rest.len() - rest.trim_start_matches('`').len());
    Some((before, ticks, after))
}

/// The text with a space in place of each piece of code, which runs from some backticks to as many again.
pub(crate) fn outside_code(mut text: &str) -> String {
    let mut prose = String::new();
    while let Some((before, opening, inside)) = split_at_ticks(text) {
        prose.push_str(before);
        let is_fence = opening.starts_with(FENCE) && (prose.is_empty() || prose.ends_with('\n'));
        let mut runs =
            std::iter::successors(split_at_ticks(inside), |(.., after)| split_at_ticks(after));
        text = match runs.find(|(_, ticks, _)| *ticks == opening) {
            Some((.., after)) => after,
            None if is_fence => "",
            None => inside,
        };
        prose.push(' ');
    }
    prose + text
}

/// Whether what follows this text is in the path or the query of a web address.
pub(crate) fn ends_in_web_address(text: &str) -> bool {
    let length = text.bytes().rev().take(ADDRESS_REACH).take_while(u8::is_ascii_graphic).count();
    let word = &text[text.len() - length..];
    word.contains("://")
        || word.split_once('/').is_some_and(|(host, _)| host.contains('.') && !host.contains('@'))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn indic_words_are_found_in_each_spelling_and_with_their_endings() {
        for (query, text) in [("தமிழ்", "தமிழில்"), ("हां", "हाँ"), ("फ़िल्म", "फिल्म")]
        {
            assert!(spaced(text).starts_with(&spaced(query)), "{query}");
        }
        assert!(!spaced("कीमा").starts_with(&spaced("काम")));
    }
}
