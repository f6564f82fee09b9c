//! One pass over the parts of the client, in which each that is woken takes its turn.

use folkmoot_protocol::control::Action;
use folkmoot_protocol::ids::{ChannelId, MemberKey, PublicKey, Scope};

use crate::chat::marks::{self, Unshown};
use crate::history::page::LogSearches;
use crate::io::Notice;
use crate::keys::unplaced::Unplaced;
use crate::log::conversations::bar_to_beginning;
use crate::log::fold::Fold;
use crate::log::format;
use crate::queue::Subject;
use crate::staff::Turn;
use crate::steward::Tools;
use crate::sync::Readiness;
use crate::sync::floods::Floods;
use crate::wake::{Change, Part, Parts};
use crate::{Client, Command, Filing, Folder, Hold, Setting, StaffCommand};

/// What is worked out once in a pass.
#[derive(Debug, Default)]
pub struct Pass {
    has_settled_or_ceased_to: bool,
    readiness: Option<(Readiness, Option<Hold>)>,
}

impl Command {
    pub(crate) fn change(&self) -> Change {
        match self {
            Self::Send { .. } | Self::Amend { .. } => Change::Progress(Part::Outbox),
            Self::Typing => Change::Progress(Part::Net),
            _ => Change::Command,
        }
    }

    /// Whether a fold that began from a checkpoint is not enough for it. Only those that are named here do without.
    pub(crate) fn takes_whole_log(&self, fold: &Fold, me: MemberKey) -> bool {
        let authority = &fold.authority;
        match self {
            // A request names how often its author has been removed, which a checkpoint leaves out.
            Self::Leave | Self::PickRole { .. } => fold.predates_base(me),
            Self::File { filing: Filing::Report(_), .. } => false,
            // An appeal names its ban, for which a checkpoint has only a stand-in.
            Self::File { filing: Filing::Appeal, .. }
            | Self::ReadReports { folder: Folder::OwnAppeal, .. } => {
                authority.unlifted_bans(me).any(|ban| authority.is_vouched_for(ban.id()))
            }
            Self::Join(_) | Self::Verify | Self::Idle(_) | Self::ForgetRecoveryKey => false,
            Self::Send { .. } | Self::Amend { .. } | Self::Typing => false,
            Self::Cancel(_) | Self::CancelWork(_) | Self::ResumeWork(_) => false,
            Self::Dismiss(_) | Self::DismissAtRisk => false,
            Self::Converse { .. } | Self::TakeRequests(_) => false,
            // These report what they cannot vouch for.
            Self::Follow { .. } | Self::Unfollow(_) | Self::WatchUnread(_) => false,
            Self::History { .. } | Self::FillGaps { .. } | Self::FindThread { .. } => false,
            Self::FindAmendments { .. } | Self::GlanceAtAmendments { .. } => false,
            Self::WatchAmendments { .. } | Self::ReadFileNotes { .. } => false,
            Self::NoteDeletedFiles { .. } | Self::NotePostedFiles { .. } => false,
            _ => true,
        }
    }
}

impl Client {
    pub(crate) fn has_work(&mut self) -> bool {
        self.core.io.agenda.wake(self.core.net.take_woken());
        !self.core.io.agenda.woken().is_empty()
    }

