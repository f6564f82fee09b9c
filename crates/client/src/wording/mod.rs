//! Finding blocked words, domains and links in a text as a person would read it. Time is linear in the text, whatever is blocked.

mod domains;
mod letters;
mod readings;
#[cfg(test)]
mod tests;
mod words;

use std::fmt;
use std::hash::{BuildHasher, Hasher};

pub use self::domains::has_link;
use self::domains::{Domains, links, page, telling_parts};
use self::words::Words;
use crate::Refusal;

/// An entry of a community's lists, in its one spelling.
#[derive(Debug, Clone, PartialEq, Eq, PartialOrd, Ord)]
pub enum Blocked {
    /// Whole words. With `*` at an end, a word may go on there.
    Word(String),
    /// With all its subdomains.
    Domain(String),
}

impl Blocked {
    pub fn word(text: &str) -> Result<Self, Refusal> {
        words::parse(text).map(Self::Word)
    }

    /// `text` may be a whole link.
    pub fn domain(text: &str) -> Result<Self, Refusal> {
        domains::parse(text).map(Self::Domain)
    }

    /// As the log has it.
    pub(crate) fn encode(&self) -> String {
        match self {
            Self::Word(word) => format!("word {word}"),
            Self::Domain(domain) => format!("domain {domain}"),
        }
    }

    pub fn decode(text: &str) -> Option<Self> {
        match text.split_once(' ')? {
            ("word", word) => Self::word(word).ok(),
            ("domain", domain) => Self::domain(domain).ok(),
            _ => None,
        }
    }
}

impl fmt::Display for Blocked {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Word(word) => write!(f, "the word “{word}”"),
            Self::Domain(domain) => write!(f, "the domain {domain}"),
        }
    }
}

#[derive(Debug, Default)]
pub struct Blocklist {
    entries: Vec<Blocked>,
    words: Words,
    domains: Domains,
}

impl Blocklist {
    pub fn new(entries: Vec<Blocked>) -> Self {
        Self { words: Words::new(&entries), domains: Domains::new(&entries), entries }
    }

    pub fn is_empty(&self) -> bool {
        self.entries.is_empty()
    }

    pub fn find(&self, text: &str) -> Option<&Blocked> {
        if self.is_empty() {
            return None;
        }
        let find = |text: &str| self.domains.find(text).or_else(|| self.words.find(text));
        self.entries.get(readings::find_in_any(text, find)?)
    }
}

/// What two names share if a reader could take one for the other. Case, accents, gaps and decoration do not count.
pub fn look_of(name: &str) -> String {
    let drawn = readings::as_drawn(name, None);
    let plain = letters::without_disguise(drawn.as_deref().unwrap_or(name));
    let plain = if plain.is_ascii() { plain } else { letters::without_accents(&plain).into() };
    let glyphs = plain.chars().filter_map(|c| match c.to_ascii_lowercase() {
        'i' | '1' | '|' => Some('l'),
        '0' => Some('o'),
        c => c.is_alphanumeric().then_some(c),
    });
    match String::from_iter(glyphs) {
        nothing if nothing.is_empty() => plain.split_whitespace().collect(),
        glyphs => glyphs.replace("rn", "m").replace("vv", "w"),
    }
}

/// What two texts share if one repeats the other.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Gist {
    /// Whatever is written round them.
    Links {
        links: u32,
        /// The same without their queries, which cost nothing to vary.
        pages: u32,
    },
    Text(u32),
}

impl Gist {
    /// Asked of every message, so it allocates nothing for ASCII.
    pub fn of(text: &str) -> Option<Self> {
        let text = letters::without_disguise(text.trim());
        if text.contains("://") && links(&text).next().is_some() {
            let pages = digest(links(&text).map(page));
            return Some(Self::Links {
                links: digest(links(&text).flat_map(telling_parts)),
                pages,
            });
        }
        (!text.is_empty()).then(|| Self::Text(digest([&*text])))
    }
}

/// Of ASCII in either case. It is the same in every run, since a sender stores it.
pub fn digest<T: AsRef<[u8]>>(parts: impl IntoIterator<Item = T>) -> u32 {
    let mut hasher = foldhash::quality::FixedState::with_seed(0).build_hasher();
    let mut buffer = [0; 128];
    for part in parts {
        for chunk in part.as_ref().chunks(buffer.len()) {
            let lower = &mut buffer[..chunk.len()];
            lower.copy_from_slice(chunk);
            lower.make_ascii_lowercase();
            hasher.write(lower);
        }
    }
    hasher.finish() as u32
}
