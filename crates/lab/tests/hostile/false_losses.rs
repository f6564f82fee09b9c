//! A community that has lost nothing reads as whole, however its relays have come and gone.

use std::time::Duration;

use folkmoot_client::{Cause, Command, RelayList, Setting, StaffCommand};
use folkmoot_protocol::control::Field;
use folkmoot_protocol::publish::Publisher;

use crate::known_bug::known_bug;
use crate::lost_posts::{QUIET, accept, back_up, loss, post, restore, with_a_quiet_channel};
use crate::moot::*;
use crate::moves::{self, Move, NEW, OLD, urls};
use crate::old_decisions::set_steward;
use crate::tallying::{firm_gaps, tallied_ids};
use crate::traffic::BOTH_KINDS;
use crate::witnesses::{start, stop, stop_everyone};

fn wipe(moot: &mut Moot, relays: impl IntoIterator<Item = usize>) {
    let (mut stopped, now) = (stop(moot, relays), Duration::from_secs(moot.unix_s()));
    stopped.iter_mut().for_each(|(_, server)| server.as_mut().unwrap().wipe_at(now));
    start(moot, stopped);
}

fn wipe_in_turn(moot: &mut Moot, seconds_apart: u64) {
    for relay in OLD {
        moot.post(XAN, &format!("before {relay}"), moot.now().unix_ms);
        wipe(moot, [relay]);
        moot.wait(seconds_apart);
    }
}

#[test]
fn relays_that_are_wiped_in_turn_seconds_apart_have_lost_nothing() {
    for feeds in BOTH_KINDS {
        let mut moot = Moot::on(3, feeds);
        post(&mut moot, "first");
        wipe_in_turn(&mut moot, 12);
        stop_everyone(&mut moot);
        assert_eq!(firm_gaps(&mut moot), [], "{feeds}");
        assert_eq!(moot.shown(moot.members.len() - 1).len(), 4);
    }
}

#[test]
fn nor_have_they_if_only_a_member_is_online() {
    let mut moot = with_a_quiet_channel(3);
    moves::stop(&mut moot, OWNER..=XAN);
    wipe_in_turn(&mut moot, 25);
    stop_everyone(&mut moot);
    for channel in [moot.general(), QUIET] {
        assert_eq!(loss(&mut moot, channel), None);
    }
}

#[test]
fn two_that_are_wiped_just_after_an_early_tally_have() {
    let mut moot = with_a_quiet_channel(3);
    wipe(&mut moot, [0]);
    moot.wait(8);
    let (general, date) = (moot.general(), moot.unix_s());
    moot.swallowing = [0].into_iter().collect();
    moot.post(XAN, "lost", moot.now().unix_ms);
    moot.swallowing.clear();
    wipe(&mut moot, 1..3);
    moot.wait(120);
    assert!(loss(&mut moot, general).is_some_and(|gap| gap.seconds().contains(&date)));
}

/// The steps of `Community::set_relays`.
#[test]
fn added_relays_answer_for_the_first_as_soon_as_the_change_has_ended() {
    let mut moot = with_a_quiet_channel(1);
    moves::stop(&mut moot, ANN..=YUL);
    let mut change = Move::new(&mut moot);
    change.list(0..3, 0..0);
    change.finish(Command::Fill(urls(1..3)));
    change.finish(Command::Tally);
    drop(change);
    stop_everyone(&mut moot);
    stop(&mut moot, [0]);
    assert_eq!(firm_gaps(&mut moot), []);
}

/// Each is dead, and is given up as by `--anyway`. Until 30 s after the first change, a post can be saved on the two dead ones alone.
#[test]
fn two_relays_that_are_replaced_in_turn_have_lost_nothing() {
    let is_whole = |apart_s| {
        let mut moot = with_a_quiet_channel(3);
        for (dead, wait_s) in [(0, apart_s), (1, 90)] {
            stop(&mut moot, [dead]);
            let mut change = Move::new(&mut moot);
            let gone = urls(dead..dead + 1);
            let list = RelayList::new(urls(dead + 1..dead + 4), gone.clone());
            let text = list.abandoning(&gone, Vec::new()).to_text();
            let edit = (Field::Relays, Setting::Text(text));
            change.finish(Command::Staff(StaffCommand::Edit(vec![edit])));
            change.list(dead + 1..dead + 4, 0..0);
            change.finish(Command::Fill(urls(dead + 3..dead + 4)));
            drop(change);
            moot.wait(wait_s);
        }
        firm_gaps(&mut moot).is_empty()
    };
    assert!(is_whole(90));
    known_bug("whole-history-is-called-lost", is_whole(5));
}

#[test]
fn a_backup_is_believed_with_no_tally_but_hides_no_earlier_wipe() {
    for was_wiped in [false, true] {
        let mut moot = Moot::on(1, true);
        stop_everyone(&mut moot);
        let (general, first) = (moot.general(), post(&mut moot, "first"));
        if was_wiped {
            wipe(&mut moot, [0]);
            moot.restart_with_records(OWNER);
            moot.wait(20);
            stop_everyone(&mut moot);
        }
        moot.wait(60);
        let (made_s, backups) = back_up(&mut moot);
        restore(&mut moot, made_s, backups);
        moot.restart_with_records(OWNER);
        moot.wait(60);
        assert_eq!(loss(&mut moot, general).unwrap().seconds().contains(&first), was_wiped);
    }
}

