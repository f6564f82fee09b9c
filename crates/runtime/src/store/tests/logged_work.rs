//! Queued work outlives a kill at any moment after it was reported, whichever frame of the log is then damaged.

use super::*;
use crate::store::logged_work::LoggedWork;
use crate::store::state_database::Changes;

/// The writer's steps, without the timer that would empty the log.
struct Writer {
    state: StateDatabase,
    logged: LoggedWork,
}

impl Writer {
    /// The database has all that founding wrote but for the work, which this gives.
    fn found(folder: &Path) -> (Self, Vec<Record>) {
        let state = StateDatabase::open(folder, FOUNDED.0.community, &identity()).unwrap();
        let mut this = Self { logged: LoggedWork::recover(&state).unwrap(), state };
        this.commit(FOUNDED.1.iter().filter(|write| work_in(write).is_none()).cloned());
        format::empty_log(&this.state.database).unwrap();
        (this, founders_work())
    }

    fn commit(&mut self, writes: impl IntoIterator<Item = Write>) {
        let mut changes = Changes::default();
        writes.into_iter().for_each(|write| changes.add(write));
        self.logged.commit(&self.state, &mut changes).unwrap();
        self.logged.copy(&self.state, &changes, true);
    }

    fn queue(&mut self, work: &[Record]) {
        work.iter().cloned().for_each(|(key, value)| self.commit([Write::Put { key, value }]));
    }
}

/// What a start finds in a copy of a folder that is in use, which is what a kill leaves.
fn work_after_a_kill(folder: &Path, damage: impl FnOnce(&Path)) -> Vec<Record> {
    let copy = tempdir().unwrap();
    for name in names_in(folder)
        .unwrap()
        .iter()
        .filter(|name| name.starts_with("state.db") && !name.ends_with("-shm"))
    {
        std::fs::copy(folder.join(name), copy.path().join(name)).unwrap();
    }
    damage(copy.path());
    let mut work = Process::open(copy.path()).saved.records;
    work.retain(|(key, _)| is_work(key));
    work.sort();
    work
}

fn work_in(write: &Write) -> Option<Record> {
    let Write::Put { key, value } = write else { return None };
    is_work(key).then(|| (key.clone(), value.clone()))
}

/// In the order of its keys.
fn founders_work() -> Vec<Record> {
    let work = std::collections::BTreeMap::from_iter(FOUNDED.1.iter().filter_map(work_in));
    assert!(work.len() > 2);
    work.into_iter().collect()
}

#[tokio::test]
async fn work_is_safe_from_a_damaged_log_by_the_time_that_it_is_answered() {
    let folder = tempdir().unwrap();
    let mut process = Process::open(folder.path());
    process.store.state_writer.ask(|state| format::empty_log(&state.database)).await.unwrap();
    let (tell, found) = channel();
    let path = folder.path().to_owned();
    let ruin = |copy: &Path| std::fs::write(copy.join("state.db-wal"), []).unwrap();
    FOUNDED
        .1
        .iter()
        .filter(|it| work_in(it).is_some())
        .for_each(|it| process.store.write(it.clone()));
    // This runs on the writer's thread, which does nothing else meanwhile.
    process.store.state_writer.then(move |_| _ = tell.send(work_after_a_kill(&path, ruin)));
    process.store.commit();
    assert_eq!(found.recv().unwrap(), founders_work());
}

#[tokio::test]
async fn a_new_community_is_safe_from_a_damaged_log_by_the_time_that_it_is_filed() {
    let (folder, copy) = (tempdir().unwrap(), tempdir().unwrap());
    let mut process = Process::open(folder.path());
    let card = Card::new(FOUNDED.0.clone(), "Harbour".into());
    let (tell, copied) = channel();
    let [from, to] = [&folder, &copy].map(|it| it.path().join("state.db"));
    process.store.state_writer.set_card(card.clone());
    process.store.state_writer.then(move |_| _ = tell.send(std::fs::copy(from, to)));
    process.store.commit();
    copied.recv().unwrap().unwrap();
    let without_log = StateDatabase::open(copy.path(), FOUNDED.0.community, &identity()).unwrap();
    assert_eq!(without_log.card().unwrap(), Some(card));
}

#[test]
fn damage_to_any_frame_loses_no_work_and_brings_back_none_that_was_done() {
    let folder = tempdir().unwrap();
    let (mut writer, work) = Writer::found(folder.path());
    writer.queue(&work);
    writer.commit([Write::Delete { key: work[0].0.clone() }]);
    let log = std::fs::read(folder.path().join("state.db-wal")).unwrap();
    for at in (16..log.len()).step_by(crate::limits::PAGE_BYTES as usize) {
        let found = work_after_a_kill(folder.path(), |copy| {
            let mut log = log.clone();
            log[at] ^= 1;
            std::fs::write(copy.join("state.db-wal"), log).unwrap();
        });
        assert_eq!(found, work[1..], "byte {at}");
    }
}

#[test]
fn a_stale_or_torn_second_copy_changes_nothing() {
    let folder = tempdir().unwrap();
    let (mut writer, work) = Writer::found(folder.path());
    writer.queue(&work);
    let path = folder.path().join("state.db-work");
    let stale = std::fs::read(&path).unwrap();
    writer.commit([Write::Delete { key: work[0].0.clone() }]);
    for length in [stale.len(), stale.len() - 1, 1] {
        let put_back = |copy: &Path| std::fs::write(copy.join("state.db-work"), &stale[..length]);
        let found = work_after_a_kill(folder.path(), |copy| put_back(copy).unwrap());
        assert_eq!(found, work[1..], "{length} bytes");
    }
    writer.logged.move_out(&writer.state, Duration::ZERO);
    assert!(std::fs::read(&path).unwrap().is_empty());
}
