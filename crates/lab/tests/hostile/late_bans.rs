//! A ban that is late holds its author's public posts. It brings no rotation of its own, and waits behind none.

use folkmoot_client::{Command, StaffCommand};
use folkmoot_protocol::control::Action;
use folkmoot_protocol::ids::{MemberKey, Scope};
use folkmoot_protocol::message::Body;

use crate::member_roles::audited;
use crate::moot::*;
use crate::moves::{VAULT, with_a_private_channel};
use crate::old_decisions::{ban, set_steward};
use crate::successions::readable_by;

const SECRET: &str = "the door code is 4711";

/// The date and the signer of each of the community's rotations from a Unix second on.
fn rotations(moot: &Moot, since: u64) -> Vec<(u64, MemberKey)> {
    let fold = moot.fold(OWNER);
    let made = fold.events().filter(|it| it.at() >= since);
    made.filter(|it| matches!(it.action(), Action::Rotate { scope: Scope::Community, .. }))
        .map(|it| (it.at(), it.signer()))
        .collect()
}

/// A lone ban has its rotation at once, so the next is due with the batch. Meg then bans Xan while her line is down.
fn ban_late_in_a_wave(moot: &mut Moot) {
    let invite = moot.invite();
    let raider = moot.arrive(&invite);
    moot.wait(60);
    moot.ban(OWNER, moot.key(raider));
    moot.wait(2);
    moot.part(MEG, 0..moot.relays.len());
    moot.wait(1);
    moot.command(MEG, Command::Staff(ban(moot.key(XAN))));
    moot.wait(2);
    moot.part(MEG, []);
    moot.command(MEG, Command::Send { channel: moot.general(), body: Body::text(SECRET) });
}

#[test]
fn a_late_ban_is_answered_by_the_stewards_batch() {
    for is_steward in [false, true] {
        let mut moot = audited(3, true);
        set_steward(&mut moot, MEG, is_steward);
        let since = moot.unix_s() + 30;
        ban_late_in_a_wave(&mut moot);
        moot.wait(60);
        let [(first, _), (second, by)] = rotations(&moot, since)[..] else {
            panic!("{:?}", rotations(&moot, since))
        };
        assert!(second - first >= 30, "after {} s", second - first);
        assert_eq!(by, moot.key(OWNER));
        assert!(moot.shown(YUL).contains(&SECRET));
        assert!(!readable_by(&moot, XAN).contains(&SECRET.into()));
    }
}

#[test]
fn its_author_makes_the_batch_if_the_stewards_have_gone() {
    let mut moot = audited(3, true);
    let since = moot.unix_s() + 30;
    ban_late_in_a_wave(&mut moot);
    set_steward(&mut moot, OWNER, false);
    moot.wait(60);
    let [(first, _), (second, by)] = rotations(&moot, since)[..] else {
        panic!("{:?}", rotations(&moot, since))
    };
    assert!((30..45).contains(&(second - first)), "after {} s", second - first);
    assert_eq!(by, moot.key(MEG));
    assert!(moot.shown(YUL).contains(&SECRET));
    assert!(!readable_by(&moot, XAN).contains(&SECRET.into()));
}

#[test]
fn it_holds_no_channel_that_its_target_cannot_read() {
    let mut moot = with_a_private_channel(true);
    let members = vec![moot.key(MEG)];
    moot.order(ANN, StaffCommand::AddToChannel { channel: VAULT, members });
    ban_late_in_a_wave(&mut moot);
    let epoch = moot.epoch();
    moot.command(MEG, Command::Send { channel: VAULT, body: Body::text("among us") });
    moot.wait(15);
    assert!(moot.fold(OWNER).is_banned(moot.key(XAN)) && moot.epoch() == epoch);
    let unsaved = moot.members[MEG].client.outbox();
    assert_eq!(Vec::from_iter(unsaved.iter().map(|it| it.0.channel)), [moot.general()]);
}

#[test]
fn a_ban_passes_its_authors_rotation() {
    let mut moot = audited(3, true);
    moot.swallowing = vec![0, 1, 2];
    moot.command(MEG, Command::Staff(StaffCommand::Rotate(Scope::Community)));
    moot.wait(2);
    moot.swallowing.clear();
    let (epoch, xan, yul) = (moot.epoch(), moot.key(XAN), moot.key(YUL));
    for command in [ban(yul), StaffCommand::Unban(vec![yul]), ban(xan)] {
        moot.command(MEG, Command::Staff(command));
    }
    set_steward(&mut moot, OWNER, false);
    assert_eq!(moot.fold(MEG).epoch(Scope::Community), Some(epoch), "the rotation did not wait");
    assert!(moot.fold(OWNER).is_banned(xan) && !moot.fold(OWNER).is_banned(yul));
    moot.wait(120);
    assert!(moot.members[MEG].client.queue().is_empty() && moot.epoch() != epoch);
}
