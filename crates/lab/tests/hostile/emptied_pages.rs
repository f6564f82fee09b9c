//! A relay that has lost its data does not say that nothing was said.

use folkmoot_client::{Arrival, Cause, Command, Event, Hidden, Outcome, Setting, StaffCommand};
use folkmoot_protocol::codec::Codec;
use folkmoot_protocol::control::Field;
use folkmoot_protocol::ids::ChannelId;
use folkmoot_protocol::message::Body;

use crate::filled_gaps::stored_causes;
use crate::flooder::read_history;
use crate::known_bug::known_bug;
use crate::lost_posts::loss;
use crate::moot::*;
use crate::moves::{VAULT, with_a_private_channel};
use crate::traffic::BOTH_KINDS;
use crate::witnesses::{Stopped, start, stop, stop_everyone, wipe};

fn has_firm_gap(moot: &Moot) -> bool {
    let causes = stored_causes(moot, YUL);
    causes.iter().any(|cause| matches!(cause, Cause::Unread { could_save: true, .. }))
}

/// While everyone is away, the first two of three relays save a post. Gives Yul's mark too.
fn with_a_post(feeds: bool) -> (Moot, Option<u64>) {
    let mut moot = Moot::on(3, feeds);
    let mark = moot.members[YUL].client.followed_until_ms();
    stop_everyone(&mut moot);
    let third = stop(&mut moot, [2]);
    moot.post(XAN, "rare", moot.now().unix_ms);
    start(&mut moot, third);
    moot.wait(60);
    (moot, mark)
}

/// Each gives the relays that must come back for the post to be found.
const FAULTS: [fn(&mut Moot) -> Stopped; 2] = [
    |moot| {
        wipe(moot, [1]);
        stop(moot, [0])
    },
    |moot| {
        let disks = stop(moot, 0..3);
        start(moot, disks.clone());
        wipe(moot, 0..3);
        disks
    },
];

fn assert_a_gap_lasts_until_the_post_comes(ask: fn(&mut Moot, Option<u64>)) {
    for (feeds, fault) in BOTH_KINDS.into_iter().flat_map(|feeds| [(feeds, 0), (feeds, 1)]) {
        let (mut moot, mark) = with_a_post(feeds);
        let holders = FAULTS[fault](&mut moot);
        moot.restart_with_records(YUL);
        ask(&mut moot, mark);
        moot.wait(60);
        assert!(has_firm_gap(&moot), "feeds: {feeds}, fault {fault}");
        stop(&mut moot, Vec::from_iter(holders.iter().map(|(relay, _)| *relay)));
        start(&mut moot, holders);
        moot.wait(90);
        assert!(moot.shown(YUL).contains(&"rare"), "feeds: {feeds}, fault {fault}");
        assert!(!has_firm_gap(&moot), "feeds: {feeds}, fault {fault}");
    }
}

#[test]
fn a_page_that_emptied_relays_have_answered_keeps_a_gap() {
    assert_a_gap_lasts_until_the_post_comes(|moot, _| _ = read_history(moot));
}

#[test]
fn a_follower_does_not_pass_empty_relays() {
    assert_a_gap_lasts_until_the_post_comes(|moot, since_ms| {
        moot.command(YUL, Command::Follow { channel: moot.general(), since_ms })
    });
}

#[test]
fn emptied_relays_do_not_say_that_nothing_was_deleted() {
    for (feeds, fault) in BOTH_KINDS.into_iter().flat_map(|feeds| FAULTS.map(|it| (feeds, it))) {
        let (mut moot, _) = with_a_post(feeds);
        fault(&mut moot);
        moot.restart_with_records(YUL);
        let channels = vec![moot.general()];
        moot.command(YUL, Command::FindAmendments { channels, since: 0, until: None });
        moot.wait(60);
        let whole = moot.members[YUL].events.iter().find_map(|event| match event {
            Event::Finished { result: Ok(Outcome::Amendments { whole, .. }), .. } => Some(whole),
            _ => None,
        });
        assert_eq!(whole, Some(&None), "feeds: {feeds}");
    }
}

