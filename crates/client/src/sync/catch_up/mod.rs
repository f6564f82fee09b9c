//! Finding the control events that we lack.
//!
//! The relays' newest events name their parents, so whatever is missing shows as a gap. A small gap is closed by id.
//! A large one is climbed from our own newest event upwards: through the packs, and then the loose events after them.

mod extent;
mod repeats;
mod searching;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use folkmoot_protocol::authority::{Authority, Footing};
use folkmoot_protocol::control::{Action, ControlEvent, Permissions, Rank};
use folkmoot_protocol::ids::{EventId, MemberKey, Scope};
use folkmoot_protocol::limits::MAX_PARENTS;

use self::extent::Extent;
use self::repeats::Repeats;
pub use self::searching::{Aside, by_id};
use super::first_answers::FirstAnswers;
use super::ledger::flooders;
use super::orphans;
use super::resume::Resume;
use super::{Dig, Readiness};
use crate::core::Core;
use crate::keys::Keys;
use crate::limits::*;
use crate::log::LogState;
use crate::log::fold::Fold;
use crate::log::{Log, rules};
use crate::net::{RelaySet, SearchId, Topic};
use crate::wake::{Change, Part};
use crate::{LogProgress, Reach, RelayList};

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
enum Phase {
    /// The missing parents are asked for, and half of the relays' answers are enough.
    FetchById,
    /// In so many buckets.
    Packs(u64),
    Loose,
    /// Every relay is asked for the missing parents.
    Parents,
    /// All that the one signer whose events wait has published at the control address.
    Signer(MemberKey),
}

#[derive(Debug)]
struct Pass {
    phase: Phase,
    search: SearchId,
    /// It began before any junk had turned up.
    by_anyone: bool,
    /// The log's finds and frontier when the pass began.
    from: (u64, u64),
    began: Duration,
    /// The search for the buckets of packs that follow, which keeps the line busy while these are folded, and the first of them.
    ahead: Option<(SearchId, u64)>,
}

impl Pass {
    fn cancel(&self, core: &mut Core) {
        core.net.cancel(self.search);
        self.ahead.into_iter().for_each(|(ahead, _)| core.net.cancel(ahead));
    }
}

/// What a quorum's answers left us to find. Events that arrive later are newer than those answers, so a send need not wait for them.
#[derive(Debug)]
struct Shortfall {
    /// When the quorum was asked.
    asked_at: Duration,
    waiting: Vec<EventId>,
}

