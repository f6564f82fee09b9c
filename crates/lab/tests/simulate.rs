use moot_lab::simulate::{Plot, play, simulate};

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
fn a_seed_replays_frame_for_frame() {
    for seed in 0..4 {
        let trace = || play(seed, Plot::random(seed)).unwrap().0.trace(true).collect::<Vec<_>>();
        let (first, second) = (trace(), trace());
        assert_eq!(first.iter().zip(&second).find(|(a, b)| a != b), None, "seed {seed}");
        assert_eq!(first.len(), second.len());
    }
}
