//! The promises by name, and the count of cases and violations for each.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::limits::VIOLATIONS_LISTED;

/// `docs/security/promises.md` says what each means, and where it cannot hold.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Promise {
    SameState,
    Authority,
    NoRollback,
    SavedAtThree,
    Retrievable,
    Secrecy,
    Adoption,
    NoStaleKey,
    Convergence,
    SendsComplete,
    Delivery,
    ExactlyOnce,
    AsWritten,
    Silence,
    Lockout,
    BansBatch,
    EventSize,
    RelayPrivacy,
}

impl Promise {
    pub const ALL: [Self; 18] = [
        Self::SameState,
        Self::Authority,
        Self::NoRollback,
        Self::SavedAtThree,
        Self::Retrievable,
        Self::Secrecy,
        Self::Adoption,
        Self::NoStaleKey,
        Self::Convergence,
        Self::SendsComplete,
        Self::Delivery,
        Self::ExactlyOnce,
        Self::AsWritten,
        Self::Silence,
        Self::Lockout,
        Self::BansBatch,
        Self::EventSize,
        Self::RelayPrivacy,
    ];
}

#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub struct Finding {
    pub checked: u64,
    /// How many of the cases broke the promise.
    pub violated: u64,
    /// The first of them.
    pub violations: Vec<String>,
}

/// One finding for each promise.
#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub(crate) struct Tally([Finding; Promise::ALL.len()]);

impl Tally {
    /// Counts one case.
    pub fn check(&mut self, promise: Promise, held: bool, violation: impl FnOnce() -> String) {
        self.count(promise, 1);
        if !held {
            self.violate(promise, violation);
        }
    }

    pub fn count(&mut self, promise: Promise, cases: u64) {
        self.0[promise as usize].checked += cases;
    }

    /// For a case that has been counted already.
    pub fn violate(&mut self, promise: Promise, violation: impl FnOnce() -> String) {
        let finding = &mut self.0[promise as usize];
        finding.violated += 1;
        if finding.violations.len() < VIOLATIONS_LISTED {
            finding.violations.push(violation());
        }
    }

    pub fn merge(&mut self, other: Self) {
        for (ours, theirs) in self.0.iter_mut().zip(other.0) {
            ours.checked += theirs.checked;
            ours.violated += theirs.violated;
            ours.violations.extend(theirs.violations);
            ours.violations.truncate(VIOLATIONS_LISTED);
        }
    }

    pub fn into_findings(self) -> BTreeMap<Promise, Finding> {
        Promise::ALL.into_iter().zip(self.0).collect()
    }
}
