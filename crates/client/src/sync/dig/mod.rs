//! Is a removal or a rotation hidden from us?
//!
//! After an absence a relay sends only the newest events of each rank, and their parents lead to the rest. But staff who sign at
//! the same moment, or in a partition, do not cite each other, so a ban can lie under later events that do not lead to it.
//! Removals and rotations have addresses of their own. After each start or reconnection we [list](list) them, over the
//! [spans](spans) of time in which one could be hidden. Messages wait until that is done, but for a [backlog].
//! Other actions can be hidden only in the log's [last moment](last_moment).
//!
//! Nothing is listed again after a reconnection on which the relays' feeds have made up for the whole absence.

mod backlog;
mod bursts;
mod last_moment;
mod list;
mod spans;

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use folkmoot_protocol::control::{Action, Permissions, Unverified};
use folkmoot_protocol::ids::{EventId, MemberKey, Scope};

use self::backlog::Backlog;
use self::bursts::RotationBursts;
use self::last_moment::LastMoment;
use self::list::{Excess, LeftOut, List};
use self::spans::{Marks, Span};
use crate::core::Core;
use crate::keys::Keys;
use crate::limits::*;
use crate::log::fold::Fold;
use crate::log::payload::DecodedPayload;
use crate::log::rules;
use crate::net::{Incoming, RelaySet, Topic};
use crate::record::Key;
use crate::wake::{Change, Part};

#[derive(Debug, Default)]
pub struct Dig {
    stage: Stage,
    /// The Unix second of the last mark of a pack that we have looked under. It is kept on disk.
    checked_until: u64,
    /// The mark that divides the two jobs.
    mark: u64,
    /// The time since then, which is listed on each connection if something may be buried there.
    recent: Job,
    /// The time before it, which is listed once. It can be long, so a new connection goes on from where the last one stopped.
    older: Job,
    /// That is left to the backlog, since messages have been going out on a checkpoint's word.
    pub puts_older_off: bool,
    crowding: Crowding,
    /// It outlasts connections, since junk that is on its way can cost us those.
    left_out: LeftOut,
    pub backlog: Backlog,
    bursts: RotationBursts,
    last_moment: LastMoment,
    /// The last dig went to its end. Since then, something can have been buried only on the `incomplete` relays.
    has_dug: bool,
    /// Those whose streams have left control events unread, and that have not answered a dig which began after that.
    incomplete: RelaySet,
    /// Those of them for which the present dig is late.
    incomplete_since: RelaySet,
}

/// Since we last connected.
#[derive(Debug, Default, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Stage {
    #[default]
    Offline,
    /// A short list may have gone out beside the first questions. It is usually all that is needed.
    Connected,
    /// A whole one may have, while the slower relays have yet to answer those.
    Settled,
    Listing,
    Done,
}

/// Lists that run side by side. They may reveal more staff, who are taken up in the next round.
#[derive(Debug, Default)]
struct Job {
    lists: Vec<List>,
    /// The spans that have been listed, each with the relays that left some page unanswered.
    listed: Vec<(Span, RelaySet)>,
    /// The staff who have been taken up, each with the Unix second from which.
    taken: BTreeMap<MemberKey, u64>,
    rounds: u32,
    /// Too few relays answered, or someone was appointed too late to be taken up.
    is_unsure: bool,
    /// The relays that left some page unanswered.
    unanswered: RelaySet,
}

/// Signs that something has been pushed out of the relays' newest envelopes.
#[derive(Debug, Default)]
struct Crowding {
    /// How many on the streams of control events were not the first envelope of their publisher's event.
    among_control: usize,
    /// The same has been seen among the newest rotations, where there is room for so few that one is too many.
    among_rotations: bool,
    /// The staff who published that.
    suspects: BTreeSet<MemberKey>,
    /// The other rotations from there. They are junk too, unless they turn out to count.
    unjudged: Vec<EventId>,
}

impl Dig {
    pub fn restore(&mut self, checked_until: u64) {
        self.checked_until = checked_until;
    }

