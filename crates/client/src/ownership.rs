//! Changing the owner: a hand-over, or the replacement of a lost or stolen key.

use std::sync::Arc;
use std::time::Duration;

use folkmoot_protocol::control::{Action, ControlEvent, Field, Format};
use folkmoot_protocol::ids::{EventId, MemberKey, Scope};
use folkmoot_protocol::keys::Keyring;
use folkmoot_protocol::recovery::Paper;
use folkmoot_protocol::request::RequestKey;

use crate::core::Core;
use crate::log::fold::Fold;
use crate::log::payload::DecodedPayload;
use crate::log::succession::{OwnerKeys, is_overruled, next_number, sign};
use crate::log::{format, roles, rules, thiefs_guests};
use crate::record::Key;
use crate::signing::Pen;
use crate::wake::Change;
use crate::{
    Client, Event, Now, Outcome, Queued, Refusal, Setting, StaffCommand, Succession, Task, View,
    Work, WorkId,
};

#[derive(Debug, Default)]
pub struct Ownership {
    /// Until the founder has written it down.
    pub paper: Option<Paper>,
    pending: Option<(Task, Stage)>,
    /// The log has been searched for a thief's guests since it last admitted anyone.
    has_sought_guests: bool,
    /// The Unix second from which this run answers for that. What the heir had cited before, an earlier run has judged.
    seeks_since: Option<u64>,
}

const OVERRULED: &str = "the change was saved, but another change of owner has overruled it. \
                         See who the owner is, and then try again";

#[derive(Debug)]
enum Stage {
    Unsigned(Box<Order>),
    Signed(EventId),
    /// Since then. A rival may have reached the relays first.
    Saved(EventId, Duration),
}

#[derive(Debug)]
struct Order {
    id: WorkId,
    keys: OwnerKeys,
    heir: MemberKey,
    last_good: Option<EventId>,
    bans: Vec<MemberKey>,
    follow_up: Vec<StaffCommand>,
    since: Duration,
    /// The heir has been added to the channels that need her.
    has_entrusted: bool,
}

impl Ownership {
    pub fn take_in_news(&mut self, fold: &Fold) {
        self.has_sought_guests &= !fold
            .news
            .has(|action| matches!(action, Action::Admit { .. } | Action::Succeed { .. }));
    }

    /// Before that an heir has no last word on emptied relays: whatever of the owner's they have lost would fall.
    pub fn has_signed(&self) -> bool {
        matches!(self.pending, Some((_, Stage::Signed(_) | Stage::Saved(..))))
    }

    /// Whether a succession that makes us the owner waits to be signed.
    pub fn is_heir(&self, core: &Core) -> bool {
        matches!(&self.pending, Some((_, Stage::Unsigned(order))) if order.heir == core.key())
    }

    /// The change of owner that has yet to be signed.
    pub fn queued(&self) -> Option<Queued> {
        let Some((_, Stage::Unsigned(order))) = &self.pending else { return None };
        Some(Queued { id: order.id, work: Work::HandOver { heir: order.heir }, held: None })
    }

    /// Says whether `id` was that.
    pub fn cancel(&mut self, core: &mut Core, id: WorkId) -> bool {
        let is_it = self.queued().is_some_and(|queued| queued.id == id);
        if let Some((task, _)) = self.pending.take_if(|_| is_it) {
            core.io.emit(Event::Finished { task, result: Err(Refusal::Cancelled) });
        }
        is_it
    }

    pub fn has_work(&self, core: &Core, fold: &Fold) -> bool {
        self.pending.is_some() || self.must_seek_guests(core, fold)
    }

    fn must_seek_guests(&self, core: &Core, fold: &Fold) -> bool {
        !self.has_sought_guests && fold.authority.succession().is_some() && core.is_owner(fold)
    }
}

impl Order {
    fn sign(
        &self,
        core: &mut Core,
        fold: &mut Fold,
        keyring: &Keyring,
        pen: &mut Pen<'_>,
    ) -> Result<EventId, Refusal> {
        let Self { keys, heir, last_good, bans, .. } = self;
        let parents = last_good.map_or_else(|| pen.parents(core, fold), |id| Ok(vec![id]))?;
        let first = RequestKey::of_owner(&keys.founder);
        let current = fold.authority.request_key().filter(|&key| key != first.public());
        let held = Vec::from_iter(
            [&first].into_iter().chain(current.and_then(|key| keyring.request_key(key))),
        );
        let request_key =
            RequestKey::for_grant(&held, *heir, core.address.community, &mut core.io.rng)
                .map_err(|error| Refusal::Invalid(error.to_string()))?;
        let number = next_number(&fold.authority, core.io.unix_ms());
        let is_switched = format::is_switched(&fold.authority);
        let format = if is_switched { Format::Switched } else { Format::Earlier };
        let action =
            Action::Succeed { number, heir: *heir, bans: bans.clone(), request_key, format };
        let event = sign(&fold.authority, &keys.recovery, parents, core.io.unix_s(), action)?;
        Ok(pen.place_succession(core, fold, event, keys.recovery.clone()))
    }
}

