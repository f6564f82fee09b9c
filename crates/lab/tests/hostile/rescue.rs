//! An owner moving the community when too few of its relays are left for a quorum.

use std::ops::Range;

use folkmoot_client::{
    Cause, Command, Event, Outcome, Progress, Refusal, StaffCommand, Succession,
};
use folkmoot_protocol::ids::Scope;
use folkmoot_protocol::message::Body;
use moot_lab::simulate::{Relay, RelayPlot};

use crate::moot::*;
use crate::old_decisions::{ban, earlier_process, laptop_that_signed, topic};
use crate::successions::paper;

const SURVIVOR: usize = 0;
const LOST: Range<usize> = 1..5;
const NEW: Range<usize> = 5..8;

type Stopped = Vec<(usize, Option<Relay>)>;

fn five_old_and_three_spare(feeds: bool) -> Moot {
    let mut moot = Moot::on(LOST.end, feeds);
    let plot = RelayPlot { feeds, page: 500, tricks: Vec::new() };
    moot.relays.extend(NEW.map(|_| Some(Relay::new(&plot))));
    moot
}

fn stop(moot: &mut Moot, relays: impl IntoIterator<Item = usize>) -> Stopped {
    relays.into_iter().map(|relay| (relay, moot.stop_relay(relay))).collect()
}

fn start(moot: &mut Moot, stopped: Stopped) {
    stopped.into_iter().for_each(|(relay, server)| moot.relays[relay] = server);
}

/// Stops everyone else, and starts these from their disks.
fn only_run(moot: &mut Moot, running: &[usize]) {
    moot.members.iter_mut().for_each(|member| member.running = false);
    for &member in running {
        // The harness would start a client on the first list, where a real one has stored its own.
        moot.address = moot.members[member].client.address();
        moot.restart_with_records(member);
    }
}

fn new_urls() -> Vec<String> {
    NEW.map(|relay| format!("ws://{relay}")).collect()
}

fn has_moved(moot: &Moot, member: usize) -> bool {
    moot.members[member].client.view().relays() == new_urls()
}

fn finish(moot: &mut Moot, member: usize, command: Command) -> Option<Result<Outcome, Refusal>> {
    let from = moot.members[member].events.len();
    moot.command(member, command);
    moot.wait(30);
    moot.members[member].events[from..].iter().find_map(|event| match event {
        Event::Finished { result, .. } => Some(result.clone()),
        _ => None,
    })
}

fn rescue(moot: &mut Moot) {
    finish(moot, OWNER, Command::Rescue(new_urls())).unwrap().unwrap();
    finish(moot, OWNER, Command::Refill(new_urls())).unwrap().unwrap();
}

fn say(moot: &mut Moot, member: usize, text: &str) {
    moot.command(member, Command::Send { channel: moot.general(), body: Body::text(text) });
    moot.wait(10);
}

fn last_told(moot: &Moot, member: usize) -> Progress {
    let told = moot.members[member].events.iter().rev().find_map(|event| match event {
        Event::Outbox { progress, .. } => Some(progress.clone()),
        _ => None,
    });
    told.unwrap()
}

fn history(moot: &mut Moot, member: usize) -> Vec<&str> {
    moot.members[member].events.clear();
    finish(moot, member, Command::History { channel: moot.general(), until: None, count: 10 });
    moot.shown(member)
}

/// Ann bans Xan and rotates.
fn ann_bans(moot: &mut Moot) {
    moot.ban(ANN, moot.key(XAN));
    moot.order(ANN, StaffCommand::Rotate(Scope::Community));
}

#[test]
fn the_move_takes_in_what_the_last_relay_has_and_members_follow_it_there() {
    for feeds in [false, true] {
        let mut moot = five_old_and_three_spare(feeds);
        say(&mut moot, YUL, "before");
        only_run(&mut moot, &[ANN]);
        ann_bans(&mut moot);
        stop(&mut moot, LOST);
        only_run(&mut moot, &[OWNER]);
        rescue(&mut moot);
        assert!(moot.fold(OWNER).is_banned(moot.key(XAN)));
        assert_eq!(moot.fold(OWNER).heads().len(), 1, "the ban is in the move's past");

        only_run(&mut moot, &[YUL]);
        moot.wait(5);
        assert!(has_moved(&moot, YUL), "feeds: {feeds}");
        stop(&mut moot, [SURVIVOR]);
        say(&mut moot, YUL, "after");
        assert!(matches!(last_told(&moot, YUL), Progress::Saved { relays: 3, .. }));
        only_run(&mut moot, &[OWNER]);
        assert_eq!(history(&mut moot, OWNER).len(), 2);
    }
}