    /// The Unix second before which a start need not look for the staff's newest events. A quiet owner's may be years old, and each
    /// relay would go through the whole log to find them. Staff do look, and a steward cites what it finds.
    pub fn known_until(&self, core: &Core, fold: &Fold) -> u64 {
        let authority = &fold.authority;
        if rules::is_staff(authority, core.key()) || core.has_small_quorum() {
            return 0;
        }
        let base = authority.base().and_then(|base| authority.event(base));
        let checked_until = base.map_or(self.checked_until, |base| base.at());
        checked_until.min(core.io.unix_s()).saturating_sub(LATE_CONTROL_S)
    }

    /// The relays whose streams have left control events unread that no dig has made up for.
    pub fn incomplete(&self) -> RelaySet {
        self.incomplete
    }

    /// The relays on which nothing can lie buried under what their streams have brought.
    pub fn unbroken_relays(&mut self, core: &Core, fold: &Fold) -> RelaySet {
        if self.stage != Stage::Done || !self.has_dug || self.is_searching() {
            return RelaySet::default();
        }
        self.crowding.judge(fold);
        let doubted = if self.crowding.among_rotations { RelaySet::ALL } else { self.incomplete };
        core.net.with_feeds() - doubted
    }

    /// This run goes on from positions that an earlier one took on such relays.
    pub fn resume(&mut self, core: &Core, fold: &Fold) {
        (self.has_dug, self.mark) = (true, self.marks(core, fold).last());
    }

    /// For a fold that has taken another's place. Nothing that was listed for that one counts.
    pub fn begin_again(&mut self, core: &mut Core) {
        std::mem::take(&mut self.recent).pause(core);
        std::mem::take(&mut self.older).pause(core);
        self.last_moment.cancel(core);
        (self.stage, self.has_dug, self.checked_until) = (Stage::Offline, false, 0);
    }

    /// The seconds of the spans before the last mark that have yet to be listed, all added up.
    pub fn unlisted_s(&self) -> u64 {
        let left = |list: &List| list.span.until.unwrap_or(0).saturating_sub(list.span.since);
        self.older.lists.iter().map(left).fold(0, u64::saturating_add)
    }

    pub fn is_searching(&self) -> bool {
        self.stage == Stage::Listing
            || self.bursts.is_searching()
            || self.last_moment.is_searching()
    }

    /// The staff under whose burst or junk the rotation may lie that follows a kick or a ban which we hold.
    pub fn may_hide_a_lock_out(&self, core: &Core, fold: &Fold) -> Vec<MemberKey> {
        let is_any_pending = || {
            let pending = fold.authority.pending_removals(Scope::Community);
            pending.iter().any(|removal| removal.event.action().is_removal())
        };
        let may_rotate = |&key: &MemberKey| rules::may(&fold.authority, key, Permissions::ROTATE);
        self.bursts.unread(core).filter(may_rotate).filter(|_| is_any_pending()).collect()
    }

    pub fn note(
        &mut self,
        core: &mut Core,
        fold: &Fold,
        incoming: &Incoming,
        payload: Option<&DecodedPayload>,
    ) {
        self.bursts.note(core, fold, incoming, payload);
        let event = match payload {
            Some(DecodedPayload::Event(event)) => Some(&**event),
            _ => None,
        };
        if incoming.topic.is_some() {
            return self.crowding.note(core, fold, incoming, event);
        }
        self.last_moment.note(core, fold, incoming, event);
        let lists = self.recent.lists.iter_mut().chain(&mut self.older.lists);
        for list in lists.chain(&mut self.backlog.list) {
            list.note(core, incoming, event);
        }
    }

    /// `has_answers` says that the relays in reach have been read since we last connected.
    pub fn drive(&mut self, core: &mut Core, fold: &Fold, keys: &Keys, has_answers: bool) {
        let incomplete = core.net.take_control_incomplete();
        self.incomplete = self.incomplete | incomplete;
        self.incomplete_since = self.incomplete_since | incomplete;
        if !has_answers {
            self.ask_early(core, fold, keys);
        } else if self.stage != Stage::Done {
            self.list(core, fold, keys);
        }
        match self.stage {
            Stage::Done => self.backlog.drive(core, fold, keys),
            _ => self.backlog.pause(core),
        }
        self.bursts.drive(core, fold, has_answers);
        self.last_moment.drive(core);
    }

