//! A public channel says so if every relay has lost the same time, and only then.

use std::time::Duration;

use folkmoot_client::{Cause, Command, Gap, Outcome, RelayList, Setting, StaffCommand};
use folkmoot_protocol::control::Field;
use folkmoot_protocol::ids::ChannelId;

use folkmoot_protocol::message::Body;

use crate::filled_gaps::stored_gaps;
use crate::moot::*;
use crate::moves::{Move, VAULT, urls, with_a_private_channel};
use crate::witnesses::{Stopped, restart, start, stop, stop_everyone, wipe};

pub const QUIET: ChannelId = ChannelId([2; 16]);

/// How far a steward's tallies of a quiet channel may be behind.
const UNTALLIED_S: u64 = 150;

/// The owner accepts all that was lost up to a little after this Unix second.
pub fn accept(moot: &mut Moot, until: u64) {
    moot.order(OWNER, StaffCommand::accept(0, until + 10, moot.unix_s()));
}

pub fn with_a_quiet_channel(relays: usize) -> Moot {
    let mut moot = Moot::on(relays, true);
    moot.set(ANN, Field::ChannelName(QUIET), Setting::Text("quiet".into()));
    post(&mut moot, "first");
    moot
}

/// Gives its date.
pub fn post(moot: &mut Moot, text: &str) -> u64 {
    let date = moot.unix_s();
    moot.post(XAN, text, moot.now().unix_ms);
    moot.wait(60);
    date
}

pub fn back_up(moot: &mut Moot) -> (u64, Stopped) {
    let backups = (moot.unix_s(), moot.relays.iter().cloned().enumerate().collect());
    moot.wait(60);
    backups
}

pub fn restore(moot: &mut Moot, made_s: u64, mut backups: Stopped) {
    for (relay, backup) in &mut backups {
        stop(moot, [*relay]);
        backup.as_mut().unwrap().restore_backup(made_s, Duration::from_secs(moot.unix_s()));
    }
    start(moot, backups);
}

/// What a new device is told.
pub fn loss(moot: &mut Moot, channel: ChannelId) -> Option<Gap> {
    let device = moot.second_device(YUL);
    moot.wait(10);
    moot.command(device, Command::History { channel, until: None, count: 50 });
    moot.wait(20);
    stored_gaps(moot, device).into_iter().find(|gap| matches!(gap.cause, Cause::Lost { .. }))
}

#[test]
fn the_time_since_the_backups_is_lost_if_every_relay_is_restored_at_once() {
    for relays in [1, 3] {
        let mut moot = with_a_quiet_channel(relays);
        let kept = post(&mut moot, "kept");
        let (made_s, backups) = back_up(&mut moot);
        let lost = post(&mut moot, "lost");
        restore(&mut moot, made_s, backups);
        post(&mut moot, "was on its way");
        let general = moot.general();
        let gap = loss(&mut moot, general).unwrap();
        assert!(gap.seconds().contains(&lost) && !gap.seconds().contains(&kept), "{gap:?}");
    }
}

#[test]
fn a_wipe_of_every_relay_at_once_is_a_loss_also_while_one_is_down() {
    let mut moot = with_a_quiet_channel(3);
    let general = moot.general();
    moot.post(XAN, "dates the stores", moot.now().unix_ms);
    wipe(&mut moot, 0..3);
    post(&mut moot, "was on its way");
    moot.wait(120);
    assert!(loss(&mut moot, general).is_some());
    stop_everyone(&mut moot);
    stop(&mut moot, [0]);
    assert!(loss(&mut moot, general).is_some());
}

#[test]
fn relays_that_were_refilled_in_turn_have_lost_nothing_even_of_a_quiet_channel() {
    for is_wiped in [false, true] {
        let mut moot = with_a_quiet_channel(3);
        let (made_s, backups) = back_up(&mut moot);
        post(&mut moot, "later");
        for backup in backups {
            match is_wiped {
                true => wipe(&mut moot, [backup.0]),
                false => restore(&mut moot, made_s, vec![backup]),
            }
            moot.wait(120);
        }
        for channel in [moot.general(), QUIET] {
            assert_eq!(loss(&mut moot, channel), None, "wiped: {is_wiped}");
        }
    }
}

