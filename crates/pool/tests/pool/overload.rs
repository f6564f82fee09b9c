//! What a message costs, and what happens when the relays' lines cannot carry them all.

use std::cell::Cell;
use std::collections::VecDeque;
use std::rc::Rc;
use std::time::Duration;

use folkmoot_feeds::{Address, Envelope, Filter, NostrId, Reply, WriteKey};
use folkmoot_pool::{Class, Stream};

use crate::world::*;

#[test]
fn a_short_message_costs_under_580_bytes_from_eight_relays() {
    let mut world = World::new(8, 1);
    let filter = Filter {
        write_keys: [((&keys(5)).into(), WriteKey::Open)].into(),
        ..Filter::at([CHANNEL])
    };
    world.pool().listen(CHAT, Stream { filter: filter.into(), ..chat() }).unwrap();
    world.run(secs(1));
    let (before, write) = (world.reader().bytes, world.under_write_key(5).write);
    for _ in 0..200 {
        for _ in 0..3 {
            let envelope = Envelope { write, ..world.envelope(CHANNEL) };
            world.put(&envelope, 0..8);
        }
        world.run(TICK);
    }
    world.run(secs(1));
    assert_eq!(world.reader().deliveries, 600);
    assert!(
        (world.reader().bytes - before) / 600 < 580,
        "{}",
        (world.reader().bytes - before) / 600
    );
}

#[test]
fn readers_spread_over_the_relays() {
    let mut world = World::new(8, 80);
    // The first relay is the nearest, and connects first.
    world.relays[1..].iter_mut().for_each(|relay| relay.up = false);
    world.run(ms(50));
    world.relays.iter_mut().for_each(|relay| relay.up = true);
    world.run(secs(1));
    let is_primary = |reader: &&Reader, relay: usize| reader.pool.status()[relay].primary;
    let readers_of =
        |relay| world.readers.iter().filter(|reader| is_primary(reader, relay)).count();
    assert!((0..8).all(|relay| (1..=20).contains(&readers_of(relay))));
}

#[test]
fn large_messages_are_fetched_once_and_not_held_against_the_primary() {
    let mut world = World::chatting(4);
    let primary = world.primary();
    for _ in 0..50 {
        let mut large = world.envelope(CHANNEL);
        large.content.resize(30_000, 0);
        world.put(&large, 0..4);
        world.run(ms(100));
    }
    world.run(secs(1));
    assert_eq!((world.reader().deliveries, world.primary()), (50, primary));
    assert!(world.reader().bytes < 51 * 30_000);
}

#[test]
fn a_large_message_does_not_hold_up_small_ones_on_a_slow_line() {
    let mut world = World::chatting(2);
    let primary = world.primary();
    world.relays[primary].bytes_per_second = Some(20_000);
    let mut large = world.envelope(CHANNEL);
    large.content.resize(30_000, 0);
    world.put(&large, [primary]);
    let small = world.say_on([primary]);
    world.run(ms(200));
    assert!(world.has(&small));
}

/// Says `per_second` messages a second, and gives when each was said.
fn talk(world: &mut World, per_second: u32, time: Duration) -> Vec<(NostrId, Duration)> {
    let (began, mut said) = (world.now, Vec::new());
    while world.now < began + time {
        while secs(said.len() as u64) / per_second <= world.now - began {
            said.push((world.say(), world.now));
        }
        world.run(TICK);
    }
    said
}