impl Client {
    /// The recovery key of a community that this device founded, until [`crate::Command::ForgetRecoveryKey`].
    pub fn recovery_key(&self) -> Option<Paper> {
        self.ownership.paper.clone()
    }

    /// The relays to which a succession would take the members back, if it undoes the present list.
    pub fn way_back(&self, succession: &Succession) -> Result<Option<Vec<String>>, Refusal> {
        Ok(succession.check(&self.fold.authority, &self.core.me)?.1.way_back)
    }

    /// Takes the content of an envelope that one of the [earlier relays](crate::View::earlier_relays) holds.
    pub fn offer_succession(&mut self, now: Now, content: &[u8]) {
        self.advance(now);
        if let Some(DecodedPayload::Event(event)) =
            DecodedPayload::open(content, &self.core.address)
            && Some(event.signer()) == self.fold.authority.recovery_key()
            && !self.fold.authority.holds(event.id())
            && let Ok(event) = event.verify(self.core.address.community)
        {
            self.signer.log.take_checked(&mut self.core, &mut self.fold, Arc::new(event));
            self.core.io.raise(Change::Folded);
        }
    }

    pub(crate) fn begin_succession(
        &mut self,
        task: Task,
        succession: Succession,
    ) -> Result<(), Refusal> {
        let core = &mut self.core;
        if let Some((_, Stage::Signed(_) | Stage::Saved(..))) = self.ownership.pending {
            return Err(Refusal::Invalid("the last change of owner has yet to be saved".into()));
        }
        let (keys, fallout) = succession.check(&self.fold.authority, &core.me)?;
        let (bans, follow_up) = (fallout.named, fallout.follow_up);
        let last_good = succession.theft.map(|theft| theft.last_good);
        let order = Order {
            id: WorkId(rand::Rng::random(&mut core.io.rng)),
            keys,
            heir: succession.heir,
            last_good,
            bans,
            follow_up,
            since: core.io.now,
            has_entrusted: false,
        };
        if let Some((task, _)) =
            self.ownership.pending.replace((task, Stage::Unsigned(order.into())))
        {
            core.io.emit(Event::Finished { task, result: Err(Refusal::Cancelled) });
        }
        core.net.sync(&core.io);
        Ok(())
    }

    /// `may_sign` says that we are caught up with a quorum.
    pub(crate) fn drive_ownership(&mut self, may_sign: bool) {
        let since = *self.ownership.seeks_since.get_or_insert(self.core.io.unix_s());
        self.drive_succession(may_sign);
        // Stewards may have let some in on relays that the heir could not read.
        if may_sign
            && self.staff.len() == 0
            && self.ownership.must_seek_guests(&self.core, &self.fold)
        {
            self.ownership.has_sought_guests = true;
            let authority = self.fold.authority.clone();
            let term = authority.succession().map(|succession| succession.id());
            let mut own = authority.events_by(&[self.core.key()]);
            let judged = own.find(|it| it.under() == term && it.at() < since).map(|it| it.id());
            let judged = judged.or(term);
            let targets = Vec::from_iter(thiefs_guests::members(&authority, judged));
            if !targets.is_empty() {
                let reason = "came by an invite that a stolen key had made or opened".into();
                self.queue_own(StaffCommand::Ban { targets, purge: false, reason });
            }
            let picks = thiefs_guests::picks(&authority, judged);
            thiefs_guests::take_back(picks).for_each(|kick| self.queue_own(kick));
        }
    }

