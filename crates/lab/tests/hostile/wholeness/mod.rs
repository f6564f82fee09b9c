//! Whole means that nothing saved is missing, and healthy means whole: on real clients, under seeded wipes, restores, moves and lies.
//!
//! The [`world`] does these things and remembers what really happened. After each step a new device reads the channel.

mod world;

use std::ops::Range;

use self::world::{Blindness, Weather, World};

const STEPS: usize = 8;

/// The first failure of each seed that has one.
fn failures(
    seeds: Range<u64>,
    weather: Weather,
    blindness: Blindness,
) -> impl Iterator<Item = String> {
    seeds.filter_map(move |seed| {
        let mut world = World::new(seed, weather, blindness);
        let failure = (0..STEPS).find_map(|_| {
            world.step();
            world.judge().err()
        })?;
        Some(format!("{failure} (seed {seed}, after {:#?})", world.story))
    })
}

fn assert_holds(seeds: Range<u64>, weather: Weather) {
    let failures = Vec::from_iter(failures(seeds, weather, Blindness::None));
    assert!(failures.is_empty(), "{}", failures.join("\n"));
}

#[test]
fn a_whole_read_has_every_saved_post() {
    assert_holds(0..10, Weather::Wild);
}

#[test]
fn a_whole_read_has_every_saved_post_on_more_seeds() {
    assert_holds(10..20, Weather::Wild);
}

#[test]
fn a_healthy_community_reads_as_whole() {
    assert_holds(0..10, Weather::Calm);
}

#[test]
fn a_healthy_community_reads_as_whole_on_more_seeds() {
    assert_holds(10..20, Weather::Calm);
}

#[test]
fn the_first_check_fails_if_wipes_leave_no_sign_and_tallies_are_withheld() {
    let mut failures = failures(0..20, Weather::Wild, Blindness::ToWipesAndTallies);
    assert!(failures.any(|failure| failure.starts_with("unsafe")));
}

#[test]
fn the_second_check_fails_if_tallies_are_withheld() {
    let mut failures = failures(0..20, Weather::Calm, Blindness::ToTallies);
    assert!(failures.any(|failure| failure.starts_with("false alarm")));
}
