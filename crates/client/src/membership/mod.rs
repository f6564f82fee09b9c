//! Asking the stewards to be let in or out, and showing them when we are stuck.
//!
//! A wish comes here from the [queue](crate::queue) once the relays have been read, and nothing has overtaken it.

pub mod decisions;
mod offer;
pub mod picks;
mod recheck;
mod retraction;
mod wish;

use std::time::Duration;

use folkmoot_feeds::Priority;
use folkmoot_pool::Backoff;
use folkmoot_protocol::control::{Action, Field};
use folkmoot_protocol::crypto::SecretKey;
use folkmoot_protocol::ids::{InviteId, PublicKey, Scope};
use folkmoot_protocol::limits::MAX_PARENTS;
use folkmoot_protocol::request::{Ask, Endorsement};
use folkmoot_protocol::wire::Place;

use self::decisions::{Decision, Position};
use self::offer::Offer;
use self::recheck::Recheck;
pub use self::retraction::Retraction;
pub use self::wish::{Wish, admissions};
use crate::core::Core;
use crate::keys::Keys;
use crate::limits::*;
use crate::log::fold::Fold;
use crate::log::gate::{self, At, By};
use crate::log::unverified;
use crate::log::{invites, rules};
use crate::record::Key;
use crate::replication::crossing;
use crate::sync::Readiness;
use crate::wake::{Change, Part};
use crate::withdrawals::Withdrawals;
use crate::{Joining, Membership, Refusal};

/// A wish that is still in the queue.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Next {
    Join(InviteId),
    Leave,
}

#[derive(Debug)]
pub struct Standing {
    identity: SecretKey,
    pub wish: Option<Wish>,
    next: Option<Next>,
    /// See [`Key::Admitted`].
    pub granted: Option<(Wish, u32)>,
    pub membership: Membership,
    /// The genesis has shown that the link we started from is forged.
    link_is_forged: bool,
    asks: u32,
    ask_at: Duration,
    /// The round that we last asked in, and the request key that was current then.
    round: Option<(u32, Option<PublicKey>)>,
    /// The leave or the retraction that is on its way.
    offer: Offer,
    pub recheck: Recheck,
    /// Since when a request to join has waited for a steward, while our fold is provisional.
    unanswered_since: Option<Duration>,
    /// The fold was provisional when we last looked.
    was_provisional: bool,
    stuck: Option<(Duration, u32)>,
}

/// Fails for the owner.
pub fn check_leave(core: &Core, fold: &Fold) -> Result<(), Refusal> {
    if core.is_owner(fold) { Err(Refusal::OwnerStays) } else { Ok(()) }
}

impl Standing {
    pub fn new(identity: SecretKey) -> Self {
        Self {
            identity,
            wish: None,
            next: None,
            granted: None,
            membership: Membership::Unknown,
            link_is_forged: false,
            asks: 0,
            ask_at: Duration::ZERO,
            round: None,
            offer: Offer::default(),
            recheck: Recheck::Needed,
            unanswered_since: None,
            was_provisional: false,
            stuck: None,
        }
    }

    /// The first date that follows `last`, which is the member's last request on any device, and this device's own.
    fn earliest_date(&self, last: Option<Decision>) -> u64 {
        let own = self.wish.as_ref().map(|wish| wish.round_and_date().1);
        own.max(last.map(|last| last.at)).map_or(0, |at| at.saturating_add(1))
    }

    /// `given_s` is when the member opened the invite, which may have expired since.
    pub fn join(
        &mut self,
        core: &mut Core,
        fold: &Fold,
        keys: &Keys,
        (invite, given_s): (Box<SecretKey>, u64),
        last: Option<Decision>,
    ) {
        let (round, now) = (rules::round(&fold.authority, core.key()), core.io.unix_s());
        let earliest = self.earliest_date(last);
        if fold.is_member() {
            let at = now.max(earliest);
            if self.is_asking_for(false) || last.is_some_and(|last| !last.wants_in) {
                let retraction = Retraction { stays: true, invite, round, at, saved_at: None };
                return self.begin(core, fold, keys, Wish::Retract(retraction));
            }
            // No leave is known, so nobody waits to hear that this has arrived.
            decisions::announce(core, fold, Scope::Community, true, at);
            return core.ask_as_of(fold, keys, at, Ask::Retract);
        }
        let declined = rules::number(&fold.authority, Field::Declined(core.key()));
        let is_last = |at| at > declined && last.is_none_or(|last| last.at <= at);
        let at = match &self.wish {
            // Opening the same link again repeats the request, which may be older than the invite's expiry.
            Some(Wish::Join { invite: same, at, .. }) if *same == invite && is_last(*at) => *at,
            _ => given_s.min(now).max(earliest).max(declined.saturating_add(1)),
        };
        let admissions = admissions(core, fold);
        self.begin(core, fold, keys, Wish::Join { invite, round, at, admissions });
    }

