//! Work that many clients of one community would all do alike, done once.

use std::hash::{BuildHasher, Hash};
use std::sync::{Arc, RwLock};

use folkmoot_protocol::authority::{Authority, Waiting};
use folkmoot_protocol::control::{ControlEvent, Unverified};
use folkmoot_protocol::crypto::Signature;
use folkmoot_protocol::ids::EventId;
use folkmoot_protocol::message::Message;
use folkmoot_protocol::wire::NostrId;

use crate::Client;
use crate::io::Recent;
use crate::log::payload::DecodedPayload;
use crate::log::work::{Open, Work};
use crate::log::{self, ReceivedPayload, Step};

const SHARDS: usize = 256;

type Folded = (Arc<Authority>, Arc<Step>);

/// Remembers the results of pure functions for the clients in one process, as a load test has many.
/// Each client still receives everything itself, and gets from here only what its own keys would open.
#[derive(Debug, Clone)]
pub struct Shared {
    common: Arc<Memos>,
    /// The newest messages.
    chat: Arc<Memo<NostrId, Option<Arc<Message>>>>,
}

#[derive(Debug)]
struct Memos {
    payloads: Memo<NostrId, Option<Arc<DecodedPayload>>>,
    checked_packs: Memo<NostrId, Arc<DecodedPayload>>,
    verified: Memo<(EventId, Signature), Option<Arc<ControlEvent>>>,
    /// What an envelope does to a fold that holds certain events.
    steps: Memo<([u8; 32], NostrId), Folded>,
    /// What an event does to a fold in which nothing waits, if that is all that it would do to one in which some do.
    placings: Memo<([u8; 32], EventId), Option<Folded>>,
    /// The same for packs, which every newcomer needs again, and which single events would soon crowd out.
    packs: Memo<([u8; 32], NostrId), Folded>,
    messages: Memo<NostrId, Option<Arc<Message>>>,
}

impl Default for Shared {
    fn default() -> Self {
        let common = Arc::new(Memos {
            payloads: Memo::new(8_192, SHARDS),
            checked_packs: Memo::new(4_096, SHARDS),
            verified: Memo::new(32_768, SHARDS),
            packs: Memo::new(4_096, SHARDS),
            steps: Memo::new(16_384, SHARDS),
            placings: Memo::new(16_384, SHARDS),
            // A minute or two at peak. A reader who fell further behind would pay for every signature, and stay behind.
            messages: Memo::new(262_144, SHARDS),
        });
        Self { common, chat: Arc::new(Memo::new(8_192, SHARDS)) }
    }
}

impl Shared {
    /// For clients that all run on one thread. They get copies of their own of the newest messages, which is cheaper than
    /// passing the same memory between processors.
    pub fn for_one_thread(&self) -> Self {
        Self { common: self.common.clone(), chat: Arc::new(Memo::new(2_048, 1)) }
    }
}

/// Nobody ever waits here, and does the work again rather than that. All readers want the same message at the same
/// moment, so one who was put to sleep half-way through it would stop them all.
#[derive(Debug)]
struct Memo<K, V> {
    shards: Vec<RwLock<Recent<K, V>>>,
    hasher: foldhash::fast::RandomState,
}

impl<K: Eq + Hash, V: Clone> Memo<K, V> {
    fn new(size: usize, shards: usize) -> Self {
        let shards = (0..shards).map(|_| RwLock::new(Recent::new(size / shards))).collect();
        Self { shards, hasher: Default::default() }
    }

    fn shard(&self, key: &K) -> &RwLock<Recent<K, V>> {
        &self.shards[self.hasher.hash_one(key) as usize % self.shards.len()]
    }

    fn get(&self, key: &K) -> Option<V> {
        self.shard(key).try_read().ok()?.get(key).cloned()
    }

    /// The first result is the one that all keep, so that they share its memory too.
    fn offer(&self, key: K, value: V) -> V {
        let Ok(mut shard) = self.shard(&key).try_write() else { return value };
        shard.get(&key).cloned().unwrap_or_else(|| {
            shard.insert(key, value.clone());
            value
        })
    }