#[derive(Debug, Default)]
pub struct CatchUp {
    pub first_answers: FirstAnswers,
    pub dig: Dig,
    pub resume: Resume,
    pub extent: Extent,
    pub repeats: Repeats,
    /// Set if it searches for a fold that no part goes by yet.
    pub aside: Option<Aside>,
    /// The voucher of our checkpoint had lost the owner's trust before we were caught up.
    pub is_voucher_out: bool,
    /// The relays have lost the past of its base.
    pub is_base_lost: bool,
    /// The grants that waiting events act under, and that we have looked for.
    sought_grants: BTreeSet<EventId>,
    /// Events of the staff seem to reach behind our checkpoint's base.
    seems_spoiled: bool,
    /// They do, or have a past that may lie there. No denial settles that, so the search is over.
    is_spoiled: bool,
    pass: Option<Pass>,
    /// We started with some of the log, or the first search for packs has ended.
    has_had_packs: bool,
    /// One relay has been asked for the loose events whole. Another time, it would send mostly what we have.
    has_led_loose: bool,
    /// Staff whose events' pasts are neither waited for nor sought.
    ignored: BTreeSet<MemberKey>,
    /// Passes in a row that found nothing.
    fruitless: u32,
    /// Passes since the gap opened.
    passes: u32,
    /// Those of them that went into the part of it that is still open, and the events that waited when they began. On
    /// slow relays one small gap follows another, which is no reason to dig deeper.
    effort: u32,
    sought_for: Vec<EventId>,
    /// What the waiting events of staff lacked when the pass began.
    lacked: Vec<EventId>,
    /// The gap has stayed open for longer than an honest one would.
    pub is_fed: bool,
    /// The gap has been left open, so that a queued command can end a term.
    gives_way: bool,
    /// The signer whose envelopes have all been read for this gap, and the searches by id that have ended since.
    listed: Option<(MemberKey, u32)>,
    /// A search of this gap has been slow, so no relay is left out any more.
    asks_all: bool,
    /// The last pass found nothing, though it may not have reached a quorum.
    pub stalled: bool,
    next_pass: Duration,
    /// The rotations by staff that wait for their past, and until when the last to come should be adopted.
    rotations: BTreeSet<EventId>,
    adoption_due: Duration,
    /// We were caught up until we lost the relays. Until then, what we lack is probably little, and their feeds will replay it.
    resumes_until: Duration,
    gap_since: Option<Duration>,
    /// When we last had a quorum's fresh word, and no gap.
    whole_at: Option<Duration>,
    shortfall: Option<Shortfall>,
    /// Levels of the present gap that have been asked for by id.
    fetches_by_id: u32,
    /// Signers whose events waited through a whole pass, and the relays that have said that they lack their past. They
    /// have had their one wait, until that past arrives.
    waited_for: BTreeMap<MemberKey, RelaySet>,
    /// Signers whose events hold up messages and staff work at the moment.
    pub held_up_by: Vec<MemberKey>,
    holds: orphans::Holds,
    /// Those who answer for a rotation that we cannot judge. It holds up its scope's messages alone, so that they can be removed.
    unjudged: BTreeSet<(MemberKey, Scope)>,
    /// Those whose rotation of a scope has a past that a majority denies, and that only they can be keeping back.
    pub withholding: BTreeMap<(MemberKey, Scope), orphans::Orphan>,
    /// The scopes with a rotation whose past is likely to be on relays that we cannot reach. A new key could go to someone banned there.
    pub awaited: BTreeSet<Scope>,
    complain_at: Option<Duration>,
    /// Events that only a message or a request has named, and when to look for them.
    unresolved_heads: Vec<EventId>,
    unresolved_heads_due: Duration,
    unresolved_head_search: Option<SearchId>,
}

impl CatchUp {
    /// How things stand at this moment.
    pub fn readiness(&self, core: &Core, fold: &Fold) -> Readiness {
        let emptied = core.net.doubted().len();
        Readiness {
            reached: core.net.open().len(),
            quorum: core.net.quorum(),
            emptied: (emptied > 0 && !core.has_witnesses()).then_some(emptied),
            awaits_owner: core.net.awaits_owner(),
            log: *fold.log_state,
            first_answers: self.first_answers,
            is_fresh: core.is_fresh(),
            has_gap: !self.held_up_by.is_empty() || self.seems_spoiled,
            gives_way: self.gives_way,
            is_digging: self.dig.is_searching(),
            has_unjudged_rotation: self.has_unjudged_rotation(),
            may_have_moved: core.net.is_list_in_doubt()
                || RelayList::unplaced(core, fold).any(|list| {
                    (core.net.read() & core.net.named(&list.listed)).len() < core.net.quorum()
                }),
            is_member: fold.is_member(),
            is_outdated: fold.authority.is_outdated(),
            is_behind_link: core.awaited_epoch(fold).is_some(),
            needs_whole_log: self.needs_whole_log(),
        }
    }

    pub fn needs_whole_log(&self) -> bool {
        self.is_spoiled || self.is_voucher_out || self.is_base_lost
    }

    /// Set while a gap is open that has turned out to be long.
    pub fn progress(&self, fold: &Fold) -> Option<LogProgress> {
        self.extent.progress(fold)
    }

