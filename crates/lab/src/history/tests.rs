use std::collections::BTreeSet;

use folkmoot_client::{Client, Now, Saved, Setup, Write, keyring_record};
use folkmoot_protocol::authority::Verdict;
use folkmoot_protocol::control::Action;
use folkmoot_protocol::ids::Scope;
use folkmoot_protocol::keys::{Keyring, SignedHeader};
use folkmoot_runtime::Sqlite;

use super::schedule::{Change, Schedule};
use super::*;
use crate::plan::{MemberNo, Origin, Standing};
use crate::scenario::Scenario;

const UNTIL: u64 = 1_800_000_000;
const VILLAGE: &str = include_str!("../../../../scenarios/village.toml");

fn village_with(history: &str) -> Plan {
    let text = VILLAGE.replace("epochs = 5\nbans = 10\nrole_changes = 4", history);
    Plan::new(Scenario::parse(&text).unwrap()).unwrap()
}

fn aged_village() -> Plan {
    village_with("epochs = 70\nbans = 40\nleaves = 60\nadmitted_singly = 75\nrole_changes = 9")
}

#[test]
fn old_harbour_has_its_changes_mixed_through_three_years() {
    let scenario = Scenario::parse(include_str!("../../../../scenarios/old-harbour.toml"));
    let schedule = Schedule::new(&Plan::new(scenario.unwrap()).unwrap(), UNTIL).unwrap();
    assert_eq!((UNTIL - schedule.founded_at) / (365 * 24 * 3600), 3);
    assert_eq!(schedule.periods.len(), 40_001);
    for tenth in schedule.periods[1..].chunks(4_000) {
        let mut counts = [0; 4];
        for (_, change) in tenth.iter().flat_map(|period| &period.changes) {
            counts[match change {
                Change::Admit(_) => 0,
                Change::Ban(_) => 1,
                Change::Leave(_) => 2,
                Change::Promote(_) | Change::Demote(_) => 3,
            }] += 1;
        }
        assert_eq!(counts, [6_500, 3_500, 5_500, 500]);
    }
}

#[test]
fn everyone_comes_once_and_before_going() {
    let histories = [
        "epochs = 7\nbans = 10\nleaves = 23\nadmitted_singly = 33",
        "epochs = 50\nbans = 3\nleaves = 4\nadmitted_singly = 100",
        "epochs = 0\nbans = 900\nleaves = 5\nadmitted_singly = 2",
    ];
    for plan in histories.map(village_with) {
        let schedule = Schedule::new(&plan, UNTIL).unwrap();
        let (mut inside, mut singly) = (BTreeSet::from_iter(schedule.founders), 0);
        let changes = Vec::from_iter(schedule.periods.iter().flat_map(|period| &period.changes));
        assert!(changes.is_sorted_by_key(|(at, _)| at));
        for (_, change) in changes {
            singly += u32::from(matches!(change, Change::Admit(_)));
            assert!(match change {
                Change::Admit(member) => inside.insert(*member),
                Change::Ban(member) | Change::Leave(member) => inside.remove(member),
                Change::Promote(member) | Change::Demote(member) => inside.contains(member),
            });
        }
        assert_eq!((inside, singly), ((1..400).collect(), plan.scenario.history.admitted_singly));
    }
}

