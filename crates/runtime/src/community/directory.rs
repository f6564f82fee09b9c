//! Keeping the [directory](crate::store::directory) up to date, whenever it is asked something.

use std::collections::BTreeSet;

use folkmoot_client::{Admitted, View};
use folkmoot_protocol::control::ControlEvent;
use folkmoot_protocol::ids::{EventId, MemberKey};
use folkmoot_session::name_tags::Tag;
use tokio::sync::{Mutex, Notify};

use super::Community;
use crate::host::{Instant, sleep};
use crate::limits::{
    DIRECTORY_FAR_BEHIND, DIRECTORY_GIVES_WAY, DIRECTORY_LAG, DIRECTORY_REST, DIRECTORY_ROWS,
    DIRECTORY_STEP, DIRECTORY_TENDED_FROM, LONGEST_DIRECTORY_REST,
};
use crate::store::directory::{Coverage, Entry, ShortId, short};
use crate::store::{Job, until_caught_up};
use crate::{Result, blocking};

#[derive(Default)]
pub(super) struct Turns {
    /// Held while the directory is added to. It has the last mark that was sent there.
    mark: Mutex<Option<EventId>>,
    /// Somebody is waiting for it.
    asked: Notify,
}

/// When the present step began, if there is a rest after each.
struct Pace(Option<Instant>);

impl Pace {
    async fn rest(&mut self) {
        if let Some(began) = &mut self.0 {
            sleep(LONGEST_DIRECTORY_REST.min(began.elapsed() * DIRECTORY_REST)).await;
            *began = Instant::now();
        }
    }
}

/// What is to be added.
#[derive(Default)]
struct Additions {
    admitted: Vec<(ShortId, Admitted)>,
    bearers: Vec<(Tag, MemberKey)>,
    mark: Option<EventId>,
    unopened: Vec<EventId>,
}

impl Additions {
    fn add(&mut self, view: &View, event: &ControlEvent) {
        for admitted in view.admitted_by(event) {
            let Some(name) = &admitted.name else { return self.unopened.push(event.id()) };
            self.bearers.extend(Tag::of(name).map(|tag| (tag, admitted.key)));
            self.admitted.push((short(event.id()), admitted));
        }
    }

    /// In the order of the tables, so that each page of those is written once.
    fn into_entries(mut self) -> Vec<Entry> {
        self.admitted.sort_unstable_by_key(|(_, admitted)| admitted.key);
        self.bearers.sort_unstable();
        let mut entries = Vec::new();
        let mut admitted = self.admitted.into_iter();
        while admitted.len() > 0 {
            entries.push(Entry::Admitted(admitted.by_ref().take(DIRECTORY_ROWS).collect()));
        }
        entries.extend(self.bearers.chunks(DIRECTORY_ROWS).map(|rows| Entry::Bearers(rows.into())));
        entries.push(Entry::Mark { mark: self.mark, unopened: self.unopened });
        entries
    }
}

/// How many of these it takes to admit over `most` accounts, if they do.
fn reaching<'a>(most: usize, mut events: impl Iterator<Item = &'a ControlEvent>) -> Option<usize> {
    let mut accounts = 0;
    events.position(|event| {
        accounts += event.action().admitted().map_or(0, |(_, keys)| keys.count());
        accounts > most
    })
}

/// Whether over `most` accounts could be added. A fold from a checkpoint has no names, and is not the one that will stay.
fn lacks(view: &View, coverage: &Coverage, most: usize) -> bool {
    let log = view.authority();
    let can_open =
        |event: &&ControlEvent| view.admitted_by(event).iter().all(|it| it.name.is_some());
    let unopened = coverage.unopened.iter().filter_map(|&id| Some(&**log.event(id)?));
    let beyond = log.admissions_beyond(coverage.mark, 0).map(AsRef::as_ref);
    view.keyring().text_keys_known() > 0
        && !log.is_provisional()
        && reaching(most, beyond.chain(unopened.filter(can_open))).is_some()
}

pub(super) fn wants_tending(view: &View, coverage: &Coverage) -> bool {
    lacks(view, coverage, DIRECTORY_TENDED_FROM)
}

impl Community {
    /// Whether a question about names would now take as long as [`Self::update_directory`].
    pub async fn is_directory_far_behind(&self) -> Result<bool> {
        self.directory_lacks(DIRECTORY_FAR_BEHIND).await
    }

