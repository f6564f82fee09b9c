//! Reports, appeals, and the staff's decisions and notes. `docs/reference/reports.md` specifies them.
//!
//! Nothing here sends, stores or sets a timer until the member files something or asks to read.

mod casebook;
mod drafts;
mod evidence;
mod places;
mod reading;
mod sending;

use std::collections::BTreeMap;
use std::time::Duration;

use folkmoot_protocol::codec::Codec;
use folkmoot_protocol::codec_struct;
use folkmoot_protocol::control::Action;
use folkmoot_protocol::ids::{EventId, Scope};
use folkmoot_protocol::keys::REFERENCE_BYTES;
use folkmoot_protocol::report::Entry;

pub use self::casebook::{Case, Casebook, Filed, OwnAppeal};
pub use self::places::knock;
use self::reading::Reading;
pub use self::sending::{Ended, Sending};
use crate::core::Core;
use crate::keys::Keys;
use crate::keys::epochs::Epochs;
use crate::limits::*;
use crate::log::fold::Fold;
use crate::log::format;
use crate::net::Incoming;
use crate::record::Key;
use crate::sync::Readiness;
use crate::wake::{Change, Part};
use crate::{Cause, Event, Folder, Gap, Outcome, Refusal, Task};

/// The Unix seconds for which a device has all of [`Folder::Cases`].
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Mark {
    from: u64,
    until: u64,
}

codec_struct!(Mark { from, until });

/// How far this run has read the cases.
#[derive(Debug)]
struct Progress {
    mark: Mark,
    /// Asking again does not close them, until the [`basis`] changes.
    gaps: Vec<Gap>,
    basis: (usize, u64),
}

/// How many request keys we have, and when the owner last accepted a loss.
fn basis(fold: &Fold, keys: &Keys) -> (usize, u64) {
    let accepted = format::acceptances(&fold.authority).map(|(it, _)| it.given_at);
    (keys.keyring.request_keys().len(), accepted.max().unwrap_or(0))
}

#[derive(Debug, Default, Clone, Copy, PartialEq, Eq)]
enum Disk {
    #[default]
    Unread,
    Asked,
    Read,
}

/// A folder that is to be read.
#[derive(Debug, Default)]
struct Wanted {
    tasks: Vec<Task>,
    since: Option<u64>,
}

/// Keeping the cases up to date, once they have been asked for.
#[derive(Debug, Default)]
struct Watch {
    /// When the last reading began, and before when the next may not.
    read_at: Duration,
    rests_until: Duration,
    is_due: bool,
    failures: u32,
}

#[derive(Debug, Default)]
pub struct Reports {
    pub book: Casebook,
    pub sending: Sending,
    /// As the disk has it. It stays before any gap that asking again will not close, so that each run judges that afresh.
    pub stored_mark: Option<Mark>,
    progress: Option<Progress>,
    disk: Disk,
    wanted: BTreeMap<Folder, Wanted>,
    readings: BTreeMap<Folder, (Reading, Vec<Task>)>,
    watch: Option<Watch>,
    /// The last second in which someone knocked, and how often.
    knocks: (u64, u32),
    /// Unset until closed cases have been dropped. Someone who asks for older ones puts that off.
    tidied_at: Option<Duration>,
}

fn window_start(core: &Core) -> u64 {
    core.io.unix_s().saturating_sub(REPORTS_WINDOW_S)
}

impl Reports {
    pub fn ask(
        &mut self,
        core: &mut Core,
        fold: &Fold,
        task: Task,
        (folder, since): (Folder, Option<u64>),
    ) -> Result<(), Refusal> {
        if fold.is_settled() && !folder.is_for(&fold.authority, core.key()) {
            return Err(Refusal::NotPermitted);
        }
        let wanted = self.wanted.entry(folder).or_default();
        wanted.tasks.push(task);
        wanted.since = wanted.since.into_iter().chain(since).min();
        if folder == Folder::Cases {
            self.watch.get_or_insert_default();
            self.tidied_at = since.map(|_| core.io.now).or(self.tidied_at);
        }
        Ok(())
    }

    /// Someone says that there is news among the cases. Returns false if that is said so often that it is junk.
    pub fn hear_knock(&mut self, core: &mut Core) -> bool {
        if let Some(watch) = self.watch.as_mut().filter(|watch| !watch.is_due) {
            watch.is_due = true;
            core.io.raise(Change::Progress(Part::Reports));
        }
        let (second, count) = &mut self.knocks;
        *count = if std::mem::replace(second, core.io.now.as_secs()) == *second {
            *count + 1
        } else {
            1
        };
        *count <= KNOCKS_PER_SECOND
    }

