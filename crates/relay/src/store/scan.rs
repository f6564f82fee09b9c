//! Finds the newest matches of a filter, in steps of bounded work.

use std::collections::BTreeSet;
use std::ops::RangeInclusive;

use super::{Entry, Tables};
use crate::error::Error;
use crate::event::Position;
use crate::filter::Filter;
use crate::term::Term;

/// Starting on a term, or loading an event, takes about as long as visiting this many entries.
const SEEK_COST: usize = 16;

/// Walks one term after another. Once it has enough matches, each walk stops at the oldest of them.
#[derive(Debug)]
pub struct Scan {
    limit: usize,
    found: BTreeSet<Position>,
    walked_terms: usize,
    /// Where the walk of the current term was interrupted.
    resume: Option<Position>,
}

impl Scan {
    pub fn new(limit: usize) -> Self {
        Self { limit, found: BTreeSet::new(), walked_terms: 0, resume: None }
    }

    /// Counts a match, whether or not it is in the store.
    pub fn include(&mut self, position: Position) {
        self.found.insert(position);
        if self.found.len() > self.limit {
            self.found.pop_last();
        }
    }

    pub fn into_found(self) -> BTreeSet<Position> {
        self.found
    }

    /// Returns whether it has finished, or else has used up `budget`.
    pub fn step(
        &mut self,
        tables: &Tables,
        filter: &Filter,
        budget: &mut usize,
    ) -> Result<bool, Error> {
        let walks = filter.lookup().map_or(1, <[Term]>::len);
        while self.walked_terms < walks && self.limit > 0 {
            if *budget == 0 {
                return Ok(false);
            }
            *budget = budget.saturating_sub(SEEK_COST);
            let range = self.range(filter);
            self.resume = match filter.lookup() {
                _ if range.is_empty() => None,
                None => self.walk(tables.events(range), tables, filter, budget)?,
                Some(terms) => {
                    let postings = tables.postings(terms[self.walked_terms], range);
                    self.walk(postings, tables, filter, budget)?
                }
            };
            self.walked_terms += usize::from(self.resume.is_none());
        }
        Ok(true)
    }

    fn range(&self, filter: &Filter) -> RangeInclusive<Position> {
        let first = self.resume.unwrap_or(Position::first_of(filter.until));
        first..=self.cutoff().copied().unwrap_or(Position::last_of(filter.since))
    }

    /// Nothing older than this can be among the results.
    fn cutoff(&self) -> Option<&Position> {
        self.found.last().filter(|_| self.found.len() == self.limit)
    }

    /// Returns where to resume, if the budget ran out.
    fn walk(
        &mut self,
        entries: impl Iterator<Item = Entry>,
        tables: &Tables,
        filter: &Filter,
        budget: &mut usize,
    ) -> Result<Option<Position>, Error> {
        let mut terms = Vec::new();
        for (visited, entry) in entries.enumerate() {
            let (position, value) = entry?;
            if self.cutoff().is_some_and(|cutoff| position >= *cutoff) {
                break;
            }
            if *budget == 0 && visited > 0 {
                return Ok(Some(position));
            }
            *budget = budget.saturating_sub(1);
            if filter.needs_terms() {
                terms.clear();
                terms.extend(value.as_chunks().0.iter().copied().map(Term::from_bytes));
                if terms.is_empty() {
                    *budget = budget.saturating_sub(SEEK_COST);
                    let Some(event) = tables.event(&position)? else { continue };
                    terms = event.terms;
                }
            }
            if filter.confirms(&position, &terms) {
                self.include(position);
            }
        }
        Ok(None)
    }
}
