//! What accounts can cost the community by coming and going.

use folkmoot_client::{Command, InviteTerms, Membership, Outcome, Setting, StaffCommand};
use folkmoot_protocol::control::Field;
use folkmoot_protocol::crypto::SecretKey;
use folkmoot_protocol::ids::Scope;
use folkmoot_protocol::request::{Ask, Endorsement};

use crate::moot::*;

/// An account that returns needs a new epoch if the current one was made without it. Each puppet leaves again as soon as
/// it has had its epoch, and another comes back.
#[test]
fn members_who_leave_and_rejoin_cannot_force_rotations() {
    let mut moot = Moot::on(3, true);
    let invite = moot.invite();
    let puppets: Vec<_> = (0..8).map(|_| moot.arrive(&invite)).collect();
    moot.wait(10);
    puppets.iter().for_each(|&puppet| moot.command(puppet, Command::Leave));
    // By then the leaves have had their own rotation.
    moot.wait(620);
    let count = |moot: &Moot| moot.fold(OWNER).rotations(Scope::Community).count();
    let standing = |moot: &Moot, puppet: usize| moot.members[puppet].client.status().membership;
    let before = count(&moot);
    let (mut joining, mut returns) = (None, 0);
    for _ in 0..300 * 5 {
        (0..10).for_each(|_| moot.tick());
        let (fold, epoch) = (moot.fold(OWNER), moot.epoch());
        if let Some(puppet) = joining {
            if !fold.in_audience(epoch, moot.key(puppet))
                || standing(&moot, puppet) != Membership::Member
            {
                continue;
            }
            returns += 1;
            moot.command(puppet, Command::Leave);
        }
        joining = puppets.iter().copied().find(|&puppet| {
            standing(&moot, puppet) == Membership::Left
                && fold.left_out_by_removal(epoch, moot.key(puppet))
        });
        if let Some(puppet) = joining {
            moot.command(puppet, Command::Join(Box::new(invite.clone())));
        }
    }
    let epochs = count(&moot) - before;
    assert!(epochs <= 10, "{epochs} epochs in five minutes, with no ban");
    assert!(returns >= 7, "only {returns} were let back in");
}

#[test]
fn one_invite_cannot_swell_the_log_without_limit() {
    let mut moot = Moot::on(1, true);
    let invite = moot.invite();
    (ANN..=YUL).for_each(|member| moot.members[member].running = false);
    let (invite_key, community) = (invite.key(), invite.address.community);
    for _ in 0..10 {
        for _ in 0..2_000 {
            let key = SecretKey::random(&mut moot.rng);
            let endorse = |by| Box::new(Endorsement::new(by, community, key.public()));
            let (invite, identity) = (endorse(&invite_key), endorse(&key));
            moot.ask_as(&key, Ask::Join { invite, identity, name: "x".repeat(48) });
        }
        moot.wait(1);
    }
    moot.wait(3);
    assert_eq!(moot.fold(OWNER).invite_uses(invite.id()), 100);
    assert_eq!(moot.fold(OWNER).member_count(Scope::Community), 105);
}

#[test]
fn a_crowd_with_the_longest_names_is_admitted_at_once() {
    let mut moot = Moot::on(1, true);
    let terms = InviteTerms { max_uses: None, needs_approval: true, ..InviteTerms::default() };
    let Outcome::Invite(invite) = moot.order(OWNER, StaffCommand::Invite(terms)) else { panic!() };
    let (invite_key, community) = (invite.key(), invite.address.community);
    let crowd = Vec::from_iter((0..400).map(|_| SecretKey::random(&mut moot.rng)));
    for key in &crowd {
        let endorse = |by| Box::new(Endorsement::new(by, community, key.public()));
        let (invite, identity) = (endorse(&invite_key), endorse(key));
        moot.ask_as(key, Ask::Join { invite, identity, name: "潮".repeat(32) });
    }
    moot.wait(5);
    moot.order(OWNER, StaffCommand::Approve(crowd.iter().map(SecretKey::public).collect()));
    assert_eq!(moot.fold(OWNER).invite_uses(invite.id()), 400);
}

/// Such a newcomer can be given no key that is in use, so each admission takes a rotation.
#[test]
fn newcomers_without_history_share_rotations() {
    let mut moot = Moot::on(3, true);
    let terms = InviteTerms { withholds_history: true, ..InviteTerms::default() };
    let Outcome::Invite(invite) = moot.order(OWNER, StaffCommand::Invite(terms)) else { panic!() };
    let (first_epoch, mut newcomers) = (moot.epoch(), Vec::new());
    for _ in 0..15 {
        newcomers.push(moot.arrive(&invite));
        moot.wait(4);
    }
    moot.wait(15);
    for newcomer in newcomers {
        let client = &moot.members[newcomer].client;
        assert_eq!(client.status().hold, None);
        assert!(client.view().keyring().secret(first_epoch).is_none());
    }
    let rotations = moot.fold(OWNER).rotations(Scope::Community).count() - 1;
    assert!(rotations <= 7, "{rotations} rotations in a minute");
}

#[test]
fn members_who_are_pardoned_together_are_soon_back() {
    let mut moot = Moot::on(3, true);
    let invite = moot.invite();
    let exiles = [XAN, YUL];
    let targets = Vec::from(exiles.map(|exile| moot.key(exile)));
    let ban = StaffCommand::Ban { targets: targets.clone(), purge: false, reason: String::new() };
    moot.order(OWNER, ban);
    moot.wait(5);
    moot.order(OWNER, StaffCommand::Unban(targets));
    for exile in exiles {
        moot.command(exile, Command::Join(Box::new(invite.clone())));
        moot.wait(4);
    }
    moot.wait(12);
    assert_eq!(exiles.map(|exile| moot.members[exile].client.status().hold), [None; 2]);
}

#[test]
fn an_invite_that_expired_long_ago_cannot_fill_the_approval_queue() {
    // The first is the control: a request that was merely slow waits for approval.
    for (hours, queued) in [(1, 1), (25, 0)] {
        let mut moot = Moot::on(1, true);
        let invite = moot.invite();
        let expiry = moot.unix_s() - hours * 3600;
        moot.set(OWNER, Field::InviteExpiry(invite.id()), Setting::Number(expiry));
        let key = SecretKey::random(&mut moot.rng);
        let endorse = |by| Box::new(Endorsement::new(by, invite.address.community, key.public()));
        let invite_key = invite.key();
        let (invite, identity) = (endorse(&invite_key), endorse(&key));
        moot.ask_as_of(&key, expiry - 1, Ask::Join { invite, identity, name: String::new() });
        moot.wait(3);
        assert_eq!(moot.members[OWNER].client.applicants().len(), queued, "after {hours} h");
    }
}

/// The app and the command line offer to revoke that invite, but do so unasked only for a raid.
#[test]
fn someone_who_is_banned_cannot_come_back_by_the_same_invite_under_a_new_identity() {
    let mut moot = Moot::on(3, true);
    let invite = moot.invite();
    let raider = moot.arrive(&invite);
    moot.wait(5);
    moot.ban(OWNER, moot.key(raider));
    let disguise = moot.arrive(&invite);
    moot.wait(10);
    let is_kept_out = !moot.fold(OWNER).is_member(Scope::Community, moot.key(disguise));
    assert!(is_kept_out);
}
