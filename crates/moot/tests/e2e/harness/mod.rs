//! A community on relays of its own, and members who run `moot`.

mod attacker;
mod front;
mod member;
mod relay;
mod ticking;

use std::thread;
use std::time::{Duration, Instant};

use tempfile::TempDir;

pub use self::front::{Front, Passage};
pub use self::member::{MOOT, Member, Running};
pub use self::relay::{Kind, Relay};

/// Generous, because the tests are about what happens and not how fast.
pub const DEADLINE: Duration = Duration::from_secs(120);

/// Waits until `check` gives something.
#[track_caller]
pub fn eventually<T>(what: &str, mut check: impl FnMut() -> Option<T>) -> T {
    let began = Instant::now();
    loop {
        if let Some(found) = check() {
            return found;
        }
        assert!(began.elapsed() < DEADLINE, "gave up waiting until {what}");
        thread::sleep(Duration::from_millis(50));
    }
}

#[track_caller]
pub fn until(what: &str, mut check: impl FnMut() -> bool) {
    eventually(what, || check().then_some(()));
}

/// Does `work` for every item at once.
pub fn together<I: Send, T: Send>(
    items: impl IntoIterator<Item = I>,
    work: impl Fn(I) -> T + Sync,
) -> Vec<T> {
    thread::scope(|scope| {
        let threads: Vec<_> = items.into_iter().map(|item| scope.spawn(|| work(item))).collect();
        threads.into_iter().map(|thread| thread.join().unwrap()).collect()
    })
}

pub struct World {
    pub relays: Vec<Relay>,
    pub owner: Member,
    folder: TempDir,
}

impl World {
    /// Eight of our relays, and a community that "olive" owns.
    pub fn new() -> Self {
        Self::on(Kind::Ours, 8)
    }

    pub fn on(kind: Kind, relays: usize) -> Self {
        let world = Self::empty(kind, relays);
        world.owner.ok(["create", "Commons", "--relay"]
            .into_iter()
            .chain(world.relays.iter().map(Relay::url)));
        world
    }

    /// Relays and an identity, but no community yet.
    pub fn empty(kind: Kind, relays: usize) -> Self {
        let folder = tempfile::tempdir().unwrap();
        let relays = together(0..relays, |number| {
            Relay::new(kind, folder.path().join(format!("relay-{number}")))
        });
        Self { relays, owner: Member::new(folder.path(), "olive").init(), folder }
    }

    pub fn spare_relay(&self, name: &str) -> Relay {
        self.spare_relay_of(Kind::Ours, name)
    }

    pub fn spare_relay_of(&self, kind: Kind, name: &str) -> Relay {
        Relay::new(kind, self.folder.path().join(name))
    }

    /// A home with nothing in it.
    pub fn home(&self, name: &str) -> Member {
        Member::new(self.folder.path(), name)
    }

    /// Lets these in, with a steward that is gone afterwards.
    pub fn admit<const N: usize>(&self, names: [&str; N]) -> [Member; N] {
        let (link, _steward) = (self.owner.invite([]), self.owner.steward());
        let members = names.map(|name| self.home(name).init());
        together(&members, |member| member.ok(["join", &link]));
        // A member can hear of an admission before its steward hears that it is saved.
        until("the steward holds no work", || self.owner.start(["outbox"]).wait().success());
        members
    }

    /// Kills the other relays, and starts any of these that are down.
    pub fn only(&mut self, up: impl IntoIterator<Item = usize>) {
        let up = Vec::from_iter(up);
        self.relays
            .iter_mut()
            .enumerate()
            .filter(|(number, _)| !up.contains(number))
            .for_each(|(_, relay)| relay.kill());
        together(
            self.relays.iter_mut().enumerate().filter(|(number, _)| up.contains(number)),
            |(_, relay)| relay.start(),
        );
    }
}

/// Waits until these members show one fingerprint.
#[track_caller]
pub fn agree(members: &[&Member]) {
    until("all show one fingerprint", || {
        let prints = together(members, |member| member.status()["fingerprint"].clone());
        prints.iter().all(|print| *print == prints[0])
    });
}
