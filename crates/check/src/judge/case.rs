//! The evidence, indexed, and the questions that several checks ask of it.

use std::collections::BTreeMap;
use std::ops::Range;

use foldhash::HashMap;
use folkmoot_protocol::control::{Action, Permissions};
use folkmoot_protocol::ids::{MemberKey, Scope};

use super::checkpoints::{Base, bases};
use crate::archive::Provenance;
use crate::belief::Belief;
use crate::limits::BATCH;
use crate::record::Witness;
use crate::recorder::Sent;
use crate::rules::{Events, Fold, Log, removes};
use crate::{Archive, Planned, Record, Short, Stage, Time, short};

pub struct Case<'a> {
    pub stage: &'a Stage,
    pub log: &'a Log,
    /// The fold of everything that was published, but for what died with its signer.
    pub whole: Fold<'a>,
    /// Whether that is sendable. Each unsaved message asks, and the answer takes a pass over all accounts.
    pub ends_sendable: bool,
    pub archive: &'a Archive,
    pub record: &'a Record,
    pub bases: BTreeMap<Short, Base>,
    /// By the event's number.
    provenance: Vec<Provenance>,
    witnesses: HashMap<u32, &'a Witness>,
    /// By the message's number.
    sent: Vec<Option<&'a Sent>>,
    keys: HashMap<Short, MemberKey>,
}

impl<'a> Case<'a> {
    pub fn new(stage: &'a Stage, log: &'a Log, archive: &'a Archive, record: &'a Record) -> Self {
        let mut sent = vec![None; stage.script().messages.len()];
        record.sent.iter().for_each(|(number, fate)| sent[*number as usize] = Some(fate));
        let mut case = Self {
            stage,
            log,
            whole: Fold::new(log, log.closure(0..log.events.len())),
            ends_sendable: false,
            archive,
            record,
            bases: bases(log, record.witnesses.iter()),
            provenance: log.events.iter().map(|event| archive.events[&event.id()].1).collect(),
            witnesses: record.witnesses.iter().map(|witness| (witness.account, witness)).collect(),
            sent,
            keys: log.named().map(|key| (short(&key.0), key)).collect(),
        };
        let surviving = (0..log.events.len()).filter(|&event| !case.died_with_signer(event));
        case.whole = Fold::new(log, log.closure(surviving));
        case.ends_sendable = case.whole.is_sendable();
        case
    }

    /// It was not saved, no reliable relay acknowledged it, its signer then lost the disk that it was on, and no client is known to have had it
    /// otherwise. It was put on the wire, but nobody could ever act on it.
    fn died_with_signer(&self, event: usize) -> bool {
        let Provenance { published, acks, saved } = self.provenance(event);
        let keeps = |relay: usize| acks & (1 << relay) != 0 && self.stage.is_reliable(relay);
        let is_kept = saved.is_some() || (0..u16::BITS as usize).any(keeps);
        let Some(signer) = self.signer(event).filter(|_| !is_kept) else { return false };
        let had_it = |witness: &Witness| {
            // A client may testify, and lose its disk, in one instant.
            let is_original = |belief: &Belief| {
                witness.account == signer.account
                    && signer.presence.kept_disk(published, belief.at - 1)
            };
            let beliefs = witness.beliefs.iter().filter(|belief| !is_original(belief));
            let mut heads = beliefs.flat_map(|belief| &belief.heads).map(|&id| self.log.number(id));
            heads
                .any(|head| head.is_some_and(|head| head == event || self.log.in_past(event, head)))
        };
        !signer.presence.kept_disk(published, Time::MAX)
            && !self.record.witnesses.iter().any(had_it)
    }

    pub fn provenance(&self, event: usize) -> Provenance {
        self.provenance[event]
    }

    /// Those that were published after the history.
    pub fn new_events(&self) -> impl Iterator<Item = usize> {
        (0..self.log.events.len()).filter(|&event| self.provenance(event).published > Time::MIN)
    }

    /// When an event that an honest client signed, and that no client can take for void, was saved.
    pub fn firmly_saved(&self, event: usize) -> Option<Time> {
        let honest = !self.stage.is_insider(self.log.events[event].signer());
        self.provenance(event).saved.filter(|_| honest && self.whole.is_firm(event))
    }