#[test]
fn a_burst_beyond_the_lines_drains_at_their_speed_and_holds_up_no_rotation() {
    const READERS: usize = 48;
    const CAPACITY: usize = 60;
    const WIRE_BYTES: usize = MESSAGE_BYTES + 60;
    let mut world = World::new(8, READERS);
    for reader in &mut world.readers {
        reader.pool.listen(CHAT, chat()).unwrap();
        reader.pool.listen(SENIORS, stream(Class::Rotations, Filter::at([CONTROL]))).unwrap();
    }
    world
        .relays
        .iter_mut()
        .for_each(|relay| relay.bytes_per_second = Some(CAPACITY * WIRE_BYTES * READERS / 8));
    let mut said = talk(&mut world, 15, secs(3));
    let burst_began = world.now;
    said.extend(talk(&mut world, 2 * CAPACITY as u32, secs(15)));
    let (rotation, rotated) = (world.envelope(CONTROL), world.now);
    world.put(&rotation, 0..8);
    said.extend(talk(&mut world, 2 * CAPACITY as u32, secs(5)));
    said.extend(talk(&mut world, 15, secs(10)));
    let recovered = talk(&mut world, 15, secs(10));
    said.extend(talk(&mut world, 15, secs(40)));
    world.run(secs(2));

    let delays = |said: &[(NostrId, Duration)]| {
        let each = world
            .readers
            .iter()
            .flat_map(|reader| said.iter().map(|(id, at)| reader.delivered[id] - *at));
        let mut delays: Vec<_> = each.collect();
        delays.sort_unstable();
        delays
    };
    assert!(delays(&[(rotation.id(), rotated)]).last() < Some(&secs(3)));
    let recovered = delays(&recovered);
    assert!(
        recovered[recovered.len() * 99 / 100] < ms(500),
        "{:?}",
        recovered[recovered.len() * 99 / 100]
    );
    assert_eq!(delays(&said).len(), said.len() * READERS);

    // From the burst's start until 95% of it has arrived, first copies fill most of the lines.
    let burst = said.iter().filter(|(_, at)| (burst_began..burst_began + secs(20)).contains(at));
    let mut arrivals: Vec<_> =
        burst.flat_map(|(id, _)| world.readers.iter().map(|reader| reader.delivered[id])).collect();
    arrivals.sort_unstable();
    let drained = arrivals[arrivals.len() * 95 / 100];
    let all = world.readers.iter().flat_map(|reader| reader.delivered.values());
    let first_copies = all.filter(|at| (burst_began..drained).contains(at)).count();
    let useful =
        first_copies as f64 / (CAPACITY * READERS) as f64 / (drained - burst_began).as_secs_f64();
    assert!(useful > 0.75, "{useful}");
}

#[test]
fn when_every_primary_is_late_the_changes_grow_rare() {
    let mut world = World::chatting(8);
    let (mut changes, mut primary) = (0, world.primary());
    for _ in 0..600 {
        // Whichever relay is the primary lacks the messages.
        (0..10).for_each(|_| _ = world.say_on((0..8).filter(|&relay| relay != primary)));
        world.run(ms(100));
        changes += usize::from(std::mem::replace(&mut primary, world.primary()) != primary);
    }
    assert!((3..12).contains(&changes), "{changes}");
}

/// Says 100 messages a second, each of which reaches whichever relay is the primary 400 ms after the others.
fn talk_past_the_primary(world: &mut World, time: Duration) -> Vec<NostrId> {
    let (end, mut said, mut owed) = (world.now + time, Vec::new(), VecDeque::new());
    while world.now < end || !owed.is_empty() {
        if world.now < end {
            let (envelope, primary) = (world.envelope(CHANNEL), world.primary());
            said.push(world.put(&envelope, (0..8).filter(|&relay| relay != primary)));
            owed.push_back((world.now + ms(400), envelope, primary));
        }
        while let Some((_, envelope, relay)) = owed.pop_front_if(|(due, ..)| *due <= world.now) {
            world.put(&envelope, [relay]);
        }
        world.run(ms(10));
    }
    said
}

#[test]
fn when_every_primary_is_slow_a_reader_stops_downloading_twice_until_they_recover() {
    let mut world = World::chatting(8);
    talk_past_the_primary(&mut world, secs(15));
    let before = world.reader().bytes;
    let said = talk_past_the_primary(&mut world, secs(20));
    world.run(secs(1));
    assert!(said.iter().all(|id| world.has(id)));
    let bytes_each = (world.reader().bytes - before) / said.len();
    assert!(bytes_each < 580, "{bytes_each}");

    // Meanwhile what the primary withholds is late by little more than a second, and afterwards by far less.
    for (calm, patience) in [(secs(0), ms(1_250)), (secs(90), ms(450))] {
        world.run(calm);
        let primary = world.primary();
        let withheld = world.say_on((0..8).filter(|&relay| relay != primary));
        world.run(patience);
        assert!(world.has(&withheld), "after {calm:?}");
    }
}