    /// Ends the search, and forgets how it went.
    pub fn stop(&mut self, core: &mut Core) {
        self.pass.take().into_iter().for_each(|pass| pass.cancel(core));
        (self.gap_since, self.complain_at, self.fruitless, self.passes) = (None, None, 0, 0);
        (self.stalled, self.fetches_by_id, self.effort) = (false, 0, 0);
        (self.asks_all, self.listed) = (false, None);
        self.extent.end(core);
    }

    /// For when the whole fold has taken a provisional one's place, and has yet to look for what that passed over.
    pub fn begin_again(&mut self, core: &mut Core) {
        self.stop(core);
        self.dig.begin_again(core);
        self.resume.forget(core);
        self.first_answers.restart(core);
        self.waited_for.clear();
        (self.is_voucher_out, self.is_base_lost, self.whole_at) = (false, false, None);
        core.net.reread_control();
    }

    fn judge_footing(&mut self, core: &mut Core, fold: &Fold, ignored: &BTreeSet<MemberKey>) {
        let footing = fold.authority.footing();
        let is_given_up = self.is_spoiled || self.fruitless > 0 || !ignored.is_empty();
        self.seems_spoiled = footing == Footing::Spoiled;
        self.is_spoiled = match footing {
            Footing::Verified | Footing::Vouched => false,
            Footing::Behind => is_given_up,
            // An event of the base's own second seems to precede it, until its parents have come.
            Footing::Spoiled => is_given_up || self.passes > HONEST_PASSES,
        };
        for (grant, is_real) in fold.unknown_grants() {
            self.is_spoiled |= is_real;
            if !is_real
                && self.sought_grants.len() < COVERED_GRANTS
                && self.sought_grants.insert(grant)
            {
                self.hear_of(core, fold, grant);
            }
        }
    }

    /// For whenever the streams of control events have been set. A start with stored positions is a reconnection.
    pub fn resume(&mut self, core: &mut Core, fold: &Fold) {
        if self.resume.begin(core, fold) {
            self.dig.resume(core, fold);
            self.resumes_until = core.io.now + RESUMING;
        }
    }

    /// Whether we are back from a short absence, which the relays' feeds will make up for.
    fn is_resuming(&self, core: &Core, fold: &Fold) -> bool {
        !fold.is_settled()
            && core.io.now < self.resumes_until
            && core.net.with_feeds().len() > core.net.open().len() / 2
            && self.dig.incomplete().len() <= core.net.most_liars()
    }

    /// A device that has none of the log reads the packs before it listens to any staff. It cannot yet know who they are, and
    /// their newest events may be most of the log again.
    pub fn awaits_first_packs(&self) -> bool {
        !self.has_had_packs
    }

    /// Nor should new streams take turns with the search for the few events that follow those packs.
    pub fn awaits_first_loose_events(&self, fold: &Fold) -> bool {
        self.passes == 1
            && self.pass.as_ref().is_some_and(|pass| pass.phase == Phase::Loose)
            && fold.authority.genesis().is_some()
    }

    /// Whether a gap is probably small, and near our newest events.
    fn is_near(&self, core: &Core, fold: &Fold) -> bool {
        fold.is_settled() || self.is_resuming(core, fold)
    }

    /// Whether our current epoch is worth opening before the log has been read, because it is probably the newest.
    pub fn has_likely_epoch(&self, core: &Core, fold: &Fold) -> bool {
        self.is_resuming(core, fold)
            || (!fold.is_informed()
                && self.has_had_packs
                && !fold.authority.waiting().any(is_rotation)
                && core.net.hearing(Topic::Rotations).len() > core.net.most_liars())
    }

    /// The scopes that have a rotation which we cannot judge.
    pub fn unjudged_scopes(&self) -> impl Iterator<Item = Scope> {
        self.unjudged.iter().map(|&(_, scope)| scope)
    }

    /// Whether the pasts of some staff's events are not being waited for, because of a flood.
    pub fn ignores_anyone(&self) -> bool {
        !self.ignored.is_empty()
    }

