//! Staff who mark the log as packed, with a date of their choosing.

use std::time::Duration;

use folkmoot_client::StaffCommand;
use folkmoot_protocol::control::{Action, Draft, Permissions, Rank};
use folkmoot_protocol::crypto::SecretKey;
use folkmoot_protocol::ids::{EventId, MemberKey};
use folkmoot_protocol::publish::Publisher;
use folkmoot_protocol::wire::{Envelope, KIND, Place};

use crate::hidden_pasts::only_run;
use crate::moot::*;
use crate::shut_out::{everywhere, with_another_tag};
use crate::witnesses::{say, sealed_under, stop_everyone};

pub const YEAR_S: u64 = 365 * 86_400;

fn meg_marks_a_pack(moot: &mut Moot, at: u64) {
    let draft = Draft { at, ..moot.draft(MEG, Action::Merge { packed: false }) };
    let parents = vec![moot.forge(MEG, draft.clone())];
    moot.forge(MEG, Draft { parents, action: Action::Merge { packed: true }, ..draft });
    moot.wait(2);
}

pub fn ticks_until_yul_sends(moot: &mut Moot) -> usize {
    moot.restart_with_records(YUL);
    moot.members[YUL].events.clear();
    say(moot, YUL);
    let has_sent = |_| {
        moot.tick();
        !sealed_under(moot, YUL).is_empty()
    };
    (0..1_000).position(has_sent).expect("she sends in the end")
}

/// While everyone is away Ann bans Xan, and her other device signs a page of events that do not cite the ban.
/// Gives whether Yul, who starts 100 s later, has the ban by the time that she sends.
fn is_a_buried_ban_found(moot: &mut Moot) -> bool {
    is_a_buried_ban_found_after(moot, |_| {})
}

fn is_a_buried_ban_found_after(moot: &mut Moot, meanwhile: impl FnOnce(&mut Moot)) -> bool {
    stop_everyone(moot);
    let ban = Action::Ban { targets: vec![moot.key(XAN)], purge: false, reason: None };
    moot.forge(ANN, moot.draft(ANN, ban));
    let mut draft = moot.draft(ANN, Action::Merge { packed: false });
    for _ in 0..16 {
        moot.wait(1);
        draft.at = moot.unix_s();
        draft.parents = vec![moot.forge(ANN, draft.clone())];
    }
    meanwhile(moot);
    moot.wait(100);
    ticks_until_yul_sends(moot);
    moot.fold(YUL).is_banned(moot.key(XAN))
}

/// A mark that is 90 s ahead has become a past one by the time that Yul starts.
#[test]
fn a_mark_dated_ahead_does_not_stop_the_search_for_buried_removals() {
    for feeds in [false, true] {
        for (ahead, is_banned) in [(YEAR_S, false), (YEAR_S, true), (90, true)] {
            let mut moot = Moot::on(8, feeds);
            let at = moot.unix_s() + ahead;
            meg_marks_a_pack(&mut moot, at);
            if is_banned {
                moot.ban(OWNER, moot.key(MEG));
                moot.wait(5);
            }
            assert!(is_a_buried_ban_found(&mut moot), "{feeds} {ahead} {is_banned}");
        }
    }
}

#[test]
fn nor_does_one_by_a_sitting_moderator_whose_date_has_come() {
    let is_found_after = |ahead| {
        let mut moot = Moot::on(8, true);
        let at = moot.unix_s() + ahead;
        meg_marks_a_pack(&mut moot, at);
        is_a_buried_ban_found(&mut moot)
    };
    assert!(is_found_after(0));
    assert!(is_found_after(90));
}

/// Meg's mark does not speak for her equal, who fills the answers with junk or with events that are not envelopes.
#[test]
fn nor_does_it_if_an_accomplice_puts_junk_on_top() {
    for (feeds, is_odd) in [(true, false), (false, false), (false, true)] {
        for (count, bytes) in [(40, 50), (40, 2_000), (40, 45_000), (200, 50)] {
            let mut moot = Moot::on(8, feeds);
            let invite = moot.invite();
            let equal = moot.arrive(&invite);
            moot.wait(10);
            let (to, rank, permissions) =
                (moot.key(equal), Rank::MODERATOR, Permissions::MODERATOR);
            moot.order(OWNER, StaffCommand::Grant { to, rank, permissions, role: None });
            moot.members[equal].running = false;
            let at = moot.unix_s() + 90;
            meg_marks_a_pack(&mut moot, at);
            let (key, address) =
                (moot.secret_key(equal), moot.address.control.address(Place::Removals));
            let is_found = is_a_buried_ban_found_after(&mut moot, |moot| {
                for n in 0..count {
                    let junk =
                        Envelope::new(&key, KIND, moot.unix_s(), &[address], &vec![n; bytes]).frame;
                    everywhere(
                        moot,
                        &if is_odd { with_another_tag(&junk, &key) } else { junk.to_string() },
                    );
                }
            });
            assert!(is_found, "{feeds} {is_odd} {count} {bytes}");
        }
    }
}

