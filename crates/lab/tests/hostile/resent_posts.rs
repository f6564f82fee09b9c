//! A post that is sent again must keep its audience, and stand in one place whichever copy a reader gets.

use std::collections::BTreeSet;
use std::time::Duration;

use folkmoot_client::{
    Command, Event, InviteTerms, Outcome, Progress, Setting, StaffCommand, Status,
};
use folkmoot_protocol::control::Field;
use folkmoot_protocol::ids::Scope;
use folkmoot_protocol::message::Body;

use crate::hidden_pasts::sealed_under;
use crate::moot::*;
use crate::moves::{Move, NEW, OLD, VAULT, with_a_private_channel};

/// Xan posts ten times, `apart_ms` apart. Only two relays take those copies, and then the key changes.
/// Gives the dates of the copies of each post that Yul is sent.
fn dates_of_copies(feeds: bool, apart_ms: u64) -> Vec<BTreeSet<u64>> {
    let mut moot = Moot::on(8, feeds);
    moot.command(XAN, Command::Typing);
    moot.wait(2);
    moot.swallowing = (2..8).collect();
    for number in 0..10 {
        let body = Body::text(number.to_string());
        moot.command(XAN, Command::Send { channel: moot.general(), body });
        (0..Duration::from_millis(apart_ms).div_duration_f32(TICK) as u32)
            .for_each(|_| moot.tick());
    }
    moot.swallowing.clear();
    moot.order(OWNER, StaffCommand::Rotate(Scope::Community));
    moot.wait(20);
    assert_eq!(sealed_under(&moot, XAN).iter().filter(|&&used| used == moot.epoch()).count(), 10);
    let dates = |number: u32| {
        let copies = moot.members[YUL].events.iter().filter_map(|event| match event {
            Event::Message(copy) if copy.message.content.body == Body::text(number.to_string()) => {
                Some(copy.at_ms)
            }
            _ => None,
        });
        copies.collect()
    };
    (0..10).map(dates).collect()
}

#[test]
fn both_copies_have_the_first_date() {
    for feeds in [true, false] {
        let dates = dates_of_copies(feeds, 100);
        assert!(dates.iter().all(|copies| copies.len() == 1) && dates.is_sorted(), "{dates:?}");
    }
}

#[test]
fn once_one_is_too_old_for_that_the_later_ones_still_follow_it() {
    for apart_ms in [400, 480, 520, 600] {
        let dates = dates_of_copies(true, apart_ms);
        assert!(dates.iter().map(BTreeSet::last).is_sorted(), "{apart_ms}: {dates:?}");
    }
}

const WORDS: &str = "the door code is 4711";

/// Meg posts as her connections hang, and is stopped. Either three relays save it, or all do and she hears from none.
fn post_and_stop(moot: &mut Moot, is_told: bool) {
    moot.command(MEG, Command::Typing);
    moot.wait(2);
    match is_told {
        true => moot.swallowing = (3..8).collect(),
        false => moot.members[MEG].lag = Duration::from_secs(60),
    }
    moot.command(MEG, Command::Send { channel: moot.general(), body: Body::text(WORDS) });
    moot.wait(1);
    assert_eq!(moot.shown(MEG).contains(&WORDS), is_told);
    (moot.members[MEG].running, moot.members[MEG].lag) = (false, Duration::ZERO);
    moot.swallowing.clear();
    moot.wait(30);
    assert!(moot.shown(YUL).contains(&WORDS));
}

fn come_back(moot: &mut Moot) {
    moot.restart_with_records(MEG);
    moot.wait(20);
    let client = &moot.members[MEG].client;
    assert!(client.outbox().is_empty() && client.status().at_risk == 0);
}