    /// Answers [`Event::WantsKept`].
    pub fn load(&mut self, core: &mut Core, records: &[(Vec<u8>, Vec<u8>)]) {
        if self.disk == Disk::Asked {
            for (key, value) in records {
                if let (Ok(Key::Filed(_)), Ok(filed)) =
                    (Key::from_bytes(key), Filed::from_bytes(value))
                {
                    self.book.restore(filed);
                }
            }
            self.book.since = self.stored_mark.map(|mark| mark.from);
            self.disk = Disk::Read;
            core.io.raise(Change::Progress(Part::Reports));
        }
    }

    pub fn receive(&mut self, core: &mut Core, fold: &Fold, keys: &Keys, incoming: &Incoming) {
        for (reading, _) in self.readings.values_mut() {
            reading.receive(core, fold, keys, &mut self.book, incoming);
        }
    }

    /// The member's own entry has been saved.
    pub fn keep_own(&mut self, core: &mut Core, entry: Entry) {
        let date = core.io.unix_s();
        self.book.add(core, Filed::new(entry, date));
    }

    pub fn drive(
        &mut self,
        (core, fold, keys): (&mut Core, &Fold, &Keys),
        epochs: &Epochs,
        readiness: &Readiness,
    ) {
        self.end_readings(core, fold, keys);
        self.watch(core, fold, keys);
        if !self.wanted.is_empty() {
            self.begin_readings((core, fold, keys), epochs, readiness);
        }
        if self.readings.is_empty() && std::mem::take(&mut self.book.has_changed) {
            core.io.emit(Event::Reports);
        }
    }

    fn watch(&mut self, core: &mut Core, fold: &Fold, keys: &Keys) {
        if fold.is_settled() && !Folder::Cases.is_for(&fold.authority, core.key()) {
            self.watch = None;
        }
        let Some(watch) = &mut self.watch else { return };
        let is_outdated = |it: &mut Progress| !it.gaps.is_empty() && it.basis != basis(fold, keys);
        watch.is_due |= self.progress.take_if(is_outdated).is_some()
            || core.net.interrupted(&core.io) > Some(watch.read_at);
        if watch.is_due
            && !self.readings.contains_key(&Folder::Cases)
            && core.net.open().len() >= core.net.quorum()
            && core.io.due(watch.rests_until)
        {
            self.wanted.entry(Folder::Cases).or_default();
        }
    }

    fn begin_readings(
        &mut self,
        (core, fold, keys): (&mut Core, &Fold, &Keys),
        epochs: &Epochs,
        readiness: &Readiness,
    ) {
        if self.disk == Disk::Unread {
            self.disk = Disk::Asked;
            core.io.emit(Event::WantsKept);
        }
        let is_offline = core.net.in_reach().len() < core.net.quorum();
        if !is_offline && !readiness.may_sign() {
            return core.net.attend(&core.io);
        } else if self.disk != Disk::Read {
            return;
        }
        let awaits_reason = !is_offline
            && self.wanted.contains_key(&Folder::OwnAppeal)
            && epoch_of_reason(core, fold, keys).is_some_and(|it| epochs.try_for(core, keys, it));
        let idle = self.wanted.extract_if(.., |folder, _| {
            !(self.readings.contains_key(folder) || awaits_reason && *folder == Folder::OwnAppeal)
        });
        for (folder, Wanted { tasks, since }) in Vec::from_iter(idle) {
            if !folder.is_for(&fold.authority, core.key()) {
                finish(core, tasks, Err(Refusal::NotPermitted));
            } else if is_offline {
                let relays = core.net.urls_of(core.net.all() - core.net.in_reach());
                let cause = Cause::Unread { relays, could_save: true };
                self.book.set_gaps(folder, vec![Gap { from: 0, until: u64::MAX, cause }]);
                self.watch.iter_mut().for_each(|watch| watch.is_due = true);
                finish(core, tasks, Ok(Outcome::Saved(Vec::new())));
            } else {
                let since = match folder {
                    Folder::Cases => self.begin_cases(core, since),
                    _ => 0,
                };
                let reading = Reading::begin(core, fold, keys, folder, since);
                self.readings.insert(folder, (reading, tasks));
            }
        }
    }

