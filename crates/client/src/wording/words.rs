//! Blocked words. A text is spelt out with one space round each word, both as it is written and as it looks.

use aho_corasick::{AhoCorasick, AhoCorasickKind};

use super::Blocked;
use super::letters::{Kind, Letter, tidy};
use crate::Refusal;
use crate::limits::BLOCKED_WORD_BYTES;

/// Many shorter words of other scripts look like Latin ones in small capitals, as the Russian `вот` does.
const FAINT_WORD_LETTERS: usize = 4;

pub fn parse(text: &str) -> Result<String, Refusal> {
    let too_long = || format!("a blocked word or phrase may have {BLOCKED_WORD_BYTES} bytes");
    if text.len() > 4 * BLOCKED_WORD_BYTES {
        return Err(Refusal::Invalid(too_long()));
    }
    let lower = String::from_iter(tidy(text).chars().flat_map(char::to_lowercase));
    let word = Vec::from_iter(tidy(&lower).split_whitespace()).join(" ");
    let core = word.trim_matches('*');
    let counts = |c: Option<char>| {
        c.map(Letter::of).is_some_and(|it| it.is_in_a_word() || it.kind == Kind::Alone)
    };
    let fault = if word.len() > BLOCKED_WORD_BYTES {
        too_long()
    } else if !counts(core.chars().next()) || !counts(core.chars().next_back()) {
        format!("{text:?} must begin and end with a letter, a digit or an emoji, apart from a *")
    } else if core.contains('*') {
        format!("{text:?} may have a * only at its start or its end")
    } else {
        return Ok(word);
    };
    Err(Refusal::Invalid(fault))
}

/// Patterns, and the place of each one's entry.
#[derive(Debug)]
struct Search(AhoCorasick, Vec<usize>);

impl Search {
    fn new(patterns: Vec<(String, usize)>) -> Option<Self> {
        let (patterns, places): (Vec<_>, Vec<_>) = patterns.into_iter().unzip();
        let mut builder = AhoCorasick::builder();
        builder.kind(Some(AhoCorasickKind::ContiguousNFA)).prefilter(false);
        // It refuses only patterns of gigabytes.
        let built = (!places.is_empty()).then(|| builder.build(patterns).ok())?;
        Some(Self(built?, places))
    }

    fn find(&self, text: &str) -> Option<usize> {
        self.0.find(text).map(|found| self.1[found.pattern().as_usize()])
    }
}

#[derive(Debug, Default)]
pub struct Words {
    written: Option<Search>,
    /// The looks of the words of other scripts. An English word may look the same, so only mixed scripts are held against them.
    foreign: Option<Search>,
}

impl Words {
    pub fn new(entries: &[Blocked]) -> Self {
        let (mut written, mut foreign) = (Vec::new(), Vec::new());
        for (place, entry) in entries.iter().enumerate() {
            let Blocked::Word(word) = entry else { continue };
            let pattern = |spelt: String| {
                let (from, less) = (word.starts_with('*'), word.ends_with('*'));
                (spelt[usize::from(from)..spelt.len() - usize::from(less)].to_owned(), place)
            };
            let letters = Vec::from_iter(word.chars().map(Letter::of));
            written.push(pattern(as_written(&letters)));
            if letters.iter().any(|it| it.is_foreign()) {
                foreign.push(pattern(as_seen(&joined(letters), |_| true)));
            }
        }
        Self { written: Search::new(written), foreign: Search::new(foreign) }
    }