fn move_the_folder(moot: &mut Moot) {
    let mut stopped = stop(moot, [0]);
    moot.wait(60);
    stopped[0].1.as_mut().unwrap().restore(Duration::from_secs(moot.unix_s()));
    start(moot, stopped);
    moot.wait(120);
}

/// It looks just like a copy from before the last post.
#[test]
fn a_folder_that_was_moved_to_another_disk_is_in_doubt_only_for_what_was_not_yet_tallied() {
    let mut moot = with_a_quiet_channel(1);
    let (general, tallied) = (moot.general(), post(&mut moot, "tallied"));
    moot.wait(60);
    move_the_folder(&mut moot);
    assert!(loss(&mut moot, general).is_some_and(|gap| gap.from > tallied));
    let (device, now_s) = (moot.members.len() - 1, moot.unix_s());
    accept(&mut moot, now_s - 10);
    moot.wait(5);
    assert!(stored_gaps(&moot, device).iter().any(|gap| gap.cause == Cause::Accepted));
    assert_eq!(loss(&mut moot, general), None);

    // She has not accepted what comes later.
    stop_everyone(&mut moot);
    wipe(&mut moot, [0]);
    moot.restart(OWNER);
    moot.wait(120);
    assert!(loss(&mut moot, general).is_some_and(|gap| gap.seconds().contains(&tallied)));
}

#[test]
fn a_loss_can_be_accepted_in_the_second_of_the_restore() {
    let mut moot = with_a_quiet_channel(3);
    let (general, (made_s, mut backups)) = (moot.general(), back_up(&mut moot));
    backups.truncate(2);
    let restored_s = moot.unix_s();
    restore(&mut moot, made_s, backups);
    moot.wait(60);
    assert!(loss(&mut moot, general).is_some());
    moot.order(OWNER, StaffCommand::accept(0, restored_s, restored_s));
    assert_eq!(loss(&mut moot, general), None);
}

#[test]
fn a_moved_folder_has_lost_nothing_in_a_community_of_the_earlier_format() {
    let mut moot = Moot::before_the_switch(1, true);
    post(&mut moot, "first");
    move_the_folder(&mut moot);
    let general = moot.general();
    assert_eq!(loss(&mut moot, general), None);
    moot.order(OWNER, StaffCommand::switch_format());
    moot.wait(60);
    assert_eq!(loss(&mut moot, general), None);
}

#[test]
fn a_silent_private_channel_is_lost_only_if_no_member_refilled_the_restored_relays_in_turn() {
    for (is_in_turn, is_member_online) in [(true, true), (true, false), (false, true)] {
        let mut moot = with_a_private_channel(true);
        crate::moves::stop(&mut moot, ANN + usize::from(is_member_online)..=YUL);
        moot.wait(60);
        let (made_s, backups) = back_up(&mut moot);
        for backup in backups {
            restore(&mut moot, made_s, vec![backup]);
            moot.wait(if is_in_turn { 120 } else { 0 });
        }
        moot.wait(120);
        let is_lost = loss(&mut moot, VAULT).is_some();
        assert_eq!(is_lost, !(is_in_turn && is_member_online), "{is_in_turn} {is_member_online}");
    }
}

#[test]
fn a_refill_from_a_relay_that_had_lost_the_same_time_ends_no_loss() {
    let mut moot = with_a_private_channel(true);
    moot.wait(60);
    wipe(&mut moot, 0..3);
    moot.wait(120);
    for relay in [1, 2] {
        wipe(&mut moot, [relay]);
        moot.wait(120);
        assert!(loss(&mut moot, VAULT).is_some(), "{relay}");
    }
}

#[test]
fn a_time_that_has_expired_is_not_called_lost() {
    let mut moot = with_a_quiet_channel(3);
    let general = moot.general();
    moot.boast = Box::new(|_, info| info.features.retention_s = Some(600));
    moot.post(XAN, "dates the stores", moot.now().unix_ms);
    wipe(&mut moot, 0..3);
    post(&mut moot, "was on its way");
    assert!(loss(&mut moot, general).is_some());
    moot.wait(600);
    assert_eq!(loss(&mut moot, general), None);
}