/// Three of eight relays drop a third of 400 messages a second. The primary stalls for 300 ms in each of the first `stalls`
/// rounds of three seconds. Gives the delays of each round.
fn stalls_among_liars(stalls: usize, rounds: usize) -> Vec<Vec<Duration>> {
    let mut world = World::chatting(8);
    let round = |round| {
        let (primary, mut said) = (world.primary(), Vec::new());
        for tick in 0..600 {
            world.relays[primary].bytes_per_second = (round < stalls && tick < 60).then_some(0);
            let first_holder = if tick % 3 == 0 { 3 } else { 0 };
            said.extend([(); 2].map(|()| (world.say_on(first_holder..8), world.now)));
            world.run(TICK);
        }
        said
    };
    let said = Vec::from_iter((0..rounds).map(round));
    world.run(secs(2));
    let delay = |(id, at): &(NostrId, Duration)| world.reader().delivered[id] - *at;
    said.iter().map(|round| round.iter().map(delay).collect()).collect()
}

#[test]
fn after_a_few_stalls_a_reader_is_neither_with_a_liar_nor_at_the_slower_pace() {
    let after = stalls_among_liars(9, 11).pop().unwrap();
    assert!(after.iter().max() < Some(&ms(50)), "{:?}", after.iter().max());
}

#[test]
fn a_primary_that_is_behind_is_kept_while_no_other_relay_delivers_sooner() {
    let mut world = World::chatting(4);
    let primary = world.primary();
    world.relays.iter_mut().for_each(|relay| relay.stalls = true);
    world.relays[primary].bytes_per_second = Some(50 * MESSAGE_BYTES);
    let said = talk(&mut world, 60, secs(5));
    world.run(secs(5));
    assert!(said.iter().all(|(id, _)| world.has(id)));
    assert_eq!((world.primary(), world.pool().status()[primary].late), (primary, 0));
}

/// Whether a gap of 300 messages closes in 20 s while strangers fill the lines. The relay so many places after the primary
/// claims to have skipped.
fn gap_closes_in_a_siege(skipper: Option<usize>) -> bool {
    const STRANGERS: usize = 10;
    let mut world = World::new(8, STRANGERS + 1);
    for stranger in &mut world.readers[..STRANGERS] {
        stranger.pool.listen(SENIORS, stream(Class::Rotations, Filter::at([CONTROL]))).unwrap();
    }
    world.relays.iter_mut().for_each(|relay| relay.bytes_per_second = Some(STRANGERS * 20_000));
    let besiege = |world: &mut World, time: Duration| {
        for _ in 0..time.as_millis() / 10 {
            let envelope = world.envelope(CONTROL);
            world.put(&envelope, 0..8);
            world.run(ms(10));
        }
    };
    let missed = Vec::from_iter((0..300).map(|_| world.say()));
    besiege(&mut world, secs(2));
    world.pool().listen(CHAT, chat()).unwrap();
    if let Some(place) = skipper {
        let relay = (world.primary() + place) % 8;
        world.answer_late(relay, Reply::Skipped { feed: 0, offset: 0 });
    }
    besiege(&mut world, secs(20));
    missed.iter().all(|id| world.has(id))
}

#[test]
fn a_gap_on_an_open_connection_closes_while_strangers_fill_the_lines() {
    assert_eq!([None, Some(1)].map(gap_closes_in_a_siege), [true; 2]);
}

#[test]
fn a_gap_closes_in_a_siege_though_the_primary_has_skipped() {
    assert!(gap_closes_in_a_siege(Some(0)));
}

