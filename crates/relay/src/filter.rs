//! NIP-01 filters.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::sync::Arc;

use serde_json::value::RawValue;
use sha2::{Digest, Sha256};

use crate::error::Refusal;
use crate::event::{ENVELOPE_KINDS, Event, Id, Text, from_hex, short};
use crate::term::{Field, Term};

/// Met by an event that has any of these terms, which are sorted and of one field.
#[derive(Debug)]
struct Condition {
    terms: Box<[Term]>,
    /// A guess at how few events meet it; the lowest is looked up, and the rest are checked.
    breadth: (Breadth, usize),
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Breadth {
    Id,
    Tag,
    Author,
    /// Values of a few characters cannot tell many events apart.
    ShortTag,
    Kind,
    Listable,
}

/// Who is asking.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Asker {
    Anyone,
    /// One that the operator allows to list everything.
    Mirror,
}

impl Condition {
    fn new(breadth: Breadth, terms: impl IntoIterator<Item = Term>) -> Self {
        let mut terms: Vec<_> = terms.into_iter().collect();
        terms.sort_unstable();
        terms.dedup();
        Self { breadth: (breadth, terms.len()), terms: terms.into() }
    }

    fn field(&self) -> Option<Field> {
        self.terms.first().map(|term| term.field())
    }

    /// Whether a stored envelope could meet it.
    fn allows_envelopes(&self) -> bool {
        match self.field() {
            Some(Field::KIND) => self.terms.contains(&Term::kind(ENVELOPE_KINDS[0])),
            Some(Field::SHORT_ID | Field::AUTHOR) => true,
            Some(Field::ADDRESS | Field::WRITE_KEY | Field::BUCKET) => true,
            _ => false,
        }
    }

    /// An event's `terms` are sorted too. Either list may have thousands, so the shorter is the one walked.
    fn is_met(&self, terms: &[Term]) -> bool {
        let (Some(first), Some(last)) = (self.terms.first(), self.terms.last()) else {
            return false;
        };
        let relevant = &terms[terms.partition_point(|term| term < first)..];
        let relevant = &relevant[..relevant.partition_point(|term| term <= last)];
        let mut lists = [relevant, &self.terms];
        lists.sort_by_key(|list| list.len());
        lists[0].iter().any(|term| lists[1].binary_search(term).is_ok())
    }

    fn feed(&self, hash: &mut Sha256) {
        hash.update(self.terms.len().to_be_bytes());
        self.terms.iter().for_each(|term| hash.update(term.to_bytes()));
    }
}

/// What remains to be checked of an event that was found by its filter's lookup, dates aside.
#[derive(Debug, Default)]
pub struct Residue {
    conditions: Vec<Condition>,
    /// Sorted. They are looked up by short id, and here compared in full.
    ids: Option<Box<[Id]>>,
    /// Of the rest, which would otherwise be compared once for each term that its filter is looked up by.
    digest: [u8; 32],
}

impl PartialEq for Residue {
    fn eq(&self, other: &Self) -> bool {
        self.digest == other.digest
    }
}

impl Residue {
    fn finish(mut self) -> Arc<Self> {
        let (mut hash, ids) = (Sha256::new(), self.ids.as_deref());
        hash.update(ids.map_or(u64::MAX, |ids| ids.len() as u64).to_be_bytes());
        hash.update(ids.unwrap_or_default().as_flattened());
        self.conditions.iter().for_each(|condition| condition.feed(&mut hash));
        self.conditions.shrink_to_fit();
        Self { digest: hash.finalize().into(), ..self }.into()
    }

    pub fn needs_terms(&self) -> bool {
        !self.conditions.is_empty()
    }

    pub fn is_met(&self, id: &Id, terms: &[Term]) -> bool {
        self.conditions.iter().all(|condition| condition.is_met(terms))
            && self.ids.as_ref().is_none_or(|ids| ids.binary_search(id).is_ok())
    }

    fn add(&mut self, name: &str, json: &str) -> Result<(), Refusal> {
        match name {
            "ids" => {
                let mut ids = keys(json)?;
                ids.sort_unstable();
                self.require(Breadth::Id, ids.iter().map(|id| Term::short_id(short(id))));
                self.ids = Some(ids.into());
            }
            "authors" => {
                let terms = keys(json)?.into_iter().map(|key| Term::new(Field::AUTHOR, &key));
                self.require(Breadth::Author, terms);
            }
            "kinds" => {
                let kinds: Vec<u16> = serde_json::from_str(json)?;
                self.require(Breadth::Kind, kinds.into_iter().map(Term::kind));
            }
            _ => {
                // Ignoring a field would answer a different question from the one that was asked.
                let field = name.strip_prefix('#').and_then(Field::of_tag);
                let field =
                    field.ok_or_else(|| Refusal::UnknownField(name.chars().take(32).collect()))?;
                let values: Vec<Text<'_>> = serde_json::from_str(json)?;
                let short = values.iter().any(|value| value.0.len() < 4);
                let terms = values.iter().map(|value| Term::new(field, value.0.as_bytes()));
                self.require(if short { Breadth::ShortTag } else { Breadth::Tag }, terms);
            }
        }
        Ok(())
    }