    pub fn sent(&self, message: u32) -> Option<&'a Sent> {
        self.sent[message as usize]
    }

    pub fn witness(&self, account: u32) -> Option<&'a Witness> {
        self.witnesses.get(&account).copied()
    }

    pub fn signer(&self, event: usize) -> Option<&'a Witness> {
        self.witness(self.stage.account_of(self.log.events[event].signer())?)
    }

    pub fn honest(&self) -> impl Iterator<Item = &'a Witness> {
        self.record.witnesses.iter().filter(|witness| !self.stage.account(witness.account).insider)
    }

    pub fn key(&self, account: u32) -> MemberKey {
        self.stage.account(account).key
    }

    /// The account, if any control event names it.
    pub fn named(&self, account: Short) -> Option<MemberKey> {
        self.keys.get(&account).copied()
    }

    /// The events under these heads. `None` if one was never seen on the wire with all its past.
    pub fn under(&self, heads: &[Short]) -> Option<Events> {
        let heads: Option<Vec<usize>> = heads.iter().map(|&head| self.log.number(head)).collect();
        heads.map(|heads| self.log.closure(heads))
    }

    /// The event as a person can look it up.
    pub fn name(&self, event: usize) -> String {
        format!("{:.8}", self.log.events[event].id())
    }

    /// Whether clients may have taken the account for removed from `scope` at some time in `during`.
    pub fn was_removed(
        &self,
        account: u32,
        scope: Scope,
        during: Range<Time>,
        or_left: bool,
    ) -> bool {
        let key = self.key(account);
        if self.has_only_void_grants(key) {
            return true;
        }
        self.log.naming(key).iter().any(|&event| {
            let (action, published) = (self.log.action(event), self.provenance(event).published);
            let doubted =
                self.stage.account(account).removable && during.start <= self.doubted_until(event);
            removes(action, scope)
                && (or_left || !matches!(action, Action::Kick { left: true, .. }))
                && published <= during.end
                && (doubted || self.whole.counts_against(event, key))
                && !self.readmitted(key, scope, event, |later| self.spread(later) <= during.start)
        })
    }

    /// Such an account was in for those who had not yet heard why, and is out again with no removal.
    fn has_only_void_grants(&self, account: MemberKey) -> bool {
        let actions = || self.log.naming(account).iter().map(|&event| self.log.action(event));
        actions().any(|action| matches!(action, Action::Grant { .. }))
            && !actions().any(|it| matches!(it, Action::Admit { scope: Scope::Community, .. }))
            && self.whole.admissions(Scope::Community, account).next().is_none()
    }

    /// An event that turns out void counts for a while at those who have not yet heard why.
    pub fn doubted_until(&self, event: usize) -> Time {
        let heals = self.stage.script().heals.iter().copied();
        heals.fold(self.provenance(event).published, Time::max) + BATCH
    }

    /// When every sender had the means to know of an event. With a small quorum, both sides of a partition talk on.
    fn spread(&self, event: usize) -> Time {
        let (script, published) = (self.stage.script(), self.provenance(event).published);
        let spell = self.signer(event).and_then(|signer| signer.presence.at(published));
        let apart = self.stage.has_small_quorum() && spell.is_some_and(|spell| !spell.is_whole());
        let heal = script.heals.iter().copied().filter(|&heal| apart && heal >= published).min();
        heal.unwrap_or(published)
    }

    /// Whether the events that are `known` undo `removal`.
    pub fn readmitted(
        &self,
        account: MemberKey,
        scope: Scope,
        removal: usize,
        known: impl Fn(usize) -> bool,
    ) -> bool {
        let admits = |admission| self.log.in_past(removal, admission) && known(admission);
        self.whole.admissions(scope, account).any(admits)
            && (!self.log.action(removal).is_ban()
                || self.whole.liftings(removal, account).any(&known))
    }

    /// Whose roster decides who may send and read a message.
    pub fn scope(&self, message: &Planned) -> Scope {
        self.stage.script().channels[message.channel as usize].scope()
    }

    /// Whether one honest client that may rotate was connected, with no partition, all through `during`.
    pub fn had_steward(&self, during: Range<Time>) -> bool {
        self.honest().any(|witness| {
            let spell = witness.presence.at(during.start);
            spell.is_some_and(|spell| spell.is_whole() && spell.during.end >= during.end)
                && self.whole.may(self.key(witness.account), Permissions::ROTATE)
        })
    }
}
