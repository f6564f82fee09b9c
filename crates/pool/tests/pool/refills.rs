//! What a follower downloads while a relay is given copies of old chat.

use folkmoot_feeds::Envelope;
use folkmoot_pool::{Config, Pool};

use crate::world::*;

const MESSAGES: usize = 6_000;

/// A follower has had these from all relays but the first, and has forgotten most of their ids.
fn after_a_busy_hour() -> (World, Vec<Envelope>) {
    let mut world = World::new(5, 1);
    *world.pool() = Pool::new(Config { remembered_ids: 500, ..Config::default() }, [1; 32]);
    (0..5).for_each(|relay| _ = world.pool().add_relay(&relay.to_string()).unwrap());
    world.pool().listen(CHAT, chat()).unwrap();
    world.run(secs(1));
    let say = |_| {
        let envelope = world.envelope(CHANNEL);
        world.put(&envelope, 1..5);
        world.run(TICK);
        envelope
    };
    let said = Vec::from_iter((0..MESSAGES).map(say));
    world.run(secs(2));
    assert_eq!(world.reader().delivered.len(), MESSAGES);
    (world, said)
}

/// Has the follower sync every few seconds, as a client does.
fn wait(world: &mut World, seconds: u64) {
    for _ in 0..seconds / 5 {
        let now = world.clocks();
        world.pool().sync(now);
        world.run(secs(5));
    }
}

#[test]
fn a_refill_is_not_downloaded_again_and_hides_nothing_new() {
    for at_once in [10, 1_000, MESSAGES] {
        let (mut world, said) = after_a_busy_hour();
        wait(&mut world, 100);
        let (bytes, mut new) = (world.reader().bytes, Vec::new());
        for copies in said.chunks(at_once) {
            copies.iter().for_each(|copy| _ = world.put(copy, [0]));
            new.push(world.say_on([0]));
            world.run(ms(50));
        }
        wait(&mut world, 20);
        assert!(new.iter().all(|id| world.has(id)));
        let for_copies = world.reader().bytes - bytes - new.len() * MESSAGE_BYTES;
        assert!(for_copies < MESSAGES * MESSAGE_BYTES / 10, "{at_once}: {for_copies} bytes");
    }
}

#[test]
fn a_copy_still_brings_what_only_an_absent_relay_was_given() {
    let (mut world, said) = after_a_busy_hour();
    wait(&mut world, 100);
    world.cut(4);
    let unheard = world.envelope(CHANNEL);
    wait(&mut world, 200);
    for copy in said[..200].iter().chain([&unheard]) {
        world.put(copy, [0]);
        world.run(ms(50));
    }
    wait(&mut world, 5);
    assert!(world.has(&unheard.id()));
    assert!(world.reader().deliveries < MESSAGES + 50);
}