    /// Whoever could list envelopes would learn every address, and could follow a community wherever it moves.
    fn keep_envelopes_unlisted(&mut self) -> Result<(), Refusal> {
        let fields = [Some(Field::SHORT_ID), Field::of_tag("z")];
        // A condition with no values matches nothing.
        let is_narrow = |each: &Condition| {
            each.terms.first().is_none_or(|term| fields.contains(&Some(term.field())))
        };
        if self.conditions.iter().any(is_narrow) {
            return Ok(());
        }
        let hidden = ENVELOPE_KINDS.map(Term::kind);
        match self.conditions.iter().find(|each| each.breadth.0 == Breadth::Kind) {
            Some(kinds) if hidden.iter().any(|kind| kinds.terms.contains(kind)) => {
                return Err(Refusal::NeedsAddress);
            }
            Some(_) => {}
            None => self.require(Breadth::Listable, [Term::LISTABLE]),
        }
        Ok(())
    }

    /// The narrowest condition under which the store lists every match. It lists envelopes only by id and by address.
    fn take_lookup(&mut self) -> Option<Condition> {
        if !self.conditions.iter().all(Condition::allows_envelopes) {
            return self.conditions.pop();
        }
        let is_listed =
            |each: &Condition| matches!(each.field(), Some(Field::SHORT_ID | Field::ADDRESS));
        let place = self.conditions.iter().rposition(is_listed)?;
        Some(self.conditions.remove(place))
    }

    fn require(&mut self, breadth: Breadth, terms: impl IntoIterator<Item = Term>) {
        self.conditions.push(Condition::new(breadth, terms));
    }
}

#[derive(Debug)]
pub struct Filter {
    /// The narrowest condition.
    lookup: Option<Condition>,
    pub residue: Arc<Residue>,
    pub since: u64,
    pub until: u64,
    pub limit: Option<usize>,
}

impl Filter {
    pub fn parse(json: &str, asker: Asker) -> Result<Self, Refusal> {
        let (mut since, mut until, mut limit) = (0, u64::MAX, None);
        let mut residue = Residue::default();
        for (name, value) in serde_json::from_str::<BTreeMap<String, Option<&RawValue>>>(json)? {
            let Some(json) = value.map(RawValue::get) else { continue };
            match &*name {
                "since" => since = serde_json::from_str(json)?,
                "until" => until = serde_json::from_str(json)?,
                "limit" => limit = Some(serde_json::from_str(json)?),
                _ => residue.add(&name, json)?,
            }
        }
        if asker == Asker::Anyone {
            residue.keep_envelopes_unlisted()?;
        }
        residue.conditions.sort_by_key(|condition| Reverse(condition.breadth));
        let lookup = residue.take_lookup();
        Ok(Self { lookup, residue: residue.finish(), since, until, limit })
    }

    /// Every match has one of these terms. `None` if every event has to be looked at.
    pub fn lookup(&self) -> Option<&[Term]> {
        self.lookup.as_ref().map(|condition| &*condition.terms)
    }

    pub fn matches(&self, event: &Event) -> bool {
        (self.since..=self.until).contains(&event.position.created_at())
            && self.lookup.as_ref().is_none_or(|condition| condition.is_met(&event.terms))
            && self.residue.is_met(&event.position.id, &event.terms)
    }

    /// A match has one term from each of these lists.
    pub fn conditions(&self) -> impl Iterator<Item = &[Term]> {
        self.lookup.iter().chain(&self.residue.conditions).map(|condition| &*condition.terms)
    }

    /// How many values it lists.
    pub fn values(&self) -> usize {
        self.conditions().map(<[Term]>::len).sum()
    }

    pub fn memory(&self) -> usize {
        let ids = self.residue.ids.as_deref().map_or(0, size_of_val);
        let conditions = self.conditions().map(|terms| size_of::<Condition>() + size_of_val(terms));
        size_of::<Self>() + size_of::<Residue>() + ids + conditions.sum::<usize>()
    }

    /// Equal only for filters whose newest `limit` matches are the same.
    pub fn fingerprint(&self, limit: usize) -> [u8; 32] {
        let mut hash = Sha256::new_with_prefix(self.residue.digest);
        hash.update([self.since, self.until, limit as u64].map(u64::to_be_bytes).as_flattened());
        self.lookup.iter().for_each(|condition| condition.feed(&mut hash));
        hash.finalize().into()
    }
}

fn keys(json: &str) -> Result<Vec<[u8; 32]>, Refusal> {
    serde_json::from_str::<Vec<Text<'_>>>(json)?.iter().map(|key| from_hex(&key.0)).collect()
}
