//! How a member gets past junk that it cannot afford to download: it asks only for the members' envelope keys.

use std::collections::{BTreeMap, BTreeSet};

use folkmoot_protocol::ids::{MemberKey, PublicKey, Scope};
use folkmoot_protocol::wire::Received;

use crate::chat::MemberKeys;
use crate::core::Core;
use crate::epochs::Epochs;
use crate::limits::*;

#[derive(Debug)]
pub struct Authors {
    pub keys: BTreeSet<PublicKey>,
    /// Whether they are all the keys under which a message can be.
    pub are_all: bool,
    /// Whose the keys of former members are.
    former: BTreeMap<PublicKey, MemberKey>,
    junk_bytes: BTreeMap<PublicKey, usize>,
}

impl Authors {
    /// `None` while secrets that give some of the keys are on their way.
    pub fn of(core: &mut Core, epochs: &mut Epochs, scope: Scope) -> Option<Self> {
        let wanted = MemberKeys::of(core, scope, &BTreeSet::new());
        let derived = (!wanted.want(core, epochs)).then(|| wanted.derive(core))?;
        let (keys, junk_bytes) = (derived.keys.into_iter().collect(), BTreeMap::new());
        Some(Self { keys, are_all: derived.are_all, former: derived.former, junk_bytes })
    }

    /// Leaves out a key that has signed too much junk, and with a former member's all their others.
    pub fn note_junk(&mut self, event: &Received) {
        if !self.keys.contains(&event.pubkey) || !event.is_signed() {
            return;
        }
        let bytes = self.junk_bytes.entry(event.pubkey).or_default();
        *bytes += event.size();
        if *bytes > JUNK_NOTICED {
            let member = self.former.get(&event.pubkey);
            let is_theirs = |key: &PublicKey| member.is_some() && self.former.get(key) == member;
            self.keys.retain(|key| *key != event.pubkey && !is_theirs(key));
            self.are_all = false;
        }
    }
}