    /// Does `work`, unless another client has done it.
    fn once(&self, key: K, work: impl FnOnce() -> V) -> V {
        self.get(&key).unwrap_or_else(|| self.offer(key, work()))
    }
}

impl Client {
    /// Only ever give the same one to clients of the same community.
    pub fn share(&mut self, shared: Shared) {
        self.fold.work = Box::new(Sharing { shared, set_aside: Vec::new() });
    }
}

/// One client's use of what is shared.
#[derive(Debug)]
struct Sharing {
    shared: Shared,
    /// The waiting events, while a run of packs is folded without them.
    set_aside: Vec<Arc<ControlEvent>>,
}

impl Sharing {
    /// Those who are behind each have other events waiting, but place the same ones. So they share the fold without them.
    fn fold_past_waiting(&self, authority: &mut Arc<Authority>, event: Arc<ControlEvent>) -> Step {
        let (mut all, mut ready, mut waiting) = (Step::default(), vec![event], Waiting::default());
        Arc::make_mut(authority).swap_waiting(&mut waiting);
        while let Some(event) = ready.last()
            && let Some((next, step)) = self.place(authority, event)
        {
            let released = waiting.release(&next, event.id());
            ready.pop();
            ready.extend(released);
            all.append(&step);
            *authority = next;
        }
        if !waiting.is_empty() {
            Arc::make_mut(authority).swap_waiting(&mut waiting);
        }
        all.append(&Step::take(authority, ready.into_iter().rev()));
        all
    }

    fn place(&self, authority: &Arc<Authority>, event: &Arc<ControlEvent>) -> Option<Folded> {
        self.shared.common.placings.once((authority.held(), event.id()), || {
            let mut next = authority.clone();
            let step = Step::take(&mut next, [event.clone()].into_iter());
            let is_plain = step.is_plain() && next.staff_version() == authority.staff_version();
            is_plain.then(|| (next, Arc::new(step)))
        })
    }
}

impl Work for Sharing {
    fn another(&self) -> Box<dyn Work> {
        Box::new(Self { shared: self.shared.clone(), set_aside: Vec::new() })
    }

    fn payload(&self, id: NostrId, open: Open<'_, DecodedPayload>) -> Option<Arc<DecodedPayload>> {
        self.shared.common.payloads.once(id, open)
    }

    fn message(&self, id: NostrId, open: Open<'_, Message>) -> Option<Arc<Message>> {
        let Shared { common, chat } = &self.shared;
        let copy = |message| Arc::new(Arc::unwrap_or_clone(message));
        chat.once(id, || common.messages.once(id, open).map(copy))
    }

    fn event(
        &self,
        event: &Unverified,
        check: Open<'_, ControlEvent>,
    ) -> Option<Arc<ControlEvent>> {
        self.shared.common.verified.once((event.id(), *event.signature()), check)
    }

    fn fold(
        &mut self,
        authority: &mut Arc<Authority>,
        received: &ReceivedPayload,
        is_settled: bool,
    ) -> Arc<Step> {
        let ReceivedPayload { id, payload, .. } = received;
        // Clients that catch up fold the same packs, but each with other new events waiting for them.
        let is_pack = !matches!(**payload, DecodedPayload::Event(_));
        if is_pack && !is_settled && authority.waiting().next().is_some() {
            self.set_aside.extend(Arc::make_mut(authority).take_waiting());
        }
        // With more than a few events waiting, nobody else is likely to hold just the same.
        if authority.waiting().nth(2).is_some() {
            if let DecodedPayload::Event(event) = &**payload
                && !authority.is_provisional()
                && !authority.holds(event.id())
                && event.parents().iter().all(|&parent| authority.is_placed(parent))
                && let Some(event) = log::verified(authority, event, self)
            {
                return Arc::new(self.fold_past_waiting(authority, event));
            }
            return Arc::new(log::fold(authority, payload, self));
        }
        let Memos { packs, steps, .. } = &*self.shared.common;
        let (next, step) =
            if is_pack { packs } else { steps }.once((authority.held(), *id), || {
                let mut next = authority.clone();
                let step = log::fold(&mut next, payload, self);
                (next, Arc::new(step))
            });
        *authority = next;
        step
    }

