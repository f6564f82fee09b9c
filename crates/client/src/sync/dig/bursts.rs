//! Reading the whole of a burst of rotations from relays without feeds.
//!
//! A ban has its steward rotate every private channel of the account at once, and none of those rotations cites another. Such a
//! relay may not push them all, and a sync takes only so many of one moment. So a burst that large is listed once it has ended.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use folkmoot_feeds::Priority;
use folkmoot_protocol::control::Action;
use folkmoot_protocol::ids::MemberKey;
use folkmoot_protocol::wire::Place;

use crate::core::Core;
use crate::limits::*;
use crate::log::fold::Fold;
use crate::log::payload::DecodedPayload;
use crate::log::{self, rules};
use crate::net::Patience;
use crate::net::{Incoming, Purpose, Search, SearchId};
use crate::wake::{Change, Part};

#[derive(Debug, Default)]
pub struct RotationBursts {
    signers: BTreeMap<MemberKey, Signer>,
}

#[derive(Debug, Default)]
struct Signer {
    /// Of the last new rotations that the streams and syncs have brought.
    dates: VecDeque<u64>,
    unlisted: Option<Burst>,
    list: Option<List>,
    /// The bytes that lists may still bring. Each rotation of theirs that we lacked adds to it.
    credit: usize,
    /// After a list has brought more than that, they are not listed until then. That hides only their own rotations.
    left_out_until: Duration,
    /// Until then we remember that they have put something among the rotations that no honest client would.
    junk_until: Duration,
}

#[derive(Debug, Clone, Copy)]
struct Burst {
    /// The Unix second at which it began.
    since: u64,
    list_at: Duration,
    /// Some of it was not pushed, so it may be older than a rotation is allowed to be when we adopt it.
    is_late: bool,
}

#[derive(Debug)]
struct List {
    burst: Burst,
    search: SearchId,
    patience: Patience,
    bytes: usize,
}

impl RotationBursts {
    /// Whether a rotation that we lack may be waiting to be found.
    pub fn is_searching(&self) -> bool {
        let is_open = |signer: &Signer| {
            signer.list.is_some() || signer.unlisted.is_some_and(|burst| burst.is_late)
        };
        self.signers.values().any(is_open)
    }

    /// The staff who have published more rotations than we will list, or junk among them.
    pub fn unread(&self, core: &Core) -> impl Iterator<Item = MemberKey> {
        let is_unread =
            |signer: &Signer| signer.left_out_until.max(signer.junk_until) > core.io.now;
        self.signers.iter().filter(move |(_, signer)| is_unread(signer)).map(|(&key, _)| key)
    }

    /// A sync with a relay without feeds takes only so many envelopes and bytes of one moment, and then goes no further back.
    fn note_junk(&mut self, core: &mut Core, fold: &Fold, incoming: &Incoming, is_rotation: bool) {
        let envelope = &incoming.event;
        if envelope.addresses.contains(&core.net.rotations_address())
            && (!is_rotation || envelope.size() > BURST_ENVELOPE_BYTES)
            && !(core.net.open() - core.net.with_feeds()).is_empty()
            && rules::is_staff(&fold.authority, envelope.pubkey)
            && envelope.pubkey != core.owner(fold)
            && envelope.authenticate().is_ok()
        {
            self.signers.entry(envelope.pubkey).or_default().junk_until =
                core.io.now + BURST_LEFT_OUT;
            core.io.raise(Change::Progress(Part::Sync));
        }
    }