    /// Gives the Unix second from which to read.
    fn begin_cases(&mut self, core: &Core, asked: Option<u64>) -> u64 {
        if let Some(watch) = &mut self.watch {
            (watch.read_at, watch.is_due) = (core.io.now, false);
        }
        let first = asked.unwrap_or(u64::MAX).min(window_start(core));
        let clocks = if core.net.tells_time() { MARK_SLACK_S } else { UNCORRECTED_SLACK_S };
        let slack = FILING_LIFETIME.as_secs().saturating_add(clocks);
        let mark = self.mark().filter(|mark| asked.is_none_or(|asked| mark.from <= asked));
        mark.map_or(first, |mark| mark.until.min(core.io.unix_s()).saturating_sub(slack))
    }

    fn mark(&self) -> Option<Mark> {
        self.progress.as_ref().map(|progress| progress.mark).or(self.stored_mark)
    }

    fn end_readings(&mut self, core: &mut Core, fold: &Fold, keys: &Keys) {
        for (folder, (mut reading, tasks)) in std::mem::take(&mut self.readings) {
            let Some(mut gaps) = reading.poll(core, fold, keys, &mut self.book) else {
                self.readings.insert(folder, (reading, tasks));
                continue;
            };
            if folder == Folder::Cases {
                gaps = self.end_cases((core, fold, keys), &reading, gaps);
            }
            self.book.set_gaps(folder, gaps);
            finish(core, tasks, Ok(Outcome::Saved(Vec::new())));
        }
    }

    /// Moves the mark if it may, and gives all that is lacking now.
    fn end_cases(
        &mut self,
        (core, fold, keys): (&mut Core, &Fold, &Keys),
        reading: &Reading,
        mut gaps: Vec<Gap>,
    ) -> Vec<Gap> {
        let (since, until) = reading.seconds.clone().into_inner();
        let has_failed = gaps.iter().any(|gap| matches!(gap.cause, Cause::Unread { .. }));
        if let Some(watch) = &mut self.watch {
            watch.failures = if has_failed { watch.failures + 1 } else { 0 };
            let rest = (REPORTS_REST_RATIO * (core.io.now - watch.read_at)).max(REPORTS_REST);
            let again = has_failed.then(|| core.io.backoff(SEARCH_AGAIN, watch.failures));
            watch.rests_until = core.io.now + rest.max(again.unwrap_or_default());
            watch.is_due |= has_failed;
        }
        let earlier = self.progress.iter().flat_map(|progress| &progress.gaps);
        gaps.extend(earlier.filter(|gap| gap.from < since).cloned());
        gaps.retain(|gap| gap.until >= since.min(window_start(core)));
        gaps.sort();
        gaps.dedup_by(|later, first| later.cause == first.cause);
        if has_failed {
            return gaps;
        }
        let mut from = self.mark().map_or(since, |mark| mark.from.min(since));
        if self.tidied_at.is_none_or(|at| core.io.now >= at + REPORTS_TIDIED_EVERY) {
            (self.tidied_at, from) = (Some(core.io.now), from.max(window_start(core)));
            self.book.drop_closed(core, &fold.authority, from);
        }
        let mark = Mark { from, until };
        let sure_until = gaps.iter().filter(|gap| gap.is_firm()).map(|gap| gap.from).min();
        let stored = Mark { until: sure_until.unwrap_or(until).max(from), ..mark };
        core.io.put(Key::ReportsRead, self.stored_mark.insert(stored));
        self.progress = Some(Progress { mark, gaps: gaps.clone(), basis: basis(fold, keys) });
        self.book.since = Some(from);
        gaps
    }
}

/// The epoch under which the reason of the member's ban is sealed, if she has not opened it. The banned open none unasked.
fn epoch_of_reason(core: &Core, fold: &Fold, keys: &Keys) -> Option<EventId> {
    let ban = casebook::first_ban(&fold.authority, core.key())?;
    let Action::Ban { reason: Some(sealed), .. } = ban.action() else { return None };
    let start = sealed.get(..REFERENCE_BYTES)?;
    let epoch = fold.authority.rotation_starting_with(Scope::Community, start)?;
    keys.keyring.text_key(epoch).is_none().then_some(epoch)
}

fn finish(core: &mut Core, tasks: Vec<Task>, result: Result<Outcome, Refusal>) {
    for task in tasks {
        core.io.emit(Event::Finished { task, result: result.clone() });
    }
}