    fn finish_folds(&mut self, authority: &mut Arc<Authority>) -> Option<Step> {
        (!self.set_aside.is_empty()).then(|| Step::take(authority, self.set_aside.drain(..)))
    }

    fn check_packs(&self, authority: &Authority, mut unchecked: Vec<&mut ReceivedPayload>) {
        let checked = &self.shared.common.checked_packs;
        unchecked
            .retain_mut(|pack| checked.get(&pack.id).map(|known| pack.payload = known).is_none());
        let received = Vec::from_iter(unchecked.iter().map(|pack| pack.payload.clone()));
        log::packs::check(authority, unchecked.iter_mut().map(|pack| &mut pack.payload));
        for (pack, received) in unchecked.into_iter().zip(received) {
            // An event that this client holds is not checked again, so the pack's copy of it may be forged.
            let signatures = pack.payload.verified().iter().map(|event| event.signature());
            if signatures.eq(received.unverified().iter().map(Unverified::signature)) {
                pack.payload = checked.offer(pack.id, pack.payload.clone());
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use folkmoot_protocol::control::{Action, Draft};

    use super::*;
    use crate::testing::founder;

    /// Three clients with the same log fold the same merge. The first two share.
    #[test]
    fn those_who_share_get_the_same_fold_and_check_it_once() {
        let (mut clients, shared) = ([(); 3].map(|()| founder()), Shared::default());
        clients[..2].iter_mut().for_each(|client| client.share(shared.clone()));
        let core = &clients[0].core;
        let draft = Draft {
            community: Some(core.address.community),
            under: None,
            parents: clients[0].fold.authority.heads().collect(),
            at: core.io.unix_s(),
            action: Action::Merge { packed: false },
        };
        let (event, publisher) = (draft.sign(&core.me).unwrap(), core.key());
        let checks = clients.each_mut().map(|client| {
            let payload = Arc::new(DecodedPayload::Event(Box::new(Unverified::clone(&event))));
            let before = folkmoot_feeds::checks::made();
            let received = ReceivedPayload { id: NostrId([1; 32]), publisher, payload };
            client.signer.log.receive(&mut client.core, &mut client.fold, received);
            assert!(client.fold.authority.is_placed(event.id()));
            folkmoot_feeds::checks::made() - before
        });
        assert_eq!(checks, [1, 0, 1]);
        assert!(Arc::ptr_eq(&clients[0].fold.authority, &clients[1].fold.authority));
        assert_eq!(clients[0].fold.authority.held(), clients[2].fold.authority.held());
    }

    /// Each has another end of a chain of events waiting, and then gets the rest in order. The last shares nothing.
    #[test]
    fn those_who_are_behind_still_share_their_fold() {
        let (mut clients, shared) = ([(); 3].map(|()| founder()), Shared::default());
        clients[..2].iter_mut().for_each(|client| client.share(shared.clone()));
        let (core, mut parents) =
            (&clients[0].core, Vec::from_iter(clients[0].fold.authority.heads()));
        let chain = [(); 12].map(|()| {
            let (community, at) = (Some(core.address.community), core.io.unix_s());
            let action = Action::Merge { packed: false };
            let draft = Draft { community, under: None, parents: parents.clone(), at, action };
            let event = draft.sign(&core.me).unwrap();
            parents = vec![event.id()];
            event
        });
        let publisher = core.key();
        for (client, gap) in clients.iter_mut().zip([4, 7, 7]) {
            let mut placed = Vec::new();
            for event in chain[gap..].iter().chain(&chain[..gap]) {
                let payload = Arc::new(DecodedPayload::Event(Box::new(Unverified::clone(event))));
                let received = ReceivedPayload { id: NostrId(event.id().0), publisher, payload };
                client.signer.log.receive(&mut client.core, &mut client.fold, received);
                client.signer.log.fold_early(&mut client.core, &mut client.fold);
                placed.extend(client.fold.news.placed.drain(..).map(|event| event.id()));
            }
            assert!(placed.ends_with(&chain.each_ref().map(|event| event.id())));
        }
        assert!(Arc::ptr_eq(&clients[0].fold.authority, &clients[1].fold.authority));
        assert_eq!(clients[0].fold.authority.held(), clients[2].fold.authority.held());
    }
}
