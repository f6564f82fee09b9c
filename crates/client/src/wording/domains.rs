//! Blocked domains, and links.

use std::borrow::Cow;

use percent_encoding::percent_decode_str;

use super::Blocked;
use super::letters::{Kind, Letter, tidy};
use crate::Refusal;

/// As in the DNS.
const MAX_DOMAIN_BYTES: usize = 253;
const MAX_LABEL_BYTES: usize = 63;

/// A name that ends so is a link, though nothing comes before it. Many other endings are also those of files.
const PLAIN_ENDINGS: [&str; 5] = [".com", ".org", ".gg", ".xyz", ".ly"];

pub fn parse(text: &str) -> Result<String, Refusal> {
    let rest = text.trim().split_once("://").map_or(text.trim(), |(_, rest)| rest);
    let authority = rest.split(['/', '?', '#']).next().unwrap_or_default();
    let host = authority.rsplit('@').next().and_then(|it| it.split(':').next());
    let host = lower(&unescaped(host.filter(|it| it.len() <= MAX_DOMAIN_BYTES).unwrap_or("")));
    let host = host.trim_start_matches("*.").trim_matches('.');
    let host = host.strip_prefix("www.").filter(|it| it.contains('.')).unwrap_or(host);
    match host.contains('.') && hosts(host).eq([host]) {
        true => Ok(host.into()),
        false => Err(Refusal::Invalid(format!("{text:?} is not a domain, such as scam.example"))),
    }
}

/// Each with the place of its entry.
#[derive(Debug, Default)]
pub struct Domains(foldhash::HashMap<String, usize>);

impl Domains {
    pub fn new(entries: &[Blocked]) -> Self {
        let domains = entries.iter().enumerate().filter_map(|(place, entry)| match entry {
            Blocked::Domain(domain) => Some((domain.clone(), place)),
            Blocked::Word(_) => None,
        });
        Self(domains.collect())
    }

    /// The place of an entry that the text has. Only the text's look-alikes are replaced, or to block a scam's copy of a
    /// domain would block the real one.
    pub fn find(&self, text: &str) -> Option<usize> {
        let may_be_in_a_host = |pair: &[u8]| b".%&".contains(&pair[0]) && pair[1] != b' ';
        if self.0.is_empty() || text.is_ascii() && !text.as_bytes().windows(2).any(may_be_in_a_host)
        {
            return None;
        }
        if hides_a_host(text) {
            return self.0.values().copied().min();
        }
        let (typed, text) = (text, unescaped(text));
        // A link can end at a character that this drops, or makes a dot of.
        if let Some(place) = (typed != text).then(|| self.find_in(&lower(typed))).flatten() {
            return Some(place);
        }
        let seen = text.chars().map(Letter::of).filter_map(|letter| match letter.kind {
            Kind::Markup => None,
            Kind::Alone => Some(' '),
            _ => Some(letter.glyph),
        });
        let written = lower(&text);
        self.find_in(&written).or_else(|| {
            self.find_in(&Some(String::from_iter(seen)).filter(|seen| *seen != written)?)
        })
    }

    fn find_in(&self, text: &str) -> Option<usize> {
        let mut domains = hosts(text).flat_map(|host| {
            let starts = host.rmatch_indices('.').skip(1).map(|(dot, _)| dot + 1).chain([0]);
            let domains = starts.map(|start| &host[start..]);
            domains.take_while(|domain| domain.len() <= MAX_DOMAIN_BYTES).take(MAX_LABELS)
        });
        domains.find_map(|domain| self.0.get(domain).copied())
    }
}

/// A host's deeper subdomains are not looked up one by one.
const MAX_LABELS: usize = 12;

fn lower(text: &str) -> String {
    text.chars().map(|c| Letter::of(c).lower).collect()
}

/// Without the escapes that Markdown and a browser take out of a host's name.
fn unescaped(text: &str) -> String {
    let mut text = tidy(&percent_decode_str(text).decode_utf8_lossy()).replace('。', ".");
    if text.contains('\\') {
        text = [".", "-", "/", ":"].iter().fold(text, |it, c| it.replace(&format!("\\{c}"), c));
    }
    if !text.contains("--") {
        return text;
    }
    let is_gap = |c: char| !c.is_ascii_alphanumeric() && c != '-';
    let labels = text.split_inclusive(is_gap).flat_map(|piece| {
        let (label, gap) = piece.split_at(piece.trim_end_matches(is_gap).len());
        [from_punycode(label).map_or(label.into(), Cow::Owned), gap.into()]
    });
    tidy(&String::from_iter(labels)).into()
}

