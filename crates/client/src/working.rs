//! Between the [queue](crate::queue) and the parts that carry its items out: what the member gives, resumes and cancels, and
//! what is done about each verdict.

use std::collections::{BTreeMap, BTreeSet};

use folkmoot_protocol::control::Action;
use folkmoot_protocol::crypto::SecretKey;
use folkmoot_protocol::direct::Stance;
use folkmoot_protocol::ids::{ChannelId, InviteId, MemberKey, MessageId, RoleId, Scope};
use folkmoot_protocol::invite::Invite;
use folkmoot_protocol::message::{Body, Content};

use crate::chat::amended::toggle;
use crate::log::roles;
use crate::membership::decisions::{self, Decision, Position};
use crate::membership::{Next, check_leave, picks};
use crate::outbox::amendments::needed_post;
use crate::queue::judge::{self, Facts, Verdict};
use crate::queue::reading::{Read, Sources};
use crate::queue::{self, Item, Known, Rival, Subject, is_block};
use crate::sync::Readiness;
use crate::wake::{Change, Part};
use crate::{
    Accepted, Client, Now, Queued, QueuedWork, Refusal, StaffCommand, Task, Work, WorkId,
    withdrawals,
};

impl Client {
    /// All that the member has asked of this device and that has yet to reach the relays, in order.
    pub fn queue(&self) -> Vec<Queued> {
        self.queue.list().chain(self.ownership.queued()).collect()
    }

    /// The staff commands among those: the held ones, and then those that wait.
    pub fn queued_work(&self) -> Vec<QueuedWork> {
        let commands = self.queue.items().filter_map(|item| {
            let (command, set_aside) = (item.command()?.clone(), item.held.clone());
            Some(QueuedWork { id: item.id, command, set_aside })
        });
        let mut commands = Vec::from_iter(commands);
        commands.sort_by_key(|work| work.set_aside.is_none());
        commands
    }

    /// Answers [`crate::Event::WantsStored`].
    pub fn handle_stored(&mut self, now: Now) {
        self.advance(now);
        self.outbox.note_stored(&mut self.core);
    }

    /// Tells the client when the last of the member's stored amendments of a post was written, so that the next follows it.
    pub fn note_stored_amendment(&mut self, post: MessageId, written_ms: u64) {
        self.queue.note_amended_ms(post, written_ms);
    }

    /// For a disk that is a copy. What it has queued may have been done, cancelled or refused since the copy was made.
    pub fn hold_copied_work(&mut self) {
        let all = self.queue.items().filter(|item| item.held.is_none());
        self.hold_work(all.map(|item| (item.id, judge::COPIED.into())).collect());
    }

    /// For a caller who will wait no longer for an invite. Gives it if it has been signed, and otherwise it never will be.
    pub fn stop_waiting_for_invite(&mut self, task: Task) -> Option<Box<Invite>> {
        match self.staff.item_of(task) {
            Some(id) => self.cancel_work(id).ok().and(None),
            None => self.staff.invite_of(task),
        }
    }

    /// The member roles that she has asked to have or to be rid of, until that is saved.
    pub(crate) fn asked_roles(&self) -> Vec<(RoleId, bool)> {
        let me = self.core.key();
        let signed = self.signer.unsaved_events().filter_map(|event| match event.action() {
            Action::Admit { scope, members, .. } if members.iter().map(|it| it.member).eq([me]) => {
                Some((scope.role()?, true))
            }
            Action::Kick { scope, targets, .. } if *targets == [me] => {
                Some((scope.in_picks()?, false))
            }
            _ => None,
        });
        let queued = self.queue.active().filter_map(|item| match &item.work {
            &Work::Pick { role, on } => Some((role, on)),
            Work::Staff(StaffCommand::GiveRole { role, members }) if *members == [me] => {
                Some((*role, true))
            }
            Work::Staff(StaffCommand::Kick { scope, targets, .. }) if *targets == [me] => {
                Some((scope.in_picks()?, false))
            }
            _ => None,
        });
        BTreeMap::from_iter(self.picks.list().chain(signed).chain(queued)).into_iter().collect()
    }

