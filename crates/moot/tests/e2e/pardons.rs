//! What is hidden after a purge, and after its pardon.

use crate::harness::{Kind, World};

#[test]
fn a_pardon_leaves_spam_hidden_and_a_purge_leaves_direct_messages() {
    let world = World::on(Kind::Ours, 1);
    let ([ana, xan], olive) = (world.admit(["ana", "xan"]), &world.owner);
    let key = xan.key();
    xan.say("spam");
    xan.ok(["dm", &ana.key(), "a threat"]);
    assert_eq!(ana.read(), ["spam"]);
    olive.ok(["ban", &key, "--purge"]);
    assert_eq!(ana.list(["read", "--dm", &key], "text"), ["a threat"]);

    assert!(olive.ok(["unban", &key]).contains("stays hidden"));
    assert_eq!(ana.read(), [""; 0]);
    let (link, _steward) = (olive.invite([]), olive.steward());
    xan.ok(["join", &link]);
    xan.say("sorry");
    assert_eq!([ana.read(), olive.read()], [["sorry"]; 2]);
    olive.ok(["unban", "xan", "--restore-posts"]);
    assert_eq!([ana.read(), olive.read()], [["spam", "sorry"]; 2]);
}