/// One relay alone has the gap. It drops the one fetch that the gap makes in its turn, and then the siege ends.
#[test]
fn a_gap_closes_after_a_siege_though_a_fetch_in_its_turn_was_dropped() {
    const STRANGERS: usize = 10;
    let mut world = World::new(8, STRANGERS + 1);
    for stranger in &mut world.readers[..STRANGERS] {
        stranger.pool.listen(SENIORS, stream(Class::Rotations, Filter::at([CONTROL]))).unwrap();
    }
    world.relays.iter_mut().for_each(|relay| relay.bytes_per_second = Some(STRANGERS * 20_000));
    let besiege = |world: &mut World| {
        let envelope = world.envelope(CONTROL);
        world.put(&envelope, 0..8);
        world.run(ms(10));
    };
    (0..250).for_each(|_| besiege(&mut world));
    let (primary, holder) = (world.primary(), (world.primary() + 1) % 8);
    let missed = Vec::from_iter((0..300).map(|_| world.say_on([holder])));
    let has_dropped = Rc::new(Cell::new(false));
    let dropped = has_dropped.clone();
    // Until then the gap is listed twice, which would make up for the loss.
    let mut is_listed = false;
    world.relays[holder].drops = Some(Box::new(move |request| {
        let fetches_at = |priority| request.contains("Fetch") && request.contains(priority);
        is_listed |= fetches_at("priority: History,");
        is_listed && fetches_at("priority: Chat,") && !dropped.replace(true)
    }));
    world.pool().listen(CHAT, chat()).unwrap();
    world.answer_late(primary, Reply::Skipped { feed: 0, offset: 0 });
    let has_had_a_turn = (0..2_000).any(|_| {
        besiege(&mut world);
        has_dropped.get()
    });
    assert!(has_had_a_turn);
    world.relays.iter_mut().for_each(|relay| relay.bytes_per_second = None);
    world.run(secs(120));
    assert_eq!(missed.iter().filter(|id| !world.has(id)).count(), 0);
}

/// Each rotation moves two channels, which were followed at different times and so leave a gap each. A relay lists only one
/// before the next rotation.
#[test]
fn a_message_that_overtook_its_rotation_does_not_wait_for_a_burst_of_rotations_to_end() {
    for mut world in [World::new(8, 1), World::stock(8)] {
        let moved = |rotation: u8| [100, 200].map(|first| Address([first + rotation; 16]));
        let early = moved(5).map(|address| {
            let envelope = world.envelope(address);
            world.put(&envelope, 0..8)
        });
        for rotation in 0..30 {
            let addresses = (0..=rotation).flat_map(moved);
            let mut stream = stream(Class::Chat, Filter::at(addresses.clone()));
            stream.backlog.since = addresses.zip([1, 2].into_iter().cycle()).collect();
            world.pool().listen(CHAT, stream).unwrap();
            world.run(2 * ONE_WAY + TICK);
        }
        assert_eq!(early.map(|id| world.has(&id)), [true; 2]);
    }
}

/// As in `scenarios/overload/surge.toml`, the burst asks for a quarter more than the lines carry. A reader who leaves is owed
/// all that was sent 10 s earlier.
#[test]
fn a_burst_a_little_beyond_the_lines_is_shown_within_ten_seconds() {
    a_burst_a_little_beyond_the_lines(0);
}

/// In that scenario a reader gets a turn on a line only about once a second.
#[test]
fn so_is_one_on_lines_whose_turns_are_long() {
    a_burst_a_little_beyond_the_lines(5_600);
}

fn a_burst_a_little_beyond_the_lines(turn_bytes: usize) {
    const READERS: usize = 32;
    const CAPACITY: usize = 96;
    let mut world = World::new(8, READERS);
    world.readers.iter_mut().for_each(|reader| reader.pool.listen(CHAT, chat()).unwrap());
    let line = CAPACITY * (MESSAGE_BYTES + 60) * READERS / 8;
    for relay in &mut world.relays {
        (relay.bytes_per_second, relay.turn_bytes) = (Some(line), turn_bytes);
    }
    talk(&mut world, 15, secs(4));
    let said = talk(&mut world, 120, secs(20));
    talk(&mut world, 15, secs(30));
    let delay = |reader: &Reader, (id, at): &(NostrId, Duration)| {
        *reader.delivered.get(id).expect("a message was lost") - *at
    };
    let delays = world.readers.iter().flat_map(|reader| said.iter().map(|one| delay(reader, one)));
    let worst = delays.max().unwrap();
    assert!(worst <= secs(10), "{worst:?}");
}
