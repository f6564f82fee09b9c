//! A newcomer begins from a checkpoint, and checks it later.

use serde_json::json;

use crate::harness::{Kind, Member, World, agree};

/// The whole log may rightly be there before the checkpoint, as when the relays are slow. Then another newcomer comes.
fn on_a_checkpoint(world: &World, name: &str) -> Member {
    let newcomers = (0..20).flat_map(|number| world.admit([&format!("{name}{number}")]));
    let mut pending = newcomers.filter(|it| it.status()["verification"]["state"] == "pending");
    pending.next().expect("nobody began from a checkpoint")
}

#[test]
fn a_newcomer_joins_from_a_checkpoint_sends_and_verifies() {
    let world = World::on(Kind::Ours, 3);
    let (olive, [ana, xan]) = (&world.owner, world.admit(["ana", "xan"]));
    let link = ana.field(["link", &ana.say("long ago")], "link");
    olive.ok(["ban", "xan"]);
    // A log that fits the first search may be there before the checkpoint, which is then of no use.
    let strangers = Vec::from_iter((1..=40_000).map(|number| format!("{number:064x}")));
    for some in strangers.chunks(10_000) {
        olive.ok(["ban", "--timeout", "2m"].into_iter().chain(some.iter().map(String::as_str)));
    }
    assert_eq!(olive.json(["checkpoints"]), json!({ "on": false, "vouchers": [] }));
    ana.fails(["checkpoints", "on"], "does not allow");
    assert_eq!(olive.json(["checkpoints", "on"]), json!({ "on": true, "vouchers": [olive.key()] }));

    let nia = on_a_checkpoint(&world, "nia");
    let status = nia.status();
    assert_eq!(status["verification"], json!({ "state": "pending", "voucher": olive.key() }));
    assert_eq!(
        (&status["members"], &status["fingerprint"]),
        (&json!(olive.roster().len()), &json!(null))
    );
    nia.say("hello");
    ana.say("welcome");
    assert!(nia.read_partly().ends_with(&["hello".into(), "welcome".into()]));

    assert_eq!(nia.json(["verify"]), json!({ "state": "verified" }));
    assert_eq!(nia.read(), ["long ago", "hello", "welcome"]);
    agree(&[olive, &ana, &nia]);

    // A list of members waits for the whole log by itself.
    let pia = on_a_checkpoint(&world, "pia");
    assert_eq!(pia.roster(), olive.roster());
    xan.fails(["send", "general", "let me in"], "banned");

    // So does a link to an earlier message.
    let qia = on_a_checkpoint(&world, "qia");
    assert_eq!(qia.list(["thread", &link], "text"), ["long ago"]);

    // So does a name after an @, in a post or an edit, since any earlier member may have it or a longer one.
    let mentions_ana = |text: &str| {
        let posts = ana.json(["read", "general"]);
        let post = posts.as_array().unwrap().iter().find(|post| post["text"] == text);
        post.unwrap()["mentions_me"] == true
    };
    let sia = on_a_checkpoint(&world, "sia");
    sia.say(&format!("@olive#{:.8} meet me @ noon", olive.key()));
    assert_eq!(sia.status()["verification"]["state"], "pending");
    sia.say("hello @ana");
    assert!(mentions_ana("hello @ana"));
    let tia = on_a_checkpoint(&world, "tia");
    tia.ok(["edit", &tia.say("hello all"), "hello to @ana"]);
    assert_eq!(tia.status()["verification"]["state"], "verified");

    olive.ok(["checkpoints", "off"]);
    let [ria] = world.admit(["ria"]);
    assert_eq!(ria.status()["verification"]["state"], "verified");
}
