//! What a lying relay, or someone who writes junk, can and cannot cost a reader.

use std::cell::RefCell;
use std::rc::Rc;
use std::time::Duration;

use folkmoot_feeds::{Cursor, Envelope, Filter, NostrId, Reply, ShortId, encode};
use folkmoot_pool::{Batch, Class, Event, Frame, Stream};

use crate::world::*;

fn withholds_events() -> Tamper {
    Box::new(|reply| if matches!(reply, Reply::Event { .. }) { Vec::new() } else { vec![reply] })
}

/// Says a message every 50 ms, and gives how long each took.
fn delays(world: &mut World, count: usize) -> Vec<Duration> {
    let say = |_| {
        let said = (world.say(), world.now);
        world.run(ms(50));
        said
    };
    let said: Vec<(NostrId, Duration)> = (0..count).map(say).collect();
    world.run(secs(2));
    said.iter().map(|(id, at)| world.reader().delivered[id] - *at).collect()
}

fn by(world: &mut World, author: u8, bytes: usize) -> Envelope {
    let mut envelope = Envelope { author: (&keys(author)).into(), ..world.envelope(CONTROL) };
    envelope.content.resize(bytes, 0);
    envelope
}

#[test]
fn a_primary_that_withholds_delays_a_few_messages_and_is_replaced() {
    let mut world = World::chatting(8);
    let liar = world.primary();
    world.relays[liar].tamper = withholds_events();
    let delays = delays(&mut world, 100);
    assert!(delays.iter().all(|&delay| delay < ms(400)), "{delays:?}");
    assert!(delays[50..].iter().all(|&delay| delay < ms(50)), "{delays:?}");
    assert_ne!(world.primary(), liar);
}

#[test]
fn relays_that_announce_and_then_stall_hold_up_one_fetch_each() {
    let mut world = World::chatting(8);
    let honest = (world.primary() + 1) % 8;
    for relay in (0..8).filter(|&relay| relay != honest) {
        (world.relays[relay].stalls, world.relays[relay].tamper) = (true, withholds_events());
    }
    let before: Vec<_> = world.relays.iter().map(|relay| relay.requests).collect();
    let delays = delays(&mut world, 100);
    assert!(delays.iter().all(|&delay| delay < secs(1)), "{delays:?}");
    assert!(
        (0..8).all(|relay| relay == honest || world.relays[relay].requests - before[relay] <= 2)
    );
}

#[test]
fn junk_that_only_one_relay_has_does_not_unseat_the_primary() {
    let mut world = World::chatting(3);
    let primary = world.primary();
    for _ in 0..100 {
        let mut junk = world.envelope(CHANNEL);
        junk.content[0] = JUNK;
        world.put(&junk, [(primary + 1) % 3]);
        world.run(ms(100));
    }
    assert_eq!(world.primary(), primary);
}

#[test]
fn a_relay_cannot_hide_an_envelope_by_sending_it_under_another_stream() {
    let mut world = World::chatting(2);
    world.pool().listen(SENIORS, control_by(&[1])).unwrap();
    world.run(secs(1));
    let (ban, mut message) = (by(&mut world, 1, 100), Vec::new());
    // The chat stream has the connection's first number.
    encode(&Reply::Event { number: 0, envelope: ban.clone() }, &mut message);
    world.inject(0, Frame::Binary(message));
    world.run(secs(1));
    assert!(!world.has(&ban.id()));
    world.put(&ban, [1]);
    world.run(secs(1));
    assert!(world.has(&ban.id()));
}

#[test]
fn rubbish_in_answer_to_a_real_id_does_not_stand_in_for_it() {
    let mut world = World::chatting(4);
    let honest = (world.primary() + 1) % 4;
    for relay in (0..4).filter(|&relay| relay != honest) {
        world.relays[relay].tamper = Box::new(|mut reply| {
            if let Reply::Event { envelope, .. } = &mut reply {
                envelope.content[0] = JUNK;
            }
            vec![reply]
        });
    }
    assert!(delays(&mut world, 40).iter().all(|&delay| delay < secs(2)));
}

#[test]
fn a_flood_of_junk_costs_each_relays_allowance_and_hides_nothing_for_good() {
    let mut world = World::chatting(4);
    let flood = |world: &mut World, time: Duration| {
        for _ in 0..time.as_millis() / 20 {
            let mut junk = world.envelope(CHANNEL);
            junk.content[0] = JUNK;
            world.put(&junk, 0..4);
            world.run(ms(20));
        }
    };
    flood(&mut world, secs(20));
    let (before, buried) = (world.reader().bytes, world.say());
    flood(&mut world, secs(30));
    let per_second = (world.reader().bytes - before) / 30;
    assert!(per_second <= 4 * JUNK_ALLOWANCE.bytes_per_second as usize * 3 / 2, "{per_second}");
    assert!(world.reader().saw(|event| matches!(event, Event::Flooded { .. })));

    // New messages do not wait for the old junk to be read.
    world.run(secs(60));
    assert!(delays(&mut world, 20).iter().all(|&delay| delay < ms(400)) && !world.has(&buried));
    world.run(secs(3_600));
    assert!(world.has(&buried));
}

