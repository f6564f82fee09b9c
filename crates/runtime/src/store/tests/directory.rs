//! The directory: that it changes no answer, and what finding a name costs at two ages.

use std::collections::BTreeSet;

use folkmoot_client::{RelayInfo, View};
use folkmoot_protocol::authority::visits;
use folkmoot_protocol::ids::Scope;
use folkmoot_session::name_tags::Tag;
use folkmoot_session::names;
use folkmoot_session::present::{Describer, Roster};
use futures_util::FutureExt;
use futures_util::future::{BoxFuture, pending};
use tempfile::TempDir;

use super::aged::Aged;
use super::*;
use crate::driver::{Connector, Driver, WebSocket};
use crate::store::fold::READ;
use crate::{Community, Duty, Home, Identity};

struct Offline;

impl Connector for Offline {
    type Transport = WebSocket;

    fn connect(&self, _: &str) -> BoxFuture<'static, std::io::Result<(WebSocket, RelayInfo)>> {
        Box::pin(pending())
    }
}

struct Device {
    home: Home,
    aged: Aged,
    writes: Vec<Vec<Write>>,
    _folder: TempDir,
}

impl Device {
    fn new(events: usize) -> Self {
        let (folder, aged) = (tempdir().unwrap(), Aged::new(events, 8));
        let key = String::from_iter(identity().secret().0.map(|byte| format!("{byte:02x}")));
        let home = Home::create(folder.path(), "me", Identity::import(&key, None).unwrap(), None);
        Self { home: home.unwrap(), writes: aged.writes(), aged, _folder: folder }
    }

    fn store(&self) -> (Sqlite, Saved) {
        let folder = self.home.folder_of(self.aged.address.community);
        Sqlite::open(&folder, &identity(), &self.aged.address, drop).unwrap()
    }

    fn receive(&self, writes: impl IntoIterator<Item = Write>) {
        let (mut store, _) = self.store();
        writes.into_iter().for_each(|write| store.write(write));
        store.commit();
        store.close().unwrap();
    }

    fn open(&self) -> Community {
        let (clock, address) = (SystemClock::default(), self.aged.address.clone());
        let drive = |client, store, sink: Box<dyn crate::driver::Sink>| {
            Driver::new(client, Offline, clock, store, Passing(sink))
        };
        Community::open_driven(&self.home, address, Duty::StandIn, clock.now(), |_| (), drive)
            .unwrap()
    }

    fn archive(&self, view: &View) -> Archive {
        let id = self.aged.address.community;
        Archive::open(&self.home.folder_of(id), view.me(), &page_key(&identity(), id)).unwrap()
    }

    /// Asks a running community about everyone and about some names, and compares that with the fold.
    async fn check(&self) {
        let community = self.open();
        let view = community.view().await.unwrap();
        let (members, former) = (view.members(), view.former_members());
        assert_eq!(community.members().await.unwrap(), members);
        assert_eq!(community.departed().await.unwrap(), view.departed());
        assert_eq!(community.banned().await.unwrap(), view.banned());
        let whole = community.update_roster(Roster::default(), view.clone()).await.unwrap();
        let whole = Describer::new(view.clone(), whole.into());
        let all = [members, former].concat();
        for account in all.iter().filter(|it| !it.name.is_empty()).step_by(97) {
            let named = Vec::from_iter(all.iter().filter(|it| it.name == account.name));
            let found =
                community.mentionable(&view, &format!("hi @{}!", account.name), &[]).await.unwrap();
            assert!(named.iter().all(|it| found.contains(it)) && found.len() <= named.len() + 4);
            for who in [account.name.to_uppercase(), format!("{:.5}", account.key)] {
                assert!(community.candidates(&view, &[who]).await.unwrap().contains(account));
            }
            let mut part = Roster::on_demand();
            let described = loop {
                part = community.update_roster(part, view.clone()).await.unwrap();
                let now = Describer::new(view.clone(), part.clone().into());
                let (person, wanted) = (now.person(account.key), now.take_wanted());
                if wanted.is_empty() {
                    break person;
                }
                part.want(wanted);
            };
            assert_eq!(described, whole.person(account.key));
            assert!(part.members().count() < 32);
        }
        community.close().await.unwrap();
    }
}

