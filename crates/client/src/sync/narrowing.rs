//! When a member stops listening to staff whose terms have ended.
//!
//! That opens feeds and lists on every relay, and all members learn of a demotion in the same instant. Whatever the demoted
//! sign is void, so there is no hurry unless they are filling our line.

use std::time::Duration;

use folkmoot_protocol::ids::MemberKey;

use crate::core::Core;
use crate::limits::{DEMOTED_BYTES, DEMOTION_SPREAD};
use crate::log::fold::Fold;
use crate::log::rules;
use crate::wake::{Change, Part};

#[derive(Debug, Default)]
pub struct Narrowing(Option<PutOff>);

#[derive(Debug)]
struct PutOff {
    /// The version of the staff that was found only to lack some whom we listen to.
    version: [u8; 32],
    until: Duration,
    /// What those have sent since.
    bytes: usize,
}

impl Narrowing {
    /// The staff are now those that we listen to, less some.
    pub fn put_off(&mut self, core: &mut Core, fold: &Fold) {
        let version = fold.authority.staff_version();
        let first = || PutOff {
            version,
            until: core.io.now + core.crowd_delay(fold, DEMOTION_SPREAD),
            bytes: 0,
        };
        self.0.get_or_insert_with(first).version = version;
    }

    pub fn can_wait(&self, core: &mut Core, fold: &Fold) -> bool {
        self.0.as_ref().is_some_and(|put_off| {
            put_off.version == fold.authority.staff_version()
                && put_off.bytes <= DEMOTED_BYTES
                && fold.is_settled()
                && !core.net.awaits_staff()
                && !core.io.due(put_off.until)
        })
    }

    /// Counts something that came on a stream of control events.
    pub fn note(&mut self, core: &mut Core, fold: &Fold, author: MemberKey, bytes: usize) {
        if let Some(put_off) = &mut self.0
            && !rules::is_staff(&fold.authority, author)
        {
            put_off.bytes += bytes;
            core.io.raise(Change::Progress(Part::Sync));
        }
    }
}
