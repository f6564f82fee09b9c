//! What lateness costs a reader, whom it is blamed on, and how soon its effects end.

use std::cell::Cell;
use std::collections::VecDeque;
use std::rc::Rc;
use std::time::Duration;

use folkmoot_feeds::{Envelope, Filter, NostrId, Reply};
use folkmoot_pool::{Batch, Stream};

use crate::world::*;

const LIARS: usize = 3;

/// Says 400 messages a second, of which the first relays, so many of them, lack a third. `each` runs before every tick.
fn talk(
    world: &mut World,
    liars: usize,
    time: Duration,
    mut each: impl FnMut(&mut World, u32),
) -> Vec<(NostrId, Duration)> {
    let mut said = Vec::new();
    for tick in 0..(time.as_millis() / TICK.as_millis()) as u32 {
        each(world, tick);
        let first_holder = if tick % 3 == 0 { liars } else { 0 };
        said.extend([(); 2].map(|()| (world.say_on(first_holder..8), world.now)));
        world.run(TICK);
    }
    said
}

/// The share of them that took 50 ms or more.
fn share_late(world: &mut World, said: &[(NostrId, Duration)]) -> f64 {
    world.run(secs(2));
    let late = said.iter().filter(|(id, at)| world.reader().delivered[id] - *at >= ms(50));
    late.count() as f64 / said.len() as f64
}

fn requests(world: &World) -> usize {
    world.relays.iter().map(|relay| relay.requests).sum()
}

#[test]
fn a_primary_that_stalls_is_covered_for_and_kept() {
    let mut world = World::chatting(8);
    let primary = world.primary();
    let said = talk(&mut world, 0, secs(3), |world, tick| {
        world.relays[primary].bytes_per_second = (200..280).contains(&tick).then_some(0);
        assert_eq!(world.primary(), primary);
    });
    world.run(secs(1));
    assert!(said.iter().all(|(id, at)| world.reader().delivered[id] - *at < ms(400)));
}

#[test]
fn after_a_long_overload_a_liar_is_left_within_two_seconds() {
    let mut world = World::chatting(8);
    talk_behind(&mut world, ms(400), secs(60));
    let liar = world.primary();
    for _ in 0..400 {
        (0..2).for_each(|_| _ = world.say_on((0..8).filter(|&relay| relay != liar)));
        world.run(TICK);
    }
    assert_ne!(world.primary(), liar);
}

#[test]
fn a_member_who_posts_only_to_liars_does_not_drive_readers_to_them() {
    let mut world = World::chatting(8);
    let frame = |world: &mut World, tick: u32| {
        if tick.is_multiple_of(20) {
            let mut envelope = world.envelope(CHANNEL);
            envelope.content[0] = FRAMER;
            world.put(&envelope, 0..LIARS);
        }
    };
    talk(&mut world, LIARS, secs(30), frame);
    let said = talk(&mut world, LIARS, secs(60), frame);
    let late = share_late(&mut world, &said);
    assert!(late < 0.01, "{late}");
}

#[test]
fn an_idle_reader_leaves_a_primary_that_has_dropped_two_control_events() {
    let mut world = World::new(8, 1);
    let batch = Some(Batch { whole: secs(3), ids: secs(6) });
    world.pool().listen(SENIORS, Stream { batch, ..control_by(&[1]) }).unwrap();
    world.run(secs(1));
    let liar = world.primary();
    let is_kept = [(); 2].map(|()| {
        let ban = world.envelope(CONTROL);
        world.put(&ban, (0..8).filter(|&relay| relay != liar));
        world.run(secs(12));
        world.primary() == liar
    });
    assert_eq!(is_kept, [true, false]);
}

#[test]
fn but_not_one_that_one_signers_burst_has_yet_to_reach() {
    let mut world = World::new(8, 1);
    let batch = Some(Batch { whole: secs(3), ids: secs(6) });
    world.pool().listen(SENIORS, Stream { batch, ..control_by(&[1]) }).unwrap();
    world.run(secs(1));
    let honest = world.primary();
    for _ in 0..3 {
        let event = Envelope { bucket: 1, ..world.envelope(CONTROL) };
        world.put(&event, (0..8).filter(|&relay| relay != honest));
    }
    world.run(secs(24));
    assert_eq!(world.primary(), honest);
}

/// Says 400 messages a second. Whichever relay is the primary takes them in late, by a time that grows to `lag`.
fn talk_behind(world: &mut World, lag: Duration, time: Duration) -> Vec<NostrId> {
    let (began, mut said) = (world.now, Vec::new());
    let mut owed = VecDeque::<(Duration, Envelope, usize)>::new();
    while world.now < began + time || !owed.is_empty() {
        for _ in (0..2).filter(|_| world.now < began + time).collect::<Vec<_>>() {
            let (envelope, primary) = (world.envelope(CHANNEL), world.primary());
            said.push(world.put(&envelope, (0..8).filter(|&relay| relay != primary)));
            owed.push_back((world.now + lag.min(world.now - began), envelope, primary));
        }
        while let Some((_, envelope, relay)) = owed.pop_front_if(|(due, ..)| *due <= world.now) {
            world.put(&envelope, [relay]);
        }
        world.run(TICK);
    }
    said
}