    fn drive_succession(&mut self, may_sign: bool) {
        let Some((task, stage)) = self.ownership.pending.take() else { return };
        self.core.net.attend(&self.core.io);
        let next = match stage {
            Stage::Signed(id) if self.signer.is_saved(id) => {
                self.core.net.sync(&self.core.io);
                Ok(Stage::Saved(id, self.core.io.now))
            }
            Stage::Saved(id, since)
                if may_sign && self.core.has_read_since(since) && !self.epochs.is_busy() =>
            {
                let result = match is_overruled(&self.fold.authority, id) {
                    false => Ok(Outcome::Saved(vec![id])),
                    true => Err(Refusal::Invalid(OVERRULED.into())),
                };
                return self.core.io.emit(Event::Finished { task, result });
            }
            // Whatever an honest owner has saved must be in its past, or it would fall. A thief's relays may never answer, and
            // whoever asks for a rescue accepts that.
            Stage::Unsigned(order)
                if order.last_good.is_some() || self.rescue.awaits_succession() =>
            {
                self.succeed(&order).map(Stage::Signed)
            }
            Stage::Unsigned(mut order) if may_sign && self.core.has_read_since(order.since) => {
                if !std::mem::replace(&mut order.has_entrusted, true) {
                    self.entrust_channels(order.heir);
                }
                self.core.io.look_again();
                match self.has_owners_work() {
                    true => Ok(Stage::Unsigned(order)),
                    false => self.succeed(&order).map(Stage::Signed),
                }
            }
            waiting => Ok(waiting),
        };
        match next {
            Ok(stage) => self.ownership.pending = Some((task, stage)),
            Err(refusal) => self.core.io.emit(Event::Finished { task, result: Err(refusal) }),
        }
    }

    fn succeed(&mut self, order: &Order) -> Result<EventId, Refusal> {
        let (core, founder) = (&mut self.core, &order.keys.founder);
        let was_member = self.fold.is_member();
        let mut pen = self.signer.pen();
        let id = order.sign(core, &mut self.fold, &self.keys.keyring, &mut pen);
        self.signer.take(core, &mut self.fold, pen.finish());
        let id = id?;
        if order.heir != core.key() {
            return Ok(id);
        } else if !was_member {
            core.io.put(Key::Founder, founder);
            self.epochs.inherit(founder.clone());
        }
        self.steward.inherit_request_keys(founder.clone());
        order.follow_up.iter().for_each(|command| self.queue_own(command.clone()));
        let core = &self.core;
        // No admission has given an heir from outside a name.
        if View::of(core, &self.fold, &self.keys.keyring)
            .member(order.heir)
            .is_some_and(|me| me.name.is_empty())
        {
            let name = Setting::Text(core.name.clone());
            self.queue_own(StaffCommand::Edit(vec![(Field::OwnerName, name)]));
        }
        Ok(id)
    }

    /// Puts in the place of a discarded hand-over one that has seen all that the owner has done since.
    pub(crate) fn sign_succession_again(&mut self, discarded: &ControlEvent) {
        let Self { core, fold, signer, .. } = self;
        let mut pen = signer.pen();
        let signed = signer.recovery_key.clone().ok_or(Refusal::NotPermitted).and_then(|key| {
            let mut action = discarded.action().clone();
            if let Action::Succeed { number, .. } = &mut action {
                *number = next_number(&fold.authority, core.io.unix_ms());
            }
            let parents = pen.parents(core, fold)?;
            let event = sign(&fold.authority, &key, parents, core.io.unix_s(), action)?;
            Ok(pen.place_succession(core, fold, event, key))
        });
        signer.take(core, fold, pen.finish());
        match (signed, &mut self.ownership.pending) {
            (Ok(new), Some((_, Stage::Signed(id)))) if *id == discarded.id() => *id = new,
            (Ok(_), _) => {}
            (Err(refusal), _) => tracing::warn!(%refusal, "cannot sign the change of owner again"),
        }
    }

    /// Adds the heir to the private channels and roles in which the owner is the only staff.
    /// Only staff pass keys on, so afterwards nobody could give her, or anyone else, their names and history.
    fn entrust_channels(&mut self, heir: MemberKey) {
        let (authority, me) = (self.fold.authority.clone(), self.core.key());
        let staff = Vec::from_iter(authority.staff().into_iter().map(|(key, _)| key));
        let stays =
            |scope, key| key != me && authority.has_powers(key) && authority.is_member(scope, key);
        let mut stranded = Vec::clone(&self.fold.scopes);
        stranded.retain(|&scope| {
            self.core.is_owner(&self.fold)
                && !authority.is_member(scope, heir)
                && !staff.iter().any(|&key| stays(scope, key))
                && roles::channels_of(&authority, scope)
                    .into_iter()
                    .any(|it| rules::channel_exists(&authority, it))
        });
        for &scope in &stranded {
            let members = vec![heir];
            match (scope, scope.role()) {
                (_, Some(role)) => self.queue_own(StaffCommand::GiveRole { role, members }),
                (Scope::Channel(channel), None) => {
                    self.queue_own(StaffCommand::AddToChannel { channel, members })
                }
                (Scope::Community, None) => {}
            }
        }
    }

    /// Whether the owner has work to finish that she could not do afterwards.
    fn has_owners_work(&self) -> bool {
        self.core.is_owner(&self.fold)
            && (self.staff.len() + self.signer.unsaved() > 0 || self.steward.is_delivering())
    }
}
