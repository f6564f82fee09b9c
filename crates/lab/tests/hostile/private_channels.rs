//! Nothing that is said in a private channel reaches those who are out of it.

use folkmoot_client::{Command, KeyNeed, Setting, StaffCommand};
use folkmoot_protocol::control::Field;
use folkmoot_protocol::crypto::Secret;
use folkmoot_protocol::keys::{self, SignedHeader};
use folkmoot_protocol::message::Body;
use folkmoot_protocol::wire::{Payload, Received, Tag};

use crate::moot::*;
use crate::moves::{Move, NEW, VAULT, read_afresh, stop, with_a_private_channel};
use crate::stolen_keys::readable_with;
use crate::traffic::BOTH_KINDS;

/// Everyone but the owner is in the vault, and Ann alone can change its key.
pub fn vault(feeds: bool, is_ann_a_steward: bool) -> Moot {
    let mut moot = Moot::on(3, feeds);
    moot.members[ANN].is_steward = is_ann_a_steward;
    moot.restart_with_records(ANN);
    moot.set(ANN, Field::ChannelName(VAULT), Setting::Text(String::new()));
    let members = Vec::from_iter((ANN..=YUL).map(|member| moot.key(member)));
    moot.order(ANN, StaffCommand::AddToChannel { channel: VAULT, members });
    moot.order(ANN, StaffCommand::Rotate(VAULT.scope()));
    moot.wait(2);
    moot
}

pub fn remove(moot: &mut Moot, by: usize, member: usize) {
    let (scope, targets) = (VAULT.scope(), vec![moot.key(member)]);
    moot.order(by, StaffCommand::Kick { scope, targets, reason: String::new() });
}

/// Gives whether it is saved two seconds later.
pub fn yul_says(moot: &mut Moot, text: &str) -> bool {
    moot.command(YUL, Command::Send { channel: VAULT, body: Body::text(text) });
    moot.wait(2);
    moot.shown(YUL).contains(&text)
}

/// What the relays hold that opens with any of a member's keys of the vault.
pub fn readable_by(moot: &Moot, member: usize) -> Vec<String> {
    let view = moot.members[member].client.view();
    let epochs = view.authority().rotation_ids(VAULT.scope());
    let keys = epochs.filter_map(|epoch| view.keyring().chat_key(moot.epoch(), Some(epoch)));
    keys.flat_map(|key| readable_with(moot, &key)).collect()
}

fn envelopes(moot: &Moot, relay: usize) -> impl Iterator<Item = Received> {
    moot.relays[relay].as_ref().unwrap().events().map(|json| Received::parse(json).unwrap())
}

/// How many of the vault's messages someone with these address secrets can see on a relay.
fn seen_at(moot: &Moot, relay: usize, addresses: &[Secret]) -> usize {
    let tags = Vec::from_iter(addresses.iter().map(|secret| Tag::channel(secret, VAULT)));
    envelopes(moot, relay)
        .filter(|each| tags.iter().any(|tag| each.addresses.contains(tag)))
        .count()
}

#[test]
fn the_second_of_two_removals_holds_at_once_and_the_channel_goes_on() {
    for feeds in BOTH_KINDS {
        for (is_ann_a_steward, by) in [(true, ANN), (true, OWNER), (false, ANN)] {
            let mut moot = vault(feeds, is_ann_a_steward);
            remove(&mut moot, by, MEG);
            assert!(yul_says(&mut moot, "for Xan"));
            moot.wait(4);
            remove(&mut moot, by, XAN);
            assert!(yul_says(&mut moot, "for neither"), "{feeds} {is_ann_a_steward} {by}");
            assert_eq!(readable_by(&moot, MEG), [""; 0]);
            assert_eq!(readable_by(&moot, XAN), ["for Xan"]);
        }
    }
}