    async fn directory_lacks(&self, most: usize) -> Result<bool> {
        let view = self.stored_view();
        self.read(move |reader| Ok(lacks(&view, &reader.archive.coverage(&view)?, most))).await
    }

    /// It works in short steps, since a browser has only one thread.
    pub async fn update_directory(&self) -> Result<()> {
        self.0.directory_turns.asked.notify_waiters();
        self.file_names(&mut Pace(None)).await
    }

    /// The same, for a caller who can wait. It lets the client catch up first and then rests between steps, until somebody asks.
    pub async fn update_directory_slowly(&self) -> Result<()> {
        let slowly = async {
            until_caught_up(&self.0.handle, DIRECTORY_GIVES_WAY).await;
            self.file_names(&mut Pace(Some(Instant::now()))).await
        };
        tokio::select! {
            biased;
            () = self.0.directory_turns.asked.notified() => {}
            filed = slowly => return filed,
        }
        self.update_directory().await
    }

    async fn file_names(&self, pace: &mut Pace) -> Result<()> {
        let mut sent = self.0.directory_turns.mark.lock().await;
        for entry in self.directory_entries(&mut sent, pace).await? {
            pace.rest().await;
            self.0.dispatch.store.message_writer.store(Job::Directory(entry)).await?;
        }
        Ok(())
    }

    /// Call it before a question. It waits for the disk only if the answer would take as long without.
    pub(super) async fn tend_directory(&self) -> Result<()> {
        if !self.directory_lacks(DIRECTORY_TENDED_FROM).await? {
            return Ok(());
        } else if self.is_directory_far_behind().await? {
            if let Err(error) = self.update_directory().await {
                tracing::debug!("names are read from the log: {error}");
            }
        } else if let Ok(mut sent) = self.0.directory_turns.mark.try_lock() {
            let earlier = *sent;
            let entries = self.directory_entries(&mut sent, &mut Pace(None)).await?;
            // A failing disk has yet to take the same.
            for entry in entries.into_iter().filter(|_| *sent != earlier) {
                self.0.dispatch.store.message_writer.send(Job::Directory(entry));
            }
        }
        Ok(())
    }

    async fn directory_entries(
        &self,
        sent: &mut Option<EventId>,
        pace: &mut Pace,
    ) -> Result<Vec<Entry>> {
        let view = self.stored_view();
        let asked = view.clone();
        let coverage = self.read(move |reader| reader.archive.coverage(&asked)).await?;
        if !lacks(&view, &coverage, DIRECTORY_LAG) {
            return Ok(Vec::new());
        }
        let (Coverage { is_valid, mark, unopened }, log) = (coverage, view.authority());
        // The newest are left out, so that a view from a moment ago has the mark too.
        let beyond = log.admissions_beyond(mark, 0);
        let count = beyond.len();
        let count =
            count - reaching(DIRECTORY_LAG, beyond.rev().map(AsRef::as_ref)).unwrap_or(count);
        let mut additions = Additions { mark, ..Additions::default() };
        for some in unopened.chunks(DIRECTORY_STEP).map(<[_]>::to_vec) {
            let view = view.clone();
            let step = move || {
                let events = some.into_iter().filter_map(|id| view.authority().event(id));
                events.for_each(|event| additions.add(&view, event));
                Ok(additions)
            };
            additions = blocking(step).await?;
            pace.rest().await;
        }
        for first in (0..count).step_by(DIRECTORY_STEP) {
            let view = view.clone();
            let step = move || {
                let log = view.authority();
                for event in
                    log.admissions_beyond(mark, first).take(DIRECTORY_STEP.min(count - first))
                {
                    additions.add(&view, event);
                    // A void event may not be stored.
                    additions.mark =
                        log.event_rank(event.id()).map(|_| event.id()).or(additions.mark);
                }
                Ok(additions)
            };
            additions = blocking(step).await?;
            pace.rest().await;
        }
        *sent = additions.mark;
        let entries = blocking(move || Ok(additions.into_entries())).await?;
        Ok((!is_valid).then_some(Entry::Begin).into_iter().chain(entries).collect())
    }

    /// At least all accounts that go by a name with one of these tags, in the log or on their latest stored message.
    pub(super) async fn bearers(
        &self,
        view: &View,
        tags: BTreeSet<Tag>,
    ) -> Result<BTreeSet<MemberKey>> {
        if tags.is_empty() {
            return Ok(BTreeSet::new());
        }
        self.tend_directory().await?;
        let view = view.clone();
        self.read(move |reader| reader.archive.bearers(&view, &tags)).await
    }
}