#[test]
fn a_past_is_one_that_clients_could_have_made() {
    let plan = aged_village();
    let built = builder::write(&plan, UNTIL).unwrap();
    let (log, scope) = (&built.authority, Scope::Community);
    assert!(log.events().all(|event| log.verdict(event.id()) == Some(Verdict::Counts)));
    assert_eq!((log.member_count(scope), log.banned_count(), log.staff().len()), (400, 40, 9));
    let count = |is: fn(&Action) -> bool| log.events().filter(|event| is(event.action())).count();
    assert_eq!(count(|it| matches!(it, Action::Kick { left: true, .. })), 60);
    assert_eq!(count(|it| matches!(it, Action::Admit { members, .. } if members.len() == 1)), 75);
    assert_eq!(log.sendable(scope), Ok(()));
    assert!(!log.is_request_key_stale() && log.pending_removals(scope).is_empty());

    // Each rotation passes on what a steward's keyring would have had it.
    let mut fold = folkmoot_protocol::authority::Authority::new(log.community());
    let mut keyring = Keyring::default();
    for event in log.events() {
        let expected = keyring.inheritance(&fold, scope, false);
        fold.insert(event.clone()).unwrap();
        let Ok(rotation) = SignedHeader::of(event) else { continue };
        keyring.accept(&fold, event.id(), built.keyring.secret(event.id()).unwrap()).unwrap();
        let linked = rotation.header.links.iter().map(|link| link.epoch);
        assert!(linked.eq(expected.text_keys.iter().map(|(epoch, _)| *epoch)));
    }
    assert_eq!(keyring.addresses(log, scope).len(), 2);
}

#[test]
fn a_member_starts_with_the_keys_of_the_times_that_it_was_online() {
    let (plan, folder) = (aged_village(), tempfile::tempdir().unwrap());
    let past = build(&plan, UNTIL, Folder(folder.path())).unwrap();
    let all = Vec::from_iter(0..plan.members.len() as MemberNo);
    let homes = Homes::load(Folder(folder.path()), &plan, &past, &all, folder.path()).unwrap();
    let (mut held, mut passed) = (0, 0);
    for (number, member) in (0..).zip(&plan.members) {
        let home @ Home { log, earlier_keys, records, .. } = homes.of(number);
        let missed = match member.origin {
            Origin::Online => 0,
            Origin::Offline { missed_epochs } => missed_epochs as usize,
            Origin::New | Origin::Gone => {
                assert!(log.genesis().is_none() && records.is_empty());
                continue;
            }
        };
        assert_eq!(log.rotation_count(Scope::Community), 72 - missed);
        let records = Vec::from_iter(records.iter().map(|write| match write.clone() {
            Write::Put { key, value } => (key, value),
            other => panic!("{other:?}"),
        }));
        let identity = plan.seed().identity(number);
        let saved = if member.unshared {
            let store = folder.path().join(number.to_string());
            home.store(&store, &identity, past.address()).unwrap();
            let (sqlite, saved) = Sqlite::open(&store, &identity, past.address(), |_| {}).unwrap();
            sqlite.close().unwrap();
            assert_eq!(saved.log.held(), log.held());
            saved
        } else {
            Saved { keyring: earlier_keys.clone(), ..Saved::new(log.clone(), records) }
        };
        let stored = saved.records.iter().filter_map(|(key, value)| keyring_record(key, value));
        let keyring = saved.keyring.clone().resume(stored, log);
        assert!(keyring.secret(log.epoch(Scope::Community).unwrap()).is_some());
        assert_eq!(keyring.known_epochs(), 72 - missed, "it has followed every link");
        if log.renewals().next().is_some() && !log.has_powers(past.members[number as usize]) {
            assert_eq!(keyring.request_keys().len(), 0);
        } else if log.renewals().next().is_some() && member.standing != Standing::Member {
            assert!(keyring.request_key(log.request_key().unwrap()).is_some());
        }
        held += log.rotation_ids(Scope::Community).filter_map(|id| keyring.secret(id)).count() - 1;
        passed += 70 - missed;

        let setup = Setup { identity, name: String::new(), seed: [0; 32], steward: false };
        let now = Now { unix_ms: UNTIL * 1000, elapsed: <_>::default() };
        let view = Client::open(now, setup, past.address().clone(), saved).unwrap().view();
        assert!(view.is_switched());
        assert_eq!(view.name(), "Lab Commons");
    }
    assert!((22..=28).contains(&(100 * held / passed)), "a quarter is online: {held} of {passed}");
}
