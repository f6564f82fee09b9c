//! Letting banned members back in.

use std::time::Duration;

use folkmoot_client::{Command, Event, InviteTerms, Membership, Outcome, Progress, StaffCommand};
use folkmoot_protocol::control::{Action, Draft, Permissions, Rank};
use folkmoot_protocol::crypto::SecretKey;
use folkmoot_protocol::ids::Scope;
use folkmoot_protocol::invite::Invite;
use folkmoot_protocol::request::{Ask, Endorsement, Request};

use crate::hidden_pasts::{say, sealed_under};
use crate::moot::*;
use crate::obstruction::rotation_without_keys;

/// Three liars and two relays that were down answer first, and have not heard that Xan has been let back in.
#[test]
fn a_message_is_not_refused_for_a_ban_that_the_slower_relays_know_to_be_lifted() {
    let mut moot = Moot::on(8, true);
    moot.ban(OWNER, moot.key(XAN));
    moot.wait(10);
    moot.members[XAN].running = false;
    moot.discarding = Vec::from_iter(0..5);
    let (to, rank, permissions) = (moot.key(XAN), Rank::MODERATOR, Permissions::MODERATOR);
    moot.order(OWNER, StaffCommand::Grant { to, rank, permissions, role: None });
    moot.relay_lag.extend((5..8).map(|relay| (relay, Duration::from_millis(200))));
    moot.restart_with_records(XAN);
    say(&mut moot, XAN);
    moot.wait(3);
    moot.discarding.clear();
    moot.wait(60);
    let is_refusal = |event| matches!(event, &Event::Outbox { progress: Progress::Refused(_), .. });
    assert!(!moot.members[XAN].events.iter().any(is_refusal));
    assert!(!sealed_under(&moot, XAN).is_empty());
}

/// An account with no client of its own asks to join.
pub fn ask_to_join(moot: &mut Moot, invite: &Invite, key: &SecretKey, round: u32) {
    let (community, member) = (invite.address.community, key.public());
    let endorse = |by| Box::new(Endorsement::new(by, community, member));
    let ask =
        Ask::Join { invite: endorse(&invite.key()), identity: endorse(key), name: "Z".into() };
    let Action::Genesis { request_key, .. } = *moot.fold(OWNER).genesis().unwrap().action() else {
        unreachable!()
    };
    let request = Request { member, round, at: moot.unix_s(), ask };
    let sealed = request.seal(key, community, request_key, &mut moot.rng).unwrap();
    moot.publish(XAN, |publisher, rng| publisher.request(sealed, Some(&invite.key()), rng));
}

/// Ann's key is stolen, and bans a thousand members. Once she is banned it goes on with backdated bans and void rotations,
/// while three relays discard everything. Ten of the thousand have clients, and the rest only ask.
#[test]
fn a_thousand_come_back_among_liars_while_the_thief_fights_on() {
    let mut moot = Moot::on(8, true);
    let terms = InviteTerms { max_uses: Some(1_000), ..InviteTerms::default() };
    let Outcome::Invite(invite) = moot.order(OWNER, StaffCommand::Invite(terms)) else { panic!() };
    let clients = Vec::from_iter((0..10).map(|_| moot.arrive(&invite)));
    let keys = Vec::from_iter((0..990).map(|_| SecretKey::random(&mut moot.rng)));
    keys.iter().for_each(|key| ask_to_join(&mut moot, &invite, key, 0));
    moot.wait(20);
    let exiles = clients.iter().map(|&client| moot.key(client));
    let exiles = Vec::from_iter(exiles.chain(keys.iter().map(SecretKey::public)));
    let members = |moot: &Moot| moot.fold(YUL).member_count(Scope::Community);
    assert_eq!(members(&moot), 1_005);

    moot.discarding = vec![0, 1, 2];
    let (targets, reason) = (exiles.clone(), String::new());
    moot.order(ANN, StaffCommand::Ban { targets, purge: true, reason });
    moot.wait(5);
    let rotation = rotation_without_keys(&mut moot, ANN);
    moot.members[ANN].running = false;
    moot.ban(OWNER, moot.key(ANN));
    moot.order(OWNER, StaffCommand::Unban(exiles.clone()));
    moot.wait(10);

    for &client in &clients {
        moot.command(client, Command::Join(invite.clone()));
    }
    for (second, asking) in (0..).zip(keys.chunks(33).chain([&[][..]; 30])) {
        asking.iter().for_each(|key| ask_to_join(&mut moot, &invite, key, 1));
        let ban = Action::Ban { targets: vec![exiles[second as usize]], purge: true, reason: None };
        moot.forge(ANN, Draft { action: ban, ..rotation.clone() });
        moot.forge(ANN, Draft { at: rotation.at + second, ..rotation.clone() });
        say(&mut moot, MEG);
        moot.wait(1);
        assert!(moot.members[MEG].client.status().unsaved <= 2, "Meg is held at {second} s");
    }
    moot.wait(10);
    assert_eq!(members(&moot), 1_004);
    for client in clients {
        assert_eq!(moot.members[client].client.status().membership, Membership::Member);
        say(&mut moot, client);
        moot.wait(1);
        assert_eq!(sealed_under(&moot, client), [moot.epoch()]);
    }
}