/// The dates of the copies of Meg's post that a member has been sent, or finds in the channel's history.
fn dates_read_by(moot: &mut Moot, member: usize) -> BTreeSet<u64> {
    moot.command(member, Command::History { channel: moot.general(), until: None, count: 100 });
    moot.wait(20);
    let copies = moot.members[member].events.iter().filter_map(|event| match event {
        Event::Message(copy) if copy.message.content.body == Body::text(WORDS) => Some(copy.at_ms),
        _ => None,
    });
    copies.collect()
}

const CASES: [(bool, bool); 4] = [(true, true), (true, false), (false, true), (false, false)];

#[test]
fn a_resent_post_does_not_reach_a_newcomer_without_history() {
    for (feeds, is_told) in CASES {
        let mut moot = Moot::on(8, feeds);
        post_and_stop(&mut moot, is_told);
        let terms = InviteTerms { withholds_history: true, ..InviteTerms::default() };
        let Outcome::Invite(invite) = moot.order(OWNER, StaffCommand::Invite(terms)) else {
            panic!("no invite")
        };
        let nia = moot.arrive(&invite);
        moot.wait(60);
        assert!(moot.fold(nia).is_member(Scope::Community, moot.key(nia)));
        come_back(&mut moot);
        assert_eq!(dates_read_by(&mut moot, nia), [].into(), "{feeds} {is_told}");
    }
}

#[test]
fn a_resent_post_does_not_reach_a_readmitted_member() {
    for (feeds, is_told) in CASES {
        let mut moot = Moot::on(8, feeds);
        moot.ban(OWNER, moot.key(XAN));
        moot.wait(45);
        post_and_stop(&mut moot, is_told);
        moot.order(OWNER, StaffCommand::Unban(vec![moot.key(XAN)]));
        let invite = moot.invite();
        moot.wait(5);
        moot.command(XAN, Command::Join(Box::new(invite)));
        moot.wait(60);
        assert!(moot.fold(XAN).is_member(Scope::Community, moot.key(XAN)));
        come_back(&mut moot);
        assert_eq!(dates_read_by(&mut moot, XAN), [].into(), "{feeds} {is_told}");
    }
}

#[test]
fn a_saved_post_reaches_the_other_relays_with_its_first_date() {
    for (feeds, rotates) in CASES {
        let mut moot = Moot::on(8, feeds);
        post_and_stop(&mut moot, true);
        let first = dates_read_by(&mut moot, YUL);
        if rotates {
            moot.order(OWNER, StaffCommand::Rotate(Scope::Community));
            moot.wait(60);
        }
        come_back(&mut moot);
        (0..3).for_each(|relay| _ = moot.stop_relay(relay));
        let device = moot.second_device(YUL);
        moot.wait(10);
        assert_eq!(dates_read_by(&mut moot, device), first, "{feeds} {rotates}");
    }
}

#[test]
fn a_post_that_never_left_goes_out_under_the_new_key_alone() {
    let mut moot = Moot::on(8, true);
    moot.swallowing = (0..8).collect();
    moot.command(MEG, Command::Send { channel: moot.general(), body: Body::text(WORDS) });
    moot.wait(3);
    assert_eq!(sealed_under(&moot, MEG), [moot.epoch()]);
    moot.members[MEG].running = false;
    moot.swallowing.clear();
    moot.ban(OWNER, moot.key(XAN));
    moot.set(OWNER, Field::WithholdHistory, Setting::Flag(true));
    let invite = moot.invite();
    moot.arrive(&invite);
    moot.wait(60);
    come_back(&mut moot);
    assert_eq!([YUL, XAN].map(|member| moot.shown(member).contains(&WORDS)), [true, false]);
}