#[test]
fn a_relay_that_has_been_refilled_from_an_absent_one_answers_for_it() {
    let (mut moot, _) = with_a_post(true);
    wipe(&mut moot, [1]);
    moot.restart_with_records(OWNER);
    moot.wait(120);
    stop_everyone(&mut moot);
    stop(&mut moot, [0]);
    moot.restart(YUL);
    read_history(&mut moot);
    assert_eq!((moot.shown(YUL), has_firm_gap(&moot)), (vec!["rare"], false));
}

#[test]
fn a_private_channel_that_nobody_could_refill_does_not_pass_for_whole() {
    for is_member_online in [false, true] {
        let mut moot = crate::moves::with_a_private_channel(true);
        crate::moves::stop(&mut moot, ANN..=YUL);
        if is_member_online {
            moot.restart_with_records(ANN);
        }
        moot.post(XAN, "dates the stores", moot.now().unix_ms);
        for relay in 0..3 {
            wipe(&mut moot, [relay]);
            moot.wait(120);
        }
        moot.members[YUL].events.clear();
        moot.restart_with_records(YUL);
        let channel = crate::moves::VAULT;
        moot.command(YUL, Command::History { channel, until: None, count: 50 });
        moot.wait(20);
        let is_lost = stored_causes(&moot, YUL).iter().any(|it| matches!(it, Cause::Lost { .. }));
        assert_eq!([is_lost, moot.shown(YUL).is_empty()], [!is_member_online; 2]);
    }
}

#[test]
fn a_returning_follower_keeps_the_posts_of_someone_who_was_removed_meanwhile() {
    let (mut moot, since_ms) = with_a_post(true);
    moot.restart_with_records(OWNER);
    moot.ban(OWNER, moot.key(XAN));
    moot.wait(60);
    moot.restart_with_records(YUL);
    moot.command(YUL, Command::Follow { channel: moot.general(), since_ms });
    moot.wait(10);
    let mut events = moot.members[YUL].events.iter();
    assert!(
        events.any(|it| matches!(
            it,
            Event::Message(Arrival { hidden: Some(Hidden::Unverified), .. })
        ))
    );
}

#[test]
fn an_earlier_versions_mark_hides_no_mention() {
    let mut moot = Moot::on(3, true);
    crate::moves::stop(&mut moot, [YUL]);
    let body = Body::Post { text: "@yul".into(), reply_to: None, mentions: vec![moot.key(YUL)] };
    moot.command(XAN, Command::Send { channel: moot.general(), body });
    moot.wait(300);
    moot.members[YUL].records = [(vec![6], moot.unix_s().to_bytes())].into();
    moot.restart_with_records(YUL);
    moot.wait(10);
    assert_eq!(moot.shown(YUL), ["@yul"]);
}

#[test]
fn an_old_wipe_marks_no_later_channel() {
    let vault = crate::moves::VAULT;
    for (channel, is_later) in [(vault, true), (vault, false), (ChannelId([2; 16]), true)] {
        let mut moot = Moot::on(3, true);
        let wipe_at = |moot: &mut Moot, is_time: bool| {
            if is_time {
                wipe(moot, [1]);
                moot.wait(10);
            }
        };
        wipe_at(&mut moot, is_later);
        moot.set(ANN, Field::ChannelName(channel), Setting::Text(String::new()));
        if channel.is_private() {
            let members = vec![moot.key(ANN), moot.key(YUL)];
            moot.order(ANN, StaffCommand::AddToChannel { channel, members });
            moot.order(ANN, StaffCommand::Rotate(channel.scope()));
        }
        moot.command(ANN, Command::Send { channel, body: Body::text("minutes") });
        moot.wait(1);
        stop_everyone(&mut moot);
        wipe_at(&mut moot, !is_later);
        stop(&mut moot, [0]);
        moot.restart(YUL);
        moot.command(YUL, Command::History { channel, until: None, count: 50 });
        moot.wait(20);
        assert_eq!((moot.shown(YUL), has_firm_gap(&moot)), (vec!["minutes"], !is_later));
    }
}

