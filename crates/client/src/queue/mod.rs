//! All of the member's work on this device, in one durable sequence.
//!
//! Each item has a [`Subject`] and a [`Basis`]. One that has waited goes only after the relays have been [read](reading) for its
//! subject, and it has been [judged](judge) by what they show. What was overtaken is *held*, until the member resumes or cancels it.
//! The parts below carry the work out, and know nothing of this one.

mod basis;
pub mod earlier;
pub mod judge;
mod overtaken;
pub mod reading;
mod removals;

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use folkmoot_protocol::codec::{Codec, DecodeError, Reader};
use folkmoot_protocol::control::{ControlEvent, Field};
use folkmoot_protocol::crypto::{self, SecretKey};
use folkmoot_protocol::direct::{Choice, Stance};
use folkmoot_protocol::ids::{ChannelId, EventId, MemberKey, MessageId, PublicKey, Scope};
use folkmoot_protocol::{codec_enum, codec_struct};

pub use self::basis::{Basis, Rival, Subject};
pub use self::overtaken::{Known, bears_on};
use self::reading::Reading;
pub use self::removals::FailedRemoval;
use crate::core::Core;
use crate::io::{Amended, Recent, Toggle};
use crate::limits::{AMENDED_POSTS, WATCHED};
use crate::log::fold::Fold;
use crate::outbox::resending::{gains_readers, keyed_by};
use crate::record::Key;
use crate::wake::{Change, Part};
use crate::withdrawals::{self, Name};
use crate::{InviteTerms, Queued, Setting, StaffCommand, Work, WorkId};

impl Codec for WorkId {
    fn encode(&self, out: &mut Vec<u8>) {
        self.0.to_be_bytes().encode(out)
    }

    fn decode(input: &mut Reader<'_>) -> Result<Self, DecodeError> {
        input.read().map(u64::from_be_bytes).map(Self)
    }
}

codec_enum!(Setting { 0 => Flag(flag), 1 => Number(number), 2 => Text(text) });
codec_struct!(InviteTerms { valid_for_s, max_uses, needs_approval, withholds_history });
codec_enum!(StaffCommand {
    0 => Grant { to, rank, permissions, role },
    1 => Demote(target),
    2 => Kick { scope, targets, reason },
    3 => Ban { targets, purge, reason },
    4 => Unban(targets),
    5 => Rotate(scope),
    6 => Resign,
    7 => Edit(edits),
    8 => AddToChannel { channel, members },
    9 => Invite(terms),
    10 => Approve(members),
    11 => Decline(members),
    12 => Revoking { removal, edits },
    16 => GiveRole { role, members },
    17 => Dismiss(target),
    18 => SealedEdit(edits),
    19 => Restore(targets),
});
codec_enum!(Work {
    0 => Message { id, channel },
    1 => Staff(command),
    2 => Join,
    3 => Leave,
    4 => Pick { role, on },
    5 => Block { peer, on },
    6 => HandOver { heir },
    7 => File(draft),
});

/// The place of the first item in an empty queue. Commands that come back from the signer go in front of it.
const FIRST_PLACE: u64 = 1 << 32;

#[derive(Debug, Clone)]
pub struct Item {
    pub id: WorkId,
    pub place: u64,
    pub work: Work,
    /// For an edit or a reaction, the post that it belongs to.
    pub post: Option<MessageId>,
    /// For a reaction.
    pub toggle: Option<Toggle>,
    /// For a join, the invite's key.
    pub invite: Option<Box<SecretKey>>,
    pub basis: Basis,
    /// What it is [withdrawn](withdrawals) as.
    pub name: Name,
    /// The Unix second in which it was given, by the clock that any times in it were worked out from. Nothing is judged by it.
    pub given_s: u64,
    pub held: Option<String>,
}

codec_struct!(Item { id, place, work, post, toggle, invite, basis, name, given_s, held });

impl Item {
    /// The scope that it asks to be in or out of, and whether in.
    pub fn wish(&self) -> Option<(Scope, bool)> {
        match self.work {
            Work::Join => Some((Scope::Community, true)),
            Work::Leave => Some((Scope::Community, false)),
            Work::Pick { role, on } => Some((role.scope(), on)),
            _ => None,
        }
    }

    pub fn command(&self) -> Option<&StaffCommand> {
        if let Work::Staff(command) = &self.work { Some(command) } else { None }
    }