    /// For a staff command that the client has thought of itself.
    pub(crate) fn queue_own(&mut self, command: StaffCommand) {
        let to = (&mut self.queue, &self.signer.pen());
        self.staff.push(&mut self.core, &self.fold, to, None, command);
        self.core.io.raise(Change::Progress(Part::Staff));
    }

    pub(crate) fn queue_message(
        &mut self,
        content: Content,
        mentioned: Vec<MemberKey>,
        after_ms: u64,
    ) -> Result<MessageId, Refusal> {
        let (id, written_ms) = (content.id(), content.written_ms);
        let work = Work::Message { id, channel: content.channel };
        let mut item = self.queue.draft(&mut self.core, &self.fold, work);
        (item.post, item.toggle) = (needed_post(&content.body), toggle(&self.core, &content.body));
        let (core, place) = (&mut self.core, item.place);
        self.outbox.push(core, &self.fold, content, mentioned, (after_ms, place))?;
        let Some(post) = item.post else {
            self.queue.push(core, item);
            return Ok(id);
        };
        item.basis.decided = self.queue.last_amended_ms(post);
        self.queue.note_amended_ms(post, written_ms);
        // The date of an edit or a reaction that is still queued says nothing of what the device has seen.
        for earlier in self.queue.amending(post).filter(|it| it.held.is_none()) {
            item.basis.decided = item.basis.decided.min(earlier.basis.decided);
            if let Work::Message { id, .. } = earlier.work
                && earlier.toggle.map(|it| it.emoji) == item.toggle.map(|it| it.emoji)
            {
                item.basis.own.extend(earlier.basis.own.iter().chain([&id]));
            }
        }
        item.basis.own.sort();
        item.basis.own.dedup();
        self.queue.push(&mut self.core, item);
        if self.outbox.held_message(post).is_some() {
            self.hold_work(vec![(id.into(), judge::ITS_POST_IS_HELD.into())]);
        }
        Ok(id)
    }

    /// A message that the member gives. A new edit or reaction replaces the held ones on its subject.
    pub(crate) fn give_message(
        &mut self,
        channel: ChannelId,
        body: Body,
        mentioned: Vec<MemberKey>,
    ) -> Result<Accepted, Refusal> {
        let accepted = self.send(channel, body, mentioned)?;
        if let Accepted::Message(id) = accepted
            && let Some(item) = self.queue.get(id.into())
        {
            self.cancel_replaced(item.subject(), item.place.saturating_sub(1))?;
        }
        Ok(accepted)
    }

    /// Cancels the held edits or reactions about `subject`, up to `last_place`.
    fn cancel_replaced(
        &mut self,
        subject: Option<Subject>,
        last_place: u64,
    ) -> Result<(), Refusal> {
        let all = subject.into_iter().flat_map(|subject| self.queue.about(subject));
        let held =
            all.filter(|it| it.post.is_some() && it.held.is_some() && it.place <= last_place);
        Vec::from_iter(held.map(|it| it.id)).into_iter().try_for_each(|id| self.cancel_work(id))
    }

    pub(crate) fn queue_join(&mut self, invite: &Invite) -> Result<(), Refusal> {
        if invite.address.community != self.core.address.community {
            return Err(Refusal::Invalid("that invite is to another community".into()));
        }
        self.queue_wish(Work::Join, Some(invite.key().into()))
    }

    /// It replaces an earlier wish about the same scope.
    pub(crate) fn queue_wish(
        &mut self,
        work: Work,
        invite: Option<Box<SecretKey>>,
    ) -> Result<(), Refusal> {
        self.check_wish(&work)?;
        let mut item = Item { invite, ..self.queue.draft(&mut self.core, &self.fold, work) };
        self.rebase(&mut item);
        let earlier = item.subject().into_iter().flat_map(|subject| self.queue.about(subject));
        for earlier in Vec::from_iter(earlier.cloned()) {
            self.queue.end(&mut self.core, earlier.id);
            if earlier.work != item.work {
                withdrawals::withdraw(&mut self.core, earlier.name);
            }
        }
        self.queue.push(&mut self.core, item);
        self.expect_wish();
        Ok(())
    }

