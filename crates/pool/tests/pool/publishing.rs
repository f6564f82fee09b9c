//! Publishing to relays that limit rates, refuse, or say nothing.

use std::time::Duration;

use folkmoot_feeds::{NostrId, Priority};
use folkmoot_pool::{Event, RelaySet};

use crate::world::*;

fn publish(world: &mut World, priority: Priority) -> NostrId {
    let envelope = world.envelope(CHANNEL);
    world.pool().publish(&envelope, priority, RelaySet::ALL).unwrap()
}

fn accepted(world: &World) -> Vec<NostrId> {
    let id = |event: &Event| if let Event::Accepted { id, .. } = event { Some(*id) } else { None };
    world.reader().events.iter().filter_map(id).collect()
}

fn one_a_second() -> Gate {
    let mut next = Duration::ZERO;
    Box::new(move |now| {
        let allowed = now >= next;
        next = if allowed { now + secs(1) } else { next };
        Ok((!allowed).then_some("rate-limited: slow down"))
    })
}

#[test]
fn under_a_rate_limit_the_most_urgent_goes_next_and_little_is_sent_in_vain() {
    let mut world = World::chatting(1);
    world.relays[0].gate = one_a_second();
    let admissions: Vec<_> = (0..20).map(|_| publish(&mut world, Priority::Admission)).collect();
    world.run(ms(2_500));
    let (message, rotation) =
        (publish(&mut world, Priority::Chat), publish(&mut world, Priority::Rotation));
    world.run(secs(24));
    assert_eq!(
        accepted(&world),
        [&admissions[..3], &[rotation, message], &admissions[3..]].concat()
    );
    assert!(world.relays[0].offered.len() < 22 * 9, "{}", world.relays[0].offered.len());
}

#[test]
fn publishing_again_raises_the_priority_and_sends_no_second_copy() {
    let mut world = World::chatting(1);
    world.relays[0].gate = one_a_second();
    let first: Vec<_> = (0..5).map(|_| publish(&mut world, Priority::Admission)).collect();
    let cited = world.envelope(CONTROL);
    world.pool().publish(&cited, Priority::Admission, RelaySet::ALL).unwrap();
    world.run(TICK);
    world.pool().publish(&cited, Priority::Rotation, RelaySet::ALL).unwrap();
    world.run(ONE_WAY + 2 * TICK);
    assert_eq!(world.relays[0].offered.len(), 6);
    world.run(secs(2));
    assert_eq!(accepted(&world)[..2], [first[0], cited.id()]);
}

#[test]
fn a_rotation_does_not_wait_for_a_refill_to_be_acknowledged() {
    let mut world = World::chatting(1);
    world.relays[0].gate = Box::new(|_| Err(()));
    (0..500).for_each(|_| _ = publish(&mut world, Priority::Refill));
    world.run(secs(1));
    assert!(world.relays[0].offered.len() < 100);
    let rotation = publish(&mut world, Priority::Rotation);
    world.run(ms(50));
    assert_eq!(world.relays[0].offered.last().unwrap().1, rotation);
}

#[test]
fn a_relay_that_refuses_for_ever_is_offered_less_and_less() {
    let mut world = World::chatting(1);
    world.relays[0].gate = Box::new(|_| Ok(Some("error: disk full")));
    publish(&mut world, Priority::Rotation);
    world.run(secs(120));
    assert!(world.relays[0].offered.len() < 80, "{}", world.relays[0].offered.len());
}

#[test]
fn an_envelope_that_got_no_answer_goes_again_on_a_new_connection() {
    let mut world = World::chatting(1);
    world.relays[0].gate = Box::new(|now| if now < secs(10) { Err(()) } else { Ok(None) });
    let id = publish(&mut world, Priority::Chat);
    world.run(secs(47));
    assert_eq!((accepted(&world), world.relays[0].offered.len()), (vec![id], 2));
    assert_eq!(world.reader().deliveries, 0, "our own envelope is not delivered to us");
}

#[test]
fn a_rejected_or_withdrawn_envelope_is_not_offered_again() {
    let mut world = World::chatting(2);
    world.relays[0].gate = Box::new(|_| Ok(Some("blocked: not here")));
    world.relays[1].gate = Box::new(|_| Ok(Some("rate-limited: wait")));
    let id = publish(&mut world, Priority::Chat);
    world.run(TICK);
    world.pool().withdraw(&id, RelaySet::ALL);
    world.run(secs(5));
    assert!(world.relays.iter().all(|relay| relay.offered.len() == 1));
    assert!(world.reader().saw(
        |event| matches!(event, Event::Rejected { reason, .. } if reason == "blocked: not here")
    ));
    assert!(world.pool().publishing().is_empty());
}

#[test]
fn only_the_three_quickest_relays_are_asked_to_acknowledge_chat_at_once() {
    let mut world = World::chatting(8);
    let prompt_after = |world: &mut World, priority, count| {
        (0..count).for_each(|_| _ = publish(world, priority));
        world.run(ms(200));
        let is_prompt = |&at: &usize| world.relays[at].deferrals.last().is_none_or(|&ms| ms == 0);
        Vec::from_iter((0..8).filter(is_prompt))
    };
    assert_eq!(prompt_after(&mut world, Priority::Chat, 1).len(), 8);
    let quickest = prompt_after(&mut world, Priority::Chat, 1);
    assert_eq!(quickest.len(), 3);
    (0..5).for_each(|_| assert_eq!(prompt_after(&mut world, Priority::Chat, 1), quickest));
    assert_eq!(world.relays.iter().map(|relay| relay.deferrals.len()).sum::<usize>(), 5);

    // Staff wait for a majority, and a burst for room.
    for (priority, count) in [(Priority::Control, 1), (Priority::Chat, 40)] {
        assert_eq!(prompt_after(&mut world, priority, count).len(), 8);
        assert_eq!(prompt_after(&mut world, Priority::Chat, 1), quickest);
    }

    world.relays[quickest[0]].gate = Box::new(|_| Err(()));
    prompt_after(&mut world, Priority::Chat, 1);
    let others = prompt_after(&mut world, Priority::Chat, 1);
    assert!(others.len() == 3 && !others.contains(&quickest[0]), "{others:?}");
}
