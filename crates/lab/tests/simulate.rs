use folkmoot_check::{Promise, SECOND};
use folkmoot_client::Event;
use folkmoot_protocol::control::{Permissions, Rank};
use moot_lab::simulate::{
    Deed, Disk, Entry, Observation, Plot, RateLimit, Scarcity, Scene, play, simulate,
};

#[test]
fn every_promise_holds_on_three_hundred_seeds() {
    let summary = simulate(0..300, Plot::random, None);
    assert!(summary.failures.is_empty(), "{:#?}", summary.failures);
    assert!(summary.checked.values().all(|&cases| cases > 0), "{:#?}", summary.checked);
}

#[test]
fn every_promise_holds_on_a_hundred_seeds_with_an_insider() {
    let summary = simulate(0..100, |seed| Plot::random(seed).with_insider(seed), None);
    assert!(summary.failures.is_empty(), "{:#?}", summary.failures);
}

#[test]
fn every_promise_holds_on_three_hundred_seeds_whose_troubles_coincide() {
    let summary = simulate(0..300, Plot::compound, None);
    assert!(summary.failures.is_empty(), "{:#?}", summary.failures);
}

#[test]
fn every_promise_holds_on_a_hundred_seeds_with_limited_rates_lines_and_processors_and_junk() {
    let summary = simulate(0..100, |seed| Plot::random(seed).with_scarcity(seed), None);
    assert!(summary.failures.is_empty(), "{:#?}", summary.failures);
}

#[test]
fn every_promise_holds_on_a_hundred_seeds_with_newcomers_on_checkpoints() {
    let plot = |seed| Plot::random(seed).with_newcomers_on_checkpoints(seed);
    let summary = simulate(0..100, plot, None);
    assert!(summary.failures.is_empty(), "{:#?}", summary.failures);
}

/// The sweep with scarcity would pass just as well if they did nothing.
#[test]
fn each_kind_of_scarcity_slows_a_burst_of_messages() {
    let p99_ms = |scarcity| {
        let mut plot = Plot { scarcity, ..Plot::calm(3, 30 * SECOND) };
        (0..8).for_each(|_| plot.send(SECOND, 5, 0, 2_000));
        let (tape, played) = play(1, plot).unwrap();
        played.unwrap();
        tape.judge().figures["send_to_read_p99_ms"].0
    };
    let none = Scarcity::default;
    let usual = p99_ms(none());
    for scarcity in [
        Scarcity { rate_limits: vec![Some(RateLimit { per_s: 1, burst: 4 }); 3], ..none() },
        Scarcity { relay_kbit: vec![Some(1_000); 3], ..none() },
        Scarcity { member_kbit: vec![Some(1_000); 11], ..none() },
        Scarcity { frame_costs: vec![Some(SECOND / 20); 11], ..none() },
    ] {
        let slowed = p99_ms(scarcity.clone());
        assert!(slowed > usual + 100.0, "{slowed} ms against {usual} with {scarcity:?}");
    }
}

/// Random plots seldom put a message into the moment for which such a rotation is current.
#[test]
fn what_is_said_under_a_rotation_that_turns_out_void_is_delivered() {
    let plot = |seed| {
        let (mut plot, race) = (Plot::calm(5, 30 * SECOND), 28 * SECOND);
        plot.delay.end = SECOND / 10;
        plot.deed(race, 2, Deed::Rotate { private: false });
        plot.deed(race + seed as i64 % 8 * SECOND / 50, 0, Deed::Demote(2));
        (0..24).for_each(|n| plot.send(race + n * SECOND / 32, 5 + n as usize % 4, 0, 20));
        plot.with_insider(seed)
    };
    let summary = simulate(0..100, plot, None);
    assert!(summary.failures.is_empty(), "{:#?}", summary.failures);
}

#[test]
fn a_seed_replays_frame_for_frame() {
    let scarce = |seed| Plot::random(seed).with_scarcity(seed);
    for (seed, draw) in
        (0..4).flat_map(|seed| [Plot::random, Plot::compound, scarce].map(|draw| (seed, draw)))
    {
        let trace = || play(seed, draw(seed)).unwrap().0.trace(true).collect::<Vec<_>>();
        let (first, second) = (trace(), trace());
        assert_eq!(first.iter().zip(&second).find(|(a, b)| a != b), None, "seed {seed}");
        assert_eq!(first.len(), second.len());
    }
}

