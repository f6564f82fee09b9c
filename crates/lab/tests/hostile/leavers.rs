//! How long someone who leaves keeps a key that is in use, and what it costs to end that.

use folkmoot_client::{Command, Setting, StaffCommand};
use folkmoot_protocol::control::Field;
use folkmoot_protocol::ids::{ChannelId, Scope};
use folkmoot_protocol::message::Body;

use crate::filled_gaps::stored_causes;
use crate::flooder::read_history;
use crate::known_bug::known_bug;
use crate::moot::*;
use crate::old_decisions::set_steward;
use crate::precomputed_cohorts::admit;
use crate::stolen_keys::readable_with;

const VAULT: ChannelId = ChannelId([0x80; 16]);

/// Xan leaves, and `wait_s` pass. Unless it `rotates`, the steward stops once it has answered, so his key stays in use.
pub fn xan_leaves(moot: &mut Moot, rotates: bool, wait_s: u64) {
    let (epoch, until_ms) = (moot.epoch(), moot.now().unix_ms + wait_s * 1000);
    let is_in = |moot: &Moot| moot.fold(OWNER).is_member(Scope::Community, moot.key(XAN));
    moot.command(XAN, Command::Leave);
    while moot.now().unix_ms < until_ms {
        moot.tick();
        if !rotates && moot.members[OWNER].is_steward && !is_in(moot) {
            set_steward(moot, OWNER, false);
        }
    }
    assert_eq!((is_in(moot), moot.epoch() != epoch), (false, rotates));
}

/// The owner, Xan and Yul share a private channel. Both keys are two minutes old, and the community has `crowd` more members.
fn settled(feeds: bool, crowd: usize) -> Moot {
    let mut moot = Moot::on(3, feeds);
    (0..crowd / 400).for_each(|_| admit(&mut moot, 400));
    moot.set(OWNER, Field::ChannelName(VAULT), Setting::Text(String::new()));
    let members = Vec::from([OWNER, XAN, YUL].map(|member| moot.key(member)));
    moot.order(OWNER, StaffCommand::AddToChannel { channel: VAULT, members });
    for scope in [VAULT.scope(), Scope::Community] {
        moot.order(OWNER, StaffCommand::Rotate(scope));
    }
    moot.wait(120);
    moot
}

/// Whether Xan's keys open what Yul says in public and in private, 5 s after he has asked to leave.
fn reads_on(moot: &mut Moot) -> [bool; 2] {
    let (public, private) = (moot.epoch(), moot.fold(XAN).epoch(VAULT.scope()).unwrap());
    moot.command(XAN, Command::Leave);
    moot.wait(5);
    for channel in [moot.general(), VAULT] {
        moot.command(YUL, Command::Send { channel, body: Body::text("later") });
    }
    moot.wait(5);
    assert_eq!(moot.members[YUL].client.status().unsaved, 0);
    let view = moot.members[XAN].client.view();
    let keys = [None, Some(private)].map(|it| view.keyring().chat_key(public, it).unwrap());
    keys.map(|key| !readable_with(moot, &key).is_empty())
}

#[test]
fn a_lone_leave_changes_the_keys_at_once() {
    for feeds in [true, false] {
        assert_eq!(reads_on(&mut settled(feeds, 0)), [false; 2], "feeds: {feeds}");
    }
}

#[test]
fn it_does_so_in_a_large_community_too() {
    assert_eq!(reads_on(&mut settled(true, 1_200)), [false; 2]);
}

#[test]
fn a_leave_soon_after_a_rotation_leaves_the_key_in_use() {
    let mut moot = settled(true, 0);
    moot.order(OWNER, StaffCommand::Rotate(Scope::Community));
    known_bug("leaver-reads-on", !reads_on(&mut moot)[0]);
}

#[test]
fn leaves_that_follow_one_another_share_a_rotation_in_42_seconds() {
    let mut moot = settled(true, 0);
    let invite = moot.invite();
    let leavers = Vec::from_iter((0..12).map(|_| moot.arrive(&invite)));
    moot.wait(10);
    let before = moot.fold(OWNER).rotation_count(Scope::Community);
    for leaver in leavers {
        moot.command(leaver, Command::Leave);
        moot.wait(10);
    }
    moot.wait(10);
    assert_eq!(moot.fold(OWNER).awaiting_lockout(), 0);
    assert_eq!(moot.fold(OWNER).rotation_count(Scope::Community) - before, 4);
}

#[test]
fn a_ban_that_follows_a_leave_waits_for_no_batch() {
    let mut moot = settled(true, 0);
    moot.command(XAN, Command::Leave);
    moot.wait(5);
    let ban = moot.ban(OWNER, moot.key(YUL));
    moot.wait(2);
    assert!(moot.fold(OWNER).in_past(ban, moot.epoch()));
}

#[test]
fn a_former_members_first_page_is_whole_however_many_rotations_she_has_missed() {
    for missed in [1, 2, 5] {
        let mut moot = Moot::on(3, true);
        crate::moves::stop(&mut moot, [YUL]);
        for rotation in 0..missed {
            moot.order(OWNER, StaffCommand::Rotate(Scope::Community));
            moot.wait(5);
            if rotation == 0 {
                moot.post(XAN, "in her time", moot.now().unix_ms);
            }
            moot.wait(60);
        }
        moot.ban(OWNER, moot.key(YUL));
        moot.wait(60);
        moot.restart_with_records(YUL);
        moot.wait(10);
        read_history(&mut moot);
        assert_eq!(moot.shown(YUL), ["in her time"], "{missed}");
        assert_eq!(stored_causes(&moot, YUL), [], "{missed}");
        moot.wait(10);
        read_history(&mut moot);
        assert!(moot.shown(YUL).contains(&"in her time"), "the second page has it");
        assert_eq!(stored_causes(&moot, YUL), []);
    }
}