#[test]
fn a_post_that_one_relay_took_reaches_followers_though_its_audience_has_grown() {
    let mut moot = Moot::on(5, true);
    moot.swallowing = (1..5).collect();
    moot.tamper = Box::new(|passing| match (passing.relay, passing.member) {
        (0, member) if member != MEG => Vec::new(),
        _ => vec![passing.frame],
    });
    moot.command(MEG, Command::Send { channel: moot.general(), body: Body::text(WORDS) });
    moot.wait(3);
    assert_eq!(moot.members[MEG].client.outbox().len(), 1);
    moot.members[MEG].running = false;
    moot.swallowing.clear();
    moot.set(OWNER, Field::WithholdHistory, Setting::Flag(true));
    let invite = moot.invite();
    moot.arrive(&invite);
    moot.wait(20);
    moot.members[OWNER].running = false;
    moot.wait(100);
    moot.members[MEG].events.clear();
    come_back(&mut moot);
    assert_eq!(sealed_under(&moot, MEG), [moot.epoch()]);
    assert!(moot.shown(YUL).contains(&WORDS));
}

/// The reader's store then places it: see `e2e::late_copies`.
#[test]
fn a_post_whose_acknowledgements_were_all_lost_is_found_at_its_first_date() {
    for is_told in [true, false] {
        let mut moot = Moot::on(8, true);
        post_and_stop(&mut moot, is_told);
        let first = dates_read_by(&mut moot, YUL);
        assert_eq!(first.len(), 1);
        come_back(&mut moot);
        assert!(!is_told || dates_read_by(&mut moot, YUL) == first);
        let device = moot.second_device(YUL);
        moot.wait(10);
        assert_eq!(dates_read_by(&mut moot, device).first(), first.first());
    }
}

/// Meg queues a post offline, and her disk is later rolled back to then. A newcomer without history joins before her next start.
/// Says whether the newcomer reads it, and gives what Meg is last told. The `rotations` come before and after her return.
fn restart_from_an_old_disk(feeds: bool, is_sent: bool, rotations: [usize; 2]) -> (bool, Progress) {
    let mut moot = Moot::on(8, feeds);
    moot.part(MEG, 0..8);
    moot.wait(60);
    moot.command(MEG, Command::Send { channel: moot.general(), body: Body::text(WORDS) });
    moot.wait(1);
    let (records, log) = (moot.members[MEG].records.clone(), moot.members[MEG].log.clone());
    let rotate = |moot: &mut Moot, times| {
        (0..times).for_each(|_| _ = moot.order(OWNER, StaffCommand::Rotate(Scope::Community)))
    };
    rotate(&mut moot, rotations[0]);
    moot.members[MEG].running = is_sent;
    moot.part(MEG, 0..0);
    moot.wait(90);
    assert_eq!(moot.shown(YUL).contains(&WORDS), is_sent);
    moot.members[MEG].running = false;
    (moot.members[MEG].records, moot.members[MEG].log) = (records, log);

    let terms = InviteTerms { withholds_history: true, ..InviteTerms::default() };
    let Outcome::Invite(invite) = moot.order(OWNER, StaffCommand::Invite(terms)) else {
        panic!("no invite")
    };
    let nia = moot.arrive(&invite);
    moot.wait(60);
    rotate(&mut moot, rotations[1]);
    // She stays only as long as a command would.
    moot.members[MEG].lag = Duration::from_millis(100);
    moot.restart_with_records(MEG);
    let is_over = |status: Status| status.caught_up && status.hold.is_none() && !status.busy;
    while !is_over(moot.members[MEG].client.status()) {
        moot.tick();
    }
    moot.members[MEG].running = false;
    let told = moot.members[MEG].events.iter().rev().find_map(|event| match event {
        Event::Outbox { progress, .. } => Some(progress.clone()),
        _ => None,
    });
    (!dates_read_by(&mut moot, nia).is_empty(), told.unwrap())
}

#[test]
fn nor_does_one_whose_sending_never_reached_the_disk() {
    for (feeds, rotations) in [(true, [0, 0]), (false, [0, 0]), (true, [0, 20])] {
        let (is_read, told) = restart_from_an_old_disk(feeds, true, rotations);
        assert!(!is_read && matches!(told, Progress::Unconfirmed(_)), "{feeds}, {told:?}");
        let (is_read, told) = restart_from_an_old_disk(feeds, false, rotations);
        assert!(is_read && matches!(told, Progress::Saved { .. }), "{feeds}, {told:?}");
    }
}

