//! A moderator who floods the control address cannot put off their own ban.

use folkmoot_check::{SECOND, Time};
use folkmoot_client::Event;
use folkmoot_protocol::control::Action;
use moot_lab::scenario::InsiderBehaviour;
use moot_lab::simulate::{Deed, Observation, Plot, Tape, Treachery, play};

const OWNER: usize = 0;
const ADMIN: usize = 1;
const FLOODER: usize = 3;
const SPEAKER: usize = 5;
const ACCOUNTS: usize = 11;

/// Together they take a reader's line about 30 s.
const EVENTS: Time = 250;
const READER_KBIT: u32 = 4_000;

/// Long enough for relays to skip some of it, so that readers hold events whose pasts they lack.
const FLOOD_LASTS: Time = 4 * SECOND;

fn flood_and_ban(behaviour: InsiderBehaviour, owner_kbit: u32, seed: u64) -> Tape {
    let mut plot = Plot::calm(5, 60 * SECOND);
    plot.delay = 10_000..20_000;
    let line = |account| (account != FLOODER).then_some(READER_KBIT);
    plot.scarcity.member_kbit = (0..ACCOUNTS).map(line).collect();
    plot.scarcity.member_kbit[OWNER] = Some(owner_kbit);
    plot.treachery =
        Some(Treachery { insider: FLOODER, behaviour, victims: Vec::new(), harm: 0..0 });
    (0..EVENTS).for_each(|n| plot.deed(SECOND + n * FLOOD_LASTS / EVENTS, FLOODER, Deed::Strike));
    plot.deed(2 * SECOND + FLOOD_LASTS, ADMIN, Deed::Ban(vec![FLOODER]));
    (0..100).for_each(|n| plot.send(n * SECOND / 2, SPEAKER, 0, 20));

    let (tape, played) = play(seed, plot).unwrap();
    played.unwrap();
    tape
}

/// From the command until the last member has the ban, or the last message under the old key if that is later.
/// The second alone would not do, since a flood holds everyone's messages too.
fn lockout_s(behaviour: InsiderBehaviour, seed: u64) -> f64 {
    let report = flood_and_ban(behaviour, READER_KBIT, seed).judge();
    assert_eq!(report.broken().count(), 0, "{report}");
    report.figures["lockout_max_s"].0.max(report.figures["silence_p99_s"].0)
}

#[test]
fn a_flood_of_junk_does_not_put_off_its_authors_lockout() {
    let took = lockout_s(InsiderBehaviour::FloodControl, 1);
    assert!(took < 10.0, "{took} s");
}

#[test]
fn a_flood_of_events_that_count_does_not_either() {
    let took = lockout_s(InsiderBehaviour::FloodLog, 1);
    assert!(took < 10.0, "{took} s");
}

/// How long it takes depends much on timing, so this plays many. While members went on reading and packing the flood, two in five were late.
#[test]
fn a_flood_is_not_read_ahead_of_the_past_of_its_authors_ban() {
    let took = Vec::from_iter((2..26).map(|seed| lockout_s(InsiderBehaviour::FloodLog, seed)));
    assert!(took.iter().all(|&seconds| seconds < 10.0), "{took:?}");
}

/// A steward is still uploading packs of the flood when the ban voids it. To seal them would make everyone fetch it after all.
#[test]
fn a_steward_who_has_the_ban_does_not_cite_the_flood_that_it_voided() {
    // On a faster line, the owner has read more of the flood than the ban cites.
    for owner_kbit in [2, 3, 5].map(|times| times * READER_KBIT) {
        let tape = flood_and_ban(InsiderBehaviour::FloodLog, owner_kbit, 1);
        let key = |account: usize| tape.script.accounts[account].key;
        let entries = || tape.entries.iter().filter(|entry| entry.account == OWNER);
        let log = entries().rev().find_map(|entry| match &entry.what {
            Observation::Believes(log) => Some(log),
            _ => None,
        });
        let folded = entries().filter_map(|entry| match &entry.what {
            Observation::Told(Event::Control(event)) => Some(event),
            _ => None,
        });
        let after_ban = folded.skip_while(|event| {
            event.signer() != key(ADMIN) || !matches!(event.action(), Action::Ban { .. })
        });
        for event in after_ban.filter(|event| event.signer() == key(OWNER)) {
            let is_void = |&parent| log.unwrap().event_rank(parent).is_none();
            assert!(!event.parents().iter().any(is_void), "the owner signed {:?}", event.action());
        }
    }
}