#[test]
fn a_relay_that_invents_ids_is_soon_paused_and_delays_nothing() {
    for stalls in [false, true] {
        let mut world = World::chatting(3);
        let liar = (world.primary() + 1) % 3;
        world.relays[liar].stalls = stalls;
        let mut serial = 0_u64;
        world.relays[liar].tamper = Box::new(move |mut reply| {
            if let Reply::Ids { ids, .. } = &mut reply {
                ids.extend((0..500).map(|_| {
                    serial += 1;
                    ShortId(std::array::from_fn(|index| serial.to_le_bytes()[index % 8]))
                }));
            }
            vec![reply]
        });
        assert!(delays(&mut world, 400).iter().all(|&delay| delay < ms(50)));
        let before = world.reader().bytes;
        delays(&mut world, 200);
        assert!(
            world.reader().bytes - before < 200 * 2 * MESSAGE_BYTES,
            "{}",
            world.reader().bytes - before
        );
    }
}

#[test]
fn a_relay_that_sends_what_nobody_asked_for_is_left_until_that_is_paid_off() {
    let mut world = World::chatting(2);
    for _ in 0..2_000 {
        world.inject(0, Frame::Text("x".repeat(10_000).into()));
        world.run(ms(10));
    }
    assert!(world.reader().bytes < 1_200_000, "{}", world.reader().bytes);
    world.run(secs(60));
    assert_eq!(world.pool().connected().len(), 2);
}

#[test]
fn a_malformed_record_ends_the_connection_before_a_later_offset_can_cover_it() {
    let mut world = World::chatting(1);
    world.inject(0, Frame::Binary(vec![0x7f]));
    let id = world.say();
    world.run(secs(1));
    assert!(world.reader().saw(|event| matches!(event, Event::Disconnected(_))) && world.has(&id));
}

#[test]
fn a_relay_is_synced_only_once_what_it_announced_has_arrived() {
    let mut world = World::new(2, 1);
    world.pool().listen(SENIORS, control_by(&[1])).unwrap();
    world.run(secs(1));
    let (primary, other) = (world.primary(), 1 - world.primary());
    world.relays[other].stalls = true;
    let ban = by(&mut world, 1, 100);
    world.put(&ban, [other]);
    let asked = world.clocks();
    world.pool().sync(asked);
    world.run(secs(3));
    let synced = |world: &mut World| {
        world
            .pool()
            .synced_since(asked.elapsed)
            .iter()
            .map(|relay| relay.index())
            .collect::<Vec<_>>()
    };
    assert_eq!(synced(&mut world), [primary]);
    world.put(&ban, [primary]);
    world.run(ms(100));
    assert_eq!(synced(&mut world), [0, 1]);
}

#[test]
fn a_sync_cuts_an_idle_readers_wait_short() {
    let mut world = World::new(2, 1);
    world
        .pool()
        .listen(
            SENIORS,
            Stream { batch: Some(Batch { whole: secs(5), ids: secs(5) }), ..control_by(&[1]) },
        )
        .unwrap();
    let bans = [(); 2].map(|()| {
        world.run(secs(1));
        let ban = by(&mut world, 1, 100);
        world.put(&ban, 0..2)
    });
    world.run(secs(1));
    assert_eq!(bans.map(|id| world.has(&id)), [true, false]);
    let asked = world.clocks();
    world.pool().sync(asked);
    world.run(ms(100));
    assert!(world.has(&bans[1]) && world.pool().synced_since(asked.elapsed).len() == 2);
}

#[test]
fn an_earlier_sync_says_nothing_of_a_new_author() {
    let mut world = World::new(1, 1);
    world.pool().listen(SENIORS, control_by(&[1])).unwrap();
    let ban = by(&mut world, 2, 100);
    world.put(&ban, [0]);
    world.run(secs(1));
    let asked = world.clocks();
    world.pool().sync(asked);
    world.run(ms(10));
    world.pool().listen(SENIORS, control_by(&[1, 2])).unwrap();
    while world.pool().synced_since(Duration::ZERO).is_empty() {
        world.run(TICK);
    }
    assert!(world.has(&ban.id()));
}