#[test]
fn a_copy_of_a_folder_hides_no_earlier_wipe_before_the_switch_of_format() {
    let mut moot = Moot::before_the_switch(1, true);
    let (general, lost) = (moot.general(), post(&mut moot, "lost"));
    wipe(&mut moot, [0]);
    moot.wait(120);
    let (mut stopped, now) = (stop(&mut moot, [0]), Duration::from_secs(moot.unix_s()));
    stopped[0].1.as_mut().unwrap().restore(now);
    start(&mut moot, stopped);
    moot.wait(60);
    assert!(loss(&mut moot, general).is_some_and(|gap| gap.seconds().contains(&lost)));
}

#[test]
fn an_acceptance_outlasts_a_move_and_wipes_in_turn() {
    for is_moved in [true, false] {
        let mut moot = with_a_quiet_channel(3);
        stop_everyone(&mut moot);
        post(&mut moot, "lost");
        wipe(&mut moot, OLD);
        moot.restart_with_records(OWNER);
        moot.wait(60);
        let (general, now_s) = (moot.general(), moot.unix_s());
        assert!(loss(&mut moot, general).is_some());
        accept(&mut moot, now_s);
        moot.wait(10);
        if is_moved {
            Move::new(&mut moot).in_full();
        } else {
            wipe_in_turn(&mut moot, 60);
        }
        assert_eq!(firm_gaps(&mut moot), [], "{is_moved}");
    }
}

#[test]
fn time_that_only_someone_who_is_purged_has_tallied_is_in_doubt_until_the_owner_accepts_it() {
    let mut moot = with_a_quiet_channel(3);
    stop_everyone(&mut moot);
    set_steward(&mut moot, ANN, true);
    post(&mut moot, "while only Ann tallies");
    wipe_in_turn(&mut moot, 75);
    stop_everyone(&mut moot);
    moot.restart_with_records(OWNER);
    assert_eq!(firm_gaps(&mut moot), []);
    let (targets, reason) = (vec![moot.key(ANN)], String::new());
    moot.order(OWNER, StaffCommand::Ban { targets, purge: true, reason });
    moot.wait(30);
    let (general, now_s) = (moot.general(), moot.unix_s());
    assert!(loss(&mut moot, general).is_some(), "she may have left a post out");
    accept(&mut moot, now_s);
    moot.wait(30);
    assert_eq!(firm_gaps(&mut moot), []);
    wipe(&mut moot, [0]);
    moot.wait(60);
    stop(&mut moot, [1]);
    assert_eq!(firm_gaps(&mut moot), []);
}

#[test]
fn a_purge_of_the_only_tallier_leaves_no_doubt_while_most_relays_have_their_stores() {
    let mut moot = with_a_quiet_channel(3);
    stop_everyone(&mut moot);
    set_steward(&mut moot, ANN, true);
    post(&mut moot, "while only Ann tallies");
    wipe(&mut moot, [0]);
    moot.wait(75);
    stop_everyone(&mut moot);
    moot.restart_with_records(OWNER);
    let (targets, reason) = (vec![moot.key(ANN)], String::new());
    moot.order(OWNER, StaffCommand::Ban { targets, purge: true, reason });
    assert_eq!(firm_gaps(&mut moot), []);
}

#[test]
fn a_post_that_has_expired_is_not_missing_once_the_relays_keep_more() {
    for (waited_s, is_missing) in [(600, false), (0, true)] {
        let mut moot = Moot::on(3, true);
        moot.boast = Box::new(|_, info| info.features.retention_s = Some(600));
        crate::witnesses::restart(&mut moot, OLD);
        post(&mut moot, "gone");
        moot.wait(120 + waited_s);
        stop_everyone(&mut moot);
        let address = crate::traffic::general_address(&mut moot);
        moot.relays.iter_mut().flatten().for_each(|relay| relay.delete_at(address));
        moot.boast = Box::new(|_, _| {});
        let gaps = firm_gaps(&mut moot);
        assert_eq!(gaps.iter().any(|it| matches!(it, Cause::Missing { .. })), is_missing);
        assert_eq!(gaps.is_empty(), !is_missing, "{gaps:?}");
    }
}

#[test]
fn moving_back_to_relays_that_have_just_been_wiped_loses_nothing() {
    let mut moot = with_a_quiet_channel(3);
    let mut change = Move::new(&mut moot).begin();
    change.finish(Command::CopyFromFormerRelays);
    change.list(NEW, 0..0);
    drop(change);
    moves::stop(&mut moot, ANN..=YUL);
    moot.wait(120);
    wipe(&mut moot, OLD);
    moot.wait(3);
    let mut change = Move::new(&mut moot);
    change.list(OLD.start..NEW.end, 0..0);
    change.finish(Command::Fill(urls(OLD)));
    change.list(OLD, NEW);
    change.finish(Command::CopyFromFormerRelays);
    change.list(OLD, 0..0);
    drop(change);
    stop(&mut moot, NEW);
    stop_everyone(&mut moot);
    assert_eq!(firm_gaps(&mut moot), []);
}

#[test]
fn a_steward_who_follows_tallies_a_post_that_is_repeated_after_its_date_was() {
    for feeds in BOTH_KINDS {
        let mut moot = Moot::on(3, feeds);
        moot.wait(30);
        let (content, sealed, address) = moot.seal(XAN, "repeated", moot.now().unix_ms);
        let (key, date) = (moot.secret_key(XAN), moot.unix_s());
        let publisher = Publisher { control: &moot.address.control, key: &key, date };
        let envelope = publisher.message(&content, &sealed, &address);
        for _ in 0..150 {
            moot.post(MEG, "meanwhile", moot.now().unix_ms);
            moot.wait(1);
        }
        OLD.for_each(|relay| moot.publish_to(relay, &envelope.frame));
        moot.wait(120);
        assert_eq!(tallied_ids(&mut moot, 0), 151, "{feeds}");
    }
}