#[test]
fn a_post_is_called_lost_if_the_two_relays_that_saved_it_are_restored() {
    for (is_wiped, is_third_back_first) in [(false, false), (true, false), (false, true)] {
        let mut moot = with_a_quiet_channel(3);
        let (general, (made_s, mut backups)) = (moot.general(), back_up(&mut moot));
        let kept = post(&mut moot, "kept");
        let mut third = stop(&mut moot, [2]);
        let lost = post(&mut moot, "lost");
        backups.truncate(2);
        if is_third_back_first {
            let failed = stop(&mut moot, 0..2);
            start(&mut moot, std::mem::take(&mut third));
            moot.wait(120);
            start(&mut moot, failed);
        }
        if is_wiped {
            moot.post(XAN, "dates the stores", moot.now().unix_ms);
            wipe(&mut moot, 0..2);
        } else {
            restore(&mut moot, made_s, backups);
        }
        start(&mut moot, third);
        post(&mut moot, "later");
        restart(&mut moot, [2]);
        moot.wait(60);
        let gap = loss(&mut moot, general);
        let is_told = |gap: &Gap| gap.seconds().contains(&lost) && !gap.seconds().contains(&kept);
        assert!(gap.as_ref().is_some_and(is_told), "{is_wiped} {is_third_back_first}: {gap:?}");
    }
}

#[test]
fn two_restored_relays_leave_only_their_last_moments_in_doubt_if_the_third_was_up_or_has_caught_up()
{
    for (down_s, has_missed_a_post) in
        [(None, false), (Some(0), false), (Some(300), false), (Some(0), true)]
    {
        let mut moot = with_a_private_channel(true);
        moot.wait(60);
        let (general, (made_s, mut backups)) = (moot.general(), back_up(&mut moot));
        let third = stop(&mut moot, down_s.map(|_| 2));
        moot.wait(down_s.unwrap_or(0));
        if has_missed_a_post {
            post(&mut moot, "missed");
        }
        start(&mut moot, third);
        moot.wait(120);
        backups.truncate(2);
        let restored_s = moot.unix_s();
        restore(&mut moot, made_s, backups);
        moot.wait(60);
        restart(&mut moot, [2]);
        moot.wait(60);
        let gap = loss(&mut moot, general).unwrap();
        assert!(gap.from + UNTALLIED_S >= restored_s, "{down_s:?} {has_missed_a_post} {gap:?}");
        accept(&mut moot, restored_s);
        for channel in [general, VAULT] {
            assert_eq!(
                loss(&mut moot, channel),
                None,
                "{down_s:?} {has_missed_a_post} {channel:?}"
            );
        }
    }
}

#[test]
fn one_restored_relay_has_lost_nothing_whichever_others_were_down() {
    let mut moot = with_a_quiet_channel(3);
    let (general, (made_s, mut backups)) = (moot.general(), back_up(&mut moot));
    let others = stop(&mut moot, 1..3);
    moot.wait(60);
    backups.truncate(1);
    restore(&mut moot, made_s, backups);
    start(&mut moot, others);
    moot.wait(120);
    assert_eq!(loss(&mut moot, general), None);
}

#[test]
fn a_post_is_called_lost_if_the_third_relay_was_back_and_nobody_refilled_it() {
    let mut moot = with_a_quiet_channel(3);
    let (general, (made_s, mut backups)) = (moot.general(), back_up(&mut moot));
    stop_everyone(&mut moot);
    let third = stop(&mut moot, [2]);
    post(&mut moot, "lost");
    start(&mut moot, third);
    post(&mut moot, "on all three");
    backups.truncate(2);
    restore(&mut moot, made_s, backups);
    moot.restart_with_records(OWNER);
    moot.wait(120);
    let is_told = loss(&mut moot, general).is_some();
    assert!(is_told);
}