    fn check_wish(&self, work: &Work) -> Result<(), Refusal> {
        match *work {
            Work::Leave => check_leave(&self.core, &self.fold),
            Work::Pick { role, on } => picks::check(&self.core, &self.fold, role, on),
            _ => Ok(()),
        }
    }

    /// A request that no steward would grant any more is not dropped in silence.
    pub(crate) fn hold_lapsed_pick(&mut self, role: RoleId, on: bool) {
        let item = self.queue.draft(&mut self.core, &self.fold, Work::Pick { role, on });
        let held = Some(judge::LAPSED.into());
        self.queue.push_unwatched(&mut self.core, Item { held, ..item });
    }

    /// Has an item's basis be all that the device now knows.
    fn rebase(&mut self, item: &mut Item) {
        // A message's also says who could have read an earlier copy, so it takes in only what could hold it.
        if item.is_message() {
            let removals = self.fold.authority.removals(Scope::Community, self.core.key());
            return removals.iter().for_each(|it| _ = item.basis.log.add_own(it.event.id()));
        }
        item.basis.log = Known::now(&self.fold.authority);
        item.basis.log.anchor(&self.fold.authority, self.signer.unsaved_events());
        let Some((scope, wants_in)) = item.wish() else { return };
        if let Some(last) = self.last_decision(scope) {
            self.queue.note_decided(&mut self.core, scope, last.at);
        }
        item.basis.decided = self.queue.decided.get(&scope).copied().unwrap_or(0);
        item.basis.position = Position::of(&self.core, &self.fold, scope);
        item.basis.awaits_answer = match scope.in_picks() {
            Some(role) => self.picks.list().any(|asked| asked == (role, !wants_in)),
            None => self.standing.is_asking_for(!wants_in),
        };
    }

    fn last_decision(&self, scope: Scope) -> Option<Decision> {
        let from = Position::start_of(Position::of(&self.core, &self.fold, scope).round);
        decisions::newest(&self.core, &self.fold, &self.withdrawals.withdrawn, scope, from)
    }

    /// Runs a command that may make a choice about `peer`, and queues that if it is a block or lifts one.
    pub(crate) fn queue_choice(
        &mut self,
        peer: MemberKey,
        choose: impl FnOnce(&mut Self) -> Result<(), Refusal>,
    ) -> Result<(), Refusal> {
        let before = self.direct.chosen(&self.core, &self.fold, peer);
        choose(self)?;
        let after = self.direct.chosen(&self.core, &self.fold, peer);
        let on = after.is_some_and(is_block);
        let earlier = self.queue.about(Subject::Conversation(peer)).next().map(|it| it.id);
        if after == before || !on && !before.is_some_and(is_block) && earlier.is_none() {
            return Ok(());
        }
        // Others have not had the earlier one.
        let unpublished = earlier.filter(|_| self.queue.withheld_choices().contains(&peer));
        let known = unpublished.map_or(before, |id| self.queue.choice_without(id));
        earlier.into_iter().for_each(|id| _ = self.queue.end(&mut self.core, id));
        let mut item = self.queue.draft(&mut self.core, &self.fold, Work::Block { peer, on });
        known.into_iter().for_each(|choice| item.basis.take_in(&Rival::Choice(choice)));
        self.queue.push(&mut self.core, item);
        Ok(())
    }

    pub(crate) fn cancel_work(&mut self, id: WorkId) -> Result<(), Refusal> {
        let core = &mut self.core;
        if self.ownership.cancel(core, id) {
            return Ok(());
        }
        let item = self.queue.get(id).ok_or(Refusal::NoSuchWork)?;
        match item.work {
            Work::Message { id, .. } => {
                self.outbox.cancel(core, id)?;
                self.hand_over_notices();
                return Ok(());
            }
            Work::Block { peer, .. } if self.queue.withheld_choices().contains(&peer) => {
                self.direct.take_back(core, &mut self.fold, peer, self.queue.choice_without(id))
            }
            Work::File(_) if !self.reports.sending.has_sealed(id) => {
                self.reports.sending.end(core, id, Err(Refusal::Cancelled))
            }
            Work::Block { .. } | Work::File(_) => {
                return Err(Refusal::Invalid("that is on its way to the relays already".into()));
            }
            _ => self.staff.stop(core, id, Refusal::Cancelled)?,
        }
        withdrawals::withdraw(core, item.name);
        self.queue.end(core, id);
        self.expect_wish();
        Ok(())
    }