#[test]
fn however_far_behind_the_primary_is_a_message_comes_about_once_and_in_a_large_fetch() {
    for lag in [ms(200), ms(700), secs(2), secs(6)] {
        let mut world = World::chatting(8);
        let before = (world.reader().bytes, requests(&world));
        let said = talk_behind(&mut world, lag, secs(30));
        world.run(secs(1));
        assert!(said.iter().all(|id| world.has(id)));
        let bytes_each = (world.reader().bytes - before.0) / said.len();
        let per_second = (requests(&world) - before.1) / 30;
        assert!(bytes_each < 600 && per_second < 20, "{lag:?}: {bytes_each} B, {per_second}/s");

        // Nothing of it is left five seconds later.
        talk(&mut world, 0, secs(4), |_, _| {});
        let said = talk(&mut world, 0, secs(2), |_, _| {});
        assert_eq!(share_late(&mut world, &said), 0.0, "{lag:?}");
    }
}

#[test]
fn a_reader_who_is_slow_to_look_blames_nobody_and_fetches_nothing() {
    let mut world = World::chatting(8);
    let (primary, before) = (world.primary(), requests(&world));
    // Every other time, it is stopped after it has read the announcements, and runs its timers before it reads again.
    let said = talk(&mut world, 0, secs(10), |world, tick| {
        world.readers[0].is_stopped = !tick.is_multiple_of(60);
        if tick % 120 == 59 {
            let now = world.clocks();
            world.pool().flush(now);
        }
    });
    world.readers[0].is_stopped = false;
    world.relays[primary].bytes_per_second = None;
    world.run(secs(1));
    assert!(said.iter().all(|(id, _)| world.has(id)));
    assert_eq!((world.primary(), requests(&world)), (primary, before));
}

/// How many announcements come in a second of `play`, which lasts four.
fn announcements(world: &mut World, play: impl FnOnce(&mut World, Duration)) -> usize {
    let count = Rc::new(Cell::new(0));
    for relay in &mut world.relays {
        let count = count.clone();
        relay.tamper = Box::new(move |reply| {
            count.update(|count| count + usize::from(matches!(reply, Reply::Ids { .. })));
            vec![reply]
        });
    }
    play(world, secs(4));
    count.get() / 4
}

fn say_every(world: &mut World, gap: Duration, time: Duration) {
    for _ in 0..time.as_millis() / gap.as_millis() {
        world.say();
        world.run(gap);
    }
}

#[test]
fn busy_chat_from_a_sound_primary_is_announced_once_a_second_and_light_chat_four_times() {
    let mut world = World::chatting(8);
    let rates = [ms(10), ms(100)].map(|gap| {
        say_every(&mut world, gap, secs(5));
        announcements(&mut world, |world, time| say_every(world, gap, time))
    });
    assert!(rates[0] <= 8 && rates[1] >= 21, "{rates:?}");
}

#[test]
fn a_stall_is_covered_for_though_announcements_are_rare() {
    let mut world = World::chatting(8);
    let primary = world.primary();
    let said = talk(&mut world, 0, secs(12), |world, tick| {
        world.relays[primary].bytes_per_second = (tick % 730 >= 660).then_some(0);
    });
    world.run(secs(1));
    let slowest = said.iter().map(|(id, at)| world.reader().delivered[id] - *at).max();
    assert!(slowest < Some(ms(250)), "{slowest:?}");
}

#[test]
fn a_trusted_primary_that_begins_to_drop_delays_nothing_by_much_over_a_second() {
    let mut world = World::chatting(8);
    talk(&mut world, 0, secs(5), |_, _| {});
    let (liar, mut said) = (world.primary(), Vec::new());
    for _ in 0..400 {
        said.push((world.say_on((0..8).filter(|&relay| relay != liar)), world.now));
        world.say();
        world.run(TICK);
    }
    assert_ne!(world.primary(), liar);
    world.run(secs(1));
    assert!(said.iter().all(|(id, at)| world.reader().delivered[id] - *at < ms(1_300)));
}

/// The primary takes each message in just before a wider filter reaches it, and the other relays just after.
#[test]
fn a_primary_that_lists_what_the_others_announce_has_dropped_nothing() {
    let mut world = World::chatting(8);
    let primary = world.primary();
    world.relays[primary].drops = Some(Box::new(|request| request.starts_with("Fetch")));
    let envelopes = [(); 12].map(|()| world.envelope(OTHER_CHANNEL));
    envelopes.iter().for_each(|envelope| _ = world.put(envelope, [primary]));
    let filter = Filter::at([CHANNEL, OTHER_CHANNEL]).into();
    world.pool().listen(CHAT, Stream { filter, ..chat() }).unwrap();
    world.run(2 * ONE_WAY);
    envelopes
        .iter()
        .for_each(|envelope| _ = world.put(envelope, (0..8).filter(|&relay| relay != primary)));
    world.run(secs(3));
    assert!(envelopes.iter().all(|envelope| world.has(&envelope.id())));
    assert_eq!(world.primary(), primary);
}

/// Relays that limit rates each take another part of a raid. Its authors are banned, so no sync is asked about what the primary lacks.
#[test]
fn what_never_comes_twice_does_not_use_up_the_fetches_that_cover_for_a_primary() {
    let mut world = World::chatting(8);
    let mut withheld = Vec::new();
    for turn in 0..1_000 {
        let primary = world.primary();
        let others = || (0..8).filter(move |&relay| relay != primary);
        let mut spam = world.envelope(CHANNEL);
        spam.content[0] = BANNED;
        world.put(&spam, others());
        world.say();
        withheld.extend((turn % 25 == 0).then(|| (world.say_on(others()), world.now)));
        world.run(ms(40));
    }
    world.run(secs(1));
    let slowest = withheld.iter().map(|(id, at)| world.reader().delivered[id] - *at).max();
    assert!(slowest < Some(ms(450)), "{slowest:?}");
}