    /// For someone who is not in, it takes back the request to join that any device may have made.
    pub fn leave(
        &mut self,
        core: &mut Core,
        fold: &Fold,
        keys: &Keys,
        last: Option<Decision>,
    ) -> Result<(), Refusal> {
        check_leave(core, fold)?;
        let round = rules::round(&fold.authority, core.key());
        let at = core.io.unix_s().max(self.earliest_date(last));
        if self.granted.take().is_some() {
            core.io.delete(Key::Admitted);
        }
        if fold.is_member() {
            self.begin(core, fold, keys, Wish::Leave { round, at, is_saved: false });
        } else if !fold.authority.is_banned(core.key()) {
            let invite = match self.wish.take() {
                Some(Wish::Join { invite, .. } | Wish::Retract(Retraction { invite, .. })) => {
                    invite
                }
                _ => Box::new(SecretKey::random(&mut core.io.rng)),
            };
            let retraction = Retraction { stays: false, invite, round, at, saved_at: None };
            self.begin(core, fold, keys, Wish::Retract(retraction));
        }
        Ok(())
    }

    /// Says what the queue holds. Until that is carried out or held, this device's earlier request is not repeated.
    pub fn expect(&mut self, core: &mut Core, fold: &Fold, keys: &Keys, next: Option<Next>) {
        if std::mem::replace(&mut self.next, next) != next {
            core.io.raise(Change::Progress(Part::Membership));
            self.assess(core, fold, keys);
        }
    }

    pub fn reject_link(&mut self, core: &mut Core, fold: &Fold, keys: &Keys) {
        self.link_is_forged = true;
        core.io.raise(Change::Progress(Part::Membership));
        self.assess(core, fold, keys);
    }

    pub fn has_wish(&self) -> bool {
        self.wish.is_some() || self.next.is_some()
    }

    pub fn is_joining(&self) -> bool {
        matches!(self.wish, Some(Wish::Join { .. })) || matches!(self.next, Some(Next::Join(_)))
    }

    /// Whether a steward may yet answer a request of this device's to be in, or to be out.
    pub fn is_asking_for(&self, wants_in: bool) -> bool {
        match &self.wish {
            Some(Wish::Retract(retraction)) => {
                retraction.stays != wants_in && retraction.saved_at.is_none()
            }
            wish => wish.as_ref().is_some_and(|wish| wish.wants_in() == wants_in),
        }
    }

    /// Whether the relays may hold a request to join that a steward would grant.
    pub fn is_asking(&self) -> bool {
        self.is_asking_for(true) && !self.is_hopeless()
    }

    fn is_hopeless(&self) -> bool {
        matches!(self.membership, Membership::Joining(joining) if !joining.is_waiting())
    }

    /// For a wish whose first request needs no [`Recheck`], since the relays have just been read.
    fn begin(&mut self, core: &mut Core, fold: &Fold, keys: &Keys, wish: Wish) {
        self.set(core, wish);
        self.recheck = Recheck::Begun;
        self.assess(core, fold, keys);
    }

    fn set(&mut self, core: &mut Core, wish: Wish) {
        core.io.put(Key::Request, &wish);
        core.io.raise(Change::Progress(Part::Membership));
        self.offer.withdraw(core);
        (self.wish, self.asks, self.round, self.recheck) = (Some(wish), 0, None, Recheck::Needed);
    }

    fn end(&mut self, core: &mut Core) -> Option<Wish> {
        self.offer.withdraw(core);
        core.io.delete(Key::Request);
        self.wish.take()
    }