    /// The place of an entry that the text has.
    pub fn find(&self, text: &str) -> Option<usize> {
        let (search, text) = (self.written.as_ref()?, tidy(text));
        let mut letters = Vec::with_capacity(text.len());
        letters.extend(text.chars().map(Letter::of));
        let written = as_written(&letters);
        if let Some(place) = search.find(&written) {
            return Some(place);
        } else if text.is_ascii() && !may_hide_a_word(&letters) {
            return None;
        }
        let mut letters = joined(letters);
        if text.contains(['ğ', 'ş', 'ç', 'ö', 'ü', 'İ']) {
            // In Turkish it is no disguise.
            letters.iter_mut().filter(|it| it.lower == 'ı').for_each(|it| it.glyph = 'ı');
        }
        let (mut latin, mut native, mut faint, mut is_any_mixed) =
            (0_usize, 0_usize, 0_usize, false);
        for word in words(&letters) {
            match Script::of(word) {
                Script::Latin => latin += 1,
                Script::Native => native += 1,
                Script::Faint => faint += 1,
                Script::Mixed => is_any_mixed = true,
                Script::Either | Script::None => {}
            }
        }
        let is_disguise = |word: &[Letter]| match Script::of(word) {
            Script::Native | Script::None => false,
            Script::Faint => native == 0 || native < latin,
            Script::Either => native + faint == 0 || native + faint < latin,
            Script::Latin | Script::Mixed => true,
        };
        let seen = Some(as_seen(&letters, is_disguise)).filter(|seen| *seen != written);
        seen.and_then(|seen| search.find(&seen)).or_else(|| {
            self.foreign.as_ref().filter(|_| is_any_mixed)?.find(&as_seen(&letters, |_| true))
        })
    }
}

/// Whether ASCII may look like other words than it has, as it seldom does.
fn may_hide_a_word(letters: &[Letter]) -> bool {
    letters.iter().any(|it| it.kind == Kind::Markup || matches!(it.lower, '0' | '1'))
        || letters.windows(2).any(|pair| pair[0].is_in_a_word() && pair[1].is_bar)
}

/// What a word is written in.
enum Script {
    Latin,
    /// Another script, with some letter that Latin lacks.
    Native,
    /// Another script, but it looks like Latin, as the Russian `сор` does.
    Either,
    /// The same with small capitals among it, as in `ѕсам`.
    Faint,
    Mixed,
    None,
}

impl Script {
    fn of(word: &[Letter]) -> Self {
        let has = |kind| word.iter().any(|it| it.kind == kind);
        let is_native = has(Kind::Foreign { passes: false });
        let is_faint = || {
            word.len() >= FAINT_WORD_LETTERS
                && word.iter().all(|it| it.glyph.is_ascii_alphanumeric())
        };
        match (has(Kind::Latin), is_native || has(Kind::Foreign { passes: true })) {
            (true, true) => Self::Mixed,
            (true, false) => Self::Latin,
            (false, true) if is_native && is_faint() => Self::Faint,
            (false, true) if is_native => Self::Native,
            (false, true) => Self::Either,
            (false, false) => Self::None,
        }
    }
}

fn words(letters: &[Letter]) -> impl Iterator<Item = &[Letter]> {
    let runs = letters.chunk_by(|a, b| a.is_in_a_word() && b.is_in_a_word());
    runs.filter(|run| run[0].is_in_a_word() || run[0].kind == Kind::Alone)
}

/// Without what parts the letters of a word only for a program.
fn joined(mut letters: Vec<Letter>) -> Vec<Letter> {
    letters.retain(|it| it.kind != Kind::Markup);
    // Another script's mark only decorates a Latin letter, as in `s҉c҉a҉m҉`.
    letters.dedup_by(|next, kept| next.is_mark && kept.kind == Kind::Latin);
    letters.iter_mut().filter(|it| it.kind == Kind::Symbol).for_each(|it| it.kind = Kind::Latin);
    letters
}

fn as_written(letters: &[Letter]) -> String {
    as_seen(letters, |_| false)
}

fn as_seen(letters: &[Letter], is_disguise: impl Fn(&[Letter]) -> bool) -> String {
    let mut spelt = String::with_capacity(letters.len() + 2);
    spelt.push(' ');
    for word in words(letters) {
        let (is_disguise, mut follows_lowercase) = (is_disguise(word), false);
        for letter in word {
            spelt.push(match letter.glyph {
                _ if !is_disguise => letter.lower,
                '0' => 'o',
                '1' => 'l',
                // As in `kiII`, but not in `MAIL`.
                _ if letter.is_bar && follows_lowercase => 'l',
                glyph => glyph,
            });
            follows_lowercase |= letter.is_lowercase;
        }
        spelt.push(' ');
    }
    spelt
}