/// However many keys there have been since, no copy need be found.
#[test]
fn full_disk_resends_a_saved_post() {
    for is_offline in [true, false] {
        let mut moot = Moot::on(8, true);
        moot.part(MEG, (0..8).filter(|_| is_offline));
        moot.wait(60);
        moot.members[MEG].lag = Duration::from_secs(if is_offline { 0 } else { 60 });
        let before = moot.members[MEG].records.clone();
        moot.command(MEG, Command::Send { channel: moot.general(), body: Body::text(WORDS) });
        moot.wait(1);
        assert_ne!(moot.members[MEG].records, before);
        (moot.members[MEG].is_disk_full, moot.members[MEG].lag) = (true, Duration::ZERO);
        (0..20).for_each(|_| _ = moot.order(OWNER, StaffCommand::Rotate(Scope::Community)));
        moot.part(MEG, 0..0);
        moot.wait(90);
        // One that is stored as never sent stays so until the disk has taken that back.
        assert_eq!(moot.shown(YUL).contains(&WORDS), !is_offline);
        moot.members[MEG].running = false;
        let terms = InviteTerms { withholds_history: true, ..InviteTerms::default() };
        let Outcome::Invite(invite) = moot.order(OWNER, StaffCommand::Invite(terms)) else {
            panic!("no invite")
        };
        let nia = moot.arrive(&invite);
        moot.wait(60);
        moot.members[MEG].is_disk_full = false;
        moot.restart_with_records(MEG);
        moot.wait(90);
        assert_eq!(dates_read_by(&mut moot, nia).len(), usize::from(is_offline));
        assert_eq!(dates_read_by(&mut moot, YUL).len(), 1);
    }
}

/// She has the community's key, since she came before history was withheld. The post's first sending is not on Yul's disk.
#[test]
fn nor_does_one_in_a_private_channel_reach_its_newcomer_even_after_a_move() {
    for (is_moved, lag_ms) in [(false, 0), (true, 0), (true, 300)] {
        let mut moot = with_a_private_channel(true);
        let invite = moot.invite();
        let nia = moot.arrive(&invite);
        moot.wait(10);
        moot.set(OWNER, Field::WithholdHistory, Setting::Flag(true));
        moot.part(YUL, OLD);
        moot.wait(60);
        moot.command(YUL, Command::Send { channel: VAULT, body: Body::text(WORDS) });
        moot.wait(1);
        let (records, address) = (moot.members[YUL].records.clone(), moot.address.clone());
        moot.part(YUL, 0..0);
        moot.wait(90);
        assert!(moot.shown(YUL).contains(&WORDS));
        (moot.members[YUL].running, moot.members[YUL].records) = (false, records);
        let members = vec![moot.key(nia)];
        moot.order(ANN, StaffCommand::AddToChannel { channel: VAULT, members });
        moot.order(ANN, StaffCommand::Rotate(VAULT.scope()));
        moot.wait(30);
        if is_moved {
            let mut moving = Move::new(&mut moot).begin();
            moving.finish(Command::CopyFromFormerRelays);
            moving.list(NEW, 0..0);
        }
        let present = std::mem::replace(&mut moot.address, address);
        moot.members[YUL].lag = Duration::from_millis(lag_ms);
        moot.restart_with_records(YUL);
        moot.address = present;
        moot.wait(30);
        moot.command(nia, Command::History { channel: VAULT, until: None, count: 100 });
        moot.wait(30);
        assert!(!moot.shown(nia).contains(&WORDS), "{is_moved}, {lag_ms}");
        assert!(matches!(moot.members[YUL].client.outbox()[..], [(_, Progress::Unconfirmed(_))]));
    }
}