#[test]
fn a_channel_that_was_silent_while_every_relay_was_replaced_is_not_called_lost() {
    for is_member_online in [true, false] {
        let (mut moot, channel) = (Moot::on(3, true), crate::moves::VAULT);
        moot.set(ANN, Field::ChannelName(channel), Setting::Text(String::new()));
        let members = vec![moot.key(ANN), moot.key(YUL)];
        moot.order(ANN, StaffCommand::AddToChannel { channel, members });
        moot.order(ANN, StaffCommand::Rotate(channel.scope()));
        crate::moves::stop(&mut moot, ANN + usize::from(is_member_online)..=YUL);
        moot.wait(60);
        for relay in 0..3 {
            wipe(&mut moot, [relay]);
            moot.wait(120);
        }
        moot.restart_with_records(YUL);
        moot.command(YUL, Command::History { channel, until: None, count: 50 });
        moot.wait(20);
        let is_whole = stored_causes(&moot, YUL).is_empty();
        // Nobody else can tell that it was silent.
        assert_eq!(is_whole, is_member_online);
    }
}

#[test]
fn relays_that_were_all_wiped_and_refilled_answer_for_two_that_go_down() {
    let mut faults = Vec::new();
    for (feeds, reader) in
        BOTH_KINDS.into_iter().flat_map(|it| [OWNER, MEG, YUL].map(|who| (it, who)))
    {
        let mut moot = Moot::on(8, feeds);
        moot.post(XAN, "before", moot.now().unix_ms);
        moot.wait(60);
        wipe(&mut moot, 0..8);
        for _ in 0..5 {
            moot.wait(10);
            moot.post(XAN, "after", moot.now().unix_ms);
        }
        stop(&mut moot, [0, 1]);
        moot.wait(5);
        moot.members[reader].events.clear();
        moot.command(reader, Command::History { channel: moot.general(), until: None, count: 50 });
        moot.wait(20);
        let gaps = crate::filled_gaps::stored_gaps(&moot, reader);
        if gaps.iter().any(|gap| matches!(gap.cause, Cause::Unread { could_save: true, .. })) {
            faults.push((feeds, reader, gaps));
        }
    }
    assert_eq!(faults, []);
}

/// The wiped relay has been given the log again, and not the post.
#[test]
fn a_relay_that_was_refilled_in_part_does_not_answer_for_an_absent_one() {
    for feeds in BOTH_KINDS {
        let (mut moot, _) = with_a_post(feeds);
        let address = crate::traffic::general_address(&mut moot).to_string();
        let kept = moot.relays[1].as_ref().unwrap().events().filter(|it| !it.contains(&address));
        let kept = Vec::from_iter(kept.map(|json| format!("[\"EVENT\",{json}]")));
        wipe(&mut moot, [1]);
        kept.iter().for_each(|frame| moot.publish_to(1, frame));
        stop(&mut moot, [0]);
        moot.restart_with_records(YUL);
        read_history(&mut moot);
        assert!(moot.shown(YUL).is_empty());
        match feeds {
            true => assert!(has_firm_gap(&moot)),
            false => known_bug("emptied-relays-answer-is-final", has_firm_gap(&moot)),
        }
    }
}

/// A plain member refills the relays as they are wiped, and the owner's steward comes only then.
fn refill_after(moot: &mut Moot, wipes: &[&[usize]]) {
    moot.restart_with_records(XAN);
    for &relays in wipes {
        wipe(moot, relays.iter().copied());
        moot.wait(300);
    }
    stop_everyone(moot);
    moot.restart_with_records(OWNER);
    moot.wait(120);
}

