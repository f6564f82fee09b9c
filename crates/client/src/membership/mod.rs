//! Joining and leaving, and showing the stewards when we are stuck.

mod later_request;
mod offer;
mod overruling;
pub mod picks;
mod recheck;
mod retraction;
mod wish;

use std::time::Duration;

use folkmoot_feeds::Priority;
use folkmoot_pool::Backoff;
use folkmoot_protocol::control::Action;
use folkmoot_protocol::crypto::SecretKey;
use folkmoot_protocol::ids::{InviteId, PublicKey, Scope};
use folkmoot_protocol::invite::Invite;
use folkmoot_protocol::limits::MAX_PARENTS;
use folkmoot_protocol::request::{Ask, Endorsement};

use self::later_request::LaterRequest;
use self::offer::Offer;
use self::recheck::Recheck;
use self::retraction::Retraction;
pub use self::wish::Wish;
use crate::core::Core;
use crate::keys::Keys;
use crate::limits::*;
use crate::log::fold::Fold;
use crate::log::{invites, rounds, rules};
use crate::record::Key;
use crate::replication::crossing;
use crate::sync::Readiness;
use crate::wake::{Change, Part};
use crate::withdrawals::{self, Name, Picks};
use crate::{Joining, Membership, Refusal};

#[derive(Debug)]
pub struct Standing {
    identity: SecretKey,
    pub wish: Option<Wish>,
    /// The wish to join that was last granted on this device.
    pub joined_by: Option<Name>,
    /// The last wish that ended in this run. The disk may be read before it is deleted there.
    ended: Option<Name>,
    /// See [`Key::Granted`].
    pub granted: Option<(Wish, u32)>,
    pub membership: Membership,
    /// Another process on this disk has messages to send.
    pub has_messages_elsewhere: bool,
    /// The genesis has shown that the link we started from is forged.
    link_is_forged: bool,
    asks: u32,
    ask_at: Duration,
    /// The round that we last asked in, and the request key that was current then.
    round: Option<(u32, Option<PublicKey>)>,
    /// The leave or the retraction that is on its way.
    offer: Offer,
    /// Until then, a wish from the disk may have been read before our own last one was written.
    disk_is_current_at: Duration,
    /// When the member made the wish, if that was in this run. Its own date may be from before the clock was corrected.
    made: Option<Duration>,
    pub recheck: Recheck,
    later_request: LaterRequest,
    stuck: Option<(Duration, u32)>,
}

impl Standing {
    pub fn new(identity: SecretKey) -> Self {
        Self {
            identity,
            wish: None,
            joined_by: None,
            ended: None,
            granted: None,
            membership: Membership::Unknown,
            has_messages_elsewhere: false,
            link_is_forged: false,
            asks: 0,
            ask_at: Duration::ZERO,
            round: None,
            offer: Offer::default(),
            disk_is_current_at: Duration::ZERO,
            made: None,
            recheck: Recheck::Needed,
            later_request: LaterRequest::UNASKED,
            stuck: None,
        }
    }

