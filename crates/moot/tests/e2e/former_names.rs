//! The name of a former member is not taken for a present member's shorter one.

use crate::harness::{Kind, World};

#[test]
fn a_former_members_longer_name_mentions_nobody_until_she_is_purged() {
    let world = World::on(Kind::Ours, 1);
    let (olive, [ana, _]) = (&world.owner, world.admit(["Ana", "Ana Maria"]));
    let key = ana.key();
    let mentions_ana = |text: &str| {
        olive.say(text);
        let posts = olive.json(["read", "general"]);
        let post = posts.as_array().unwrap().iter().find(|post| post["text"] == text).unwrap();
        post["mentions"].as_array().unwrap().iter().any(|each| *each == key)
    };
    olive.ok(["kick", "Ana Maria"]);
    assert!(!mentions_ana("@Ana Maria, come back"));
    assert!(mentions_ana("@Ana look"));
    olive.ok(["ban", "Ana Maria", "--purge"]);
    assert!(mentions_ana("@Ana Maria has gone"));
}