    /// The staff whose events hold messages up.
    pub fn blamed(&self) -> Vec<MemberKey> {
        let sponsors = self.unjudged.iter().map(|(sponsor, _)| sponsor);
        let all: BTreeSet<_> = self.held_up_by.iter().chain(sponsors).copied().collect();
        all.into_iter().collect()
    }

    fn has_unjudged_rotation(&self) -> bool {
        self.unjudged_scopes().any(|scope| scope == Scope::Community)
    }

    /// Whether someone seems to be feeding the gap. An honest log takes few passes, however slow the line is.
    fn is_drawn_out(&self, core: &mut Core) -> bool {
        let patience = if self.passes > HONEST_PASSES { FED_GAP } else { LONGEST_GAP };
        self.gap_since.is_some_and(|since| core.io.due(since + patience))
    }

    /// Whether events that the relays have shown may yet lead to other staff than we know.
    pub fn is_searching(&self, fold: &Fold) -> bool {
        match fold.is_settled() {
            true => !self.held_up_by.is_empty(),
            false => self.gap_since.is_some() && !self.stalled,
        }
    }

    /// Staff who have a flood of events waiting, while a senior's ending of their term waits too. That voids all of the flood
    /// that it does not cite, so the rest must not compete with its past for the line. Sends wait for that past meanwhile.
    pub fn outgoing_flooders(&self, fold: &Fold) -> BTreeSet<MemberKey> {
        // Such an ending opens a gap. Without one, all that waits is by strangers, and there may be hundreds.
        if fold.is_settled() && self.gap_since.is_none() && !self.gives_way {
            return BTreeSet::new();
        }
        let authority = &fold.authority;
        let is_ended = |flooder: MemberKey| {
            let is_senior = |signer| {
                authority.rank(signer) > authority.rank(flooder)
                    && rules::may(authority, signer, Permissions::DEMOTE)
                    && !self.waited_for.contains_key(&signer)
            };
            authority.waiting().filter(|each| is_senior(each.signer())).any(|each| {
                match each.action() {
                    Action::Demote { target } => *target == flooder,
                    Action::Ban { targets, .. } | Action::Kick { targets, .. } => {
                        targets.contains(&flooder)
                    }
                    _ => false,
                }
            })
        };
        flooders(authority).filter(|&key| is_ended(key)).collect()
    }

    pub fn hear_of(&mut self, core: &mut Core, fold: &Fold, id: EventId) {
        if self.unresolved_heads.len() < MAX_PARENTS
            && !self.unresolved_heads.contains(&id)
            && !fold.authority.holds(id)
            && !fold.has_reached(id)
        {
            if self.unresolved_heads.is_empty() {
                // Most are simply on their way.
                self.unresolved_heads_due =
                    self.unresolved_heads_due.max(core.io.now + UNRESOLVED_HEAD_WAIT / 2);
                core.io.agenda.set_for(Part::Sync, self.unresolved_heads_due);
            }
            self.unresolved_heads.push(id);
        }
    }

