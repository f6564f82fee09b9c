//! Former staff cannot read who asks to join, and the present staff always can.

use folkmoot_client::{InviteTerms, Membership, Outcome, StaffCommand};
use folkmoot_protocol::codec::Codec;
use folkmoot_protocol::control::{Action, Permissions, Rank};
use folkmoot_protocol::crypto::SecretKey;
use folkmoot_protocol::ids::Scope;
use folkmoot_protocol::invite::Invite;
use folkmoot_protocol::keys::{Forest, Piece, Repairs, ScopeRoster, Tail};
use folkmoot_protocol::request::{Ask, Endorsement, RequestKey};
use folkmoot_protocol::wire::{Payload, Received};

use crate::moot::*;
use crate::moves::stop;
use crate::traffic::BOTH_KINDS;

fn payloads(moot: &Moot) -> Vec<Payload> {
    let events = moot.relays.iter().flatten().flat_map(|relay| relay.events());
    let contents = events.map(|json| Received::parse(json).unwrap().content);
    contents.filter_map(|content| moot.address.control.open(&content).ok()).collect()
}

/// The names of applicants that a member can get from the relays, with every key that her secret opens there.
fn names_readable_by(moot: &Moot, member: usize) -> Vec<String> {
    let (me, fold, payloads) = (moot.secret_key(member), moot.fold(OWNER), payloads(moot));
    let mut keyring = moot.members[member].client.view().keyring().clone();
    for event in fold.events() {
        let mut keys = match event.action() {
            Action::Grant { request_key, .. } => {
                RequestKey::from_grant(&me, fold.community(), request_key)
            }
            _ => Vec::new(),
        };
        for payload in &payloads {
            if let (Payload::Piece(bytes), Some(renewal)) = (payload, event.action().renewal()) {
                keys.extend(renewal.open(&me, &Piece::new(bytes)));
            }
        }
        keys.into_iter().for_each(|key| _ = keyring.learn_request_key(&fold, key));
    }
    let mut names = Vec::new();
    for payload in &payloads {
        let Payload::Request(sealed) = payload else { continue };
        for key in keyring.request_keys() {
            let request = key.open(fold.community(), sealed).ok();
            let ask = request.or(key.open_renewed(fold.community(), sealed)).map(|each| each.ask);
            if let Some(Ask::Join { name, .. }) = ask {
                names.push(name);
            }
        }
    }
    names.sort();
    names.dedup();
    names
}

const THE_CAST: [&str; 4] = ["m1", "m2", "m3", "m4"];

fn invite_with_approval(moot: &mut Moot) -> Invite {
    let terms = InviteTerms { needs_approval: true, ..InviteTerms::default() };
    let Outcome::Invite(invite) = moot.order(OWNER, StaffCommand::Invite(terms)) else { panic!() };
    *invite
}

fn applicants(moot: &Moot, member: usize) -> Vec<String> {
    let mut names =
        Vec::from_iter(moot.members[member].client.applicants().into_iter().map(|each| each.name));
    names.sort();
    names
}

fn is_in(moot: &Moot, member: usize) -> bool {
    moot.members[member].client.status().membership == Membership::Member
}

fn appoint(moot: &mut Moot, by: usize, member: usize) {
    let (to, rank, permissions) = (moot.key(member), Rank::MODERATOR, Permissions::MODERATOR);
    moot.order(by, StaffCommand::Grant { to, rank, permissions, role: None });
}

/// A sound rotation by Ann, with whatever tail.
fn ann_rotates(moot: &mut Moot, tail: Option<Tail>) {
    let (view, scope) = (moot.members[ANN].client.view(), Scope::Community);
    let (roster, me) = (ScopeRoster(view.authority(), scope), moot.secret_key(ANN));
    let inheritance = view.keyring().inheritance(view.authority(), scope, false);
    let mut new = Forest::default()
        .rotate(&roster, &me, &Repairs::default(), &inheritance, &mut moot.rng)
        .unwrap();
    new.header.tail = tail;
    for (route, piece) in &new.pieces {
        moot.publish(ANN, |publisher, rng| publisher.piece(piece, Some((scope, *route)), rng));
    }
    moot.forge(ANN, moot.draft(ANN, Action::Rotate { scope, keys: new.keys() }));
}

#[test]
fn a_demoted_or_banned_moderator_cannot_read_later_requests() {
    for (feeds, bans) in BOTH_KINDS.into_iter().zip([false, true]) {
        let mut moot = Moot::on(3, feeds);
        let invite = moot.invite();
        match bans {
            true => _ = moot.ban(OWNER, moot.key(MEG)),
            false => _ = moot.order(OWNER, StaffCommand::Demote(moot.key(MEG))),
        }
        let newcomer = moot.arrive(&invite);
        moot.wait(10);
        if bans {
            moot.order(ANN, StaffCommand::Approve(vec![moot.key(newcomer)]));
            moot.wait(5);
        }
        assert!(is_in(&moot, newcomer));
        assert_eq!(names_readable_by(&moot, MEG), THE_CAST);
        assert_eq!(names_readable_by(&moot, ANN), ["m1", "m2", "m3", "m4", "m5"]);
    }
}

