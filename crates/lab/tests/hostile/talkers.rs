//! What members and former members have tried with messages and requests.

use folkmoot_client::{InviteTerms, Membership, Outcome, Setting, StaffCommand};
use folkmoot_protocol::control::{Action, Field};
use folkmoot_protocol::crypto::{self, SecretKey};
use folkmoot_protocol::ids::{PublicKey, Scope};
use folkmoot_protocol::request::{Ask, Endorsement};

use crate::leavers::xan_leaves;
use crate::moot::*;

#[test]
fn someone_who_left_cannot_talk_on_by_backdating() {
    for rotates in [false, true] {
        let mut moot = Moot::new();
        let before = moot.now().unix_ms;
        xan_leaves(&mut moot, rotates, 60);
        assert_eq!(moot.members[XAN].client.status().membership, Membership::Left);
        moot.post(XAN, "still here", before);
        moot.wait(1);
        assert_eq!(moot.shown(YUL), [""; 0]);
    }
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

#[test]
fn a_member_who_lacks_a_withheld_event_does_not_bring_a_batch_of_bans_forward() {
    let mut moot = Moot::new();
    moot.ban(MEG, PublicKey([1; 32]));
    moot.wait(5);
    let epoch = moot.epoch();
    moot.ban(MEG, PublicKey([2; 32]));
    moot.ask(YUL, Ask::Stuck { events: vec![folkmoot_protocol::ids::EventId([9; 32])] });
    moot.wait(10);
    assert_eq!(moot.epoch(), epoch);
}

#[test]
fn members_who_claim_rubbish_cannot_keep_the_keys_turning() {
    let mut moot = Moot::new();
    let invite = moot.invite();
    let gang: Vec<_> = (0..16).map(|_| moot.arrive(&invite)).collect();
    moot.wait(10);
    gang.iter().for_each(|&member| moot.members[member].running = false);
    for _ in 0..150 {
        for &member in &gang {
            moot.ask(member, Ask::Keys { epochs: vec![moot.epoch()], rubbish: true });
        }
        moot.wait(1);
    }
    let epochs = moot.fold(OWNER).rotations(Scope::Community).count();
    assert!(epochs <= 10, "{epochs} epochs");
}

#[test]
fn a_member_cannot_have_stewards_send_everyone_the_old_log() {
    // Clients probe the relays now and then, whether or not anyone asks.
    let [quiet, asked] = [false, true].map(bytes_to_a_bystander);
    assert!(asked < quiet + 10_000, "{asked} bytes against {quiet}");
}

fn bytes_to_a_bystander(asks: bool) -> usize {
    let mut moot = Moot::new();
    let mut unban = |batch: u8| {
        let targets =
            (0..=255).map(|n| PublicKey(std::array::from_fn(|i| [n, batch][i % 2]))).collect();
        moot.forge(MEG, moot.draft(MEG, Action::Unban { targets }))
    };
    let events = (0..32).map(&mut unban).collect();
    moot.wait(30);
    let before = moot.members[YUL].received_bytes;
    if asks {
        moot.ask(XAN, Ask::Stuck { events });
    }
    moot.wait(2);
    moot.members[YUL].received_bytes - before
}

#[test]
fn a_member_cannot_have_stewards_deliver_keys_without_end() {
    let mut moot = Moot::new();
    let stored = |moot: &Moot| {
        let owner = moot.key(OWNER).to_string();
        moot.relays[0].as_ref().unwrap().events().filter(|json| json.contains(&owner)).count()
    };
    let before = stored(&moot);
    for n in 0..500 {
        moot.ask(XAN, Ask::Keys { epochs: vec![moot.epoch()], rubbish: n % 2 == 0 });
        moot.tick();
    }
    let deliveries = stored(&moot) - before;
    assert!((1..100).contains(&deliveries), "{deliveries} deliveries in 10 s");
}

#[test]
fn filling_the_join_requests_through_one_invite_leaves_room_for_the_others() {
    let mut moot = Moot::new();
    let terms = InviteTerms { needs_approval: true, ..InviteTerms::default() };
    let Outcome::Invite(leaked) = moot.order(OWNER, StaffCommand::Invite(terms)) else { panic!() };
    let (invite, leaked, community) = (moot.invite(), leaked.key(), moot.address.community);
    (ANN..=YUL).for_each(|member| moot.members[member].running = false);
    let others = [1, 2].map(|relay| moot.stop_relay(relay));
    for _ in 0..20_000 {
        let key = SecretKey::random(&mut moot.rng);
        let [invite, identity] =
            [&leaked, &key].map(|by| Box::new(Endorsement::new(by, community, key.public())));
        moot.ask_as(&key, Ask::Join { invite, identity, name: String::new() });
    }
    moot.relays.splice(1.., others);
    let newcomer = moot.arrive(&invite);
    moot.wait(15);
    assert_eq!(moot.members[newcomer].client.status().membership, Membership::Member);
}
