//! What accounts can cost the community by coming and going.

use folkmoot_client::{Command, Membership};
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
    // The leaves' own rotation comes after ten minutes, or with any ban.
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