    /// The pasts of events by `ignored` staff are not waited for. `ends_a_term` says that a command is queued which does.
    pub fn drive(
        &mut self,
        core: &mut Core,
        fold: &mut Fold,
        keys: &Keys,
        log: &mut Log,
        ignored: &BTreeSet<MemberKey>,
        ends_a_term: bool,
    ) {
        // The pass may be in the middle of their flood.
        if let Some(pass) = self.pass.take_if(|_| !ignored.is_subset(&self.ignored)) {
            pass.cancel(core);
            (self.effort, self.fetches_by_id, self.next_pass) = (0, 0, core.io.now);
        }
        self.ignored.clone_from(ignored);
        let was_informed = fold.is_informed();
        let reached = core.net.is_on_listed_relays() && core.net.read().len() >= core.net.quorum();
        if !reached && fold.is_settled() {
            LogState::Informed.enter(fold);
            self.resumes_until = core.io.now + RESUMING;
            self.waited_for.clear();
        }
        match fold.is_settled() {
            true => log.sweep(core, fold),
            false => log.notice_waiting_junk(core, fold),
        }
        let is_online = core.net.open().len() >= core.net.quorum();
        if !is_online {
            // Time without relays is nobody's doing.
            self.gap_since = self.gap_since.map(|_| core.io.now);
        }
        self.is_fed = self.is_drawn_out(core);
        self.gives_way = ends_a_term && is_online && (self.gives_way || self.is_fed);
        self.review_shortfall(core, fold);
        self.judge_footing(core, fold, ignored);
        let is_on_packs = |pass: &Pass| matches!(pass.phase, Phase::Packs(_));
        self.has_had_packs |= self.pass.is_none() && fold.authority.genesis().is_some();
        let gap = self.survey(core, fold, log, ignored) || !(self.has_had_packs || self.gives_way);
        if !gap {
            if self.pass.is_some() {
                log.drop_stash(core, fold);
            }
            self.stop(core);
            log.gap_opened = None;
        } else if self.gap_since.is_none() {
            (self.gap_since, log.gap_opened) = (Some(core.io.now), Some(core.io.unix_s()));
            self.next_pass = core.io.now
                + if self.is_near(core, fold) { grace(core, fold) } else { Duration::ZERO };
        }
        core.net.hurry_control(log.is_parent_overdue(core) || (gap && is_pressing(fold)));
        if gap {
            if self.passes == 0 {
                // A rotation may have come meanwhile.
                self.next_pass = self.next_pass.min(core.io.now + grace(core, fold));
            }
            self.search(core, fold, log);
            self.extent.estimate(core, fold);
        }
        self.has_had_packs |= self.passes > 0 && !self.pass.as_ref().is_some_and(is_on_packs);
        if !fold.is_settled()
            && fold.authority.genesis().is_some()
            && (!gap || self.fruitless > 0)
            && reached
        {
            LogState::Settled.enter(fold);
            core.io.raise(Change::Progress(Part::Sync));
        }
        self.judge_orphans(core, fold);
        self.first_answers.drive(core);
        self.dig.drive(core, fold, keys, fold.is_settled() && self.first_answers.is_complete());
        let hiders = self.dig.may_hide_a_lock_out(core, fold);
        self.unjudged.extend(hiders.into_iter().map(|signer| (signer, Scope::Community)));
        if !self.first_answers.is_complete() || self.gives_way {
            self.whole_at = None;
        } else if self.held_up_by.is_empty() && (!gap || self.fruitless > 0) && core.is_fresh() {
            self.whole_at = Some(core.io.now);
        }
        if !fold.is_settled() {
            let is_read = (!gap || self.stalled)
                && fold.authority.genesis().is_some()
                && !core.net.answered_since(Duration::ZERO).is_empty()
                && core.net.is_decided(&mut core.io);
            let state = match (is_read, core.net.is_on_listed_relays()) {
                (false, _) => LogState::Unread,
                (true, false) => LogState::Read,
                (true, true) => LogState::Informed,
            };
            state.enter(fold);
        }
        if fold.is_informed() != was_informed {
            core.io.raise(Change::Progress(Part::Sync));
        }
        self.complain(core, fold, keys);
        self.follow_unresolved_heads(core, fold);
        self.resume.drive(core, fold, log, &mut self.dig);
    }