#[test]
fn messages_wait_while_nobody_is_online_who_can_change_the_key() {
    let mut moot = vault(true, true);
    assert!(yul_says(&mut moot, "before"));
    stop(&mut moot, [ANN]);
    remove(&mut moot, OWNER, XAN);
    stop(&mut moot, [OWNER]);
    assert!(!yul_says(&mut moot, "after"));
    moot.wait(120);
    assert_eq!(moot.shown(YUL), ["before"]);
    moot.restart_with_records(ANN);
    moot.wait(5);
    assert_eq!(moot.shown(YUL), ["before", "after"]);
    assert_eq!(readable_by(&moot, XAN), ["before"]);
}

#[test]
fn removing_someone_who_was_never_in_it_holds_nothing() {
    let mut moot = with_a_private_channel(true);
    stop(&mut moot, [ANN]);
    remove(&mut moot, OWNER, XAN);
    assert!(yul_says(&mut moot, "still here"));
}

#[test]
fn whoever_was_removed_cannot_watch_the_channel_either() {
    let mut moot = vault(true, true);
    moot.command(MEG, Command::Follow { channel: VAULT, since_ms: None });
    assert!(yul_says(&mut moot, "before"));
    remove(&mut moot, ANN, XAN);
    assert!(yul_says(&mut moot, "after"));
    let view = moot.members[XAN].client.view();
    let known = view.keyring().addresses(view.authority(), VAULT.scope());
    assert_eq!(seen_at(&moot, 0, &Vec::from_iter(known.into_iter().map(|(_, secret)| secret))), 1);
    assert_eq!(moot.shown(MEG), ["before", "after"]);
}

/// The address secrets of the keys in every loan on the new relays.
fn lent_addresses(moot: &Moot) -> Vec<Secret> {
    let (owner, fold) = (moot.secret_key(OWNER), moot.fold(YUL));
    let loans = envelopes(moot, NEW.start).flat_map(|envelope| {
        match moot.address.control.open(&envelope.content) {
            Ok(Payload::Loan(sealed)) => {
                keys::open_loan(moot.address.community, &owner, &sealed).unwrap()
            }
            _ => Vec::new(),
        }
    });
    let header = |epoch| SignedHeader::of(fold.event(epoch).unwrap()).unwrap().header;
    loans.map(|(epoch, key)| key.address(&header(epoch))).collect()
}

#[test]
fn members_are_told_of_a_loan_and_a_steward_who_returns_later_ends_it() {
    let mut moot = with_a_private_channel(true);
    let told = |moot: &Moot| {
        let view = moot.members[YUL].client.view();
        (view.channel_keys().need(VAULT), view.channel_keys().was_lent(VAULT))
    };
    assert_eq!(told(&moot), (None, false));
    stop(&mut moot, [ANN]);
    Move::new(&mut moot).in_full();
    moot.wait(10);
    assert_eq!(told(&moot), (Some(KeyNeed::Move), true));
    assert!(yul_says(&mut moot, "not held"));

    moot.members[ANN].is_steward = true;
    moot.restart_with_records(ANN);
    moot.wait(10);
    assert_eq!(told(&moot), (None, true));
}

/// Yul comes online only after Ann has moved the channel, and must not lend the new address.
#[test]
fn a_move_shows_the_owner_nothing_of_what_is_said_afterwards() {
    let mut moot = with_a_private_channel(true);
    moot.members[ANN].is_steward = true;
    moot.restart_with_records(ANN);
    stop(&mut moot, [YUL]);
    Move::new(&mut moot).begin();
    moot.wait(30);
    moot.restart_with_records(YUL);
    moot.wait(30);
    assert_eq!(Move::new(&mut moot).retire(), []);
    moot.wait(10);
    let lent = lent_addresses(&moot);
    assert_eq!(seen_at(&moot, NEW.start, &lent), 1, "the control: she can locate the second");

    assert!(yul_says(&mut moot, "third"));
    assert_eq!(seen_at(&moot, NEW.start, &lent), 1);
    assert_eq!(moot.fold(YUL).rotations(VAULT.scope()).count(), 3, "it takes one rotation");
    assert_eq!(read_afresh(&mut moot, VAULT).0.len(), 3);
}
