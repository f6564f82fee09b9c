use folkmoot_check::SECOND;
use moot_lab::simulate::{Deed, Plot, play, simulate};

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
    for (seed, draw) in
        (0..4).flat_map(|seed| [Plot::random, Plot::compound].map(|draw| (seed, draw)))
    {
        let trace = || play(seed, draw(seed)).unwrap().0.trace(true).collect::<Vec<_>>();
        let (first, second) = (trace(), trace());
        assert_eq!(first.iter().zip(&second).find(|(a, b)| a != b), None, "seed {seed}");
        assert_eq!(first.len(), second.len());
    }
}