    fn judge_orphans(&mut self, core: &Core, fold: &Fold) {
        // A saved event is on a majority, so with this many answers one is from an honest relay that has it.
        let enough = Reach::new(0, core.net.count(), core.net.majority()).needed;
        self.unjudged.clear();
        self.withholding.clear();
        self.awaited.clear();
        for &orphans::Held { sponsor, scope, is_alone, latest } in self.holds.of(fold) {
            let deniers = self.waited_for.get(&sponsor).copied().unwrap_or_default();
            let denials = deniers.len();
            // That says nothing of a past that was shown to the signer alone. So we go on waiting if another could have
            // done that, and for whoever can end terms, since those have the most enemies.
            if denials < enough
                || !is_alone
                || rules::may(&fold.authority, sponsor, Permissions::DEMOTE)
            {
                self.unjudged.insert((sponsor, scope));
            }
            // Relays that were down have missed an honest signer's ban too, and the others may all be liars.
            let away = core.net.away_in(latest.at.saturating_sub(LOCKOUT_S)..=latest.at) & deniers;
            if denials < enough
                && !away.is_empty()
                && (deniers - away).len() <= core.net.most_liars()
            {
                self.awaited.insert(scope);
            } else if is_alone && denials >= core.net.majority() && fold.is_settled() {
                self.withholding.insert((sponsor, scope), latest);
            }
        }
    }

    /// In a ban wave each gap can open before the last has closed, so there may never be a moment without one.
    fn review_shortfall(&mut self, core: &Core, fold: &Fold) {
        if !fold.is_settled() || !self.first_answers.is_complete() || self.gives_way {
            return self.shortfall = None;
        }
        let (authority, oldest) = (&fold.authority, core.io.now.saturating_sub(FRESH));
        self.shortfall.take_if(|shortfall| shortfall.asked_at < oldest);
        let is_found = |all: &mut Shortfall| all.waiting.iter().all(|&id| authority.is_placed(id));
        if self.shortfall.take_if(is_found).is_some() {
            self.whole_at = Some(core.io.now);
        }
        if self.shortfall.is_none() && self.gap_since.is_some() {
            let by_staff =
                authority.waiting().filter(|event| rules::is_staff(authority, event.signer()));
            let times = core.net.read_times().filter(|&at| at >= oldest && core.has_read_since(at));
            self.shortfall = times.max().map(|asked_at| Shortfall {
                asked_at,
                waiting: by_staff.map(|event| event.id()).collect(),
            });
        }
    }

    /// Looks at what is waiting, and says whether any of it is worth searching for.
    fn survey(
        &mut self,
        core: &mut Core,
        fold: &Fold,
        log: &Log,
        ignored: &BTreeSet<MemberKey>,
    ) -> bool {
        self.held_up_by.clear();
        if self.gives_way || self.is_spoiled {
            return false;
        }
        let authority = &fold.authority;
        if authority.waiting().next().is_none() {
            self.waited_for.clear();
            self.rotations.clear();
            return authority.genesis().is_none() || (log.has_stash() && self.pass.is_some());
        }
        // A relay's newest events vouch for nothing while their past is missing.
        let old = self.whole_at.is_none_or(|time| core.io.due(time + GAP_HOLDS));
        let mut by_staff = BTreeSet::new();
        // Once we are caught up, anyone we do not know as staff is not staff.
        let matters = |signer| rules::is_staff(authority, signer) && !ignored.contains(&signer);
        for event in authority.waiting().filter(|event| matters(event.signer())) {
            by_staff.insert(event.signer());
            if is_rotation(event) && self.rotations.insert(event.id()) {
                self.adoption_due = core.io.now + ADOPTION;
            }
            let holds = old || is_rotation(event);
            if holds
                && !self.waited_for.contains_key(&event.signer())
                && !self.held_up_by.contains(&event.signer())
            {
                self.held_up_by.push(event.signer());
            }
        }
        self.waited_for.retain(|signer, _| by_staff.contains(signer));
        if self.fruitless > 0 && by_staff.len() > self.waited_for.len() {
            // Someone new is waiting, who should not suffer for the last one's gap.
            self.next_pass = self.next_pass.min(core.io.now + GAP_GRACE);
        }
        self.rotations.retain(|&id| authority.holds(id) && !authority.is_placed(id));
        if core.io.now < self.adoption_due {
            // Its signer has the past that we have long sought, and is about to publish it.
            self.next_pass = self.next_pass.min(core.io.now + SEARCH_FOR_ADOPTION);
        }
        // Before that, a signer whom we do not know may be new staff. But in a flood it is mostly junk that will never have a
        // past, and the grant of any real signer is found through the events of the staff whom we do know.
        let may_count = || authority.waiting().any(|event| !is_after_its_term(authority, event));
        let may_be_staff = || {
            (!log.is_flooded() && may_count()) || authority.genesis().is_none() || log.has_stash()
        };
        !by_staff.is_empty() || (!fold.is_settled() && may_be_staff())
    }

