//! The other texts that a reader takes one for, where a character's look depends on those round it.

use unicode_bidi::{Level, ParagraphBidiInfo};

use super::letters::{Kind, Letter, tidy};

/// How many letters each way decide what one stands for. It keeps the time linear in a word of any length.
const NEAR: usize = 8;
const VOWELS: &str = "aeiouy";

/// The first thing that `find` finds in the text, or in another that looks like it. Most texts have no other.
pub fn find_in_any<T>(text: &str, find: impl Fn(&str) -> Option<T>) -> Option<T> {
    let find = |text: &str| find(text).or_else(|| find(&respelt(text)?));
    // A line may take its direction from an earlier one.
    let directions = [Level::ltr(), Level::rtl()];
    find(text).or_else(|| directions.into_iter().find_map(|it| find(&as_drawn(text, Some(it))?)))
}

fn sets_direction(c: char) -> bool {
    matches!(c, '\u{61c}' | '\u{200e}' | '\u{200f}' | '\u{202a}'..='\u{202e}' | '\u{2066}'..='\u{2069}')
}

/// A text that sets its own direction, in the order in which it is read once drawn. Without a `direction` each line has its own.
pub fn as_drawn(text: &str, direction: Option<Level>) -> Option<String> {
    if text.is_ascii() || !text.contains(sets_direction) {
        return None;
    }
    let reordered = |line: &str, direction| match line {
        "" => String::new(),
        _ => ParagraphBidiInfo::new(line, direction).reorder_line(0..line.len()).into_owned(),
    };
    // The first step gives it from left to right, and the second turns Hebrew and Arabic back.
    let read = |line| {
        reordered(&reordered(line, direction).replace(sets_direction, ""), Some(Level::ltr()))
    };
    Some(Vec::from_iter(text.split(['\n', '\r', '\u{2029}']).map(read)).join("\n"))
}

/// With the letters that halves of flags stand for, and with `I` for each `l` that stands for one.
fn respelt(text: &str) -> Option<String> {
    if text.is_ascii() && !may_have_capital_i(text.as_bytes()) {
        return None;
    }
    let (text, mut spelt, mut copied) = (tidy(text), String::new(), 0);
    for (at, found) in text.match_indices(|c| c == 'l' || flag_letter(c).is_some()) {
        let (before, after) = (&text[..at], &text[at + found.len()..]);
        let (before, after) = (near(before.chars().rev()), near(after.chars()));
        let letter = match found.chars().find_map(flag_letter) {
            // Two by themselves are a country's flag.
            Some(letter) => Some(letter).filter(|_| before.chain(after).nth(1).is_some()),
            None => is_capital_i(before, after).then_some('I'),
        };
        if let Some(letter) = letter {
            spelt.push_str(&text[copied..at]);
            spelt.push(letter);
            copied = at + found.len();
        }
    }
    (copied > 0).then(|| spelt + &text[copied..])
}

/// Nearly every `l` follows a small letter or comes before a vowel, and is then no `I`. Of two together, the first tells.
fn may_have_capital_i(ascii: &[u8]) -> bool {
    let is_odd = |at: usize| {
        !ascii.get(at.wrapping_sub(1)).is_some_and(u8::is_ascii_lowercase)
            && !ascii.get(at + 1).is_some_and(|&next| VOWELS.contains(char::from(next)))
    };
    ascii.iter().enumerate().any(|(at, &byte)| byte == b'l' && is_odd(at))
}

fn flag_letter(c: char) -> Option<char> {
    ('🇦'..='🇿').contains(&c).then(|| char::from(b'A'.saturating_add((c as u32 - '🇦' as u32) as u8)))
}

/// The rest of a word in one direction.
fn near(chars: impl Iterator<Item = char> + Clone) -> impl Iterator<Item = char> + Clone {
    let drawn = chars.filter(|&c| Letter::of(c).kind != Kind::Markup);
    drawn.take_while(|&c| Letter::of(c).is_in_a_word() || flag_letter(c).is_some()).take(NEAR)
}

/// Whether an `l` is among capitals, as in `KlLL`, or begins a word as no `l` does, as in `ldiot`. Elsewhere it reads as itself, or
/// `mall` would be `mail`.
fn is_capital_i(
    mut before: impl Iterator<Item = char> + Clone,
    mut after: impl Iterator<Item = char> + Clone,
) -> bool {
    let others = before.clone().chain(after.clone()).filter(|&c| c != 'l');
    let is_consonant = |c: char| c.is_ascii_lowercase() && !VOWELS.contains(c);
    !others.clone().any(char::is_lowercase) && others.filter(|c| c.is_uppercase()).nth(1).is_some()
        || before.next().is_none()
            && after.next().is_some_and(is_consonant)
            && after.next().is_some()
}
