//! A follower on a relay that pushes live events on a tick, as strfry does.

use std::collections::BTreeSet;

use folkmoot_runtime::{Duty, Home};
use folkmoot_session::names;
use folkmoot_session::timeline::Update;
use tokio::runtime::Runtime;
use tokio::time::timeout;

use crate::harness::{DEADLINE, Kind, World};

#[test]
fn on_stock_relays_a_follower_misses_nothing_while_its_subscription_changes() {
    let world = World::on(Kind::Ticking, 1);
    world.owner.ok(["channel", "create", "other"]);
    let [ana] = world.admit(["ana"]);
    Runtime::new().unwrap().block_on(async {
        let home = Home::open(&ana.home, None).unwrap();
        let id = home.communities().unwrap()[0].id;
        let community = home.connect(id, Duty::Member).await.unwrap();
        let mut updates = community.updates();
        community.until(|status| status.hold.is_none()).await.unwrap();
        let view = community.view().await.unwrap();
        let [general, other] =
            ["general", "other"].map(|name| names::channel(&view, name).unwrap().id);
        community.follow(general).await.unwrap();

        let mut missing = BTreeSet::new();
        for number in 0..10 {
            let text = format!("message {number}");
            world.owner.say(&text);
            missing.insert(text);
            // The relay has stored the message, and most likely has yet to push it.
            match number % 2 {
                0 => community.follow(other).await.unwrap(),
                _ => community.unfollow(other).await.unwrap(),
            }
        }
        while !missing.is_empty() {
            let update = timeout(DEADLINE, updates.next()).await;
            if let Some(Update::Posted { post, .. }) =
                update.unwrap_or_else(|_| panic!("never got {missing:?}"))
            {
                missing.remove(&post.text);
            }
        }
    });
}