fn from_punycode(label: &str) -> Option<String> {
    let (prefix, code) = label.split_at_checked(4).filter(|_| label.len() <= MAX_LABEL_BYTES)?;
    prefix.eq_ignore_ascii_case("xn--").then(|| idna::punycode::decode_to_string(code))?
}

/// Whether a Markdown link spells its host with HTML's `&…;`. No honest one does, so it may lead anywhere.
/// It takes the text as it was written, since Markdown reads that before a browser takes out any escape.
fn hides_a_host(text: &str) -> bool {
    let mut links = text.match_indices("](").map(|(at, mark)| &text[at + mark.len()..]);
    text.contains('&') && links.any(|link| has_an_entity_before_its_path(link.trim_start()))
}

fn has_an_entity_before_its_path(link: &str) -> bool {
    let (is_bracketed, link) = link.strip_prefix('<').map_or((false, link), |rest| (true, rest));
    let rest = link.trim_start_matches(|c: char| "htps:/\\".contains(c.to_ascii_lowercase()));
    if !link[..link.len() - rest.len()].contains('/') {
        return begins_with_an_entity(rest);
    }
    // A login may come before the host, with brackets in it.
    let mut open = 0_usize;
    for (at, c) in rest.char_indices() {
        match c {
            '&' if begins_with_an_entity(&rest[at..]) => return true,
            '/' | '?' => break,
            _ if is_bracketed || rest[..at].ends_with('\\') && c != '(' => {}
            '(' => open += 1,
            ')' if open > 0 => open -= 1,
            ')' | ' ' | '\n' => break,
            _ => {}
        }
    }
    false
}

fn begins_with_an_entity(text: &str) -> bool {
    let is_of_a_name = |c: char| c.is_ascii_alphanumeric() || c == '#';
    text.strip_prefix('&').is_some_and(|it| it.trim_start_matches(is_of_a_name).starts_with(';'))
}

/// Whatever has the shape of a host's name.
fn hosts(text: &str) -> impl Iterator<Item = &str> {
    let is_gap = |c: char| match c {
        '.' | '-' => false,
        _ if c.is_ascii() => !c.is_ascii_alphanumeric(),
        _ => !c.is_alphanumeric() && !Letter::of(c).is_in_a_word(),
    };
    let runs = text.split(is_gap).filter(|run| run.contains('.')).flat_map(|run| run.split(".."));
    runs.map(|run| run.trim_matches(['.', '-'])).filter(|host| host.contains('.'))
}

/// The addresses that can be clicked, each from its host on.
pub fn links(text: &str) -> impl Iterator<Item = &str> {
    let links = text.split_whitespace().filter_map(|word| Some(word.split_once("://")?.1));
    let links = links.map(|link| link.trim_end_matches(|c: char| c.is_ascii_punctuation()));
    links.filter(|link| !link.is_empty())
}

/// A link without its query and fragment.
pub fn page(link: &str) -> &str {
    link.split(['?', '#']).next().unwrap_or(link).trim_end_matches('/')
}

/// Its page, and those parts of the rest that can lead somewhere else: `v=1` and `/rooms/1` can, and `1` or `utm_id=1` cannot.
pub fn telling_parts(link: &str) -> impl Iterator<Item = &str> {
    let rest = link[page(link).len()..].trim_start_matches('/').split(['?', '&', '#']);
    let tells = |part: &&str| part.contains(['=', '/']) && !part.starts_with("utm_");
    [page(link)].into_iter().chain(rest.filter(tells))
}

/// Also one that has to be copied.
pub fn has_link(text: &str) -> bool {
    let (is_hidden, text) = (hides_a_host(text), unescaped(text));
    let seen = String::from_iter(text.chars().map(|c| Letter::of(c).glyph));
    let is_plain = |host: &str| {
        host.starts_with("www.") || PLAIN_ENDINGS.iter().any(|ending| host.ends_with(ending))
    };
    is_hidden || links(&lower(&text)).next().is_some() || hosts(&seen).any(is_plain)
}