pub fn ban_of(target: MemberKey) -> Action {
    Action::Ban { targets: vec![target], purge: false, reason: None }
}

/// Ann's ban of Xan is a head. Five other admins bury it under `bans` each, and mark the log as packed.
#[test]
fn nor_do_marks_by_equals_however_many_removals_they_put_on_top() {
    for (feeds, bans, is_new_device) in [(true, 4, false), (true, 40, true), (false, 40, false)] {
        let mut moot = Moot::on(8, feeds);
        let invite = moot.invite();
        let equals = Vec::from_iter((0..5).map(|_| moot.arrive(&invite)));
        moot.wait(10);
        for &equal in &equals {
            let (to, rank, permissions) = (moot.key(equal), Rank::ADMIN, Permissions::ADMIN);
            moot.order(OWNER, StaffCommand::Grant { to, rank, permissions, role: None });
        }
        moot.members.iter_mut().for_each(|member| member.running = false);
        stop_everyone(&mut moot);
        // It is kept out of the buckets that the search of a gap reads.
        let ban = moot.draft(ANN, ban_of(moot.key(XAN))).sign(&moot.secret_key(ANN)).unwrap();
        moot.publish(ANN, |publisher, rng| publisher.control(&ban, u64::MAX / 2, rng));
        let mut last = Vec::new();
        for round in 0..bans {
            moot.wait(20);
            for &equal in &equals {
                let target = SecretKey::random(&mut moot.rng).public();
                let draft = moot.draft(equal, ban_of(target));
                let id = moot.forge(equal, draft.clone());
                if round + 1 == bans {
                    last.push((equal, Draft { parents: vec![id], ..draft }));
                }
            }
        }
        for (equal, draft) in last {
            moot.forge(equal, Draft { action: Action::Merge { packed: true }, ..draft });
        }
        moot.wait(100);
        if is_new_device {
            moot.members[YUL].records.clear();
        }
        ticks_until_yul_sends(&mut moot);
        assert!(moot.fold(YUL).is_banned(moot.key(XAN)), "{feeds} {bans}");
    }
}

#[test]
fn a_heap_under_an_equals_mark_does_not_hold_a_member_on_a_slow_line_for_good() {
    let mut moot = Moot::on(8, false);
    let (to, rank, permissions) = (moot.key(XAN), Rank::MODERATOR, Permissions::MODERATOR);
    moot.order(OWNER, StaffCommand::Grant { to, rank, permissions, role: None });
    stop_everyone(&mut moot);
    let (key, address) = (moot.secret_key(XAN), moot.address.control.address(Place::Removals));
    for n in 0..100 {
        let junk = Envelope::new(&key, KIND, moot.unix_s(), &[address], &[n; 45_000]);
        everywhere(&mut moot, &junk.frame);
    }
    let at = moot.unix_s();
    meg_marks_a_pack(&mut moot, at);
    moot.members[YUL].line = Some(125_000);
    moot.restart_with_records(YUL);
    say(&mut moot, YUL);
    assert!((0..60).any(|_| {
        moot.wait(1);
        moot.drop_frames_of_closed_links(YUL);
        !sealed_under(&moot, YUL).is_empty()
    }));
}

#[test]
fn looking_under_an_honest_moderators_mark_takes_one_request_and_only_once() {
    let requests_after_marks_by = |steward| {
        let mut moot = Moot::on(8, true);
        moot.members[YUL].lag = Duration::from_millis(200);
        // The first mark is on her disk, the second comes with a gap, and then nothing is new.
        [0, 1, 2].map(|start| {
            moot.members[YUL].running = start == 0;
            if start < 2 {
                for _ in 0..20 {
                    moot.forge(steward, moot.draft(steward, Action::Merge { packed: false }));
                    moot.wait(1);
                }
                moot.forge(steward, moot.draft(steward, Action::Merge { packed: true }));
            }
            moot.wait(100);
            ticks_until_yul_sends(&mut moot);
            let (removals, packer) =
                (moot.address.control.address(Place::Removals), moot.key(steward).into());
            let filters = moot
                .requests(0, YUL)
                .filter(|asked| asked.reads(removals))
                .filter_map(Asked::filter);
            filters.filter(|filter| !filter.authors.contains(&packer)).count()
        })
    };
    assert_eq!(requests_after_marks_by(MEG), [1, 1, 0]);
    assert_eq!(requests_after_marks_by(OWNER), [0; 3]);
}

/// Ann has banned 300 accounts, and the steward has packed them. Gives the ticks that a start takes with 200 ms of lag.
fn start_after_many_bans(act: impl FnOnce(&mut Moot)) -> usize {
    let mut moot = Moot::on(8, true);
    (ANN..=XAN).for_each(|member| moot.members[member].running = false);
    for _ in 0..300 {
        let targets = vec![SecretKey::random(&mut moot.rng).public()];
        let ban = moot.draft(ANN, Action::Ban { targets, purge: false, reason: None });
        let event = ban.sign(&moot.secret_key(ANN)).unwrap();
        let offset = moot.fold(OWNER).frontier();
        moot.publish(ANN, |publisher, rng| publisher.control(&event, offset, rng));
        moot.wait(1);
    }
    act(&mut moot);
    moot.wait(100);
    moot.members[YUL].lag = Duration::from_millis(200);
    ticks_until_yul_sends(&mut moot)
}