    /// For the first stewards. Once on a connection, it takes up what the marks would have everyone pass over.
    pub fn audit(&mut self, core: &mut Core, fold: &Fold) {
        if self.stage == Stage::Done {
            let staff = || rules::rank_tiers(&fold.authority).concat();
            self.backlog.audit(core, |from| Span::recent(staff(), from), self.mark);
        }
    }

    fn marks(&self, core: &Core, fold: &Fold) -> Marks {
        Marks::of(&fold.authority, core.io.unix_s(), self.checked_until)
    }

    /// Whether every relay that has been read has shown all the control events since the last dig.
    fn is_unbroken(&self, core: &Core) -> bool {
        self.has_dug
            && !self.crowding.among_rotations
            && (self.incomplete & core.net.answered_since(Duration::ZERO)).is_empty()
            && !list::has_stock_relays(core)
    }

    fn ask_early(&mut self, core: &mut Core, fold: &Fold, keys: &Keys) {
        let stage = match fold.is_settled() {
            _ if core.net.open().is_empty() || core.net.is_line_kept() => Stage::Offline,
            true => Stage::Settled,
            false => Stage::Connected,
        };
        if stage == Stage::Offline || self.stage >= Stage::Listing {
            std::mem::take(&mut self.recent).pause(core);
            self.older.pause(core);
            self.last_moment.cancel(core);
            self.stage = Stage::Offline;
        }
        if stage > self.stage && !self.is_unbroken(core) {
            self.stage = stage;
            let marks = self.marks(core, fold);
            let span = self.recent_span(fold, &marks, marks.last());
            let earlier = self.take_early_list(core, span.as_ref());
            let early = earlier.or_else(|| List::early(core, fold, keys, span?, &self.left_out));
            self.recent.lists.extend(early);
            if stage == Stage::Settled && !self.puts_older_off {
                self.move_mark(core, &marks);
                self.take_up_older(fold, &marks);
                for list in &mut self.older.lists {
                    list.ask_early(core, fold, keys, &self.left_out);
                }
            }
        }
        self.recent.lists.retain_mut(|list| list.watch_early(core, fold, &mut self.left_out));
        for list in &mut self.older.lists {
            list.watch_early(core, fold, &mut self.left_out);
        }
    }

    /// What was listed before another mark no longer fits beside the time since.
    fn move_mark(&mut self, core: &mut Core, marks: &Marks) {
        if std::mem::replace(&mut self.mark, marks.last()) != marks.last() {
            std::mem::take(&mut self.older).pause(core);
        }
    }

    /// The list that went out early, if it has asked for all of `span`.
    fn take_early_list(&mut self, core: &mut Core, span: Option<&Span>) -> Option<List> {
        let mut list = self.recent.lists.pop()?;
        if span.is_some_and(|span| list.narrow_to(core, span)) {
            return Some(list);
        }
        list.pause(core);
        None
    }

    fn list(&mut self, core: &mut Core, fold: &Fold, keys: &Keys) {
        if self.stage != Stage::Listing {
            self.crowding.judge(fold);
            if self.is_unbroken(core) {
                std::mem::take(&mut self.recent).pause(core);
                self.older.pause(core);
                return self.stage = Stage::Done;
            }
            (self.stage, self.has_dug) = (Stage::Listing, false);
            self.incomplete_since = RelaySet::default();
            self.last_moment.begin(core, fold);
            if !self.begin(core, fold) {
                return self.finish(core, fold);
            }
        }
        // Both are driven, whatever the first says.
        while !(self.recent.drive(core, fold, keys, &mut self.left_out)
            | self.older.drive(core, fold, keys, &mut self.left_out))
        {
            if !self.take_up(fold, &self.marks(core, fold)) {
                core.io.raise(Change::Progress(Part::Sync));
                return self.finish(core, fold);
            }
        }
    }

    /// Returns whether there is anything to list.
    fn begin(&mut self, core: &mut Core, fold: &Fold) -> bool {
        let marks = self.marks(core, fold);
        self.move_mark(core, &marks);
        self.older.lists.iter_mut().for_each(|list| list.drop_short_of_relays(core));
        let early = self.take_early_list(core, self.recent_span(fold, &marks, self.mark).as_ref());
        let has_lists = self.take_up(fold, &marks);
        if std::mem::take(&mut self.puts_older_off) {
            for list in std::mem::take(&mut self.older.lists) {
                self.backlog.owe(core, list.whole, core.net.all());
            }
        }
        if let Some(early) = early {
            self.recent.lists = vec![early];
        }
        has_lists
    }

