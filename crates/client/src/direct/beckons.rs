//! How one of a member's devices gets the others to look at what it has left for them, with no request of their own.

use folkmoot_feeds::Priority;
use folkmoot_protocol::direct::{Beckon, Choice};
use folkmoot_protocol::wire::{Envelope, KIND, NostrId, Received};

use crate::core::Core;
use crate::keys::Keys;
use crate::log::fold::Fold;
use crate::net::{Need, Topic};
use crate::record::Key;

/// What the member's devices have beckoned for.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub struct Beckoned {
    /// How often another device has in this run.
    pub times: u64,
    /// The newest date of a name that any has, this one included, in any run.
    pub named_ms: u64,
    /// Whether enough relays have sent what came while this device was away.
    pub is_current: bool,
}

#[derive(Debug, Default)]
pub struct Beckons {
    times: u64,
    pub(super) named_ms: u64,
    /// The last that this device has sent.
    own: Option<NostrId>,
}

impl Beckons {
    pub fn beckoned(&self, core: &Core) -> Beckoned {
        let is_current = core.net.suffice(core.net.hearing(Topic::Mentions), Need::Quorum);
        Beckoned { times: self.times, named_ms: self.named_ms, is_current }
    }

    /// Its date counts once a relay has sent it back. Says whether the member can send at all.
    pub fn send(&mut self, core: &mut Core, fold: &Fold, keys: &Keys, beckon: Beckon) -> bool {
        let Some(write_key) = keys.newest_write_key(fold).filter(|_| fold.is_member()) else {
            return false;
        };
        let (address, sealed) =
            (Choice::address(&core.me), beckon.seal(&core.me, &mut core.io.rng));
        let envelope = core.anonymously(|by, _| {
            Envelope::under(Some(&write_key), by.key, KIND, by.date, &[address], &sealed)
        });
        self.own = Some(envelope.id);
        core.post(Priority::Admission, envelope);
        true
    }

    /// Returns whether it was one.
    pub fn receive(&mut self, core: &mut Core, event: &Received) -> bool {
        let is_here = event.addresses[..] == [Choice::address(&core.me)];
        let Some(Ok(Beckon { named_ms })) = is_here.then(|| Beckon::open(&event.content, &core.me))
        else {
            return false;
        };
        self.times = self.times.saturating_add(u64::from(self.own != Some(event.id)));
        if named_ms > self.named_ms {
            self.named_ms = named_ms;
            core.io.put(Key::Beckoned, &named_ms);
        }
        true
    }
}