/// The last fetch of history gets longer where there is junk to page past. A delivery must not.
#[test]
fn only_history_may_use_the_time_that_is_added_for_junk() {
    const READER: usize = 6;
    let mut plot = Plot::calm(3, 30 * SECOND);
    plot.send(SECOND, 5, 0, 40);
    let (mut tape, played) = play(1, plot).unwrap();
    played.unwrap();
    let (end, first_end) = (tape.script.end, tape.script.end - 5 * SECOND);
    for entry in tape.entries.iter_mut().filter(|entry| entry.account == READER) {
        if matches!(entry.what, Observation::Shown(_)) {
            entry.at = end;
        }
    }
    tape.entries.sort_by_key(|entry| entry.at);
    assert!(tape.judge().passed());
    assert!(tape.until(first_end).judge().promises[&Promise::Delivery].violated > 0);
}

const APPLICANT: usize = 9;

/// A ban holds the applicant for approval. An admin lets them in by a grant, while the owner demotes her out of her reach.
fn let_in_by_a_void_grant() -> Plot {
    let mut plot = Plot::calm(8, 30 * SECOND);
    plot.deed(-25 * SECOND, 0, Deed::SetQuorum(3));
    plot.deed(SECOND, 0, Deed::Ban(vec![8]));
    plot.deed(5 * SECOND, APPLICANT, Deed::Start(Disk::Empty));
    plot.deed(5 * SECOND, APPLICANT, Deed::Join);
    plot.follow(5 * SECOND, APPLICANT);
    let side = |account| if [1, 2, APPLICANT].contains(&account) { 0x0f } else { 0xf0 };
    let reach = (0..11).map(side).collect();
    plot.scenes.push((10 * SECOND, Scene::Storm { reach, silent: false }));
    plot.deed(15 * SECOND, 2, Deed::Grant(APPLICANT, Rank::MODERATOR, Permissions::MODERATOR));
    plot.deed(16 * SECOND, 0, Deed::Demote(2));
    plot.scenes.push((20 * SECOND, Scene::Heal));
    plot.deed(60 * SECOND, 0, Deed::Rotate { private: false });
    plot.send(75 * SECOND, 5, 0, 40);
    plot
}

fn shows_the_applicant_a_message(entry: &Entry) -> bool {
    entry.account == APPLICANT && matches!(entry.what, Observation::Shown(_))
}

#[test]
fn an_account_that_only_a_void_grant_let_in_is_owed_nothing() {
    let (tape, played) = play(1, let_in_by_a_void_grant()).unwrap();
    played.unwrap();
    let was_in = |entry: &Entry| {
        entry.account == APPLICANT && matches!(entry.what, Observation::Told(Event::Adopted { .. }))
    };
    assert!(tape.entries.iter().any(was_in));
    assert!(!tape.entries.iter().any(shows_the_applicant_a_message));
    let report = tape.judge();
    assert!(report.passed(), "{:#?}", Vec::from_iter(report.broken()));
}

#[test]
fn an_account_that_is_approved_after_a_void_grant_is_owed_its_messages() {
    let mut plot = let_in_by_a_void_grant();
    plot.deed(40 * SECOND, 0, Deed::Approve(APPLICANT));
    let (mut tape, played) = play(1, plot).unwrap();
    played.unwrap();
    assert!(tape.judge().passed());
    tape.entries.retain(|entry| !shows_the_applicant_a_message(entry));
    assert!(tape.judge().promises[&Promise::Delivery].violated > 0);
}

/// Admin 1 saw the grant before the demotion, and so dropped the first request.
#[test]
fn the_link_asks_again_after_a_void_grant() {
    let mut plot = let_in_by_a_void_grant();
    plot.deed(35 * SECOND, APPLICANT, Deed::Join);
    plot.deed(40 * SECOND, 1, Deed::Approve(APPLICANT));
    let (tape, played) = play(1, plot).unwrap();
    played.unwrap();
    assert!(tape.entries.iter().any(shows_the_applicant_a_message));
}

#[test]
fn void_admission_drops_the_request() {
    let mut plot = let_in_by_a_void_grant();
    plot.deed(40 * SECOND, 1, Deed::Approve(APPLICANT));
    let (tape, played) = play(1, plot).unwrap();
    played.unwrap();
    assert!(tape.entries.iter().any(shows_the_applicant_a_message));
}