#[test]
fn pages_from_before_a_rescue_have_a_gap_for_as_long_as_enough_relays_stay_lost() {
    let mut moot = five_old_and_three_spare(true);
    say(&mut moot, YUL, "before");
    let mut lost = stop(&mut moot, LOST);
    only_run(&mut moot, &[OWNER]);
    rescue(&mut moot);
    for left in (2..=4).rev() {
        start(&mut moot, lost.split_off(left));
        only_run(&mut moot, &[YUL]);
        moot.wait(5);
        assert_eq!(history(&mut moot, YUL), ["before"]);
        let relays = lost.iter().map(|(relay, _)| format!("ws://{relay}")).collect();
        let causes = crate::filled_gaps::stored_causes(&moot, YUL);
        assert_eq!(causes.contains(&Cause::Lost { relays }), left >= 3, "{causes:?}");
    }
}

#[test]
fn only_the_owner_can_move_and_only_with_a_relay_in_reach() {
    let mut moot = five_old_and_three_spare(true);
    let now = moot.now();
    let refusal = moot.members[ANN].client.handle_command(now, Command::Rescue(new_urls()));
    assert!(matches!(refusal, Err(Refusal::NotPermitted)));
    stop(&mut moot, 0..LOST.end);
    assert!(finish(&mut moot, OWNER, Command::Rescue(new_urls())).is_none());
    assert!(!has_moved(&moot, OWNER));
}

/// Only Yul has the ban, and she is not staff. The owner's steward rotates if Ann did not.
#[test]
fn a_member_brings_over_a_ban_that_a_lying_survivor_hid() {
    for (feeds, rotated) in [(false, true), (true, true), (true, false)] {
        let mut moot = five_old_and_three_spare(feeds);
        only_run(&mut moot, &[ANN, YUL]);
        moot.discarding = vec![SURVIVOR];
        match rotated {
            true => ann_bans(&mut moot),
            false => _ = moot.ban(ANN, moot.key(XAN)),
        }
        moot.wait(5);
        only_run(&mut moot, &[OWNER]);
        stop(&mut moot, LOST);
        moot.discarding.clear();
        rescue(&mut moot);
        assert!(!moot.fold(OWNER).is_banned(moot.key(XAN)), "that is the price");

        only_run(&mut moot, &[YUL]);
        moot.wait(10);
        only_run(&mut moot, &[OWNER, MEG]);
        moot.wait(20);
        for member in [OWNER, MEG] {
            let fold = moot.fold(member);
            assert!(fold.is_banned(moot.key(XAN)), "feeds: {feeds}, rotated: {rotated}");
            assert_eq!(fold.awaiting_lockout(), 0);
            assert_eq!(moot.members[member].client.status().hold, None);
        }
    }
}

#[test]
fn a_survivor_that_serves_nothing_cannot_keep_the_log_from_the_new_relays() {
    let mut moot = five_old_and_three_spare(true);
    only_run(&mut moot, &[OWNER]);
    let invite = moot.invite();
    stop(&mut moot, LOST);
    moot.relays[SURVIVOR].as_mut().unwrap().wipe();
    moot.discarding = vec![SURVIVOR];
    rescue(&mut moot);
    moot.address = moot.members[OWNER].client.address();
    let newcomer = moot.arrive(&invite);
    moot.wait(20);
    assert_eq!(moot.members[newcomer].client.status().hold, None);
}

#[test]
fn former_relays_neither_make_a_quorum_nor_save_a_message() {
    let mut moot = five_old_and_three_spare(true);
    let lost = stop(&mut moot, LOST);
    rescue(&mut moot);
    start(&mut moot, lost);
    moot.wait(60);
    stop(&mut moot, NEW.skip(1));
    let status = moot.members[YUL].client.status();
    assert!(status.former_relays.iter().all(|relay| relay.connected));
    say(&mut moot, YUL, "hello");
    assert!(matches!(last_told(&moot, YUL), Progress::Queued(_)));
}