    /// Whether it is a staff command, or something to file.
    fn is_signed_later(&self) -> bool {
        matches!(self.work, Work::Staff(_) | Work::File(_))
    }

    pub fn is_message(&self) -> bool {
        matches!(self.work, Work::Message { .. })
    }

    /// For a message, the epochs that its device would have sealed it under when it was given.
    fn first_epochs(&self, fold: &Fold, channel: ChannelId) -> Vec<EventId> {
        let authority = &*fold.authority;
        let last_known = |scope| {
            let counting = authority.rotations(scope).rev().filter(|it| it.verdict.counts());
            counting.map(|it| it.event.id()).find(|&it| self.basis.log.includes(authority, it))
        };
        let first = authority.genesis().map(|genesis| genesis.id());
        keyed_by(fold.scope_of(channel)).filter_map(|it| last_known(it).or(first)).collect()
    }

    /// Whether a message would now reach members that it would not have then.
    fn has_new_readers(&self, fold: &Fold, channel: ChannelId) -> bool {
        gains_readers(fold, channel, &self.first_epochs(fold, channel))
    }

    /// A staff command has many, which [`Known`] works out.
    pub fn subject(&self) -> Option<Subject> {
        match self.work {
            Work::Message { id, .. } => {
                Some(Subject::of_amendment(self.post.unwrap_or(id), self.toggle))
            }
            Work::Block { peer, .. } => Some(Subject::Conversation(peer)),
            _ => self.wish().map(|(scope, _)| Subject::Standing(scope)),
        }
    }

    fn store(&self, core: &mut Core) {
        core.io.put(Key::Queued(self.id), self);
    }
}

/// Whether a record is a message or a staff action that is on its way to the relays.
pub fn is_unsent(key: &[u8], value: &[u8]) -> bool {
    match Key::from_bytes(key) {
        Ok(Key::Queued(_)) => {
            Item::from_bytes(value).is_ok_and(|it| it.is_signed_later() && it.held.is_none())
        }
        key => matches!(key, Ok(Key::Outbox(_) | Key::Staff(_) | Key::Unsaved(_) | Key::Recovery)),
    }
}

/// When an item was given. One clock stops while the device sleeps, and the other can be set back.
#[derive(Debug, Clone, Copy)]
struct Watch {
    since: Duration,
    since_ms: u64,
}

impl Watch {
    fn begin(core: &Core) -> Self {
        Self { since: core.io.now, since_ms: core.io.local_ms() }
    }

    fn lasts(self, core: &Core) -> bool {
        let by_the_wall = Duration::from_millis(core.io.local_ms().saturating_sub(self.since_ms));
        by_the_wall.max(core.io.now.saturating_sub(self.since)) < WATCHED
    }
}

#[derive(Debug)]
struct Entry {
    item: Item,
    watch: Option<Watch>,
    /// The relays were out of reach when it entered.
    was_given_offline: bool,
    /// The newest decision on its subject that has come from the relays in this run, and that its basis lacks.
    rival: Option<Rival>,
    /// For a message that the disk has no sealing of, a copy has come from the relays.
    is_out: bool,
}

#[derive(Debug)]
pub struct Queue {
    entries: BTreeMap<WorkId, Entry>,
    sequence: BTreeSet<(u64, WorkId)>,
    subjects: BTreeSet<(Subject, WorkId)>,
    /// Those that are neither messages nor held, so that a long outbox is not gone through at every turn.
    active: BTreeSet<(u64, WorkId)>,
    held: BTreeSet<WorkId>,
    /// Those that may not go before the relays have been read for them.
    unread: BTreeSet<WorkId>,
    /// The wishes that have been read, and then had to wait for earlier work.
    passed_over: BTreeSet<WorkId>,
    reading: Option<Reading>,
    is_away: bool,
    /// See [`Key::Decided`].
    pub decided: BTreeMap<Scope, u64>,
    /// See [`Key::LateRemoval`].
    pub late_removals: BTreeSet<EventId>,
    /// Their messages have yet to be held.
    pub failed_removals: Vec<FailedRemoval>,
    /// When the member's last amendment of each of some posts was written.
    amended: Recent<MessageId, u64>,
}

impl Default for Queue {
    fn default() -> Self {
        Self {
            entries: BTreeMap::new(),
            sequence: BTreeSet::new(),
            subjects: BTreeSet::new(),
            active: BTreeSet::new(),
            held: BTreeSet::new(),
            unread: BTreeSet::new(),
            passed_over: BTreeSet::new(),
            reading: None,
            is_away: true,
            decided: BTreeMap::new(),
            late_removals: BTreeSet::new(),
            failed_removals: Vec::new(),
            amended: Recent::new(AMENDED_POSTS),
        }
    }
}