    /// Starts a round with what the earlier ones have left. Returns whether there is anything to list.
    fn take_up(&mut self, fold: &Fold, marks: &Marks) -> bool {
        // A newer mark would open a gap between the two jobs. An older one means that what we have found has voided the last.
        self.mark = self.mark.min(marks.last());
        self.recent.take_up(self.recent_span(fold, marks, self.mark));
        self.take_up_older(fold, marks);
        !self.recent.lists.is_empty() || !self.older.lists.is_empty()
    }

    fn take_up_older(&mut self, fold: &Fold, marks: &Marks) {
        let doubted =
            Vec::from_iter(marks.doubted(self.checked_until, self.mark).map(|each| each.0));
        let dates = self.checked_until.saturating_sub(RACE_S)..=u64::MAX;
        let held = fold.authority.events_by_within(&doubted, dates).filter(|it| list::belongs(it));
        let held = Vec::from_iter(held.map(|event| (event.signer(), event.at())));
        self.older.take_up(marks.older(self.checked_until, self.mark, || held.iter().copied()));
    }

    /// The time since `mark`, unless the relays' newest events have shown all of it.
    fn recent_span(&self, fold: &Fold, marks: &Marks, mark: u64) -> Option<Span> {
        let span = marks.recent(mark);
        let mut by_rank = BTreeMap::<_, usize>::new();
        for event in fold.authority.events_since(span.since) {
            *by_rank.entry(fold.authority.rank(event.signer())).or_default() += 1;
        }
        self.crowding.may_bury(span, by_rank.into_values().max().unwrap_or(0))
    }

    fn finish(&mut self, core: &mut Core, fold: &Fold) {
        let mut older = std::mem::take(&mut self.older);
        for (span, unanswered) in self.recent.listed.drain(..).chain(older.listed.drain(..)) {
            let mut busy = span.clone();
            busy.staff.retain(|key| self.left_out.get(key) == Some(&Excess::Events));
            let mut rest = span;
            rest.staff.retain(|key| !self.left_out.contains_key(key));
            self.backlog.owe(core, busy, core.net.all());
            self.backlog.owe(core, rest, core.net.all() & unanswered);
        }
        if older.rounds > 0 && !older.is_unsure && self.mark > self.checked_until {
            self.checked_until = self.mark;
            if !fold.authority.is_provisional() {
                core.io.put(Key::PacksChecked, &self.checked_until);
            }
        }
        self.has_dug = !older.is_unsure && !self.recent.is_unsure;
        let unanswered = older.unanswered | self.recent.unanswered;
        self.incomplete = self.incomplete_since | (self.incomplete & unanswered);
        if self.recent.rounds > 0 {
            self.crowding.among_control = 0;
        }
        self.stage = Stage::Done;
        self.left_out.clear();
    }
}

impl Job {
    fn take_up(&mut self, spans: impl IntoIterator<Item = Span>) {
        let mut spans = Vec::from_iter(spans);
        spans.retain_mut(|Span { staff, since, .. }| {
            staff.retain(|key| self.taken.get(key).is_none_or(|taken| taken > since));
            !staff.is_empty()
        });
        if spans.is_empty() {
            return;
        } else if self.rounds == DIG_ROUNDS {
            return self.is_unsure = true;
        }
        self.rounds += 1;
        for span in spans {
            self.taken.extend(span.staff.iter().map(|&key| (key, span.since)));
            self.lists.push(List::new(span));
        }
    }

    /// Returns whether there is more to wait for.
    fn drive(&mut self, core: &mut Core, fold: &Fold, keys: &Keys, left_out: &mut LeftOut) -> bool {
        for ended in self.lists.extract_if(.., |list| !list.drive(core, fold, keys, left_out)) {
            self.is_unsure |= ended.is_unsure;
            self.unanswered = self.unanswered | ended.unanswered;
            self.listed.push((ended.whole, ended.unanswered));
        }
        !self.lists.is_empty()
    }

    fn pause(&mut self, core: &mut Core) {
        self.lists.iter_mut().for_each(|list| list.pause(core));
    }
}