    /// Whatever a part does that an earlier one must see calls for another pass.
    pub(crate) fn drive(&mut self) {
        self.receive();
        self.signer.log.fold_packs(&mut self.core, &mut self.fold);
        if self.signer.log.end_slice(&self.fold) {
            // No part may take the packs that are left for a gap.
            self.core.io.raise(Change::Folded);
            return self.core.io.pause();
        }
        let early_until = self.signer.log.early_until(&self.core, &self.fold);
        let early_until =
            early_until.filter(|&until| until > self.core.io.now && self.is_at_rest());
        if early_until.is_none() {
            self.signer.log.fold_early(&mut self.core, &mut self.fold);
        }
        let (mut pass, now) = (Pass::default(), self.core.io.now);
        self.core.io.agenda.expire(now);
        for part in Part::ALL {
            self.hand_over_notices();
            let core = &mut self.core;
            core.io.agenda.wake(core.net.take_woken());
            // News is there for one pass, so no part may sleep through it.
            if self.fold.news.in_fold() || self.keys.have_grown {
                core.io.agenda.wake(Parts::of(&[part]));
            }
            let is_woken = core.io.agenda.begin(part, now);
            if is_woken {
                let before = self.core.net.activity();
                self.take_turn(part, &mut pass);
                if self.core.net.activity() != before {
                    self.core.io.agenda.follow_up(part);
                }
            }
            #[cfg(feature = "lab")]
            self.audit(part, is_woken);
        }
        self.core.io.agenda.end_pass();
        early_until.into_iter().for_each(|until| self.core.io.wake_at(until));
    }

    pub(crate) fn hand_over_notices(&mut self) {
        while let Some(notice) = self.core.io.notices.pop_front() {
            match notice {
                Notice::HeadNamed(event) => {
                    self.catch_up.hear_of(&mut self.core, &self.fold, event)
                }
                Notice::KeyWanted(key) => _ = self.epochs.note_wanted(key),
                Notice::CrowdMentioned(post) => self.calls.note_received(post),
                Notice::Call(field, call) => {
                    let setting = Setting::Text(call.to_text());
                    self.queue_own(StaffCommand::Edit(vec![(field, setting)]));
                }
                Notice::Suspect(it) => self.steward.guard.note(&mut self.core, &self.fold, it),
                Notice::WholeLogWanted => self.checkpoint.hurry(&mut self.core.io),
                Notice::PacksMissing => self.replication.refills.check_packs(&mut self.core),
                Notice::JunkWeighed => self.reader.junk = 0,
                Notice::Said(said) => self.direct.note_said(&mut self.core, &mut self.fold, said),
                Notice::Announced(channel, sent_ms) => {
                    self.direct.note_announced(&mut self.core, &mut self.fold, channel, sent_ms)
                }
                Notice::Withdrawn(name) => _ = self.withdrawals.withdrawn.note(name),
                Notice::Ended(message) => _ = self.queue.end(&mut self.core, message.into()),
                Notice::Decided(scope, at) => self.queue.note_decided(&mut self.core, scope, at),
                Notice::Posted(post, after_ms) => {
                    self.bells.ring_for_post(&self.core, post, after_ms)
                }
                Notice::Found(message) => self.queue.hear_of_copy(message),
                Notice::Amended(amended) => self.queue.hear_of_amendment(&mut self.core, amended),
                Notice::Chosen(choice) => self.queue.hear_of_choice(&mut self.core, choice),
            }
        }
    }

    pub(crate) fn hand_over_history_junk(&mut self) {
        for (origin, junk) in self.reader.history_junk.drain(..) {
            self.history.guard.note_junk(&mut self.core, origin, junk);
        }
    }