impl Queue {
    /// An item for the end of the queue, with all that the device knows of the log as its basis.
    pub fn draft(&self, core: &mut Core, fold: &Fold, work: Work) -> Item {
        let (id, name) = match work {
            Work::Message { id, .. } => (id.into(), withdrawals::name(core, &Key::Outbox(id))),
            _ => {
                let name = new_name(core);
                (WorkId(u128::from_be_bytes(name) as u64), name)
            }
        };
        let place = self.sequence.last().map_or(FIRST_PLACE, |(last, _)| last.saturating_add(1));
        let (basis, given_s) = (Basis::new(Known::now(&fold.authority)), core.io.unix_s());
        Item {
            id,
            place,
            work,
            post: None,
            toggle: None,
            invite: None,
            basis,
            name,
            given_s,
            held: None,
        }
    }

    /// The first of `count` places in front of all others.
    pub fn room_in_front(&self, count: usize) -> u64 {
        self.sequence.first().map_or(FIRST_PLACE, |&(first, _)| first).saturating_sub(count as u64)
    }

    /// For work that the member has just given, and is waiting for.
    pub fn push(&mut self, core: &mut Core, item: Item) {
        item.store(core);
        self.enter(core, item, Some(Watch::begin(core)));
    }

    /// The same for work that was held. A copy of it may have come meanwhile.
    pub fn put_back(&mut self, core: &mut Core, item: Item) {
        let (id, is_out) = (item.id, self.entries.get(&item.id).is_some_and(|it| it.is_out));
        self.end(core, id);
        self.push(core, item);
        self.entries.entry(id).and_modify(|entry| entry.is_out = is_out);
    }

    /// For work that the client has thought of itself, or that has waited elsewhere.
    pub fn push_unwatched(&mut self, core: &mut Core, item: Item) {
        item.store(core);
        self.enter(core, item, None);
    }

    pub fn restore(&mut self, core: &mut Core, item: Item) {
        let id = item.id;
        self.enter(core, item, None);
        self.doubt(core, id);
    }

    fn enter(&mut self, core: &mut Core, item: Item, watch: Option<Watch>) {
        let (id, place) = (item.id, item.place);
        self.sequence.insert((place, id));
        self.subjects.extend(item.subject().map(|subject| (subject, id)));
        if item.held.is_some() {
            self.held.insert(id);
        } else if !item.is_message() {
            self.active.insert((place, id));
        }
        // Only the relays can say which date a request needs.
        let is_unread = self.is_away || item.wish().is_some();
        let was_given_offline = self.is_away;
        self.entries
            .insert(id, Entry { item, watch, was_given_offline, rival: None, is_out: false });
        if is_unread {
            self.doubt(core, id);
        }
    }

    /// The relays are to be read for an item before it goes on.
    fn doubt(&mut self, core: &mut Core, id: WorkId) {
        if !self.held.contains(&id) && self.unread.insert(id) && !self.is_away {
            core.io.raise(Change::Progress(Part::Queue));
        }
    }

    /// For work that is resumed, and must be read for all the same.
    pub fn unwatch(&mut self, core: &mut Core, id: WorkId) {
        if let Some(entry) = self.entries.get_mut(&id) {
            entry.watch = None;
            self.doubt(core, id);
        }
    }

    /// Takes an item out, because it is done, cancelled or given up.
    pub fn end(&mut self, core: &mut Core, id: WorkId) -> Option<Item> {
        let Entry { item, .. } = self.entries.remove(&id)?;
        core.io.delete(Key::Queued(id));
        self.sequence.remove(&(item.place, id));
        item.subject().into_iter().for_each(|subject| _ = self.subjects.remove(&(subject, id)));
        self.held.remove(&id);
        self.stop(core, &item);
        Some(item)
    }

    /// Whatever waited for it may now go.
    fn stop(&mut self, core: &mut Core, item: &Item) {
        self.active.remove(&(item.place, item.id));
        self.passed_over.remove(&item.id);
        if self.unread.remove(&item.id) || !self.active.is_empty() || !item.is_message() {
            core.io.raise(Change::Progress(Part::Queue));
        }
    }