    pub(crate) fn resume_work(&mut self, id: WorkId) -> Result<(), Refusal> {
        let mut item = self.queue.get(id).ok_or(Refusal::NoSuchWork)?.clone();
        if item.held.take().is_none() {
            return Ok(());
        }
        match item.work {
            Work::Message { id, .. } => return self.resume_message(item, id),
            Work::Block { peer, on } => {
                let stance = if on { Stance::Blocked } else { Stance::Open };
                return self.queue_choice(peer, |client| {
                    client.direct.choose_again(&mut client.core, &mut client.fold, peer, stance);
                    Ok(())
                });
            }
            ref work => self.check_wish(work)?,
        }
        // The old name may have been withdrawn.
        item.name = queue::new_name(&mut self.core);
        self.staff.take_on(&item, None);
        self.put_back(item);
        self.expect_wish();
        Ok(())
    }

    fn put_back(&mut self, mut item: Item) {
        self.rebase(&mut item);
        self.queue.put_back(&mut self.core, item);
    }

    fn resume_message(&mut self, item: Item, id: MessageId) -> Result<(), Refusal> {
        if item.post.is_some_and(|post| self.outbox.held_message(post).is_some()) {
            return Err(Refusal::Invalid("resume the message that it belongs to first".into()));
        }
        let (content, mentioned) = self.outbox.held_message(id).ok_or(Refusal::NoSuchWork)?;
        let (channel, body, mentioned) = (content.channel, content.body.clone(), mentioned.into());
        let reason = self.queue.get(item.id).and_then(|it| it.held.as_deref());
        // An edit or a reaction would lose in silence to one that was made while it was held.
        let is_read_again = reason == Some(judge::COPIED)
            || item.post.is_some() && reason != Some(judge::UNCHECKED);
        let (written_ms, place) = (content.written_ms, item.place);
        let (edited, subject) = (item.post, item.subject());
        edited.into_iter().for_each(|post| self.queue.note_amended_ms(post, item.basis.decided));
        // Readers show the edit that says it was written last.
        let is_outdated = |post| {
            item.basis.decided >= written_ms || self.queue.last_amended_ms(post) > written_ms
        };
        let resumed = if edited.is_some_and(is_outdated) {
            self.send(channel, body, mentioned)?
        } else {
            self.outbox.resume(&mut self.core, id);
            self.put_back(item);
            Accepted::Message(id)
        };
        self.cancel_replaced(subject, place)?;
        if is_read_again && let Accepted::Message(resumed) = resumed {
            self.queue.unwatch(&mut self.core, resumed.into());
        }
        let follows =
            |it: &&Item| it.post == Some(id) && it.held.as_deref() == Some(judge::ITS_POST_IS_HELD);
        let followers = Vec::from_iter(self.queue.items().filter(follows).map(|it| it.id));
        followers.into_iter().try_for_each(|id| self.resume_work(id))
    }

    pub(crate) fn hold_work(&mut self, all: Vec<(WorkId, String)>) {
        let mut messages = BTreeSet::new();
        for (id, reason) in all {
            if let Some(&Work::Message { id, .. }) = self.queue.get(id).map(|item| &item.work) {
                messages.insert(id);
            } else if self.staff.stop(&mut self.core, id, Refusal::Held(reason.clone())).is_err() {
                continue;
            }
            self.reports.sending.end(&mut self.core, id, Err(Refusal::Held(reason.clone())));
            self.queue.hold(&mut self.core, id, reason);
        }
        for follower in self.outbox.hold(&mut self.core, &messages) {
            self.queue.hold(&mut self.core, follower.into(), judge::ITS_POST_IS_HELD.into());
        }
        self.expect_wish();
    }