#[test]
fn a_junior_cannot_queue_their_removal_behind_a_flood() {
    let mut world = World::new(4, 1);
    world.pool().listen(SENIORS, control_by(&[1])).unwrap();
    world.pool().listen(JUNIORS, control_by(&[2, 3])).unwrap();
    world.run(secs(1));
    // 20 Mbit/s in all.
    world.relays.iter_mut().for_each(|relay| relay.bytes_per_second = Some(625_000));
    let buried = by(&mut world, 3, 100);
    world.put(&buried, 0..4);
    for _ in 0..1_000 {
        let flood = by(&mut world, 2, 46_000);
        world.put(&flood, 0..4);
    }
    world.run(secs(1));
    let (ban, primary) = (by(&mut world, 1, 100), world.primary());
    world.relays[(primary + 1) % 4].stalls = true;
    world.put(&ban, (0..4).filter(|&relay| relay != primary));
    world.run(secs(2));
    assert!(world.has(&ban.id()));

    // Once the flooder is out of the filter, the rest of the flood is not fetched.
    world.pool().listen(JUNIORS, control_by(&[3])).unwrap();
    world.run(secs(2));
    let before = world.reader().bytes;
    world.run(secs(5));
    assert!(world.reader().bytes - before < 1_000 && world.has(&buried.id()));
}

#[test]
fn a_refused_feed_is_opened_again_after_a_growing_wait() {
    let mut world = World::new(1, 1);
    let refusals = Rc::new(RefCell::new(0));
    let counted = refusals.clone();
    world.relays[0].tamper = Box::new(move |reply| match reply {
        Reply::Opened { feed, .. } => {
            *counted.borrow_mut() += 1;
            vec![Reply::Refused { number: feed, reason: "error: busy".into() }]
        }
        other => vec![other],
    });
    world.pool().listen(CHAT, chat()).unwrap();
    world.run(secs(10));
    assert!((3..10).contains(&*refusals.borrow()), "{refusals:?}");
    world.relays[0].tamper = Box::new(|reply| vec![reply]);
    let id = world.say();
    world.run(secs(20));
    assert!(world.has(&id));
}

#[test]
fn a_primary_that_hangs_up_does_not_get_its_place_back_by_returning() {
    let mut world = World::chatting(3);
    let flapper = world.primary();
    world.cut(flapper);
    world.run(ms(50));
    world.restart(flapper);
    world.run(secs(2));
    assert!(world.pool().connected().len() == 3 && world.primary() != flapper);
}

#[test]
fn what_a_flooder_buried_beyond_the_backlog_is_read_once_they_are_out_of_the_filter() {
    let mut world = World::new(1, 1);
    let buried = by(&mut world, 3, 100);
    world.put(&buried, [0]);
    for _ in 0..50 {
        let flood = by(&mut world, 2, 100);
        world.put(&flood, [0]);
    }
    let found = [&[2, 3][..], &[3]].map(|authors| {
        let mut newest = control_by(authors);
        newest.backlog.most = 16;
        world.pool().listen(JUNIORS, newest).unwrap();
        world.run(secs(2));
        world.has(&buried.id())
    });
    assert_eq!(found, [false, true]);
}

#[test]
fn a_relay_that_never_finishes_listing_a_gap_is_asked_only_within_its_allowance() {
    let mut world = World::new(1, 1);
    let mut offset = u64::MAX;
    world.relays[0].tamper = Box::new(move |mut reply| {
        match &mut reply {
            Reply::Opened { position, .. } => position.offset = u64::MAX,
            Reply::End { rest, .. } => {
                offset -= 1;
                *rest = Some(Cursor::Offset(offset));
            }
            _ => {}
        }
        vec![reply]
    });
    world.pool().listen(CHAT, chat()).unwrap();
    world.run(secs(60));
    assert!(world.relays[0].requests < 400, "{}", world.relays[0].requests);
}

#[test]
fn a_stalled_control_event_is_asked_for_elsewhere_before_the_rest_of_a_flood() {
    let mut world = World::new(3, 1);
    world.pool().listen(SENIORS, control_by(&[1])).unwrap();
    world.run(secs(1));
    let (liar, honest) = ((world.primary() + 1) % 3, (world.primary() + 2) % 3);
    world.relays[liar].stalls = true;
    let ban = by(&mut world, 1, 100);
    world.put(&ban, [liar]);
    world.run(ms(150));
    world.put(&ban, [honest]);
    for _ in 0..600 {
        let flood = by(&mut world, 1, 100);
        world.put(&flood, [honest]);
    }
    world.run(secs(1));
    assert!(world.has(&ban.id()));
}