    pub fn note(
        &mut self,
        core: &mut Core,
        fold: &Fold,
        incoming: &Incoming,
        payload: Option<&DecodedPayload>,
    ) {
        let is_rotation = matches!(payload, Some(DecodedPayload::Event(event))
            if matches!(event.action(), Action::Rotate { .. }));
        // Stewards copy successions, which can be large.
        if !matches!(payload, Some(DecodedPayload::Event(event))
            if matches!(event.action(), Action::Succeed { .. }) && fold.authority.recovery_key().or(fold.authority.founder()) == Some(event.signer()))
        {
            self.note_junk(core, fold, incoming, is_rotation);
        }
        if !is_rotation && self.signers.is_empty() {
            return;
        }
        let (envelope, publisher) = (&incoming.event, incoming.event.pubkey);
        let list = self.signers.get(&publisher).and_then(|signer| signer.list.as_ref());
        let is_listed = list.is_some_and(|list| core.net.is_from(list.search, incoming));
        let is_watched = fold.is_settled()
            && !(core.net.open() - core.net.with_feeds()).is_empty()
            && rules::is_staff(&fold.authority, publisher);
        let is_new = (is_listed || is_watched) && is_new_rotation(fold, publisher, payload);
        // Its signature must hold, or a relay could end a list.
        if !(is_listed || is_new) || envelope.authenticate().is_err() {
            return;
        }
        let signer = self.signers.entry(publisher).or_default();
        if is_new {
            let earned = BURST_LISTINGS * envelope.size().min(BURST_ENVELOPE_BYTES);
            signer.credit = signer.credit.saturating_add(earned);
        }
        if let Some(list) = signer.list.as_mut().filter(|_| is_listed) {
            list.bytes += envelope.size();
            if envelope.size() > signer.credit || list.bytes > BURST_BYTES {
                signer.left_out_until = core.io.now + BURST_LEFT_OUT;
            }
            signer.credit = signer.credit.saturating_sub(envelope.size());
            core.io.raise(Change::Progress(Part::Sync));
        } else if incoming.topic.is_some() {
            signer.count(core, incoming);
        }
    }

    /// `has_answers` says that the relays in reach have been read since we last connected.
    pub fn drive(&mut self, core: &mut Core, fold: &Fold, has_answers: bool) {
        for (&key, signer) in &mut self.signers {
            core.io.due(signer.junk_until);
            // Whoever is about to be removed may have filled that address.
            let may_list = has_answers && !core.net.is_line_kept();
            let is_wanted =
                core.io.due(signer.left_out_until) && rules::is_staff(&fold.authority, key);
            if let Some(list) = signer.list.take_if(|_| !may_list || !is_wanted) {
                core.net.cancel(list.search);
                signer.add(list.burst);
            }
            if !is_wanted {
                signer.unlisted = None;
            } else if may_list {
                signer.drive(core, key);
            }
        }
    }
}

fn is_new_rotation(fold: &Fold, signer: MemberKey, payload: Option<&DecodedPayload>) -> bool {
    let Some(DecodedPayload::Event(event)) = payload else { return false };
    matches!(event.action(), Action::Rotate { .. })
        && event.signer() == signer
        && !fold.authority.holds(event.id())
        && log::verified(&fold.authority, event, &*fold.work).is_some()
}

impl Signer {
    fn count(&mut self, core: &mut Core, incoming: &Incoming) {
        let now = core.io.unix_s();
        self.dates.push_back(incoming.event.created_at);
        if self.dates.len() < BURST_ROTATIONS {
            return;
        }
        let (Some(&first), Some(&last)) = (self.dates.iter().min(), self.dates.iter().max()) else {
            return;
        };
        self.dates.pop_front();
        if last.saturating_sub(first) <= BURST_S && last >= now.saturating_sub(UNCORRECTED_SLACK_S)
        {
            let ends_in = last.saturating_add(BURST_ENDS_S).saturating_sub(now).min(BURST_ENDS_S);
            let list_at = core.io.now + Duration::from_secs(ends_in);
            let since = first.saturating_sub(BURST_S);
            self.add(Burst { since, list_at, is_late: !incoming.live });
            core.io.raise(Change::Progress(Part::Sync));
        }
    }

    fn add(&mut self, burst: Burst) {
        let other = self.unlisted.unwrap_or(burst);
        self.unlisted = Some(Burst {
            since: burst.since.min(other.since),
            list_at: burst.list_at.min(other.list_at),
            is_late: burst.is_late || other.is_late,
        });
    }

    fn drive(&mut self, core: &mut Core, key: MemberKey) {
        let has_ended = |list: &mut List| {
            list.patience.is_past_majority(&core.net, &mut core.io, list.search)
                || !core.net.is_running(list.search)
        };
        if let Some(list) = self.list.take_if(has_ended) {
            core.net.cancel(list.search);
            core.io.raise(Change::Progress(Part::Sync));
        }
        if self.list.is_none()
            && let Some(burst) = self.unlisted.take_if(|burst| core.io.due(burst.list_at))
        {
            let search = Search::new(Purpose::Control, vec![core.at(Place::Rotations)]);
            let search = search.by(vec![key]).since(burst.since).sample(BURST_LISTED).checked();
            let search = core.net.search(search.at(Priority::Rotation), &core.io);
            self.list = Some(List { burst, search, patience: Patience::default(), bytes: 0 });
        }
    }
}