    /// Tells the member's standing which wish to join or to leave the queue has.
    pub(crate) fn expect_wish(&mut self) {
        let wish =
            self.queue.about(Subject::Standing(Scope::Community)).find(|it| it.held.is_none());
        let next = wish.map(|item| match (&item.work, &item.invite) {
            (Work::Join, Some(invite)) => Next::Join(InviteId::of(invite.public())),
            _ => Next::Leave,
        });
        self.standing.expect(&mut self.core, &self.fold, &self.keys, next);
    }

    pub(crate) fn drive_queue(&mut self, readiness: &Readiness) {
        if self.standing.recheck.begins() | self.picks.begins_recheck() {
            self.withdrawals.doubt(&mut self.core);
        }
        let is_all_heard = !self.idle.holds_chat();
        let Self { core, fold, keys, epochs, reader, outbox, queue, withdrawals, .. } = self;
        withdrawals.drive(core, fold, keys);
        let read = queue.read(
            core,
            withdrawals,
            Sources { fold, keys, epochs, reader, outbox, readiness, is_all_heard },
        );
        if !read.is_empty() {
            core.io.raise(Change::Progress(Part::Queue));
            let held = Vec::from_iter(read.into_iter().filter_map(|it| self.heed(it)));
            self.hold_work(held);
        }
        let is_told = |item: &&Item| matches!(item.work, Work::Block { peer, .. } if !self.direct.is_untold(peer));
        for id in Vec::from_iter(self.queue.active().filter(is_told).map(|item| item.id)) {
            self.queue.end(&mut self.core, id);
        }
        while let Some(id) = self.queue.next_wish(&mut self.core, &self.fold) {
            match self.ask_for(id) {
                Ok(()) => _ = self.queue.end(&mut self.core, id),
                Err(refusal) => self.queue.hold(&mut self.core, id, refusal.to_string()),
            }
            self.expect_wish();
        }
    }

    /// Acts on the verdict on an item that has been read, unless that is to hold it. A command is judged when it is signed.
    fn heed(&mut self, Read { id, is_checked }: Read) -> Option<(WorkId, String)> {
        let item = self.queue.get(id).filter(|item| item.command().is_none())?;
        let (fold, keys, withdrawn) = (&self.fold, &self.keys, &self.withdrawals.withdrawn);
        let facts = Facts { fold, keys, withdrawn };
        match (self.queue.judge(&self.core, facts, id), &item.work) {
            (Verdict::Held(reason), _) => return Some((id, reason)),
            (Verdict::Ended(refusal), &Work::Message { id, .. }) => {
                self.outbox.give_up(&mut self.core, id, refusal)
            }
            _ if !is_checked => return Some((id, judge::UNCHECKED.into())),
            // It may yet have to wait for its turn.
            _ if item.wish().is_some() => {
                let mut item = item.clone();
                self.rebase(&mut item);
                self.queue.amend(&mut self.core, id, |basis| {
                    *basis = item.basis;
                    true
                });
            }
            _ => {}
        }
        None
    }

    /// Hands a wish over to be asked for, or signed by the member herself.
    fn ask_for(&mut self, id: WorkId) -> Result<(), Refusal> {
        let item = self.queue.get(id).ok_or(Refusal::NoSuchWork)?.clone();
        let last = item.wish().and_then(|(scope, _)| self.last_decision(scope));
        let Self { core, fold, keys, standing, picks, .. } = self;
        match (item.work, item.invite) {
            (Work::Join, Some(invite)) => {
                standing.join(core, fold, keys, (invite, item.given_s), last)
            }
            (Work::Pick { role, on }, _) => {
                picks::check(core, fold, role, on)?;
                let (at, me) = (picks.next_date(core, fold, role, last), core.key());
                if roles::is_listed(&fold.authority, me, role) == on
                    || !roles::may_take(&fold.authority, me, role, me)
                {
                    picks.ask(core, fold, role, on, at);
                    return Ok(());
                }
                decisions::announce(core, fold, role.scope(), on, at);
                let (scope, members, reason) = (role.scope(), vec![me], String::new());
                self.queue_own(match on {
                    true => StaffCommand::GiveRole { role, members },
                    false => StaffCommand::Kick { scope, targets: members, reason },
                });
            }
            _ => standing.leave(core, fold, keys, last)?,
        }
        Ok(())
    }
}
