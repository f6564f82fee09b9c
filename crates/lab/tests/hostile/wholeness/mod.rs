//! Whole means that nothing saved is missing, and healthy means whole: on real clients, under seeded wipes, restores, moves and lies.
//!
//! The [`world`] does these things and remembers what really happened. After each step a new device reads the channel.

mod world;

use std::ops::Range;

use self::world::{Blindness, SHORT_VISIT_S, VISIT_S, Weather, World};

const STEPS: usize = 8;

/// The first failure of each seed that has one.
fn failures(
    seeds: Range<u64>,
    weather: Weather,
    blindness: Blindness,
    visit_s: u64,
) -> impl Iterator<Item = String> {
    seeds.filter_map(move |seed| {
        let mut world = World::new(seed, weather, blindness, visit_s);
        let failure = (0..STEPS).find_map(|_| {
            world.step();
            world.judge().err()
        })?;
        Some(format!("{failure} (seed {seed}, after {:#?})", world.story))
    })
}

fn assert_holds(seeds: Range<u64>, weather: Weather, visit_s: u64) {
    let failures = Vec::from_iter(failures(seeds, weather, Blindness::None, visit_s));
    assert!(failures.is_empty(), "{}", failures.join("\n"));
}

#[test]
fn a_whole_read_has_every_saved_post() {
    assert_holds(0..10, Weather::Wild, VISIT_S);
}

#[test]
fn a_whole_read_has_every_saved_post_on_more_seeds() {
    assert_holds(10..20, Weather::Wild, VISIT_S);
}

#[test]
fn a_healthy_community_reads_as_whole() {
    assert_holds(0..10, Weather::Calm, VISIT_S);
}

#[test]
fn a_healthy_community_reads_as_whole_on_more_seeds() {
    assert_holds(10..20, Weather::Calm, VISIT_S);
}

#[test]
fn a_whole_read_has_every_saved_post_if_faults_come_seconds_apart() {
    assert_holds(20..30, Weather::Wild, SHORT_VISIT_S);
}

#[test]
fn a_healthy_community_reads_as_whole_if_faults_come_seconds_apart() {
    assert_holds(20..30, Weather::Calm, SHORT_VISIT_S);
}

#[test]
#[ignore = "plays the seeds from FIRST_SEED, for some minutes"]
fn both_checks_hold_on_other_seeds() {
    let first: u64 = std::env::var("FIRST_SEED").map_or(1_000, |seed| seed.parse().unwrap());
    std::thread::scope(|threads| {
        for weather in [Weather::Wild, Weather::Calm] {
            for visit_s in [VISIT_S, SHORT_VISIT_S] {
                threads.spawn(move || assert_holds(first..first + 12, weather, visit_s));
            }
        }
    });
}

#[test]
fn the_first_check_fails_if_wipes_leave_no_sign_and_tallies_are_withheld() {
    let mut failures = failures(0..20, Weather::Wild, Blindness::ToWipesAndTallies, VISIT_S);
    assert!(failures.any(|failure| failure.starts_with("unsafe")));
}

#[test]
fn the_second_check_fails_if_tallies_are_withheld() {
    let mut failures = failures(0..20, Weather::Calm, Blindness::ToTallies, VISIT_S);
    assert!(failures.any(|failure| failure.starts_with("false alarm")));
}