#[test]
fn relays_that_were_filled_before_any_post_answer_for_the_first_once_it_is_wiped() {
    let mut moot = Moot::on(1, true);
    moot.wait(60);
    let mut change = Move::new(&mut moot);
    change.list(0..3, 0..0);
    change.finish(Command::Fill(urls(1..3)));
    drop(change);
    moot.wait(60);
    post(&mut moot, "on all three");
    wipe(&mut moot, [0]);
    moot.wait(60);
    let general = moot.general();
    assert!(loss(&mut moot, general).is_none());
}

#[test]
fn a_time_that_was_given_up_with_a_relay_is_not_called_lost_once_it_has_expired() {
    let mut moot = with_a_quiet_channel(1);
    moot.boast = Box::new(|_, info| info.features.retention_s = Some(600));
    let mut change = Move::new(&mut moot);
    change.list(0..2, 0..0);
    change.finish(Command::Fill(urls(1..2)));
    change.list(1..2, 0..1);
    let list = RelayList::new(urls(1..2), urls(0..1)).abandoning(&urls(0..1), Vec::new());
    let edit = (Field::Relays, Setting::Text(list.to_text()));
    change.finish(Command::Staff(StaffCommand::Edit(vec![edit])));
    change.list(1..2, 0..0);
    drop(change);
    let general = moot.general();
    assert!(loss(&mut moot, general).is_some());
    moot.wait(700);
    let is_over = loss(&mut moot, general).is_none();
    assert!(is_over);
}

#[test]
fn a_post_that_was_on_its_way_to_the_first_restored_relay_shows_no_refill() {
    let mut moot = with_a_quiet_channel(3);
    let (general, (made_s, mut backups)) = (moot.general(), back_up(&mut moot));
    post(&mut moot, "lost");
    stop(&mut moot, 0..3);
    let late = backups.split_off(2);
    restore(&mut moot, made_s, backups);
    moot.post(XAN, "was on its way", moot.now().unix_ms - 1_000);
    moot.wait(12);
    restore(&mut moot, made_s, late);
    moot.wait(60);
    assert!(loss(&mut moot, general).is_some());
}

/// Restores two relays from backups of different times, in turn if they are to be `refilled`. The second has the newer.
fn on_different_backups(refilled: bool) -> Moot {
    let mut moot = with_a_quiet_channel(2);
    let (older_s, mut older) = back_up(&mut moot);
    post(&mut moot, "between the backups");
    let (newer_s, mut newer) = back_up(&mut moot);
    post(&mut moot, "after both");
    restore(&mut moot, older_s, vec![older.remove(0)]);
    moot.wait(if refilled { 120 } else { 0 });
    restore(&mut moot, newer_s, vec![newer.remove(1)]);
    moot.wait(120);
    moot
}

/// The lists that `Community::set_relays` signs.
fn drop_the_last_of(moot: &mut Moot, relays: usize) {
    let last = relays - 1;
    let mut change = Move::new(moot);
    change.list(0..last, last..relays);
    change.list(0..last, 0..0);
}

#[test]
fn a_loss_outlasts_the_relay_that_had_the_newer_backup() {
    for refilled in [false, true] {
        let mut moot = on_different_backups(refilled);
        let general = moot.general();
        assert_eq!(loss(&mut moot, general).is_none(), refilled);
        drop_the_last_of(&mut moot, 2);
        assert_eq!(loss(&mut moot, general).is_none(), refilled);
    }
}

#[test]
fn rescue_forgets_a_loss() {
    let mut moot = on_different_backups(false);
    let general = moot.general();
    assert!(loss(&mut moot, general).is_some());
    // The steps of `Community::rescue` and `retire_former_relays`.
    let mut change = Move::new(&mut moot);
    change.finish(Command::Rescue(urls(0..1)));
    change.finish(Command::Refill(urls(0..1)));
    let copied = change.finish(Command::CopyFromFormerRelays);
    assert!(matches!(copied, Outcome::Owed(owed) if owed.is_empty()));
    drop(change);
    let lost = moot.members[OWNER].client.view().relay_list().lost;
    let retired = RelayList::new(urls(0..1), None).with_lost(&lost);
    moot.set(OWNER, Field::Relays, Setting::Text(retired.to_text()));
    moot.address.relays = retired.listed;
    let is_told = loss(&mut moot, general).is_some();
    let shown = moot.shown(moot.members.len() - 1);
    assert!(shown.contains(&"between the backups") && !shown.contains(&"after both"));
    assert!(is_told);
}