    /// The member has been shown its rival, so that joins its basis.
    pub fn hold(&mut self, core: &mut Core, id: WorkId, reason: String) {
        let Some(entry) = self.entries.get_mut(&id) else { return };
        entry.rival.take().into_iter().for_each(|rival| entry.item.basis.take_in(&rival));
        entry.item.held = Some(reason);
        entry.item.store(core);
        let item = entry.item.clone();
        self.held.insert(id);
        // All of a copied home's work is held.
        if item.held.as_deref() != Some(judge::COPIED) {
            self.note_held(&item);
        }
        self.stop(core, &item);
    }

    /// Changes an item's basis, and stores it if `change` says that it has.
    pub fn amend(&mut self, core: &mut Core, id: WorkId, change: impl FnOnce(&mut Basis) -> bool) {
        if let Some(Entry { item, .. }) = self.entries.get_mut(&id)
            && change(&mut item.basis)
        {
            item.store(core);
        }
    }

    pub fn get(&self, id: WorkId) -> Option<&Item> {
        self.entries.get(&id).map(|entry| &entry.item)
    }

    /// Whether its author may still be waiting for it. Until then it overlaps whatever else is done, and may come after that.
    pub fn is_watched(&self, core: &Core, id: WorkId) -> bool {
        self.entries.get(&id).and_then(|entry| entry.watch).is_some_and(|it| it.lasts(core))
    }

    pub fn items(&self) -> impl Iterator<Item = &Item> {
        self.sequence.iter().map(|(_, id)| &self.entries[id].item)
    }

    /// In order, those that are neither messages nor held.
    pub fn active(&self) -> impl Iterator<Item = &Item> {
        self.active.iter().map(|(_, id)| &self.entries[id].item)
    }

    pub fn held(&self) -> impl Iterator<Item = &Item> {
        self.held.iter().map(|id| &self.entries[id].item)
    }

    pub fn about(&self, subject: Subject) -> impl Iterator<Item = &Item> {
        let all = self.subjects.range((subject, WorkId(0))..=(subject, WorkId(u64::MAX)));
        all.map(|(_, id)| &self.entries[id].item)
    }

    /// The edits of a post, and the reactions to it.
    pub fn amending(&self, post: MessageId) -> impl Iterator<Item = &Item> {
        let [first, last] = [0, u8::MAX].map(|byte| Subject::Reaction(post, [byte; _]));
        let reactions = self.subjects.range((first, WorkId(0))..=(last, WorkId(u64::MAX)));
        let edits = self.about(Subject::Post(post)).filter(|it| it.post.is_some());
        edits.chain(reactions.map(|(_, id)| &self.entries[id].item))
    }

    /// Whether an item need not wait for the relays to be read.
    pub fn is_read(&self, id: WorkId) -> bool {
        !self.unread.contains(&id)
    }

    /// Whether any item that `picks` picks waits for the relays to be read.
    pub fn has_unread(&self, picks: impl Fn(&Item) -> bool) -> bool {
        self.unread.iter().any(|id| picks(&self.entries[id].item))
    }

    pub fn list(&self) -> impl Iterator<Item = Queued> {
        self.items().map(|it| Queued { id: it.id, work: it.work.clone(), held: it.held.clone() })
    }

    /// The members about whom this device must publish no choice.
    pub fn withheld_choices(&self) -> BTreeSet<MemberKey> {
        let first = (Subject::Conversation(PublicKey([0; _])), WorkId(0));
        let blocks = self.subjects.range(first..).filter_map(|(subject, id)| match subject {
            Subject::Conversation(peer) => Some((*peer, id)),
            _ => None,
        });
        let withheld = blocks.filter(|(_, id)| self.held.contains(id) || self.unread.contains(id));
        withheld.map(|(peer, _)| peer).collect()
    }

    /// Whether an item must let other work go first, since that could not be done after it.
    pub fn waits_its_turn(&self, fold: &Fold, item: &Item) -> bool {
        let mut going = self.items().filter(|other| other.held.is_none() && other.id != item.id);
        let is_earlier = |other: &Item| other.place < item.place;
        match item.work {
            Work::Leave => going
                .any(|other| other.is_message() || is_earlier(other) && other.is_signed_later()),
            // A mention of everyone counts only if its call follows within her term.
            Work::Staff(StaffCommand::Resign) => going.any(|other| match &other.work {
                // She may have to make the key that a later one waits for.
                Work::Message { .. } => is_earlier(other) || !self.late_removals.is_empty(),
                Work::File(_) => is_earlier(other),
                Work::Staff(StaffCommand::Edit(edits)) => {
                    edits.iter().any(|(field, _)| matches!(field, Field::Call(..)))
                }
                _ => false,
            }),
            Work::Pick { role, on } => going.any(|other| match other.work {
                Work::Message { channel, .. } => !on && basis::needs_role(fold, channel, role),
                Work::Staff(_) | Work::Join => is_earlier(other),
                _ => false,
            }),
            _ => false,
        }
    }