    pub fn join(
        &mut self,
        core: &mut Core,
        fold: &Fold,
        keys: &Keys,
        invite: &Invite,
    ) -> Result<(), Refusal> {
        if invite.address.community != core.address.community {
            return Err(Refusal::Invalid("that invite is to another community".into()));
        }
        let invite = Box::new(invite.key());
        let declined =
            rules::number(&fold.authority, folkmoot_protocol::control::Field::Declined(core.key()));
        let admitted = wish::admitted_at(core, fold);
        // Nor may an admission that she has had already pass for the answer.
        let declined = declined.max(admitted.filter(|_| !fold.is_member()).unwrap_or(0));
        let at = match &self.wish {
            // No request has been made for the earlier wish, and a leave since then must not end this one.
            Some(Wish::Join { at, .. }) if fold.is_member() => core.io.unix_s().max(*at),
            // Opening the same link again repeats the request, which may be older than the invite's expiry.
            Some(Wish::Join { invite: same, at }) if *same == invite && *at > declined => *at,
            Some(
                Wish::Leave { round, at: earlier, .. }
                | Wish::Retract(Retraction { stays: true, round, made_at: earlier, .. }),
            ) if fold.is_member() => {
                let (round, earlier, now) = (*round, *earlier, core.io.unix_s());
                let at = match self.wish {
                    Some(Wish::Leave { at, .. }) => wish::date_of_leave(at, now).max(now),
                    _ => now,
                };
                let made_at = now.max(earlier);
                let retraction =
                    Retraction { made_at, ..Retraction::new(core, true, invite, round, at) };
                wish::withdraw_leaves(core, round, earlier.max(now.saturating_sub(1)));
                self.set(core, fold, keys, Wish::Retract(retraction));
                return Ok(());
            }
            Some(Wish::Retract(retraction)) if !retraction.stays => {
                core.io.unix_s().max(declined.max(retraction.at).saturating_add(1))
            }
            // She may be out without knowing it yet.
            None => core.io.unix_s().max(declined.max(admitted.unwrap_or(0)).saturating_add(1)),
            _ => core.io.unix_s().max(declined.saturating_add(1)),
        };
        // Whatever our clock says, a removal that we know of was earlier.
        let at = wish::ending(core, fold).map_or(at, |removal| at.max(removal.at()));
        self.made = Some(core.io.now);
        self.set(core, fold, keys, Wish::Join { invite, at });
        Ok(())
    }

    pub fn reject_link(&mut self, core: &mut Core, fold: &Fold, keys: &Keys) {
        self.link_is_forged = true;
        core.io.raise(Change::Progress(Part::Membership));
        self.assess(core, fold, keys);
    }

    pub fn leave(&mut self, core: &mut Core, fold: &Fold, keys: &Keys) -> Result<(), Refusal> {
        if core.owner(fold) == core.key() {
            return Err(Refusal::OwnerStays);
        }
        let round = rules::round(&fold.authority, core.key());
        match self.wish.clone().filter(|_| self.is_asking(fold)) {
            Some(Wish::Join { invite, at }) => {
                let retraction = Retraction::new(core, false, invite, round, at);
                self.set(core, fold, keys, Wish::Retract(retraction));
            }
            Some(_) => {}
            None => {
                let at = if let Some(
                    staying @ Wish::Retract(retraction @ Retraction { stays: true, .. }),
                ) = &self.wish
                {
                    withdrawals::withdraw(core, staying.name(core));
                    let now = core.io.unix_s();
                    retraction.saved_at.map_or(retraction.date(now) + 1, |saved| {
                        saved.max(now).max(retraction.at + 1)
                    })
                } else {
                    wish::date_after(core, 0)
                };
                self.made = Some(core.io.now);
                let admitted = wish::admitted_at(core, fold).unwrap_or(0);
                self.set(core, fold, keys, Wish::Leave { round, at, is_saved: false, admitted });
            }
        }
        if self.granted.take().is_some() {
            core.io.delete(Key::Granted);
        }
        if let Some(name) = self.joined_by.take() {
            core.io.delete(Key::JoinedBy);
            withdrawals::withdraw(core, name);
        }
        Ok(())
    }

    /// Whether the relays may hold a request to join that a steward would grant.
    pub fn is_asking(&self, fold: &Fold) -> bool {
        match (&self.wish, self.membership) {
            (Some(Wish::Join { .. }), Membership::Joining(joining)) => joining.is_waiting(),
            (Some(Wish::Join { .. }), Membership::Unknown) => fold.authority.genesis().is_some(),
            (Some(Wish::Retract(retraction)), _) => {
                !retraction.stays && retraction.saved_at.is_none()
            }
            _ => false,
        }
    }