#[test]
fn a_members_refill_hides_no_wipe_of_all_the_stock_relays_that_saved_a_post() {
    let mut moot = Moot::on(8, false);
    stop_everyone(&mut moot);
    let (others, second) = (stop(&mut moot, 3..8), moot.unix_s());
    moot.post(XAN, "rare", moot.now().unix_ms);
    start(&mut moot, others);
    moot.wait(60);
    wipe(&mut moot, 0..3);
    refill_after(&mut moot, &[&[]]);
    moot.restart_with_records(YUL);
    read_history(&mut moot);
    // They were a minority, so the read only warns.
    let gaps = crate::filled_gaps::stored_gaps(&moot, YUL).within(&(second..=second));
    assert!(gaps.iter().any(|gap| matches!(gap.cause, Cause::Replaced { .. })), "{gaps:?}");
}

#[test]
fn nor_one_of_a_private_channel_that_she_cannot_copy() {
    let mut moot = with_a_private_channel(false);
    stop_everyone(&mut moot);
    moot.restart_with_records(YUL);
    moot.wait(5);
    moot.command(YUL, Command::Send { channel: VAULT, body: Body::text("untallied") });
    moot.wait(2);
    stop_everyone(&mut moot);
    let second = moot.unix_s() - 2;
    moot.wait(60);
    refill_after(&mut moot, &[&[0], &[1], &[2]]);
    assert!(loss(&mut moot, VAULT).is_some_and(|gap| gap.seconds().contains(&second)));
}

#[test]
fn a_public_channel_on_a_restored_relay_does_not_pass_for_whole() {
    let mut moot = Moot::on(1, true);
    stop_everyone(&mut moot);
    moot.post(XAN, "after the backup", moot.now().unix_ms);
    moot.wait(60);
    let (address, mut stopped) = (crate::traffic::general_address(&mut moot), stop(&mut moot, [0]));
    let relay = stopped[0].1.as_mut().unwrap();
    relay.delete_at(address);
    relay.restore(std::time::Duration::from_secs(moot.unix_s()));
    start(&mut moot, stopped);
    moot.restart_with_records(OWNER);
    moot.wait(120);
    moot.restart_with_records(YUL);
    moot.wait(10);
    read_history(&mut moot);
    assert!(moot.shown(YUL).is_empty());
    assert!(!stored_causes(&moot, YUL).is_empty());
}

#[test]
fn a_refilled_relay_answers_for_an_absent_one_in_a_former_channel() {
    for is_put_out in [false, true] {
        let (mut moot, channel) = (crate::moves::with_a_private_channel(true), crate::moves::VAULT);
        if is_put_out {
            let (scope, targets) = (channel.scope(), vec![moot.key(YUL)]);
            moot.order(ANN, StaffCommand::Kick { scope, targets, reason: String::new() });
            moot.order(ANN, StaffCommand::Rotate(scope));
        }
        wipe(&mut moot, [1]);
        moot.wait(300);
        stop(&mut moot, [0]);
        moot.restart_with_records(YUL);
        moot.command(YUL, Command::History { channel, until: None, count: 50 });
        moot.wait(20);
        assert_eq!(moot.shown(YUL).len(), 2);
        match is_put_out {
            true => known_bug("wipe-marks-a-former-channel", !has_firm_gap(&moot)),
            false => assert!(!has_firm_gap(&moot)),
        }
    }
}

#[test]
fn a_follower_who_was_away_is_told_of_stock_relays_that_staff_have_refilled_since_their_wipe() {
    let (mut moot, since_ms) = with_a_post(false);
    wipe(&mut moot, 0..3);
    moot.restart_with_records(OWNER);
    moot.wait(120);
    moot.restart_with_records(YUL);
    moot.command(YUL, Command::Follow { channel: moot.general(), since_ms });
    moot.wait(60);
    assert!(moot.shown(YUL).is_empty());
    assert!(stored_causes(&moot, YUL).iter().any(|cause| matches!(cause, Cause::Lost { .. })));
}