    /// Whether the relays hold a request to leave for the next steward.
    pub fn is_leave_saved(&self) -> bool {
        self.next.is_none() && matches!(self.wish, Some(Wish::Leave { is_saved: true, .. }))
    }

    /// Ends the wish, which the log has answered.
    fn conclude(&mut self, core: &mut Core, fold: &Fold, keys: &Keys) {
        let round = rules::round(&fold.authority, core.key());
        match self.end(core) {
            Some(wish @ Wish::Join { .. }) if fold.is_member() => {
                core.io.put(Key::Admitted, self.granted.insert((wish, round)))
            }
            // She has become the owner. The request must not wait on the relays until she no longer is.
            Some(Wish::Leave { at, .. }) if core.is_owner(fold) => {
                let at = core.io.unix_s().max(at.saturating_add(1));
                decisions::announce(core, fold, Scope::Community, true, at);
                core.ask_as_of(fold, keys, at, Ask::Retract)
            }
            Some(Wish::Retract(retraction)) => {
                retraction.remedy(core, fold).into_iter().for_each(|wish| self.set(core, wish))
            }
            _ => {}
        }
    }

    /// Why no message of ours will ever be sent, if that is so.
    pub fn refusal(&self) -> Option<Refusal> {
        match self.membership {
            Membership::Banned => Some(Refusal::Banned),
            Membership::Outside | Membership::Left | Membership::Kicked | Membership::Unbanned => {
                Some(Refusal::NotMember)
            }
            _ => self.is_hopeless().then_some(Refusal::NotMember),
        }
    }

    /// The whole log may show admissions from before a checkpoint's base. Those do not answer a request that was made on it.
    fn recount(&mut self, core: &mut Core, fold: &Fold) {
        let is_provisional = fold.authority.is_provisional();
        if std::mem::replace(&mut self.was_provisional, is_provisional)
            && !is_provisional
            && let Some(wish) = &mut self.wish
            && let Wish::Join { round, admissions: before, .. } = wish
        {
            (*round, *before) = (rules::round(&fold.authority, core.key()), admissions(core, fold));
            core.io.put(Key::Request, wish);
        }
    }

    pub fn assess(&mut self, core: &mut Core, fold: &Fold, keys: &Keys) {
        self.recount(core, fold);
        let (authority, me) = (&fold.authority, core.key());
        let inside = fold.is_member();
        let is_hearsay = unverified::is_out_by_checkpoint(authority, me)
            && (authority.is_banned(me) || !self.has_wish());
        if is_hearsay && fold.is_settled() {
            core.io.notify(crate::io::Notice::WholeLogWanted);
        }
        let answered = match self.wish {
            Some(Wish::Join { admissions: before, .. }) => {
                inside || authority.is_banned(me) || admissions(core, fold) > before
            }
            Some(Wish::Leave { round, .. }) => {
                !inside || rules::round(authority, me) > round || core.is_owner(fold)
            }
            Some(Wish::Retract(ref retraction)) => retraction.is_too_late(core, fold),
            None => false,
        };
        if answered && fold.is_settled() && !is_hearsay {
            self.conclude(core, fold, keys);
        }
        // She is out, and nobody has removed her, so her admission has turned void.
        if !inside
            && !self.has_wish()
            && fold.is_settled()
            && !authority.is_banned(me)
            && let Some((mut wish, _)) =
                self.granted.take_if(|(_, round)| *round == rules::round(authority, me))
        {
            core.io.delete(Key::Admitted);
            if let Wish::Join { admissions: before, .. } = &mut wish {
                *before = admissions(core, fold);
            }
            self.set(core, wish);
        }
        let joining = |invite, at| {
            Membership::Joining(invites::joining(authority, me, invite, at, core.io.unix_s()))
        };
        self.membership = match (self.next, &self.wish) {
            _ if self.link_is_forged => Membership::Joining(Joining::LinkForged),
            (Some(Next::Leave), _) if inside || self.is_asking_for(true) => Membership::Leaving,
            (_, Some(Wish::Leave { .. })) if inside => Membership::Leaving,
            (_, Some(Wish::Retract(Retraction { saved_at: None, .. }))) => Membership::Leaving,
            _ if inside => Membership::Member,
            _ if is_hearsay || self.has_wish() && !fold.is_settled() => Membership::Unknown,
            _ if authority.is_banned(me) => Membership::Banned,
            (Some(Next::Join(next)), Some(Wish::Join { invite, at, .. }))
                if next == InviteId::of(invite.public())
                    && *at > rules::number(authority, Field::Declined(me)) =>
            {
                joining(next, *at)
            }
            (Some(Next::Join(invite)), _) => {
                let declined = rules::number(authority, Field::Declined(me));
                joining(invite, core.io.unix_s().max(declined.saturating_add(1)))
            }
            (None, Some(Wish::Join { invite, at, .. })) => {
                joining(InviteId::of(invite.public()), *at)
            }
            _ if rules::was_kicked(authority, me) => Membership::Kicked,
            _ if rules::last_removal_is_a_ban(authority, me) => Membership::Unbanned,
            _ if rules::round(authority, me) > 0 => Membership::Left,
            _ if fold.is_settled() => Membership::Outside,
            _ => Membership::Unknown,
        };
    }

