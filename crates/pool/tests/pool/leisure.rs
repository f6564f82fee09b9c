//! Work that nobody is waiting for gives way, and never stops.

use folkmoot_feeds::{Envelope, Filter, Priority, Reply};
use folkmoot_pool::{Depth, Query, RelaySet, Retrieval};

use crate::world::*;

/// The requests of a long copy in ten seconds. Three relays are asked for a sync every second, and so many never answer that.
fn requests_beside(late: usize) -> usize {
    let mut world = World::new(3, 1);
    for _ in 0..1_500 {
        // Fetches of these do not grow.
        let small = world.envelope(CHANNEL);
        world.put(&Envelope { content: small.content.repeat(20), ..small }, [2]);
    }
    world.pool().listen(SENIORS, control_by(&[1])).unwrap();
    world.run(secs(1));
    for relay in &mut world.relays[..late] {
        let is_sync = |reply: &Reply| matches!(reply, Reply::Synced { .. });
        relay.tamper = Box::new(move |reply| Vec::from_iter((!is_sync(&reply)).then_some(reply)));
    }
    let (filter, depth) = (Filter::at([CHANNEL]), Depth::newest(u32::MAX));
    let (priority, retrieval) = (Priority::Refill, Retrieval::Once);
    let query = Query { filter, priority, relays: RelaySet::ALL, depth, retrieval };
    let query = world.pool().query(query).unwrap();
    world.pool().set_leisurely(query);
    for _ in 0..10 {
        let now = world.clocks();
        world.pool().sync(now);
        world.run(secs(1));
    }
    world.relays.iter().map(|relay| relay.requests).sum()
}

#[test]
fn a_copy_slows_to_a_quarter_while_most_relays_are_late_with_syncs_and_not_for_one() {
    let [calm, beside_a_liar, pressed] = [0, 1, 2].map(requests_beside);
    assert!(beside_a_liar * 10 >= calm * 9, "{beside_a_liar} against {calm}");
    assert!((calm / 6..calm / 3).contains(&pressed), "{pressed} against {calm}");
}