/// The lost relays were a majority, and were only cut off. Ann and Yul went on there, and never reach the survivor.
#[test]
fn relays_that_were_only_cut_off_are_told_of_the_move_and_what_happened_there_is_kept() {
    for feeds in [false, true] {
        let mut moot = five_old_and_three_spare(feeds);
        only_run(&mut moot, &[OWNER]);
        let cut_off = stop(&mut moot, LOST);
        rescue(&mut moot);

        only_run(&mut moot, &[ANN, YUL]);
        stop(&mut moot, [SURVIVOR]);
        start(&mut moot, cut_off);
        ann_bans(&mut moot);
        say(&mut moot, YUL, "meanwhile");
        assert!(!has_moved(&moot, YUL));

        only_run(&mut moot, &[OWNER]);
        moot.wait(30);
        only_run(&mut moot, &[YUL]);
        moot.wait(5);
        assert!(has_moved(&moot, YUL), "feeds: {feeds}");
        only_run(&mut moot, &[OWNER]);
        assert_eq!(history(&mut moot, OWNER), ["meanwhile"]);

        // Meg was away throughout, and comes by a new link.
        stop(&mut moot, LOST);
        moot.members[OWNER].running = false;
        moot.members[MEG].log.clear();
        moot.restart(MEG);
        moot.wait(20);
        assert!(moot.fold(MEG).is_banned(moot.key(XAN)));
        assert_eq!(moot.members[MEG].client.status().hold, None);
    }
}

#[test]
fn the_recovery_key_rescues_a_community_whose_owners_key_is_lost() {
    let is_rescued = |are_relays_lost_first: bool| {
        let mut moot = five_old_and_three_spare(true);
        let take = Succession { paper: paper(&moot), heir: moot.key(ANN), theft: None };
        stop(&mut moot, LOST.filter(|_| are_relays_lost_first));
        only_run(&mut moot, &[ANN]);
        finish(&mut moot, ANN, Command::Succeed(take.into()));
        stop(&mut moot, LOST);
        let now = moot.now();
        let answer = moot.members[ANN].client.handle_command(now, Command::Rescue(new_urls()));
        moot.wait(60);
        answer.is_ok() && has_moved(&moot, ANN)
    };
    assert!(is_rescued(false));
    assert!(is_rescued(true));
}

#[test]
fn an_action_without_its_past_is_held_though_a_rescue_is_unsaved() {
    let mut moot = five_old_and_three_spare(true);
    let (xan, unsent) = (moot.key(XAN), Command::Staff(topic(&moot, "discarded")));
    let app = laptop_that_signed(&mut moot, OWNER, vec![unsent]);
    moot.swallowing = (0..moot.relays.len()).collect();
    let process = earlier_process(&mut moot, OWNER, app);
    moot.command(process, Command::Staff(ban(xan)));
    moot.wait(8);
    assert!(moot.fold(process).is_banned(xan));
    stop(&mut moot, LOST);
    only_run(&mut moot, &[OWNER]);
    moot.command(OWNER, Command::Rescue(new_urls()));
    moot.wait(30);
    assert!(has_moved(&moot, OWNER));

    let mut work = std::mem::take(&mut moot.members[process].records);
    work.retain(|key, _| folkmoot_client::is_work(key));
    moot.members[OWNER].records.extend(work);
    moot.swallowing.clear();
    only_run(&mut moot, &[OWNER]);
    moot.wait(30);
    finish(&mut moot, OWNER, Command::Refill(new_urls())).unwrap().unwrap();
    let [work] = &moot.members[OWNER].client.queued_work()[..] else { panic!("it is not listed") };
    assert_eq!((&work.command, work.set_aside.is_some()), (&ban(xan), true));
    moot.command(OWNER, Command::ResumeWork(work.id));
    moot.wait(10);
    only_run(&mut moot, &[YUL]);
    moot.wait(15);
    assert!(has_moved(&moot, YUL) && moot.fold(YUL).is_banned(xan));
}