impl Crowding {
    fn note(&mut self, core: &Core, fold: &Fold, incoming: &Incoming, event: Option<&Unverified>) {
        let envelope = &incoming.event;
        // Relays go by the envelope's date, and our count of recent events goes by the event's.
        let original = event.filter(|event| {
            event.signer() == envelope.pubkey && event.at().abs_diff(envelope.created_at) <= RACE_S
        });
        if let Some(Topic::Control(_)) = incoming.topic {
            self.among_control += usize::from(original.is_none());
        }
        if envelope.addresses.contains(&core.net.rotations_address()) {
            match original.filter(|_| self.unjudged.len() < CROWDING_NOTED) {
                Some(rotation) if fold.authority.seems_covered(rotation) => {}
                Some(rotation) => self.unjudged.push(rotation.id()),
                None => self.among_rotations = true,
            }
            if original.is_none()
                && rules::is_staff(&fold.authority, envelope.pubkey)
                && !self.suspects.contains(&envelope.pubkey)
                && envelope.authenticate().is_ok()
            {
                self.suspects.insert(envelope.pubkey);
            }
        }
    }

    fn judge(&mut self, fold: &Fold) {
        let authority = &fold.authority;
        let counts = |id| {
            let action = authority.event(id).map(|event| event.action());
            authority.event_rank(id).is_some() && matches!(action, Some(Action::Rotate { .. }))
        };
        self.among_rotations |= !self.unjudged.drain(..).all(counts);
    }

    /// The part of `span` that may lie under the newest envelopes, given the most events that one rank has signed in it.
    fn may_bury(&self, mut span: Span, events: usize) -> Option<Span> {
        if events + self.among_control >= NEWEST_CONTROL as usize {
            return Some(span);
        }
        // To list the suspects too would bring all their junk again, from every stock relay.
        span.staff.retain(|key| !self.suspects.contains(key));
        self.among_rotations.then_some(span)
    }
}

#[cfg(test)]
mod tests {
    use folkmoot_protocol::ids::PublicKey;

    use super::*;

    fn span(staff: impl IntoIterator<Item = u8>, since: u64) -> Option<Span> {
        let staff = staff.into_iter().map(|key| PublicKey([key; 32])).collect();
        Some(Span { staff, since, until: None })
    }

    /// What a round takes up of `span`.
    fn round(job: &mut Job, span: Option<Span>) -> Option<Span> {
        job.take_up(span);
        job.lists.pop().map(|list| list.span)
    }

    #[test]
    fn a_later_round_takes_up_only_new_staff_or_an_earlier_time() {
        let mut job = Job::default();
        assert_eq!(round(&mut job, span([1, 2], 500)), span([1, 2], 500));
        assert_eq!(round(&mut job, span([1, 2], 500)), None);
        assert_eq!(round(&mut job, span([1, 2, 3], 500)), span([3], 500));
        assert_eq!(round(&mut job, span([1, 3], 100)), span([1, 3], 100));
        assert!(!job.is_unsure);
    }

    #[test]
    fn an_admin_who_keeps_appointing_cannot_hold_a_start_for_ever() {
        let mut job = Job::default();
        let rounds = (0..=u8::MAX).map_while(|key| round(&mut job, span(0..=key, 0))).count();
        assert_eq!(rounds, DIG_ROUNDS as usize);
        assert!(job.is_unsure, "the next start must look again");
    }

    #[test]
    fn junk_counts_toward_a_full_page() {
        let page = NEWEST_CONTROL as usize;
        let all = span([1, 2], 0);
        let buried = |among_control, events| {
            Crowding { among_control, ..Crowding::default() }.may_bury(all.clone()?, events)
        };
        assert_eq!(buried(0, page - 1), None);
        assert_eq!(buried(0, page), all);
        assert_eq!(buried(1, page - 1), all);
    }

    #[test]
    fn junk_among_the_rotations_has_its_publisher_listed_only_under_a_full_page() {
        let suspects = [PublicKey([2; 32])].into();
        let crowding = Crowding { among_rotations: true, suspects, ..Crowding::default() };
        let buried = |events| crowding.may_bury(span([1, 2], 0)?, events);
        assert_eq!(buried(0), span([1], 0));
        assert_eq!(buried(NEWEST_CONTROL as usize), span([1, 2], 0));
    }
}