struct Passing(Box<dyn crate::driver::Sink>);

impl crate::driver::Sink for Passing {
    fn event(&mut self, client: &Client, event: folkmoot_client::Event) {
        self.0.event(client, event)
    }

    fn end_batch(&mut self, client: &Client) {
        self.0.end_batch(client)
    }
}

#[tokio::test]
async fn it_gives_what_the_fold_does_as_events_and_keys_come_and_go() {
    let device = Device::new(9_000);
    let (events, keys): (Vec<_>, Vec<_>) =
        device.writes[..8_000].concat().into_iter().partition(|it| matches!(it, Write::Control(_)));
    let (earlier, later) = keys.split_at(keys.len() / 2);
    let lost = Vec::from_iter(device.aged.events[8_500..].iter().map(|it| Write::Discard(it.id())));
    let news = device.writes[8_000..].concat();
    for writes in [[&events, earlier].concat(), later.to_vec(), news, Vec::new(), lost] {
        device.receive(writes);
        device.check().await;
    }
}

#[tokio::test]
async fn a_question_does_not_wait_for_names_that_are_being_filed_slowly() {
    let device = Device::new(9_000);
    device.receive(device.writes.concat());
    let community = device.open();
    let mut slowly = Box::pin(community.update_directory_slowly());
    let view = community.view().await.unwrap();
    let archive = device.archive(&view);
    while !archive.coverage(&view).unwrap().is_valid {
        assert!((&mut slowly).now_or_never().is_none());
        tokio::time::sleep(Duration::from_millis(1)).await;
    }
    assert!(community.is_directory_far_behind().await.unwrap());
    // It gives way in one step, though it has several left.
    let mut asked = Box::pin(community.update_directory());
    assert!((&mut asked).now_or_never().is_none());
    assert!((&mut slowly).now_or_never().is_none());
    asked.await.unwrap();
    assert!(!community.is_directory_far_behind().await.unwrap());
    slowly.await.unwrap();
    community.close().await.unwrap();
    device.check().await;
}

/// The visits to the fold and the pages read, to find a member and a channel by name after a start.
async fn cost_of_names(events: usize) -> [usize; 2] {
    let device = Device::new(events);
    device.receive(device.writes.concat());
    let community = device.open();
    community.update_directory().await.unwrap();
    community.close().await.unwrap();

    let (store, saved) = device.store();
    let setup = Setup { identity: identity(), name: "me".into(), seed: [0; 32], steward: false };
    let client =
        Client::open(SystemClock::default().now(), setup, device.aged.address.clone(), saved);
    let view = client.unwrap().view();
    let (archive, key) = (device.archive(&view), device.aged.members[0]);
    let before = (visits::made(), READ.get().0);
    let tags = BTreeSet::from_iter(Tag::of(&view.member(key).unwrap().name));
    assert!(archive.bearers(&view, &tags).unwrap().contains(&key));
    let channel = view.channels()[0].id;
    assert_eq!(names::channel(&view, &channel.to_string()).unwrap().id, channel);
    let newest = view.authority().epoch(Scope::Community).unwrap();
    assert_eq!(names::event(&view, &format!("{newest:.12}")).unwrap(), newest);
    let cost = [(visits::made() - before.0) as usize, READ.get().0 - before.1];
    store.close().unwrap();
    cost
}

#[tokio::test]
async fn finding_a_name_costs_no_more_with_age() {
    let (young, old) = (cost_of_names(4_096).await, cost_of_names(40_960).await);
    println!("{young:?}, and then {old:?}");
    // In a large index, few of the keys that are looked up share a page.
    assert!(old[0] <= 2 * young[0] && (1..=young[0]).contains(&old[1]));
}