    pub(crate) fn take_turn(&mut self, part: Part, pass: &mut Pass) {
        let core = &mut self.core;
        match part {
            Part::Intake => {
                let (released, unanswered) = self.idle.release(core);
                self.reader.marked.note_unanswered(unanswered);
                released.into_iter().for_each(|chat| self.dispatch(chat));
                self.take_in_news();
            }
            Part::Net => core.net.drive(&mut core.io),
            Part::Sync => self.drive_sync(pass),
            Part::Epochs => {
                self.epochs.drive(core, &self.fold, &mut self.keys, &mut self.pieces);
                if self.fold.news.in_fold()
                    || pass.has_settled_or_ceased_to
                    || self.standing.has_wish()
                {
                    self.standing.assess(core, &self.fold, &self.keys);
                }
            }
            Part::Direct => {
                self.follow_verification();
                self.direct.withhold(&mut self.fold, self.queue.withheld_choices());
                self.direct.drive(&mut self.core, &mut self.fold, &self.keys, &self.following)
            }
            Part::Following => self.following.drive(core, &self.fold, &self.keys, &self.epochs),
            Part::Reader => {
                self.reader.drive(core, &self.fold, &self.keys, &self.epochs);
                self.reader.live_guard.drive(core, &self.fold, &self.keys, &self.following);
                self.hand_over_history_junk();
            }
            Part::VoidSearch => self.drive_void_search(),
            Part::History => {
                let log = LogSearches { catch_up: &self.catch_up, void: &self.void_search };
                let Self { fold, keys, history, reader, epochs, .. } = self;
                history.give_way(core).into_iter().for_each(|paging| reader.note_paging(paging));
                for paging in history.drive(core, fold, keys, log, reader, epochs) {
                    reader.note_paging(paging);
                }
            }
            Part::Unread => {
                core.net.keep_beat(self.idle.declared || self.following.is_idle(), &mut core.io);
                self.unread.drive(core, &self.fold, &self.keys, &self.epochs)
            }
            Part::Calls => {
                self.calls.drive(core, &self.fold, &self.keys);
                self.mention_gap.drive(core, &self.fold, &self.following);
            }
            Part::Marks => self.drive_marks(),
            Part::Amendments => {
                if self.amendments.is_wanted() {
                    let now_s = core.io.unix_s().min(marks::confirmed_time(
                        core,
                        &self.fold,
                        &self.reader,
                        0,
                    ));
                    let searches = (&self.reader, &self.epochs, &self.void_search);
                    self.amendments.drive(core, &self.fold, &mut self.keys, searches, now_s);
                }
            }
            Part::Queue => {
                let (readiness, _) = self.readiness(pass);
                self.drive_queue(readiness)
            }
            Part::Outbox => self.drive_outbox(pass),
            Part::Membership => self.drive_membership(pass),
            Part::Steward => self.drive_steward(pass),
            Part::Staff => self.drive_staff(pass),
            Part::Dealer => self.drive_dealer(pass),
            Part::Signer => self.signer.drive(core, &mut self.fold),
            Part::Pieces => self.pieces.drive(core),
            Part::Replication => self.drive_replication(pass),
            Part::Moving => {
                self.follow_relay_list();
                let Self { core, fold, keys, replication, void_search, .. } = self;
                let mut orders = replication.orders();
                self.moving.drive(core, fold, keys, &mut orders, void_search);
                replication.carry_out(core, fold, orders.finish());
            }
            Part::Reports => {
                let (readiness, _) = self.readiness(pass);
                self.drive_reports(readiness)
            }
            Part::Status if core.io.is_paused() && !self.fold.news.in_fold() => {
                core.net.flush(&mut core.io)
            }
            Part::Status => {
                if !self.has_work() {
                    let &(_, hold) = self.readiness(pass);
                    self.report(hold);
                }
            }
        }
    }