    fn follow_unresolved_heads(&mut self, core: &mut Core, fold: &Fold) {
        if self.unresolved_head_search.is_some_and(|search| core.net.finished(search).is_some()) {
            self.unresolved_head_search = None;
        }
        if self.unresolved_heads.is_empty()
            || self.unresolved_head_search.is_some()
            || !core.io.due(self.unresolved_heads_due)
        {
            return;
        }
        let mut unresolved_heads = std::mem::take(&mut self.unresolved_heads);
        unresolved_heads.retain(|&id| !fold.authority.holds(id));
        if !unresolved_heads.is_empty() && fold.is_settled() {
            self.unresolved_heads_due = core.io.now + UNRESOLVED_HEAD_WAIT;
            // Anyone can name an id and fill its address with junk, so only a few envelopes are taken.
            let count = 2 * unresolved_heads.len() as u32;
            // What a member has carried across a partition is in that member's own envelopes.
            if core.has_small_quorum()
                && !core.net.staff().is_empty()
                && rules::is_staff(&fold.authority, core.key())
            {
                let from_anyone = by_id(core, unresolved_heads.clone()).sample(count);
                core.net.search_unattended(from_anyone, &core.io);
            }
            let search = by_id(core, unresolved_heads).by(core.net.staff().to_vec()).sample(count);
            self.unresolved_head_search = Some(core.net.search(search, &core.io));
        }
    }
}

/// What the waiting events of staff lack, directly or through other waiting events. The seniors' come first, so that a junior
/// who has since been removed cannot crowd out the past of that removal.
fn lacked_by_staff(authority: &Authority, ignored: &BTreeSet<MemberKey>) -> Vec<EventId> {
    let waiting = authority.waiting().filter(|event| !ignored.contains(&event.signer()));
    let ranked = waiting.map(|event| (authority.rank(event.signer()), event.id()));
    let mut unvisited = Vec::from_iter(ranked.filter(|&(rank, _)| rank > Rank::MEMBER));
    unvisited.sort_unstable();
    let (mut seen, mut lacked) = (BTreeSet::new(), Vec::new());
    while let Some((rank, id)) = unvisited.pop() {
        if authority.is_placed(id) || !seen.insert(id) {
            continue;
        }
        match authority.event(id) {
            Some(event) => unvisited.extend(event.parents().iter().map(|&parent| (rank, parent))),
            None => lacked.push(id),
        }
    }
    lacked
}

/// Whether a waiting event acts under a grant that we know to give its signer no term. The ending of that term did not cite it,
/// so it can come to count only by an event of other staff, which is sought for its own sake.
fn is_after_its_term(authority: &Authority, event: &ControlEvent) -> bool {
    authority
        .grant_of(event)
        .is_some_and(|grant| authority.is_placed(grant) && !authority.is_in_force(grant))
}

fn is_rotation(event: &Arc<ControlEvent>) -> bool {
    matches!(event.action(), Action::Rotate { .. })
}

/// Whether a gap keeps us from a new key, or from being caught up. It then does not wait for an idle member's next batch.
fn is_pressing(fold: &Fold) -> bool {
    !fold.is_settled() || fold.authority.waiting().any(is_rotation)
}

/// How long a missing parent has to arrive by itself.
fn grace(core: &Core, fold: &Fold) -> Duration {
    let most = if is_pressing(fold) { READER_CONTROL.whole } else { Duration::MAX };
    GAP_GRACE + core.net.control_interval().min(most) + 2 * core.net.round_trip()
}