    /// `unsendable` says that a rotation is all that we are waiting for.
    pub fn drive(
        &mut self,
        core: &mut Core,
        fold: &Fold,
        keys: &Keys,
        (readiness, withdrawals): (&Readiness, &Withdrawals),
        unsendable: bool,
    ) {
        self.watch_offer(core, fold, keys, readiness);
        let is_unanswered = fold.authority.is_provisional()
            && self.membership == Membership::Joining(Joining::AwaitingSteward);
        self.unanswered_since =
            self.unanswered_since.or(Some(core.io.now)).filter(|_| is_unanswered);
        if self.unanswered_since.is_some_and(|it| core.io.due(it + UNANSWERED_ON_A_CHECKPOINT)) {
            core.io.notify(crate::io::Notice::WholeLogWanted);
        }
        if self.is_taken_back(core, fold, withdrawals) {
            self.end(core);
            self.assess(core, fold, keys);
            core.io.raise(Change::Readiness);
        } else if self.next.is_none() && !withdrawals.is_in_doubt() {
            self.ask(core, fold, keys, readiness);
        }
        if !unsendable {
            return self.stuck = None;
        }
        let (due, times) = *self.stuck.get_or_insert_with(|| {
            (core.io.now + STUCK + core.crowd_delay(fold, SEARCH_AGAIN.longest), 0)
        });
        if core.io.due(due) {
            self.stuck = Some((
                core.io.now
                    + core
                        .io
                        .backoff(Backoff { first: STUCK * 2, longest: ASK_AGAIN.longest }, times)
                    + core.crowd_delay(fold, ASK_AGAIN.longest),
                times + 1,
            ));
            show_newest(core, fold, keys);
        }
    }

    /// Whether the member has since asked for the opposite on another device, which had read of this wish.
    fn is_taken_back(&self, core: &Core, fold: &Fold, withdrawals: &Withdrawals) -> bool {
        let Some(wish) = self.wish.as_ref().filter(|_| fold.is_settled()) else { return false };
        let (round, at) = wish.round_and_date();
        let from = Position::start_of(round);
        decisions::newest(core, fold, &withdrawals.withdrawn, Scope::Community, from).is_some_and(
            // A retraction ends the requests of its own date too.
            |last| {
                last.wants_in != wish.wants_in()
                    && (last.at > at || last.at == at && !matches!(wish, Wish::Retract(_)))
            },
        )
    }

    fn watch_offer(&mut self, core: &mut Core, fold: &Fold, keys: &Keys, readiness: &Readiness) {
        let Some(wish) = self.wish.as_mut().filter(|_| self.offer.take_saved(core, readiness))
        else {
            return;
        };
        match wish {
            Wish::Leave { is_saved: is_saved @ false, .. } => *is_saved = true,
            Wish::Retract(retraction) => retraction.saved_at = Some(core.io.unix_s()),
            _ => return,
        }
        core.io.put(Key::Request, wish);
        self.assess(core, fold, keys);
    }

    /// Whether a request has yet to go out, and will once the slower relays have answered.
    pub fn is_about_to_ask(&self, fold: &Fold) -> bool {
        matches!(self.membership, Membership::Joining(joining) if joining.is_waiting())
            && self.round.is_none()
            && !fold.authority.is_request_key_stale()
    }

