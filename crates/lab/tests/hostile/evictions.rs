//! Floods of control events that wait for ever, and push the real ones out of a client's memory.

use std::sync::Arc;
use std::time::Duration;

use folkmoot_client::{Command, Hold, StaffCommand};
use folkmoot_protocol::control::{Action, ControlEvent, Draft, Permissions, Rank, Unverified};
use folkmoot_protocol::crypto::{self, SecretKey};
use folkmoot_protocol::ids::{CommunityId, EventId, PublicKey, Scope};
use folkmoot_protocol::limits::MAX_BATCH;
use folkmoot_protocol::message::Body;
use folkmoot_protocol::pack::pack;
use folkmoot_protocol::publish::Publisher;
use folkmoot_protocol::wire::{Payload, Place};

use crate::moot::*;
use crate::stolen_keys::{publish_anonymously, readable_with, say};

/// A pack whose events' parents are inside it, last and forged. It is folded at once, and its events wait for ever.
fn evicting_pack(community: CommunityId, rng: &mut rand_chacha::ChaCha20Rng) -> Payload {
    let key = SecretKey::random(rng);
    let draft = |parents, at| Draft {
        community: Some(community),
        under: Some(EventId([1; 32])),
        parents,
        at,
        action: Action::Resign,
    };
    let root = Draft {
        community: None,
        under: None,
        parents: vec![],
        at: 0,
        action: Action::Genesis { salt: [0; 16], request_key: key.public(), keys: Box::default() },
    };
    let forge =
        |draft| Arc::new(Unverified::new(key.public(), draft, [0; 64]).unwrap().checked_before());
    let root = forge(root);
    let forged: Vec<Arc<ControlEvent>> =
        (0..32).map(|at| forge(draft(vec![root.id()], at))).collect();
    let mut parents: Vec<_> = forged.iter().map(|event| event.id()).collect();
    parents.sort();
    let mut events: Vec<_> =
        (0..300).map(|at| Arc::new(draft(parents.clone(), at).sign(&key).unwrap())).collect();
    events.extend(forged);
    events.push(root);
    let mut pieces = pack(&events);
    assert_eq!(pieces.len(), 1);
    Payload::Pack(pieces.remove(0).bytes.into())
}

/// Publishes enough such packs to push out every other waiting event by someone who is not known to be staff.
fn plant(moot: &mut Moot) {
    for _ in 0..14 {
        let payload = evicting_pack(moot.address.community, &mut moot.rng);
        publish_anonymously(moot, |publisher, rng| {
            publisher.payload(&payload, &[Place::Packs(0)], rng)
        });
    }
}

/// Yul is away. A new moderator is appointed, bans Xan and rotates. All eight relays are honest.
fn returner(attack: bool) -> (bool, Vec<String>, Option<Hold>) {
    let mut moot = Moot::on(8, true);
    let invite = moot.invite();
    let zed = moot.arrive(&invite);
    moot.wait(5);
    moot.order(OWNER, StaffCommand::Rotate(Scope::Community));
    moot.members[YUL].running = false;
    let (rank, permissions) = (Rank::MODERATOR, Permissions::MODERATOR);
    moot.order(OWNER, StaffCommand::Grant { to: moot.key(zed), rank, permissions, role: None });
    // Ordinary business while Yul is away, so that a return has a gap to close.
    for _ in 0..40 {
        moot.invite();
    }
    let old = moot.members[XAN].client.view().keyring().chat_key(moot.epoch(), None).unwrap();
    // The owner goes to bed, and the new moderator deals with Xan.
    moot.members[OWNER].running = false;
    let ban = moot.ban(zed, moot.key(XAN));
    moot.order(zed, StaffCommand::Rotate(Scope::Community));
    assert!(moot.fold(zed).in_past(ban, moot.fold(zed).epoch(Scope::Community).unwrap()));
    if attack {
        plant(&mut moot);
    }
    moot.wait(600);
    moot.members[YUL].lag = Duration::from_millis(40);
    moot.restart(YUL);
    moot.command(YUL, Command::Follow { channel: moot.general(), since_ms: None });
    moot.wait(60);
    // Others talk under the new key meanwhile.
    say(&mut moot, ANN, "under the new key");
    moot.wait(60);
    say(&mut moot, YUL, "Yul, 12 minutes after the rotation");
    let status = moot.members[YUL].client.status();
    (moot.fold(YUL).is_banned(moot.key(XAN)), readable_with(&moot, &old), status.hold)
}

#[test]
fn a_returner_learns_of_the_ban() {
    assert_eq!(returner(false), (true, vec![], None));
}

#[test]
fn a_banned_account_cannot_keep_a_returner_on_the_old_key() {
    assert_eq!(returner(true), (true, vec![], None), "(knows of the ban, what Xan reads, hold)");
}