    /// The next wish that has been read, and whose turn it is.
    pub fn next_wish(&mut self, core: &mut Core, fold: &Fold) -> Option<WorkId> {
        let read = self.active().filter(|it| it.wish().is_some() && !self.unread.contains(&it.id));
        for (id, waits) in Vec::from_iter(read.map(|it| (it.id, self.waits_its_turn(fold, it)))) {
            if waits {
                self.passed_over.insert(id);
            } else if self.passed_over.remove(&id) {
                self.doubt(core, id);
            } else {
                return Some(id);
            }
        }
        None
    }

    /// A queued ban must not count as having overtaken the unban that is queued behind it.
    pub fn note_signed(&mut self, core: &mut Core, fold: &Fold, event: &ControlEvent, place: u64) {
        let me = core.key();
        let concerned = self.active().filter(|item| match item.command() {
            Some(command) => bears_on(fold, event, me, command),
            None => item.wish().is_some() && item.place > place,
        });
        for id in Vec::from_iter(concerned.map(|item| item.id)) {
            self.amend(core, id, |basis| basis.log.add_own(event.id()));
        }
    }

    pub fn note_decided(&mut self, core: &mut Core, scope: Scope, at: u64) {
        if self.decided.get(&scope) < Some(&at) {
            self.decided.insert(scope, at);
            core.io.put(Key::Decided(scope), &at);
        }
    }

    /// When the last of the member's amendments of a post that this device holds was written.
    pub fn last_amended_ms(&self, post: MessageId) -> u64 {
        self.amended.get(&post).copied().unwrap_or(0)
    }

    pub fn note_amended_ms(&mut self, post: MessageId, written_ms: u64) {
        self.amended.insert(post, written_ms.max(self.last_amended_ms(post)));
    }

    /// Takes in one of the member's edits, deletions or reactions that has come from the relays.
    pub fn hear_of_amendment(&mut self, core: &mut Core, amended: Amended) {
        self.note_amended_ms(amended.post, amended.written_ms);
        let subject = Subject::of_amendment(amended.post, amended.toggle);
        self.hear_of(core, subject, &Rival::Amendment(amended));
    }

    pub fn hear_of_copy(&mut self, message: MessageId) {
        self.entries.entry(message.into()).and_modify(|entry| entry.is_out = true);
    }

    pub fn hear_of_choice(&mut self, core: &mut Core, choice: Choice) {
        self.hear_of(core, Subject::Conversation(choice.peer), &Rival::Choice(choice));
    }

    fn hear_of(&mut self, core: &mut Core, subject: Subject, rival: &Rival) {
        let is_own = |id: MessageId| self.entries.contains_key(&id.into());
        if matches!(rival, Rival::Amendment(amended) if is_own(amended.id)) {
            return;
        }
        for id in Vec::from_iter(self.about(subject).map(|item| item.id)) {
            let Some(entry) = self.entries.get_mut(&id) else { continue };
            if !entry.item.basis.includes(rival)
                && entry.rival.as_ref().is_none_or(|known| rival.overrules(known))
            {
                entry.rival = Some(rival.clone());
                if !self.is_watched(core, id) {
                    self.doubt(core, id);
                }
            }
        }
    }

    /// The newest choice about the subject of a block that others have, as far as this device knows.
    pub fn choice_without(&self, id: WorkId) -> Option<Choice> {
        let entry = self.entries.get(&id)?;
        let mut basis = entry.item.basis.clone();
        entry.rival.iter().for_each(|rival| basis.take_in(rival));
        basis.choice()
    }
}

/// No two pieces of work may share one.
pub fn new_name(core: &mut Core) -> Name {
    let random: [u8; 16] = crypto::random(&mut core.io.rng);
    withdrawals::name(core, &(random, core.io.local_ms()))
}

pub fn is_block(choice: Choice) -> bool {
    choice.stance == Stance::Blocked
}
