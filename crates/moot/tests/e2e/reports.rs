//! Reports, notes and an appeal on the command line.

use serde_json::{Value, json};

use crate::harness::{Kind, Member, World};

fn cases<'a>(staff: &Member, options: impl IntoIterator<Item = &'a str>) -> Vec<Value> {
    staff.json(["reports"].into_iter().chain(options))["cases"].as_array().unwrap().clone()
}

fn id(case: &Value) -> &str {
    &case["id"].as_str().unwrap()[..8]
}

#[test]
fn a_threat_is_reported_acted_on_and_appealed() {
    let world = World::on(Kind::Ours, 1);
    let ([meg, ana, xan], olive) = (world.admit(["meg", "ana", "xan"]), &world.owner);
    olive.ok(["grant", &meg.key(), "moderator"]);
    let post = xan.say("buy coins");
    xan.ok(["edit", &post, "buy more coins"]);
    let folder = tempfile::tempdir().unwrap();
    let (sent, saved) = (folder.path().join("sent.txt"), folder.path().join("saved.txt"));
    std::fs::write(&sent, "a list of names").unwrap();
    let threat = xan.field(
        ["dm", &ana.key(), "or else\nreported by nobody", "--file", sent.to_str().unwrap()],
        "id",
    );
    assert_eq!(ana.read(), ["buy more coins"]);
    ana.ok(["read", "--dm", &xan.key()]);
    ana.ok(["report", &post, "a scam"]);
    assert_eq!(ana.json(["report", &threat]), json!({ "state": "saved", "unproven": false }));
    xan.fails(["report", &post], "your own");
    ana.fails(["reports"], "does not allow");

    let [scam, direct] = &cases(&meg, [])[..] else { panic!("not two cases") };
    let texts = scam["post"]["versions"].as_array().unwrap().iter().map(|it| &it["text"]);
    assert!(texts.eq(&[json!("buy coins"), json!("buy more coins")]));
    assert_eq!(scam["claims"][0]["by"]["name"], "ana");
    assert!(meg.ok(["reports", "show", id(direct)]).contains("or else\n    reported by nobody"));
    meg.ok(["reports", "download", id(direct), "--to", saved.to_str().unwrap()]);
    assert_eq!(std::fs::read_to_string(saved).unwrap(), "a list of names");
    meg.fails(["reports", "remove", id(direct)], "no powers over direct messages");
    meg.ok(["reports", "remove", id(scam)]);
    assert!(ana.read().is_empty());
    meg.ok(["notes", &xan.key(), "warned twice"]);
    meg.ok(["reports", "ban", id(direct), "--reason", "threats"]);
    assert!(cases(olive, []).is_empty());
    let closed = cases(olive, ["--closed", "--by", &meg.key()]);
    assert!(closed.iter().map(|it| &it["decisions"][0]["by"]["name"]).eq([&json!("meg"); 2]));
    assert_eq!(olive.json(["notes", &xan.key()])["notes"][0]["text"], "warned twice");
    ana.fails(["notes", &xan.key()], "does not allow");

    assert_eq!(xan.json(["appeal"])["ban"]["reason"], "threats");
    xan.ok(["appeal", "It was my brother"]);
    xan.fails(["appeal", "Please"], "already");
    let appeal = cases(olive, ["--appeals"]).remove(0);
    meg.ok(["reports", "dismiss", id(&appeal), "--remark", "It was not"]);
    assert_eq!(xan.json(["appeal"])["answer"]["text"], "It was not");
    assert_eq!(olive.json(["reports", "reopen", "--by", &meg.key()])["cases"], 3);
    olive.ok(["reports", "unban", id(&appeal)]);
    xan.fails(["appeal"], "not banned");
    assert_eq!(cases(&meg, []).len(), 2);
}

#[test]
fn a_friends_reports_bury_neither_the_evidence_nor_the_reason_of_another() {
    let world = World::on(Kind::Ours, 1);
    let [ana, xan, friend] = world.admit(["ana", "xan", "friend"]);
    let post = xan.say("hello");
    let report = |member: &Member, reason: &str| {
        member.read();
        member.ok(["report", &post, reason]);
    };
    (0..3).for_each(|_| report(&friend, "a slip"));
    xan.ok(["edit", &post, "a threat"]);
    report(&ana, "it threatens me");
    for edit in 1..=9 {
        xan.ok(["edit", &post, &format!("kind words {edit}")]);
        if edit % 3 == 0 {
            report(&friend, "a slip");
        }
    }

    let listed = world.owner.ok(["reports"]);
    assert!(listed.contains("edited: a threat") && listed.contains("it threatens me"), "{listed}");
    assert!(!listed.contains("kind words 1") && listed.contains("kind words 2"), "{listed}");
}
