//! What members and former members have tried with messages and requests.

use folkmoot_client::{Command, Membership, Setting};
use folkmoot_protocol::control::Field;
use folkmoot_protocol::crypto;
use folkmoot_protocol::ids::{PublicKey, Scope};
use folkmoot_protocol::request::Ask;

use crate::moot::*;

#[test]
fn someone_who_left_cannot_talk_on_by_backdating() {
    let mut moot = Moot::new();
    let before = moot.now().unix_ms;
    moot.command(XAN, Command::Leave);
    moot.wait(60);
    assert_eq!(moot.members[XAN].client.status().membership, Membership::Left);
    moot.post(XAN, "still here", before);
    moot.wait(1);
    assert_eq!(moot.shown(YUL), [""; 0]);
}

#[test]
fn backdating_does_not_get_round_slow_mode() {
    let mut moot = Moot::new();
    let before = moot.now().unix_ms - 5_000;
    moot.set(OWNER, Field::ChannelSlowMode(moot.general()), Setting::Number(3600));
    moot.wait(10);
    ["one", "two", "three"].iter().for_each(|text| moot.post(XAN, text, before));
    moot.wait(1);
    assert_eq!(moot.shown(YUL), ["one"]);
}

#[test]
fn replaying_an_old_post_does_not_use_up_its_authors_turn() {
    let mut moot = Moot::new();
    moot.set(OWNER, Field::ChannelSlowMode(moot.general()), Setting::Number(60));
    let (content, sealed, address) = moot.seal(XAN, "old", moot.now().unix_ms);
    moot.wait(130 - moot.unix_s() % 60);
    // A relay needs no key to put what it once carried into a new envelope.
    moot.publish(MEG, |publisher, _| publisher.message(&content, &sealed, &address));
    moot.post(XAN, "new", moot.now().unix_ms);
    moot.wait(1);
    assert!(moot.shown(YUL).contains(&"new"));
}

#[test]
fn a_banned_accounts_long_posts_take_little_memory() {
    let mut moot = Moot::new();
    moot.ban(OWNER, moot.key(XAN));
    moot.wait(3);
    (OWNER..YUL).for_each(|member| moot.members[member].running = false);
    let text = "x".repeat(32_000);
    let held = allocation_counter::measure(|| {
        for _ in 0..1_000 {
            moot.post(XAN, &text, moot.now().unix_ms);
            moot.relays.iter_mut().flatten().for_each(|relay| relay.wipe());
        }
    });
    assert!(held.bytes_current < 10 << 20, "{} MB", held.bytes_current >> 20);
}

#[test]
fn one_member_who_claims_to_be_stuck_cannot_unbatch_a_ban_wave() {
    let mut moot = Moot::new();
    let epochs = |moot: &Moot| moot.fold(OWNER).rotations(Scope::Community).count();
    let (before, began) = (epochs(&moot), moot.unix_s());
    while moot.unix_s() < began + 300 {
        let at = moot.unix_s();
        moot.ban(MEG, PublicKey(crypto::hash("spammer", &[&at.to_le_bytes()])));
        moot.ask(YUL, Ask::Stuck { events: Vec::new() });
        moot.wait(1);
    }
    assert!(epochs(&moot) - before <= 10, "{} epochs", epochs(&moot) - before);
}