#[test]
fn a_backdated_mark_slows_no_start_once_its_signer_is_banned() {
    let ban_meg = |moot: &mut Moot| _ = moot.ban(OWNER, moot.key(MEG));
    let usual = start_after_many_bans(ban_meg);
    let took = start_after_many_bans(|moot| {
        meg_marks_a_pack(moot, 0);
        ban_meg(moot);
    });
    assert!(took <= usual, "{took} ticks against {usual}");
}

/// Her newest events take a round trip to fetch whatever their dates, so the control has them too.
#[test]
fn nor_while_she_sits() {
    let usual = start_after_many_bans(|moot| meg_marks_a_pack(moot, moot.unix_s()));
    let took = start_after_many_bans(|moot| meg_marks_a_pack(moot, 0));
    assert!(took <= usual, "{took} ticks against {usual}");
}

#[test]
fn nor_do_her_bans_that_are_dated_far_ahead() {
    let [usual, took] = [0, YEAR_S].map(|ahead| {
        start_after_many_bans(|moot| {
            for _ in 0..400 {
                let targets = vec![SecretKey::random(&mut moot.rng).public()];
                let ban = moot.draft(MEG, Action::Ban { targets, purge: false, reason: None });
                let event =
                    Draft { at: ban.at + ahead, ..ban }.sign(&moot.secret_key(MEG)).unwrap();
                let offset = moot.fold(OWNER).frontier();
                moot.publish(MEG, |publisher, rng| publisher.control(&event, offset, rng));
                moot.wait(1);
            }
        })
    });
    assert!(took <= usual, "{took} ticks against {usual}");
}

/// Ann's ban of Xan is a head, and so many of her equals have each done `bury` since. Gives whether Yul has it when she sends.
fn is_found_under_equals(count: usize, mut bury: impl FnMut(&mut Moot, &SecretKey, Draft)) -> bool {
    let mut moot = Moot::on(8, true);
    only_run(&mut moot, &[OWNER, YUL]);
    let equals = Vec::from_iter((0..count).map(|_| SecretKey::random(&mut moot.rng)));
    for equal in &equals {
        let (to, rank, permissions) = (equal.public(), Rank::ADMIN, Permissions::ADMIN);
        moot.order(OWNER, StaffCommand::Grant { to, rank, permissions, role: None });
    }
    moot.wait(100);
    stop_everyone(&mut moot);
    let ban = moot.draft(ANN, ban_of(moot.key(XAN)));
    let key = moot.secret_key(ANN);
    publish_apart(&mut moot, &key, ban);
    for equal in &equals {
        moot.wait(20);
        let under = Some(moot.fold(OWNER).terms(equal.public())[0].grant);
        let draft = Draft { under, ..moot.draft(ANN, Action::Merge { packed: false }) };
        bury(&mut moot, equal, draft);
    }
    moot.wait(100);
    ticks_until_yul_sends(&mut moot);
    moot.fold(YUL).is_banned(moot.key(XAN))
}

/// It is kept out of the buckets that the search of a gap reads.
fn publish_apart(moot: &mut Moot, key: &SecretKey, draft: Draft) -> EventId {
    let event = draft.sign(key).unwrap();
    let publisher = Publisher { control: &moot.address.control, key, date: moot.unix_s() };
    let envelope = publisher.control(&event, u64::MAX / 2, &mut moot.rng);
    everywhere(moot, &envelope.frame);
    event.id()
}

#[test]
fn nor_do_forty_equals_who_each_fill_an_answer_under_their_marks() {
    for count in [5, 40] {
        let is_found = is_found_under_equals(count, |moot, equal, draft| {
            for _ in 0..33 {
                let action = ban_of(SecretKey::random(&mut moot.rng).public());
                publish_apart(moot, equal, Draft { action, ..draft.clone() });
            }
            let parents = vec![publish_apart(moot, equal, draft.clone())];
            publish_apart(
                moot,
                equal,
                Draft { parents, action: Action::Merge { packed: true }, ..draft },
            );
        });
        assert!(is_found, "{count}");
    }
}

#[test]
fn nor_do_forty_equals_who_each_put_junk_among_the_removals() {
    for count in [5, 40] {
        let is_found = is_found_under_equals(count, |moot, equal, mut draft| {
            let address = moot.address.control.address(Place::Removals);
            for n in 0..20 {
                let junk = Envelope::new(equal, KIND, moot.unix_s(), &[address], &[n; 17_000]);
                everywhere(moot, &junk.frame);
                draft.parents = vec![publish_apart(moot, equal, draft.clone())];
            }
        });
        assert!(is_found, "{count}");
    }
}
