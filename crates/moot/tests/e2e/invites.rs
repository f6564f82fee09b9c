//! Which invites a removal revokes.

use folkmoot_protocol::invite::Invite;

use crate::harness::{Kind, World, until};

#[test]
fn banning_offers_to_revoke_the_invite_and_banning_a_raid_does_it() {
    let world = World::on(Kind::Ours, 3);
    let (olive, _steward) = (&world.owner, world.owner.steward());
    let [offered, asked, raided, kept] = ["offered", "asked", "raided", "kept"].map(|name| {
        let link = olive.invite([]);
        world.home(name).init().ok(["join", &link]);
        link
    });
    until("the owner knows them all", || olive.roster().len() == 5);
    let id = |link: &str| link.parse::<Invite>().unwrap().id().to_string();

    let advice = olive.start(["ban", "offered"]).exits(0).errors();
    assert!(advice.contains(&format!("moot revoke {:.8}", id(&offered))), "{advice}");
    olive.ok(["ban", "asked", "--revoke-invites"]);
    olive.ok(["ban", "--invite", &id(&raided)]);
    // The others may have seen this one, so their bans have made it need approval.
    assert!(advice.contains(&format!("moot reopen {:.8}", id(&kept))), "{advice}");
    olive.ok(["reopen", &kept]);
    olive.ok(["ban", "--invite", &id(&kept), "--keep-invites"]);

    assert!(advice.contains("need approval"), "{advice}");
    let disguise = world.home("disguise").init();
    let asking = disguise.start(["join", &offered]);
    until("the newcomer waits", || olive.list(["applicants"], "name") == ["disguise"]);
    olive.ok(["approve", "disguise"]);
    asking.exits(0);

    for (link, works) in [(asked, false), (raided, false), (kept, true)] {
        let newcomer = world.home(&id(&link)).init();
        match works {
            true => _ = newcomer.ok(["join", &link]),
            false => newcomer.fails(["join", &link], "revoked"),
        }
    }
}