#[test]
fn nor_is_it_forgotten_while_that_relay_is_down() {
    let mut moot = with_a_quiet_channel(3);
    let (general, (older_s, mut older)) = (moot.general(), back_up(&mut moot));
    post(&mut moot, "between the backups");
    let (newer_s, mut newer) = back_up(&mut moot);
    post(&mut moot, "lost");
    older.truncate(2);
    restore(&mut moot, older_s, older);
    restore(&mut moot, newer_s, vec![newer.remove(2)]);
    moot.wait(120);
    assert!(loss(&mut moot, general).is_some());
    stop(&mut moot, [2]);
    assert!(loss(&mut moot, general).is_some());
}

fn with_a_post_at_risk() -> Moot {
    put_a_post_at_risk(with_a_quiet_channel(8))
}

/// Three liars save a post of Meg's, who then stops. A newcomer without history joins, so it may not be sealed afresh.
fn put_a_post_at_risk(mut moot: Moot) -> Moot {
    (moot.discarding, moot.swallowing) = ((0..3).collect(), (3..8).collect());
    moot.command(MEG, Command::Send { channel: moot.general(), body: Body::text("at risk") });
    moot.wait(60);
    assert_eq!(moot.members[MEG].client.status().at_risk, 1);
    crate::moves::stop(&mut moot, [MEG]);
    (moot.discarding, moot.swallowing) = Default::default();
    moot.set(OWNER, Field::WithholdHistory, Setting::Flag(true));
    let invite = moot.invite();
    moot.arrive(&invite);
    moot.wait(60);
    moot.post(XAN, "dates the stores", moot.now().unix_ms);
    moot
}

#[test]
fn an_old_post_that_its_sender_offers_again_shows_no_refill() {
    let mut moot = with_a_post_at_risk();
    let general = moot.general();
    wipe(&mut moot, 0..8);
    moot.wait(120);
    assert!(loss(&mut moot, general).is_some());
    moot.restart_with_records(MEG);
    moot.wait(60);
    assert!(loss(&mut moot, general).is_some());
    assert_eq!(moot.members[MEG].client.at_risk().len(), 0);

    (moot.discarding, moot.swallowing) = ((0..3).collect(), (3..8).collect());
    moot.command(MEG, Command::Send { channel: general, body: Body::text("a later one") });
    moot.wait(60);
    assert_eq!(moot.members[MEG].client.at_risk().len(), 1);
    (moot.discarding, moot.swallowing) = Default::default();
    moot.restart_with_records(MEG);
    moot.wait(60);
    assert!(moot.shown(YUL).contains(&"a later one"));
    assert!(loss(&mut moot, general).is_some());
}

#[test]
fn old_post_hides_a_loss_after_a_drop() {
    let [is_told_if_kept, is_told_if_dropped] = [false, true].map(|is_dropped| {
        let mut moot = with_a_quiet_channel(8);
        let (general, (older_s, mut older)) = (moot.general(), back_up(&mut moot));
        post(&mut moot, "between the backups");
        let (newer_s, mut newer) = back_up(&mut moot);
        post(&mut moot, "lost");
        let mut moot = put_a_post_at_risk(moot);
        older.truncate(7);
        restore(&mut moot, older_s, older);
        restore(&mut moot, newer_s, vec![newer.remove(7)]);
        moot.wait(120);
        if is_dropped {
            drop_the_last_of(&mut moot, 8);
        }
        assert!(loss(&mut moot, general).is_some());
        moot.restart_with_records(MEG);
        moot.wait(60);
        let is_told = loss(&mut moot, general).is_some();
        assert!(!moot.shown(moot.members.len() - 1).contains(&"lost"));
        is_told
    });
    assert!(is_told_if_kept);
    assert!(is_told_if_dropped);
}