    /// Takes up a change of mind that another process has stored, and says whether it was new to this one.
    pub fn hear_of(&mut self, core: &mut Core, fold: &Fold, keys: &Keys, wish: Wish) -> bool {
        let now = rules::round(&fold.authority, core.key());
        let is_new = match (&self.wish, &wish) {
            // One of an earlier round is moved to this one or ended. Left on the disk, it would be judged again later.
            (None | Some(Wish::Retract(_)), &Wish::Leave { round, is_saved, .. }) => {
                let is_unjudged = || !is_saved && self.ended != Some(wish.name(core));
                fold.is_member() && (round == now || round < now && is_unjudged())
            }
            (Some(Wish::Leave { .. }), Wish::Retract(theirs)) => theirs.stays,
            (Some(Wish::Join { at, .. }), Wish::Retract(theirs)) => {
                !theirs.stays && theirs.at >= *at
            }
            (Some(Wish::Retract(ours)), Wish::Join { at, .. }) => !ours.stays && *at > ours.at,
            // If we took her for a member we would end it, and the other process may have more of the log.
            (_, Wish::Join { .. }) if fold.is_member() && fold.is_settled() => false,
            (None, Wish::Join { .. }) => self.ended != Some(wish.name(core)),
            (
                Some(Wish::Join { at: ours, .. } | Wish::Leave { at: ours, .. }),
                Wish::Join { at, .. },
            ) => at > ours,
            _ => false,
        };
        if !is_new || core.io.now < self.disk_is_current_at {
            return false;
        }
        if matches!(wish, Wish::Leave { .. }) {
            self.granted = None;
        }
        self.made = None;
        self.take_up(core, fold, keys, wish);
        // We may have repeated the request since.
        if let Some(Wish::Retract(retraction @ Retraction { saved_at: Some(_), .. })) = &self.wish {
            core.ask_as_of(
                fold,
                keys,
                retraction.date(core.io.unix_s()).min(core.io.unix_s()),
                Ask::Retract,
            );
        }
        true
    }

    /// What the wish would be withdrawn as, if it has a request to make.
    pub fn queued_name(&self, core: &Core) -> Option<Name> {
        match self.wish.as_ref()? {
            Wish::Retract(Retraction { saved_at: Some(_), .. }) => None,
            wish => Some(wish.name(core)),
        }
    }

    /// For a disk that is old: the member may have changed her mind since.
    pub fn give_up(
        &mut self,
        core: &mut Core,
        fold: &Fold,
        keys: &Keys,
        why: &Refusal,
        picks: Picks<'_>,
    ) {
        if self.queued_name(core).is_some_and(picks) {
            self.abandon(core, fold, keys, why);
        }
    }

    fn abandon(&mut self, core: &mut Core, fold: &Fold, keys: &Keys, why: &Refusal) {
        self.ended = self.queued_name(core);
        let what = match self.wish.take() {
            Some(Wish::Join { .. }) => "join",
            Some(Wish::Retract(Retraction { stays: true, .. })) => "stay",
            _ => "leave",
        };
        tracing::warn!("your request to {what} is not repeated: {why}");
        self.offer.withdraw(core);
        self.later_request.forget(core);
        core.io.delete(Key::Wish);
        self.assess(core, fold, keys);
    }

    fn set(&mut self, core: &mut Core, fold: &Fold, keys: &Keys, wish: Wish) {
        core.io.put(Key::Wish, &wish);
        self.disk_is_current_at = core.io.now + WISH_REACHES_DISK;
        self.take_up(core, fold, keys, wish);
    }

    fn take_up(&mut self, core: &mut Core, fold: &Fold, keys: &Keys, wish: Wish) {
        self.offer.withdraw(core);
        self.later_request.forget(core);
        (self.wish, self.asks, self.round, self.recheck) = (Some(wish), 0, None, Recheck::Needed);
        self.assess(core, fold, keys);
    }

    /// Moves a leave that was made on an old view of the log to the round that it was made in.
    fn correct_round(&mut self, core: &mut Core, fold: &Fold) {
        if let Some(Wish::Leave { round: of, at, is_saved: false, admitted }) = self.wish
            && let round = rules::round(&fold.authority, core.key())
            && of < round
            && fold.is_settled()
            && rounds::is_of_this_round(core, fold, Scope::Community, self.date(core, at))
        {
            self.offer.withdraw(core);
            let moved = Wish::Leave { round, at, is_saved: false, admitted };
            core.io.put(Key::Wish, self.wish.insert(moved));
            // It counts as a repeat, since another device may have taken back the leaves of this round.
            (self.asks, self.round, self.recheck) = (1, None, Recheck::Needed);
        }
    }