    fn ask(&mut self, core: &mut Core, fold: &Fold, keys: &Keys, readiness: &Readiness) {
        let has_request = match self.wish {
            None | Some(Wish::Retract(Retraction { saved_at: Some(_), .. })) => false,
            // It names the applicant, so it waits for a key that only the present staff have.
            Some(Wish::Join { .. }) => {
                readiness.knows_request_key() && !fold.authority.is_request_key_stale()
            }
            Some(_) => true,
        };
        if !has_request || !fold.is_settled() || core.net.open().is_empty() || self.is_hopeless() {
            return;
        }
        let round = (rules::round(&fold.authority, core.key()), fold.authority.request_key());
        let is_due = self.round != Some(round) || core.io.due(self.ask_at);
        if !is_due || self.recheck.is_awaited(core) {
            return;
        }
        let Some(wish) = &mut self.wish else { return };
        // Stewards do not read an old request.
        if let Wish::Leave { at, .. } = wish
            && at.saturating_add(REQUESTS_KEPT.as_secs() / 2) < core.io.unix_s()
        {
            *at = core.io.unix_s();
            core.io.put(Key::Request, wish);
        }
        let (_, at) = wish.round_and_date();
        decisions::announce(core, fold, Scope::Community, wish.wants_in(), at);
        let mut patience = ADMISSION_INTERVAL;
        match wish {
            Wish::Join { invite, .. } => {
                core.invite_key = Some(SecretKey::clone(invite));
                let endorse =
                    |by| Box::new(Endorsement::new(by, core.address.community, core.key()));
                let (invite, identity) = (endorse(invite), endorse(&self.identity));
                let ask = Ask::Join { invite, identity, name: core.name.clone() };
                core.ask_as_of(fold, keys, at, ask);
            }
            Wish::Leave { .. } => {
                patience = LEAVE_INTERVAL;
                self.offer.make(core, fold, keys, at, Ask::Leave);
            }
            Wish::Retract(retraction) => {
                core.invite_key = Some(SecretKey::clone(&retraction.invite));
                self.offer.make(core, fold, keys, at, Ask::Retract);
            }
        }
        self.ask_at = core.io.now + patience + core.io.backoff(ASK_AGAIN, self.asks);
        core.io.wake_at(self.ask_at);
        (self.asks, self.round, self.recheck) = (self.asks + 1, Some(round), Recheck::Needed);
    }
}

/// We may be the only ones to whom a relay has shown what holds our sends.
fn show_newest(core: &mut Core, fold: &Fold, keys: &Keys) {
    let authority = fold.authority.clone();
    let epoch = authority.epoch(Scope::Community);
    let matters = |action: &Action| !matches!(action, Action::Admit { .. } | Action::Edit { .. });
    let newest =
        authority.events().rev().take(PACK_AT_EVENTS).filter(|event| matters(event.action()));
    let mut newest: Vec<_> = newest
        .filter(|event| epoch.is_none_or(|epoch| !authority.in_past(event.id(), epoch)))
        .take(SHOWN_WHEN_STUCK)
        .collect();
    // We may have come from the other side of a partition, and then these relays lack one branch of the fork, whole.
    let fork = epoch.filter(|_| core.has_small_quorum());
    if let Some((epoch, rival)) = fork.and_then(|at| Some((at, rules::rival(&authority, at)?))) {
        let leads_to = |event, tip| event == tip || authority.in_past(event, tip);
        newest.retain(|event| !leads_to(event.id(), epoch) && !leads_to(event.id(), rival));
        for (tip, other) in [(epoch, rival), (rival, epoch)] {
            for pack in crossing::branch(core, fold, tip, Some(other)) {
                core.post(Priority::Control, pack);
            }
            newest.extend(authority.event(tip));
        }
    }
    newest.retain(|event| fold.published(event.id()).is_some());
    for id in newest.iter().map(|event| event.id()) {
        let copy = gate::envelope(core, fold, id, By::Anyone, At::Only(Place::Event(id)));
        copy.into_iter().for_each(|copy| core.post(Priority::Control, copy));
    }
    let ids: Vec<_> = newest.iter().map(|event| event.id()).collect();
    for events in ids.chunks(MAX_PARENTS).chain(ids.is_empty().then_some(&[][..])) {
        core.ask(fold, keys, Ask::Stuck { events: events.into() });
    }
}