#[test]
fn it_is_offered_to_relays_that_were_all_refilled() {
    let mut moot = with_a_post_at_risk();
    for relays in [0..3, 3..6, 6..8] {
        wipe(&mut moot, relays);
        moot.wait(120);
    }
    moot.restart_with_records(MEG);
    moot.wait(60);
    assert_eq!(moot.members[MEG].client.status().at_risk, 0);
    let general = moot.general();
    assert_eq!(loss(&mut moot, general), None);
    assert!(moot.shown(moot.members.len() - 1).contains(&"at risk"));
}

#[test]
fn a_post_that_was_on_its_way_in_a_young_channel_shows_no_refill() {
    let mut moot = with_a_quiet_channel(3);
    let (general, sent_ms) = (moot.general(), moot.now().unix_ms);
    moot.post(XAN, "dates the stores", sent_ms);
    let late = stop(&mut moot, [2]);
    wipe(&mut moot, 0..2);
    moot.post(XAN, "was on its way", sent_ms);
    moot.wait(12);
    start(&mut moot, late);
    moot.post(XAN, "dates the last store", moot.now().unix_ms);
    wipe(&mut moot, [2]);
    moot.wait(120);
    let is_told = loss(&mut moot, general).is_some();
    assert!(!moot.shown(moot.members.len() - 1).contains(&"first"));
    assert!(is_told);
}

#[test]
fn a_restart_that_only_a_private_post_follows_is_no_loss_once_the_others_are_refilled() {
    for is_steward_online in [true, false] {
        let mut moot = with_a_private_channel(true);
        post(&mut moot, "on all three");
        crate::moves::stop(&mut moot, usize::from(is_steward_online)..=YUL);
        moot.wait(60);
        let third = stop(&mut moot, [2]);
        moot.wait(2);
        start(&mut moot, third);
        moot.wait(60);
        moot.restart_with_records(YUL);
        moot.command(YUL, Command::Send { channel: VAULT, body: Body::text("later") });
        moot.wait(2);
        assert_eq!(moot.members[YUL].client.status().unsaved, 0);
        crate::moves::stop(&mut moot, [YUL]);
        moot.wait(12);
        moot.restart_with_records(OWNER);
        for relay in 0..2 {
            wipe(&mut moot, [relay]);
            moot.wait(120);
        }
        let general = moot.general();
        let is_whole = loss(&mut moot, general).is_none();
        assert!(moot.shown(moot.members.len() - 1).contains(&"on all three"));
        assert!(is_whole, "{is_steward_online}");
    }
}

#[test]
fn a_newcomer_without_history_is_not_told_that_tallied_posts_from_before_her_are_missing() {
    let mut moot = with_a_quiet_channel(3);
    moot.set(OWNER, Field::WithholdHistory, Setting::Flag(true));
    let (general, invite) = (moot.general(), moot.invite());
    moot.post(XAN, "just before", moot.now().unix_ms);
    let newcomer = moot.arrive(&invite);
    moot.wait(10);
    post(&mut moot, "after");
    moot.wait(120);
    moot.command(newcomer, Command::History { channel: general, until: None, count: 50 });
    moot.wait(20);
    assert_eq!(moot.shown(newcomer), ["after"]);
    let gaps = stored_gaps(&moot, newcomer);
    assert!(gaps.iter().all(|gap| gap.cause == Cause::Unfetched), "{gaps:?}");
}

#[test]
fn a_channel_that_is_made_just_after_a_loss_has_lost_nothing() {
    const LATER: ChannelId = ChannelId([3; 16]);
    for is_rescued in [true, false] {
        let mut moot = with_a_quiet_channel(3);
        if is_rescued {
            stop(&mut moot, 1..3);
            Move::new(&mut moot).finish(Command::Rescue(urls(0..1)));
            moot.address.relays = urls(0..1);
        } else {
            wipe(&mut moot, 0..3);
            while moot.members[OWNER].client.view().reset_at("ws://0") == 0 {
                moot.tick();
            }
        }
        moot.set(OWNER, Field::ChannelName(LATER), Setting::Text("later".into()));
        let general = moot.general();
        assert!(loss(&mut moot, general).is_some(), "{is_rescued}");
        assert_eq!(loss(&mut moot, LATER), None, "{is_rescued}");
    }
}