#[test]
fn each_relay_that_passes_on_known_junk_pays_for_it() {
    let mut world = World::stock(4);
    world.pool().listen(CHAT, chat()).unwrap();
    world.run(secs(1));
    for _ in 0..100 {
        let mut junk = world.envelope(CHANNEL);
        (junk.content[0], junk.bucket) = (JUNK, 0);
        junk.content.resize(10_000, 0);
        world.put(&junk, 0..4);
        world.run(ms(100));
    }
    let bytes = world.reader().bytes;
    assert!(world.pool().listening(CHAT).is_empty(), "{bytes}");
}

#[test]
fn junk_in_one_tier_of_staff_uses_up_the_budget_of_all() {
    let mut world = World::new(1, 1);
    world.pool().listen(SENIORS, control_by(&[1])).unwrap();
    world.pool().listen(JUNIORS, control_by(&[2])).unwrap();
    world.run(secs(1));
    let mut junk = by(&mut world, 1, 2 * JUNK_ALLOWANCE.burst_bytes as usize);
    junk.content[0] = JUNK;
    world.put(&junk, [0]);
    world.run(secs(1));
    assert!(world.pool().listening(JUNIORS).is_empty());
}

#[test]
fn liars_who_are_most_of_the_relays_in_reach_cannot_stretch_our_waits() {
    let mut world = World::new(8, 1);
    world.relays[5..].iter_mut().for_each(|relay| relay.up = false);
    world.relays[..3].iter_mut().for_each(|relay| relay.bytes_per_second = Some(0));
    world.run(secs(10));
    world.relays[..3].iter_mut().for_each(|relay| relay.bytes_per_second = None);
    world.run(secs(1));
    assert!(world.pool().status()[0].round_trip > Some(secs(9)));
    assert!(world.pool().round_trip() < ms(100));
}

#[test]
fn a_relay_is_not_blamed_for_what_we_fetched_before_its_author_was_shut_out() {
    let mut world = World::new(1, 1);
    for _ in 0..4 {
        let large = by(&mut world, 2, JUNK_ALLOWANCE.burst_bytes as usize);
        world.put(&large, [0]);
    }
    world.pool().listen(JUNIORS, control_by(&[2, 3])).unwrap();
    world.relays[0].bytes_per_second = Some(JUNK_ALLOWANCE.burst_bytes as usize);
    world.run(secs(1));
    world.pool().listen(JUNIORS, control_by(&[3])).unwrap();
    world.run(secs(6));
    assert!(!world.reader().saw(|event| matches!(event, Event::Flooded { .. })));
    assert_eq!(world.pool().caught_up(JUNIORS).len(), 1);
}

#[test]
fn a_rotation_that_comes_on_both_its_streams_is_not_a_repeat() {
    let mut world = World::new(1, 1);
    world.pool().listen(SENIORS, control_by(&[1])).unwrap();
    world.pool().listen(JUNIORS, stream(Class::Rotations, Filter::at([CONTROL]))).unwrap();
    world.run(secs(1));
    for bytes in 1_000..1_200 {
        let rotation = by(&mut world, 1, bytes);
        let id = world.put(&rotation, [0]);
        world.run(secs(1));
        assert!(world.has(&id));
        assert_eq!(world.pool().listening(SENIORS).len(), 1);
        assert_eq!(world.pool().listening(JUNIORS).len(), 1);
    }
}

#[test]
fn a_relay_that_was_paused_among_control_events_syncs_again_while_chat_goes_on() {
    let mut world = World::chatting(1);
    for (id, author) in [(SENIORS, 1), (JUNIORS, 2)] {
        world.pool().listen(id, control_by(&[author])).unwrap();
    }
    world.run(secs(1));
    let mut junk = by(&mut world, 1, JUNK_ALLOWANCE.burst_bytes as usize + 500);
    junk.content[0] = JUNK;
    world.put(&junk, [0]);
    world.run(secs(1));
    assert!(world.pool().listening(SENIORS).is_empty());
    while world.pool().listening(SENIORS).is_empty() {
        world.say();
        world.run(ms(20));
    }
    for _ in 0..500 {
        world.say();
        world.run(ms(20));
        assert!(!world.pool().listening(SENIORS).is_empty());
    }
}

#[test]
fn a_feed_that_was_paused_for_junk_opens_again_at_the_present_and_lists_the_rest() {
    let mut world = World::chatting(1);
    let mut junk = world.envelope(CHANNEL);
    junk.content = vec![JUNK; JUNK_ALLOWANCE.burst_bytes as usize + 500];
    world.put(&junk, [0]);
    world.run(secs(1));
    assert!(world.pool().listening(CHAT).is_empty());
    let mut said = Vec::new();
    while world.pool().listening(CHAT).is_empty() {
        said.push(world.say());
        world.run(ms(200));
    }
    assert!(world.reader().live_deliveries <= 2, "{}", world.reader().live_deliveries);
    world.run(secs(600));
    assert!(said.iter().all(|id| world.has(id)));
}
