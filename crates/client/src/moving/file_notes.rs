//! Reading the notes of the files whose posts we cannot open, and noting the member's own deletions and older files. The outbox notes her posts.

use std::collections::{BTreeSet, VecDeque};
use std::time::Duration;

use folkmoot_feeds::{Priority, WriteKey};
use folkmoot_protocol::file::FileNote;
use folkmoot_protocol::ids::Scope;
use folkmoot_protocol::wire::{NostrId, Received};

use super::copyable;
use crate::core::Core;
use crate::keys::tally_keys::TallyKeys;
use crate::keys::{Keys, file_notes};
use crate::limits::{CHAT_LIFETIME, FILE_NOTES_BYTES};
use crate::log::custody;
use crate::log::fold::Fold;
use crate::net::{Patience, Purpose, Search, SearchId};
use crate::wake::{Change, Part};
use crate::{Event, NotedFiles, Outcome, Task};

#[derive(Debug)]
struct Reading {
    task: Task,
    /// The scopes that are left, the present one last.
    scopes: Vec<Scope>,
    search: Option<SearchId>,
    patience: Patience,
    bytes: usize,
    files: NotedFiles,
}

#[derive(Debug, Default)]
pub struct FileNotes {
    /// The first is under way.
    readings: VecDeque<Reading>,
    unsaved: Vec<(Task, Option<NostrId>, Duration)>,
}

impl FileNotes {
    pub fn read(&mut self, core: &Core, fold: &Fold, task: Task, except: &[Scope]) {
        let mut scopes = copyable(core, fold);
        scopes.retain(|scope| !except.contains(scope));
        let files = NotedFiles { is_whole: true, ..NotedFiles::default() };
        let patience = Patience::default();
        self.readings.push_back(Reading { task, scopes, search: None, patience, bytes: 0, files });
    }

    pub fn publish(
        &mut self,
        (core, fold, keys): (&mut Core, &Fold, &Keys),
        task: Task,
        scope: Scope,
        note: &FileNote,
    ) {
        let envelope = file_notes::seal(core, fold, keys, scope, note);
        let envelope = envelope.map(|envelope| core.net.publish(Priority::Admission, envelope));
        self.unsaved.push((task, envelope, core.io.now + CHAT_LIFETIME));
    }

    pub fn is_reading(&self) -> bool {
        !self.readings.is_empty()
    }

    pub fn receive(&mut self, core: &mut Core, keys: &Keys, envelope: &Received) {
        let Some(Reading { bytes, files, .. }) = self.readings.front_mut() else { return };
        *bytes += envelope.size();
        if *bytes > FILE_NOTES_BYTES {
            return core.io.raise(Change::Progress(Part::Moving));
        }
        match file_notes::open(core, keys, envelope) {
            Some(FileNote::Posted { files: posted }) => posted.into_iter().for_each(|file| {
                let date = files.posted.entry(file).or_default();
                *date = envelope.created_at.max(*date);
            }),
            Some(FileNote::Deleted { files: deleted }) => {
                files.deleted.extend(deleted.into_iter().map(|(file, _)| file))
            }
            None => {}
        }
    }

    pub fn drive(&mut self, core: &mut Core, fold: &Fold, keys: &Keys) {
        self.unsaved.retain(|&(task, envelope, until)| {
            if let Some(envelope) = envelope {
                if core.net.acks(&envelope) < core.net.majority() && !core.io.due(until) {
                    return true;
                }
                core.net.release(envelope, until);
            }
            core.io.emit(Event::Finished { task, result: Ok(Outcome::Saved(Vec::new())) });
            false
        });
        while let Some(Reading { task, mut files, .. }) =
            self.readings.pop_front_if(|reading| reading.poll(core, fold, keys))
        {
            files.posted.retain(|file, _| !files.deleted.contains(file));
            core.io.emit(Event::Finished { task, result: Ok(Outcome::NotedFiles(files.into())) });
        }
    }
}

impl Reading {
    /// Says whether it is over.
    fn poll(&mut self, core: &mut Core, fold: &Fold, keys: &Keys) -> bool {
        while let Some(&scope) = self.scopes.last() {
            self.search.take_if(|search| core.net.was_dropped(*search));
            self.search = self.search.or_else(|| begin(core, fold, keys, scope));
            if let Some(search) = self.search {
                if self.bytes > FILE_NOTES_BYTES {
                    core.net.cancel(search);
                    self.files.is_whole = false;
                    return true;
                }
                let finds = self.files.posted.len() + self.files.deleted.len();
                self.patience.leave_stragglers(&mut core.net, &mut core.io, search, finds);
                let Some(found) = core.net.finished(search) else { return false };
                self.files.is_whole &= custody::has_heard_savers(core, fold, &found.exhausted());
            }
            self.search = None;
            self.scopes.pop();
        }
        true
    }
}

/// `None` if we know no address of the scope.
fn begin(core: &mut Core, fold: &Fold, keys: &Keys, scope: Scope) -> Option<SearchId> {
    let secrets = TallyKeys::of(fold, keys, scope);
    let addresses = BTreeSet::from_iter(secrets.all().map(|key| FileNote::address(&key.0)));
    let own = fold.authority.rotation_ids(scope).filter_map(|epoch| keys.keyring.write_key(epoch));
    let write_keys = own.chain(keys.borrowed.write_keys(scope));
    let write_keys = write_keys.map(|key| (key.into(), WriteKey::Open)).collect();
    addresses.first()?;
    let search = Search::new(Purpose::FileNotes, addresses.into_iter().collect());
    Some(core.net.search(search.under(write_keys).patient(true), &core.io))
}