    /// Whether the relays hold a request to leave for the next steward.
    pub fn is_leave_saved(&self) -> bool {
        matches!(self.wish, Some(Wish::Leave { is_saved: true, .. }))
    }

    /// Has a leave that is yet to go out end the earlier wishes to join, on any device.
    fn withdraw_joins(&self, core: &mut Core, fold: &Fold) {
        if let (Some(Wish::Leave { at, is_saved: false, .. }), None) = (&self.wish, self.round) {
            wish::withdraw_joins(core, fold, self.checked_date(core, *at));
        }
    }

    /// Ends the wish, which the log has answered.
    fn conclude(&mut self, core: &mut Core, fold: &Fold, keys: &Keys) {
        if let Some(wish @ Wish::Join { .. }) = &self.wish {
            let (name, round) = (wish.name(core), rules::round(&fold.authority, core.key()));
            core.io.put(Key::JoinedBy, self.joined_by.insert(name));
            if fold.is_member() {
                core.io.put(Key::Granted, self.granted.insert((wish.clone(), round)));
            }
        }
        if !fold.is_member() {
            self.withdraw_joins(core, fold);
        }
        self.offer.withdraw(core);
        core.io.delete(Key::Wish);
        let admitted = wish::admitted_at(core, fold);
        let (round, now) = (rules::round(&fold.authority, core.key()), core.io.unix_s());
        let made = match self.wish {
            Some(Wish::Join { at, .. } | Wish::Leave { at, .. }) => self.checked_date(core, at),
            _ => now,
        };
        (self.made, self.ended) = (None, self.wish.as_ref().map(|wish| wish.name(core)));
        match self.wish.take() {
            // She was in already, and may have asked to leave on another device. A leave from now on must stand.
            Some(Wish::Join { at, .. }) if fold.is_member() && admitted < Some(at) => {
                let until = made.saturating_sub(1);
                wish::withdraw_leaves(core, round, until);
                core.ask_as_of(fold, keys, until, Ask::Retract)
            }
            // She was out already, and may have asked to join on another device.
            Some(Wish::Leave { round: of, .. })
                if !fold.is_member() && of == round && !fold.authority.is_banned(core.key()) =>
            {
                let (invite, at) = (Box::new(SecretKey::random(&mut core.io.rng)), made);
                let retraction =
                    Retraction { made_at: at, ..Retraction::new(core, false, invite, round, at) };
                self.set(core, fold, keys, Wish::Retract(retraction));
            }
            // She has become the owner. The request must not wait on the relays until she no longer is.
            Some(Wish::Leave { .. }) if core.owner(fold) == core.key() => {
                wish::withdraw_leaves(core, round, now);
                core.ask_as_of(fold, keys, now + 1, Ask::Retract)
            }
            Some(Wish::Leave { is_saved: false, .. }) if fold.is_member() => {
                tracing::warn!("your request to leave has lapsed: you have joined again since")
            }
            Some(Wish::Retract(retraction)) if self.later_request != LaterRequest::Found => {
                if let Some(remedy) = retraction.remedy(core, fold) {
                    self.set(core, fold, keys, remedy);
                }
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
            Membership::Joining(joining) if !joining.is_waiting() => Some(Refusal::NotMember),
            _ => None,
        }
    }

    pub fn assess(&mut self, core: &mut Core, fold: &Fold, keys: &Keys) {
        self.correct_round(core, fold);
        let (authority, me) = (&fold.authority, core.key());
        let inside = fold.is_member();
        let answered = match self.wish {
            Some(Wish::Join { .. }) => {
                inside || authority.is_banned(me) || self.has_come_and_gone(core, fold)
            }
            Some(Wish::Leave { round, .. }) => {
                !inside
                    || rules::round(authority, me) > round
                    || core.owner(fold) == me
                    || self.later_request == LaterRequest::Found
            }
            Some(Wish::Retract(ref retraction)) => retraction.is_overtaken(core, fold),
            None => false,
        };
        if answered && fold.is_settled() && !self.may_have_asked_again(core, fold) {
            self.conclude(core, fold, keys);
        }
        // She is out, and nobody has removed her, so her admission has turned void.
        if !inside
            && self.wish.is_none()
            && fold.is_settled()
            && !authority.is_banned(me)
            && let Some((wish, _)) =
                self.granted.take_if(|(_, round)| *round == rules::round(authority, me))
        {
            core.io.delete(Key::Granted);
            return self.set(core, fold, keys, wish);
        }
        self.membership = match &self.wish {
            _ if self.link_is_forged => Membership::Joining(Joining::LinkForged),
            Some(Wish::Leave { .. }) if inside => Membership::Leaving,
            Some(Wish::Retract(Retraction { saved_at: None, .. })) => Membership::Leaving,
            _ if inside => Membership::Member,
            Some(_) if !fold.is_settled() => Membership::Unknown,
            _ if authority.is_banned(me) => Membership::Banned,
            Some(Wish::Join { invite, at }) => Membership::Joining(invites::joining(
                authority,
                me,
                InviteId::of(invite.public()),
                *at,
                core.io.unix_s(),
            )),
            _ if rules::was_kicked(authority, me) => Membership::Kicked,
            _ if rules::last_removal_is_a_ban(authority, me) => Membership::Unbanned,
            _ if rules::round(authority, me) > 0 => Membership::Left,
            _ if fold.is_settled() => Membership::Outside,
            _ => Membership::Unknown,
        };
    }

    /// `unsendable` says that a rotation is all that we are waiting for, and `in_doubt` that the wish may have been withdrawn, or has to wait.
    pub fn drive(
        &mut self,
        core: &mut Core,
        fold: &Fold,
        keys: &Keys,
        readiness: &Readiness,
        unsendable: bool,
        in_doubt: bool,
    ) {
        // To join while she is in makes no request, but withdraws every leave.
        if !self.later_request.is_known()
            && let Some((round, at)) = self.overtaken_by_admission(core, fold)
        {
            if self.recheck.is_awaited(core) || in_doubt {
                return;
            }
            self.later_request.drive(core, &core.applicant_key(round), at);
            if !self.later_request.is_known() {
                return;
            }
            self.recheck = Recheck::Needed;
            self.assess(core, fold, keys);
            core.io.raise(Change::Readiness);
        }
        self.watch_retraction(core, fold, keys);
        self.watch_leave(core, readiness);
        // A request from before the first removal readmits nobody.
        let is_harmless = || !fold.is_member() && rules::round(&fold.authority, core.key()) == 0;
        if self.wish.is_some() && (!in_doubt || is_harmless()) {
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

    fn watch_leave(&mut self, core: &mut Core, readiness: &Readiness) {
        if let Some(Wish::Leave { round, at, is_saved, admitted }) = self.wish
            && let Some(sent_as) = self.offer.saved(core)
            && self.offer.take_saved(core, readiness)
            && !is_saved
        {
            // If it kept a date that has yet to come, each repeat would have a new one, and beat a retraction.
            let saved = Wish::Leave { round, at: at.min(sent_as), is_saved: true, admitted };
            core.io.put(Key::Wish, self.wish.insert(saved));
        }
    }

    fn watch_retraction(&mut self, core: &mut Core, fold: &Fold, keys: &Keys) {
        let (Some(date), Some(Wish::Retract(retraction))) = (self.offer.saved(core), &self.wish)
        else {
            return;
        };
        // Until its date has passed, it would end the member's next request too. Only a wrong clock dates it further ahead.
        let wait = Duration::from_secs(date.saturating_add(1))
            .saturating_sub(Duration::from_millis(core.io.unix_ms()));
        if !wait.is_zero() && wait <= RETRACTION_AHEAD {
            return core.io.wake_at(core.io.now + wait);
        }
        let saved = Retraction { saved_at: Some(core.io.unix_s()), ..retraction.clone() };
        self.offer.release(core);
        self.set(core, fold, keys, Wish::Retract(saved));
    }

    /// Whether the relays have a retraction, which is recorded as saved once its date has passed.
    pub fn is_about_to_record(&self, core: &Core) -> bool {
        matches!(self.wish, Some(Wish::Retract(_))) && self.offer.saved(core).is_some()
    }

    /// Whether a request to join has yet to go out, and will once the slower relays have answered, or a leave may follow.
    pub fn is_about_to_ask(&self, fold: &Fold) -> bool {
        self.wish.is_some() && self.later_request.is_asking()
            || matches!(self.membership, Membership::Joining(joining) if joining.is_waiting())
                && self.round.is_none()
                && !fold.authority.is_request_key_stale()
    }

    fn ask(&mut self, core: &mut Core, fold: &Fold, keys: &Keys, readiness: &Readiness) {
        let hopeless =
            matches!(self.membership, Membership::Joining(joining) if !joining.is_waiting());
        if fold.authority.genesis().is_none() || core.net.open().is_empty() || hopeless {
            return;
        }
        let round = (rules::round(&fold.authority, core.key()), fold.authority.request_key());
        let outdated = self.round.is_none_or(|asked| asked != round && fold.is_settled());
        if !outdated && !core.io.due(self.ask_at) {
            return;
        }
        if self.may_be_taken_back(core, fold) && self.recheck.is_awaited(core) {
            return;
        }
        let (at, ask) = match &self.wish {
            _ if self.has_come_and_gone(core, fold) => return,
            // It names the applicant, so it waits for a key that only the present staff have.
            Some(Wish::Join { .. })
                if !readiness.knows_request_key() || fold.authority.is_request_key_stale() =>
            {
                return;
            }
            // Every repeat has the date of the wish, so that we and the stewards agree on whether it was declined.
            Some(Wish::Join { invite, at }) if !fold.is_member() => {
                core.invite_key = Some(SecretKey::clone(invite));
                let endorse =
                    |by| Box::new(Endorsement::new(by, core.address.community, core.key()));
                let (invite, identity) = (endorse(invite), endorse(&self.identity));
                (*at, Ask::Join { invite, identity, name: core.name.clone() })
            }
            &Some(Wish::Leave { at, admitted, .. }) if fold.is_settled() => {
                self.withdraw_joins(core, fold);
                // Unless the relays tell the time, the steward's clock is as likely to be the wrong one.
                let at = if core.net.tells_time() { at.max(admitted) } else { at };
                let (at, now) = (self.date(core, at), core.io.unix_s());
                self.recheck = Recheck::Needed;
                (wish::date_of_leave(at, now), Ask::Leave)
            }
            Some(Wish::Retract(retraction))
                if retraction.saved_at.is_none() && fold.is_settled() =>
            {
                core.invite_key = Some(SecretKey::clone(&retraction.invite));
                (retraction.date(core.io.unix_s()), Ask::Retract)
            }
            _ => return,
        };
        let patience = if ask == Ask::Leave { LEAVE_INTERVAL } else { ADMISSION_INTERVAL };
        if matches!(ask, Ask::Leave | Ask::Retract) {
            self.offer.make(core, fold, keys, at, ask);
        } else {
            core.ask_as_of(fold, keys, at, ask);
        }
        self.ask_at = core.io.now + patience + core.io.backoff(ASK_AGAIN, self.asks);
        core.io.wake_at(self.ask_at);
        (self.asks, self.round) = (self.asks + 1, Some(round));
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
    for event in &newest {
        let envelope = core.anonymously(|publisher, rng| publisher.control_quietly(event, rng));
        core.post(Priority::Control, envelope);
    }
    let ids: Vec<_> = newest.iter().map(|event| event.id()).collect();
    for events in ids.chunks(MAX_PARENTS).chain(ids.is_empty().then_some(&[][..])) {
        core.ask(fold, keys, Ask::Stuck { events: events.into() });
    }
}
