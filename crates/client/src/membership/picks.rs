//! Asking the stewards for an open member role, or to be rid of one.

use std::collections::BTreeMap;
use std::time::Duration;

use folkmoot_protocol::codec_struct;
use folkmoot_protocol::ids::RoleId;
use folkmoot_protocol::request::Ask;

use crate::Refusal;
use crate::core::Core;
use crate::keys::Keys;
use crate::limits::PICK_AGAIN;
use crate::log::fold::Fold;
use crate::log::{roles, rules};
use crate::record::Key;
use crate::wake::{Change, Part};

/// Every repeat of its request has this round and date, so an old disk cannot overrule a later wish.
#[derive(Debug, Clone, Copy)]
pub struct Wish {
    on: bool,
    round: u32,
    at: u64,
}

codec_struct!(Wish { on, round, at });

#[derive(Debug)]
struct Asking {
    wish: Wish,
    asks: u32,
    next: Duration,
}

#[derive(Debug, Default)]
pub struct Picks {
    asking: BTreeMap<RoleId, Asking>,
    /// The date of the last wish about each role. A steward goes by the latest, so no two may share a second.
    dated: BTreeMap<RoleId, u64>,
}

impl Picks {
    pub fn restore(&mut self, role: RoleId, wish: Wish) {
        self.dated.insert(role, wish.at);
        self.asking.insert(role, Asking { wish, asks: 0, next: Duration::ZERO });
    }

    pub fn ask(
        &mut self,
        core: &mut Core,
        fold: &Fold,
        role: RoleId,
        on: bool,
    ) -> Result<(), Refusal> {
        let (authority, me) = (&fold.authority, core.key());
        if !fold.is_member() {
            return Err(Refusal::NotMember);
        } else if !roles::exists(authority, role) {
            return Err(Refusal::Invalid("there is no such member role".into()));
        } else if on && !roles::is_open(authority, role) && !roles::holds(authority, me, role) {
            return Err(Refusal::Invalid(
                "that role is not open, so only staff can give it".into(),
            ));
        }
        let given = authority.admissions(role.scope(), me).last().map_or(0, |last| last.at());
        let after = self.dated.get(&role).map_or(0, |earlier| earlier.saturating_add(1));
        let now = core.io.unix_s();
        // Another process may have picked it in this second, and a pick wins a tie.
        let gives_up = !on && roles::holds(authority, me, role);
        let at = after.max(if gives_up { given.max(now + 1) } else { now });
        let at = at.max(roles::pickable_since(authority, role, me));
        let wish = Wish { on, round: rules::round_in(authority, role.scope(), me), at };
        core.io.put(Key::Pick(role), &wish);
        self.restore(role, wish);
        Ok(())
    }

    /// For a disk that is a copy.
    pub fn give_up(&mut self, core: &mut Core) {
        for role in std::mem::take(&mut self.asking).into_keys() {
            tracing::warn!(
                "your request about the role {role:.8} is not repeated: this home was copied or restored"
            );
            core.io.delete(Key::Pick(role));
        }
    }

    pub fn list(&self) -> Vec<(RoleId, bool)> {
        self.asking.iter().map(|(&role, asking)| (role, asking.wish.on)).collect()
    }

    pub fn count(&self) -> usize {
        self.asking.len()
    }

    /// One that has had to be repeated may wait for days.
    pub fn expects_an_answer(&self) -> bool {
        self.asking.values().any(|asking| asking.asks <= 1)
    }

    pub fn is_about_to_ask(&self, fold: &Fold) -> bool {
        fold.is_settled() && self.asking.values().any(|asking| asking.asks == 0)
    }

    pub fn drive(&mut self, core: &mut Core, fold: &Fold, keys: &Keys) {
        if !fold.is_settled() {
            return;
        }
        let expected = self.expects_an_answer();
        self.asking.retain(|&role, Asking { wish: Wish { on, round, at }, asks, next }| {
            let (authority, me) = (&fold.authority, core.key());
            let is_met = roles::holds(authority, me, role) == *on;
            let applies = fold.is_member()
                && *round == rules::round_in(authority, role.scope(), me)
                && *at >= roles::pickable_since(authority, role, me)
                && (is_met || !*on || roles::is_open(authority, role));
            // One that is met already is sent once all the same, since it may take back another.
            if applies && (!is_met || *asks == 0) && core.io.due(*next) {
                core.ask_as_of(fold, keys, *at, Ask::Role { role, on: *on });
                *next = core.io.now + core.io.backoff(PICK_AGAIN, *asks);
                *asks += 1;
                core.io.wake_at(*next);
            }
            let goes_on = applies && !is_met;
            if !goes_on {
                core.io.delete(Key::Pick(role));
            }
            goes_on
        });
        if expected != self.expects_an_answer() {
            core.io.raise(Change::Progress(Part::Sync));
        }
    }
}