/// The same for a new device, with a ban by the owner.
fn new_device(attack: bool) -> (bool, Vec<String>, Option<Hold>) {
    let mut moot = Moot::on(8, true);
    moot.order(OWNER, StaffCommand::Rotate(Scope::Community));
    moot.members[YUL].running = false;
    for _ in 0..40 {
        moot.invite();
    }
    let old = moot.members[XAN].client.view().keyring().chat_key(moot.epoch(), None).unwrap();
    let ban = moot.ban(OWNER, moot.key(XAN));
    moot.wait(5);
    assert!(moot.fold(OWNER).in_past(ban, moot.epoch()));
    if attack {
        plant(&mut moot);
    }
    moot.wait(600);
    moot.members[YUL].log.clear();
    moot.members[YUL].lag = Duration::from_millis(40);
    moot.restart(YUL);
    moot.wait(120);
    say(&mut moot, YUL, "Yul, on a new device");
    let hold = moot.members[YUL].client.status().hold;
    (moot.fold(YUL).is_banned(moot.key(XAN)), readable_with(&moot, &old), hold)
}

#[test]
fn a_new_device_learns_of_the_ban() {
    assert_eq!(new_device(false), (true, vec![], None));
}

#[test]
fn a_banned_account_cannot_keep_a_new_device_on_the_old_key() {
    assert_eq!(new_device(true), (true, vec![], None), "(knows of the ban, what Xan reads, hold)");
}

#[test]
fn a_new_device_knows_of_the_ban_before_and_after_the_next_control_event() {
    let mut moot = Moot::on(8, true);
    moot.order(OWNER, StaffCommand::Rotate(Scope::Community));
    moot.members[YUL].running = false;
    (0..40).for_each(|_| _ = moot.invite());
    moot.ban(OWNER, moot.key(XAN));
    moot.wait(5);
    plant(&mut moot);
    moot.members[YUL].log.clear();
    moot.members[YUL].lag = Duration::from_millis(40);
    moot.restart(YUL);
    moot.wait(3600);
    assert!(moot.fold(YUL).is_banned(moot.key(XAN)));
    moot.invite();
    moot.wait(120);
    assert_eq!(moot.fold(YUL).fingerprint(), moot.fold(OWNER).fingerprint());
}

#[test]
fn a_new_device_is_not_kept_on_the_old_key_while_staff_sign_something_every_two_seconds() {
    let mut moot = Moot::on(8, true);
    moot.order(OWNER, StaffCommand::Rotate(Scope::Community));
    moot.members[YUL].running = false;
    (0..40).for_each(|_| _ = moot.invite());
    let old = moot.members[XAN].client.view().keyring().chat_key(moot.epoch(), None).unwrap();
    moot.ban(OWNER, moot.key(XAN));
    moot.wait(20);
    plant(&mut moot);
    moot.members[YUL].log.clear();
    moot.members[YUL].lag = Duration::from_millis(40);
    moot.restart(YUL);
    for n in 1..=60 {
        moot.invite();
        moot.wait(1);
        let body = Body::text(format!("{} s", 2 * n));
        moot.command(YUL, Command::Send { channel: moot.general(), body });
    }
    assert_eq!(readable_with(&moot, &old), Vec::<String>::new());
}

/// So many made-up accounts and `others`, in order.
fn accounts(count: usize, others: &[PublicKey]) -> Vec<PublicKey> {
    let made_up = (0..count).map(|n| PublicKey(crypto::hash("account", &[&n.to_le_bytes()])));
    let mut accounts: Vec<_> = made_up.chain(others.iter().copied()).collect();
    accounts.sort();
    accounts
}

/// Room is made at the cost of whoever has the most waiting, and Ann's puppets each have a little less than Meg.
#[test]
fn a_large_ban_that_an_admins_puppets_push_out_is_fetched_again() {
    let mut moot = Moot::new();
    (OWNER..YUL).for_each(|member| moot.members[member].running = false);
    let (rank, permissions) = (Rank::MODERATOR, Permissions::MODERATOR);
    for _ in 0..330 {
        let key = SecretKey::random(&mut moot.rng);
        let to = key.public();
        let grant =
            Action::Grant { to, rank, permissions, role: None, request_key: Box::default() };
        let grant = moot.forge(ANN, moot.draft(ANN, grant));
        let junk = moot.draft(ANN, Action::Unban { targets: accounts(MAX_BATCH - 10, &[]) });
        let junk = Draft { under: Some(grant), parents: vec![EventId([9; 32])], ..junk };
        let junk = junk.sign(&key).unwrap();
        moot.publish(ANN, |by, rng| Publisher { key: &key, ..by }.control(&junk, 0, rng));
        moot.tick();
    }
    moot.wait(60);

    let parent = moot.draft(MEG, Action::Merge { packed: false });
    let parents = vec![parent.clone().sign(&moot.secret_key(MEG)).unwrap().id()];
    let targets = accounts(MAX_BATCH - 1, &[moot.key(XAN)]);
    let ban = moot.draft(MEG, Action::Ban { targets, purge: false, reason: None });
    let ban = moot.forge(MEG, Draft { parents, ..ban });
    assert!(!moot.fold(YUL).holds(ban));
    moot.forge(MEG, parent);
    moot.wait(10);
    assert!(moot.fold(YUL).is_banned(moot.key(XAN)));
}