    /// With why nothing may be sealed in public channels, short of asking the relays once more.
    fn readiness<'a>(&self, pass: &'a mut Pass) -> &'a (Readiness, Option<Hold>) {
        pass.readiness.get_or_insert_with(|| {
            let readiness = self.catch_up.readiness(&self.core, &self.fold);
            let hold = readiness.hold(|scope| self.epochs.hold(&self.fold, &self.keys, scope));
            (readiness, hold)
        })
    }

    fn drive_sync(&mut self, pass: &mut Pass) {
        let (was_settled, base) = (self.fold.is_settled(), self.fold.authority.base());
        let Self { core, fold, signer, catch_up, checkpoint, .. } = self;
        if checkpoint.drive(core, fold, &mut signer.log, catch_up) {
            return;
        } else if self.fold.authority.base() != base {
            self.take_in_news();
        }
        self.prepare_review();
        self.review_last_word();
        let reset_at = |url: &str| format::reset_at(&self.fold.authority, url);
        let is_edited = self.fold.news.has(|action| matches!(action, Action::Edit { .. }));
        self.core.net.find_former_stores(is_edited, reset_at);
        if let Some(epoch) = self.core.awaited_epoch(&self.fold).filter(|_| was_settled) {
            self.catch_up.hear_of(&mut self.core, &self.fold, epoch);
        }
        // A suspended event may be the ending that a flood is meant to hold up.
        let ends_a_term = self.staff.ends_a_term(&self.core, &self.fold, &self.keys)
            || self.signer.has_suspended();
        for (author, bytes) in self.core.net.take_odd_events() {
            Floods::count_signed(&self.core, &self.fold, &mut self.ledger, author, bytes, true);
            self.narrowing.note(&mut self.core, &self.fold, author, bytes);
        }
        let mut ignored =
            self.floods.ignored(&mut self.core, &self.fold, &self.ledger, ends_a_term);
        ignored.extend(self.catch_up.outgoing_flooders(&self.fold));
        self.catch_up.drive(
            &mut self.core,
            &mut self.fold,
            &self.keys,
            &mut self.signer.log,
            &ignored,
            ends_a_term,
        );
        self.epochs.unjudged = self.catch_up.unjudged_scopes().collect();
        self.epochs.is_likely_current = self.catch_up.has_likely_epoch(&self.core, &self.fold);
        self.epochs.is_recovering = self.catch_up.awaits_first_packs() && !self.standing.has_wish();
        self.pieces.seek_missed(&mut self.core, &self.fold);
        self.successions.drive(&mut self.core, &self.fold);
        self.listen_to_staff(&ignored);
        self.floods.clear_line(&mut self.core, &self.fold);
        self.busy_staff.drive(&mut self.core, &self.fold);
        self.review_delayed();
        let is_caught_up = self.catch_up.readiness(&self.core, &self.fold).has_heard_all();
        self.backdated.drive(&mut self.core, &mut self.fold, is_caught_up);
        pass.has_settled_or_ceased_to = self.fold.is_settled() != was_settled;
    }

    fn review_last_word(&mut self) {
        self.core.net.set_last_word(self.core.is_owner(&self.fold) || self.ownership.has_signed());
    }

    fn drive_void_search(&mut self) {
        let core = &mut self.core;
        let wants_history =
            self.history.is_wanted() || self.amendments.is_wanted() || self.moving.wants_history();
        let since = if wants_history { 0 } else { self.following.earliest() };
        self.void_search.drive(
            core,
            &self.fold,
            &mut self.keys,
            since,
            wants_history || self.following.has_backlog(),
        );
        let is_comparing =
            self.replication.upkeep.is_looking() || self.replication.comparisons.awaits_addresses();
        if (wants_history || is_comparing) && self.fold.is_informed() {
            Unplaced::open(core, &self.fold, &mut self.keys, &mut self.pieces, &self.void_search);
        }
    }

    fn drive_marks(&mut self) {
        let (following, reader, void_search) = (&self.following, &self.reader, &self.void_search);
        self.marks.drive(
            &mut self.core,
            &self.fold,
            &mut self.keys,
            Unshown { following, reader, void_search },
        );
        self.watch_backlog();
        // The earlier mentions are still owed.
        if self.fold.predates_base(self.core.key()) {
            return;
        }
        if self.calls.has_fetched()
            && let Some(until) = self.passed_on_until()
        {
            self.calls.record(&mut self.core, until);
        }
        if self.following.has_heard_mentions(&mut self.core, &self.fold)
            && self.marks.covers_mentions()
            && self.direct.knows_all()
            && let Some(until) = self.passed_on_until()
        {
            let confirmed = marks::confirmed_time(&self.core, &self.fold, &self.reader, 0);
            let until =
                until.min(self.core.io.unix_s()).min(confirmed).min(self.direct.mark_limit());
            self.following.record_mentions(&mut self.core, until);
        }
    }

    fn drive_membership(&mut self, pass: &mut Pass) {
        let (readiness, hold) = self.readiness(pass);
        let Self { core, fold, keys, standing, picks, queue, withdrawals, .. } = self;
        let relays = (readiness, &*withdrawals);
        standing.drive(core, fold, keys, relays, *hold == Some(Hold::AwaitingRotation));
        let is_queued = |role: folkmoot_protocol::ids::RoleId| {
            queue.about(Subject::Standing(role.scope())).any(|it| it.held.is_none())
        };
        for (role, on) in picks.drive(core, fold, keys, relays, is_queued) {
            self.hold_lapsed_pick(role, on);
        }
    }

    fn drive_outbox(&mut self, pass: &mut Pass) {
        let (core, slow_mode) = (&mut self.core, &mut self.outbox.slow_mode);
        self.reader.own_slow_posts.drain(..).for_each(|post| slow_mode.hear_of(&post));
        slow_mode.drive(
            core,
            &self.fold,
            &self.keys,
            &self.epochs,
            &self.following,
            !self.idle.holds_chat(),
        );
        let (readiness, _) = self.readiness(pass);
        let in_doubt = self.queue.has_unread(|item| item.is_message());
        let has_queued = self.outbox.queued_scopes(&self.fold).next().is_some();
        let in_doubt = in_doubt
            || has_queued
                && (self.staff.shuts_anyone_out(&self.fold) || self.signer.has_delayed(&self.core));
        let in_doubt = in_doubt || self.awaits_a_conversation();
        let wait = in_doubt.then_some(Hold::CatchingUp).or(self.await_lockout(has_queued));
        let outside = self.standing.refusal().filter(|_| readiness.has_heard_all());
        self.outbox.drive(
            &mut self.core,
            &self.fold,
            &self.keys,
            &self.epochs,
            readiness,
            wait,
            outside,
        );
        if self.outbox.queued_scopes(&self.fold).any(|scope| scope != Scope::Community) {
            self.core.io.raise(Change::Progress(Part::Dealer));
        }
    }

    /// Whether queued messages wait to learn if one of them begins a conversation, which the member may not do now.
    pub(crate) fn awaits_a_conversation(&self) -> bool {
        let (me, now) = (self.core.key(), self.core.io.unix_s());
        let is_barred_from =
            |peer| bar_to_beginning(&self.fold.authority, (me, peer), now).is_some();
        // Whatever bars her from anyone bars her from a stranger.
        self.outbox.queued_scopes(&self.fold).next().is_some()
            && is_barred_from(PublicKey([0; _]))
            && self.outbox.unsaved().any(|(content, _)| self.may_have_begun(content.channel))
    }

    /// Whether a conversation looks new, though its messages may be on their way to this device.
    pub(crate) fn may_have_begun(&self, channel: ChannelId) -> bool {
        let all = &self.fold.conversations;
        let Some(entry) = all.get(channel).filter(|entry| !entry.has_begun()) else { return false };
        let is_coming = entry.activity.unkept_from.is_some()
            || self.idle.holds_chat()
            || self.following.has_backlog() && !self.following.is_backlog_stuck();
        !self.direct.knows_all() || all.heard.contains(&channel) && is_coming
    }

    fn drive_steward(&mut self, pass: &mut Pass) {
        let ready =
            self.readiness(pass).0.may_sign_unasked() && !self.signer.has_delayed(&self.core);
        let has_started = self.readiness(pass).0.has_started();
        let (pen, epochs, pieces, junk) =
            (self.signer.pen(), &self.epochs, &mut self.pieces, self.reader.junk);
        let (withholding, ends_a_flood) =
            (&self.catch_up.withholding, self.catch_up.ignores_anyone());
        let awaited = &self.catch_up.awaited;
        let mut tools = Tools {
            pen,
            epochs,
            pieces,
            junk,
            ready,
            has_started,
            ends_a_flood,
            withholding,
            awaited,
        };
        self.steward.drive(&mut self.core, &mut self.fold, &mut self.keys, &mut tools);
        self.signer.take(&mut self.core, &mut self.fold, tools.pen.finish());
        let is_guarding = self.steward.is_guarding();
        self.reader.filtering.is_guarding = is_guarding;
        self.following.hear_every_channel(&mut self.core, is_guarding);
        // What is signed from here on is news for the next pass.
        self.begin_news();
    }

    /// Ends the news that the parts have seen. What has been signed meanwhile takes its place.
    fn begin_news(&mut self) {
        self.fold.news = std::mem::take(&mut self.signer.log.signed);
        self.keys.have_grown = false;
    }

    fn drive_staff(&mut self, pass: &mut Pass) {
        // Work may have been given before the log was known to begin from a checkpoint.
        if self.fold.authority.is_provisional() {
            if self.staff.len() > 0 || self.ownership.has_work(&self.core, &self.fold) {
                self.checkpoint.hurry(&mut self.core.io);
            }
            return;
        }
        if !self.fold.news.in_fold() {
            let ready = self.readiness(pass).0.may_sign() && !self.signer.has_delayed(&self.core);
            let Self { core, fold, keys, signer, staff, steward, queue, withdrawals, .. } = self;
            signer.confirm(core, fold);
            let (mut pen, ready) = (signer.pen(), ready && !signer.log.signed.in_fold());
            let withdrawn = &withdrawals.withdrawn;
            let mut turn = Turn { fold, keys, queue, pen: &mut pen, steward, withdrawn };
            for errand in staff.drive(core, &mut turn, ready) {
                if let Some(answer) = steward.run_errand(core, fold, keys, &mut pen, errand) {
                    staff.take_answer(core, fold, queue, answer);
                }
            }
            signer.take(core, fold, pen.finish());
            staff.report_saved(core, signer);
            self.begin_news();
        }
        if !self.fold.news.in_fold() {
            let mut pen = self.signer.pen();
            let is_heir = self.ownership.is_heir(&self.core);
            self.rescue.drive(&mut self.core, &mut self.fold, &self.catch_up, &mut pen, is_heir);
            self.signer.take(&mut self.core, &mut self.fold, pen.finish());
            if self.ownership.has_work(&self.core, &self.fold) {
                let may_sign = self.readiness(pass).0.may_sign();
                self.drive_ownership(may_sign);
                self.review_last_word();
            }
            self.begin_news();
        }
        if self.fold.news.in_fold() {
            self.core.io.raise(Change::Folded);
        }
    }

    fn drive_dealer(&mut self, pass: &mut Pass) {
        let wanted = self
            .outbox
            .queued_scopes(&self.fold)
            .chain(self.staff.awaited_keys(&self.fold, &self.keys))
            .collect();
        let is_ready =
            self.readiness(pass).0.may_sign_unasked() && !self.fold.authority.is_provisional();
        self.dealer.drive(
            &mut self.core,
            &self.fold,
            &self.keys,
            &self.epochs,
            &mut self.pieces,
            wanted,
            is_ready,
        );
    }

    fn drive_replication(&mut self, pass: &mut Pass) {
        self.replication.upkeep.spares_log = self.busy_staff.has_any();
        self.replication.tallies.stewards = self.steward.online();
        self.replication.comparisons.expects_request = self.moving.is_preparing();
        if self.steward.is_staff() {
            let ready = self.readiness(pass).0.may_sign_unasked();
            self.replication.refills.note_readiness(&mut self.core, &self.fold, ready);
        }
        let place = self.steward.place_in_line(&self.core, &self.fold, Scope::Community);
        if place.is_some_and(|place| place < 2) {
            self.catch_up.dig.audit(&mut self.core, &self.fold);
        }
        let line = |core: &_, scope| self.steward.place_in_line(core, &self.fold, scope);
        self.replication.drive(&mut self.core, &self.fold, &mut self.keys, &self.epochs, &line);
    }
}
