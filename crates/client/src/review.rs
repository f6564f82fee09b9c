//! Comparing our delayed decisions with what has been decided since, before they are published.
//!
//! One that has been overtaken, or whose parent is lost, is discarded, with all that we signed after it. What those events were to do goes back into the queue,
//! which holds what no longer applies. The rest is signed anew.

use std::sync::Arc;

use folkmoot_protocol::control::{Action, ControlEvent};
use folkmoot_protocol::ids::{EventId, Scope};
use tracing::warn;

use crate::limits::FRESH;
use crate::queue::Known;
use crate::wake::Change;
use crate::{Client, StaffCommand};

const PAST_IS_LOST: &str =
    "it followed an action that was never published, so it is not known what was decided after it";

impl Client {
    /// For before the relays are read.
    pub(crate) fn prepare_review(&mut self) {
        self.note_overdue_removals();
        if self.signer.has_delayed(&self.core)
            && self.signer.suspend_what_hides_rivals(&mut self.core, &mut self.fold)
        {
            self.take_in_news();
        }
    }

    /// For after that, and before anything is sealed or signed.
    pub(crate) fn review_delayed(&mut self) {
        self.staff.overruled.note_news(&self.core, &self.fold);
        if !self.signer.has_delayed(&self.core) && !self.signer.has_suspended() {
            return;
        }
        self.core.net.attend(&self.core.io);
        if self.signer.has_delayed(&self.core)
            && self.can_review()
            && self.signer.has_heard_targets(&mut self.core, &self.fold)
        {
            if self.signer.suspend_orphans(&mut self.core, &mut self.fold) {
                self.take_in_news();
            }
            if let Some(id) = self.first_overtaken() {
                self.signer.suspend_from(&mut self.core, &mut self.fold, id);
                self.take_in_news();
            }
            self.signer.release_delayed(&mut self.core);
        }
        if self.signer.has_suspended() && self.catch_up.readiness(&self.core, &self.fold).may_sign()
        {
            self.settle_suspended();
        }
    }

    fn first_overtaken(&self) -> Option<EventId> {
        let overtaken = self.signer.unpublished(&self.core, &self.fold).find(|event| {
            let mut known = Known::by_signer_of([&***event]);
            self.signer.unsaved_ids().for_each(|own| _ = known.add_own(own));
            self.is_overtaken(event, &known)
        });
        overtaken.map(|event| event.id())
    }

    /// This asks less than signing does, since the delayed event may be the very one that lets us catch up.
    fn can_review(&mut self) -> bool {
        let (core, lately) = (&self.core, self.core.io.now.saturating_sub(FRESH));
        let has_read = match self.signer.has_emergency() {
            true => {
                !core.net.answered_since(lately).is_empty()
                    && self.core.net.is_decided(&mut self.core.io)
            }
            false => core.net.read_since(lately).len() >= core.net.quorum() && core.has_witnesses(),
        };
        has_read && (self.catch_up.is_fed || !self.catch_up.is_searching(&self.fold))
    }

    fn is_overtaken(&self, event: &ControlEvent, known: &Known) -> bool {
        let (core, fold) = (&self.core, &self.fold);
        match event.action() {
            // Another steward has answered the request, and its member may have come back since.
            Action::Kick { scope, targets, left: true, .. } => {
                let readmits = |later: &ControlEvent| {
                    let admitted = later.action().admitted();
                    admitted.is_some_and(|(to, mut keys)| {
                        to == *scope && keys.any(|key| targets.contains(&key))
                    })
                };
                known.later(&fold.authority, readmits).next().is_some()
            }
            Action::Succeed { heir, bans, .. } => {
                let puts_out = |later: &ControlEvent| {
                    !matches!(later.action(), Action::Kick { scope: Scope::Channel(_), .. })
                        && later.action().removed().contains(heir)
                };
                bans.is_empty()
                    && *heir != core.key()
                    && known.later(&fold.authority, puts_out).next().is_some()
            }
            action if known.would_void_a_removal(&fold.authority, action) => true,
            action => self
                .view()
                .command_for(action)
                .is_some_and(|it| known.is_overtaken(core, fold, &it)),
        }
    }

    /// A relay that is out of reach may hold a discarded grant, which would shield its holder from a junior's later removal. A kick
    /// of ours ends that term whenever it turns up.
    fn forestall_return(&mut self, discarded: &ControlEvent, known: &Known) {
        let (authority, net) = (&self.fold.authority, &self.core.net);
        if let Action::Grant { to, .. } = *discarded.action()
            && net.read() != net.all()
            && !authority.is_member(Scope::Community, to)
            && known
                .later(authority, |later| {
                    later.action().is_removal() && later.action().removed().contains(&to)
                })
                .next()
                .is_some()
        {
            let reason = "so that a withdrawn grant cannot bring them back".into();
            let kick = StaffCommand::Kick { scope: Scope::Community, targets: vec![to], reason };
            self.queue_own(kick);
        }
    }

    fn settle_suspended(&mut self) {
        let events = self.signer.take_suspended();
        let first_place = self.queue.room_in_front(events.len());
        for (index, event) in events.iter().enumerate() {
            let place = first_place.saturating_add(index as u64);
            let mut known = Known::by_signer_of(events[..=index].iter().map(Arc::as_ref));
            let authority = self.fold.authority.clone();
            let is_lost = known.is_lost(&authority);
            known.anchor(&authority, self.signer.pen().unsaved());
            let is_succession =
                |event: &ControlEvent| matches!(event.action(), Action::Succeed { .. });
            let would_fall = |later: &ControlEvent| {
                is_succession(later) || Some(later.signer()) == authority.owner()
            };
            let stands = authority.is_placed(event.id())
                || event.parents().iter().all(|&parent| authority.is_placed(parent))
                    && !self.is_overtaken(event, &known)
                    && !(is_succession(event)
                        && known.later(&authority, would_fall).next().is_some());
            if stands {
                self.signer.put_back(&mut self.core, &mut self.fold, event.clone());
                continue;
            }
            self.signer.discard(&mut self.core, &mut self.fold, event.id());
            self.forestall_return(event, &known);
            let command = match event.action() {
                Action::Succeed { .. }
                    if known.later(&authority, is_succession).next().is_some()
                        || self.is_overtaken(event, &known) =>
                {
                    warn!(
                        "a change of owner that this device never published has been dropped, since another was made or its heir is out"
                    );
                    None
                }
                Action::Succeed { .. } => {
                    self.sign_succession_again(event);
                    None
                }
                Action::Admit { invite: Some(_), members, .. } => {
                    Some(StaffCommand::Approve(members.iter().map(|each| each.member).collect()))
                }
                Action::Resign => Some(StaffCommand::Resign),
                action => self.view().command_for(action),
            };
            if let Some(command) = command {
                let id = self.staff.take_back(
                    &mut self.core,
                    &self.fold,
                    &mut self.queue,
                    (event, place),
                    (command, known),
                );
                if is_lost {
                    self.hold_work(vec![(id, PAST_IS_LOST.into())]);
                }
            }
        }
        self.fold.news.revised = true;
        self.take_in_news();
        self.core.io.raise(Change::Folded);
    }
}