/// The rotation is one that an earlier version would have made.
#[test]
fn a_stored_community_with_former_staff_gets_a_new_key_before_anyone_asks() {
    let mut moot = Moot::on(3, true);
    let invite = moot.invite();
    moot.members[OWNER].is_steward = false;
    moot.restart_with_records(OWNER);
    moot.forge(ANN, moot.draft(ANN, Action::Demote { target: moot.key(MEG) }));
    moot.wait(15);
    ann_rotates(&mut moot, None);
    let newcomer = moot.arrive(&invite);
    moot.wait(30);
    assert_eq!(moot.members[YUL].client.status().hold, None);
    assert_eq!(names_readable_by(&moot, ANN), THE_CAST);

    moot.members[OWNER].is_steward = true;
    moot.restart_with_records(OWNER);
    moot.wait(15);
    assert!(is_in(&moot, newcomer));
    assert_eq!(names_readable_by(&moot, MEG), THE_CAST);
}

#[test]
fn staff_appointed_later_and_new_devices_read_requests_under_every_key() {
    let mut moot = Moot::on(3, true);
    let invite = invite_with_approval(&mut moot);
    for _ in 0..3 {
        let applicant = moot.arrive(&invite);
        moot.wait(5);
        stop(&mut moot, [applicant]);
        moot.order(OWNER, StaffCommand::Demote(moot.key(MEG)));
        moot.wait(5);
        appoint(&mut moot, OWNER, MEG);
    }
    assert_eq!(moot.fold(OWNER).renewals().count(), 3);
    appoint(&mut moot, ANN, XAN);
    let device = moot.second_device(ANN);
    moot.restart_with_records(ANN);
    moot.wait(15);
    for member in [OWNER, ANN, MEG, XAN, device] {
        assert_eq!(applicants(&moot, member), ["m5", "m6", "m7"], "{member}");
    }
}

#[test]
fn a_ban_binds_an_identity_that_was_admitted_under_an_earlier_key() {
    let mut moot = Moot::on(3, true);
    moot.ban(OWNER, moot.key(XAN));
    moot.order(OWNER, StaffCommand::Demote(moot.key(MEG)));
    moot.wait(5);
    let invite = moot.invite();
    let community = moot.address.community;
    let admitted = [identity(XAN), identity(99)].map(|identity| {
        let account = SecretKey::random(&mut moot.rng);
        let endorse = |by| Box::new(Endorsement::new(by, community, account.public()));
        let key = invite.key();
        let (invite, identity) = (endorse(&key), endorse(&identity));
        moot.ask_as(&account, Ask::Join { invite, identity, name: "again".into() });
        moot.wait(10);
        moot.fold(OWNER).is_member(Scope::Community, account.public())
    });
    assert_eq!(admitted, [false, true]);

    // Nor can Meg test a guess at who the newcomer is.
    let (view, fold) = (moot.members[MEG].client.view(), moot.fold(OWNER));
    let guess = |who| {
        let mut tags =
            view.keyring().request_keys().map(|key| key.identity_tag(identity(who).public()));
        tags.any(|tag| !fold.accounts_of(tag).is_empty())
    };
    assert_eq!([guess(YUL), guess(99)], [true, false]);
}

#[test]
fn a_key_that_its_maker_keeps_to_herself_is_replaced() {
    for publishes_rubbish in [false, true] {
        let mut moot = Moot::on(3, true);
        let invite = moot.invite();
        let view = moot.members[ANN].client.view();
        let (mut renewal, piece) =
            view.keyring().renew_request_key(view.authority(), &mut moot.rng);
        if publishes_rubbish {
            renewal.key = SecretKey::random(&mut moot.rng).public();
            moot.publish(ANN, |publisher, rng| publisher.piece(&piece, None, rng));
        }
        ann_rotates(&mut moot, Some(Tail::Renewal(renewal)));
        let newcomer = moot.arrive(&invite);
        moot.wait(20);
        assert!(is_in(&moot, newcomer));
        assert_eq!(moot.fold(OWNER).renewals().count(), 2);
    }
}

#[test]
fn a_moderator_whose_appointment_raced_the_renewal_gets_the_next() {
    let mut moot = Moot::on(3, true);
    let invite = invite_with_approval(&mut moot);
    let (to, permissions, request_key) = (moot.key(XAN), Permissions::ADMIT, Box::default());
    let raced =
        moot.draft(ANN, Action::Grant { to, rank: Rank(5), permissions, role: None, request_key });
    moot.order(OWNER, StaffCommand::Demote(moot.key(MEG)));
    moot.wait(5);
    moot.forge(ANN, raced);
    moot.arrive(&invite);
    moot.wait(20);
    assert_eq!(applicants(&moot, XAN), ["m5"]);
}

#[test]
fn a_renewal_adds_under_a_hundred_bytes_to_what_every_member_downloads() {
    let mut moot = Moot::on(3, true);
    moot.order(OWNER, StaffCommand::Demote(moot.key(MEG)));
    moot.wait(5);
    let (_, renewal) = moot.fold(OWNER).renewals().next().unwrap();
    assert_eq!(Tail::Renewal(renewal).to_bytes().len(), 82);
    moot.ban(OWNER, moot.key(XAN));
    moot.wait(5);
    assert_eq!(moot.fold(OWNER).renewals().count(), 1);
}
