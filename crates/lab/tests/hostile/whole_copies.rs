//! Attempts to have a relay taken for whole before it is, or to keep its refill from ending.

use std::collections::BTreeSet;
use std::time::Duration;

use folkmoot_client::{Command, Event, InviteTerms, Outcome, Progress, StaffCommand};
use folkmoot_feeds::{Cursor, DateCursor, Priority, Range, Reply, Request, ShortId};
use folkmoot_protocol::crypto;
use folkmoot_protocol::ids::Scope;
use folkmoot_protocol::message::{Body, envelope_tweak};
use folkmoot_protocol::wire::{Place, Received};
use moot_lab::simulate::Relay;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha20Rng;

use crate::flooder::Flooder;
use crate::late_writes::with_more_members;
use crate::moot::*;
use crate::refills::*;
use crate::traffic::{BOTH_KINDS, general_address};

/// Has only `member` online for so many seconds.
pub fn visit(moot: &mut Moot, member: usize, seconds: u64) {
    stop_all_but(moot, &[]);
    moot.restart_with_records(member);
    moot.wait(seconds);
    stop_all_but(moot, &[]);
    moot.sever(member);
}

/// Relay 0 says of every listing that it has a full page in the next second, and more before that.
fn crawl(moot: &mut Moot) {
    let (mut serial, now_s) = (0_u64, moot.unix_s());
    moot.tamper = Box::new(move |Passing { relay, cause, frame, .. }| {
        let Asked::Record(Request::List {
            request,
            priority: Priority::Refill,
            limit,
            range,
            filter,
            ..
        }) = cause
        else {
            return vec![frame];
        };
        if relay != 0 {
            return vec![frame];
        } else if !frame.is_end() {
            return Vec::new();
        } else if filter.write_keys.is_empty() {
            return vec![Reply::End { request: *request, rest: None }.into()];
        }
        let mut phantom = || {
            serial += 1;
            ShortId(crypto::hash("phantom", &[&serial.to_le_bytes()]))
        };
        let from = match range {
            Range::Dates { after: Some(cursor) } => cursor.created_at,
            _ => filter.until.unwrap_or(now_s),
        };
        let rest = Some(Cursor::Date(DateCursor { created_at: from - 1, id: phantom() }));
        let ids = (0..*limit).map(|_| phantom()).collect();
        vec![
            Reply::Ids { number: *request, ids }.into(),
            Reply::End { request: *request, rest }.into(),
        ]
    });
    moot.relay_lag.insert(0, Duration::from_millis(200));
}

/// How many of five old messages a wiped relay has after the steward has been online for two minutes.
fn refilled_beside(liar: impl Fn(&mut Moot)) -> usize {
    let mut moot = Moot::on(8, true);
    stop_all_but(&mut moot, &[]);
    post_many(&mut moot, 5);
    moot.wait(3_600);
    liar(&mut moot);
    wipe(&mut moot, 7);
    visit(&mut moot, OWNER, 120);
    posts_on(&mut moot, 7)
}

#[test]
fn one_liar_cannot_make_a_refill_go_through_history_a_second_at_a_time() {
    assert_eq!(refilled_beside(|_| {}), 5);
    assert_eq!(refilled_beside(crawl), 5);
}

/// Whether a member gives a restored relay what it lacks, when so many messages have been said since it came back.
fn member_refills_below(feeds: bool, later: usize) -> bool {
    let mut moot = Moot::on(8, feeds);
    post_many(&mut moot, 5);
    moot.wait(700);
    stop_all_but(&mut moot, &[]);
    let backups = back_up(&moot);
    moot.wait(100);
    post_many(&mut moot, 50);
    moot.wait(100);
    restore(&mut moot, 7, &backups[7]);
    post_many(&mut moot, later);
    moot.wait(100);
    visit(&mut moot, YUL, 300);
    posts_on(&mut moot, 7) == 55 + later
}

#[test]
fn a_member_refills_a_restored_relay_though_much_has_been_said_since() {
    assert!(member_refills_below(true, 10));
    for feeds in BOTH_KINDS {
        assert!(member_refills_below(feeds, 3_000), "feeds: {feeds}");
    }
}

/// Each relay is wiped in turn, and a stranger publishes again all that it held but the older half of the chat.
#[test]
fn a_stranger_cannot_make_a_wiped_relay_look_whole_with_its_marks_and_its_newest_messages() {
    for feeds in BOTH_KINDS {
        let mut moot = Moot::on(3, feeds);
        let address = general_address(&mut moot).to_string();
        let held = |moot: &Moot, relay: usize| {
            Vec::from_iter(
                moot.relays[relay].as_ref().unwrap().events().map(|json| json.to_string()),
            )
        };
        post_many(&mut moot, 700);
        moot.wait(100);
        let older =
            BTreeSet::from_iter(held(&moot, 0).into_iter().filter(|json| json.contains(&address)));
        post_many(&mut moot, 600);
        moot.wait(1_500);
        for relay in 0..3 {
            stop_all_but(&mut moot, &[]);
            let kept = held(&moot, relay).into_iter().filter(|json| !older.contains(json));
            wipe(&mut moot, relay);
            kept.for_each(|json| moot.publish_to(relay, &format!("[\"EVENT\",{json}]")));
            visit(&mut moot, OWNER, 60);
        }
        assert_eq!(posts_on(&mut moot, 0), 1_300, "feeds: {feeds}");
    }
}

#[test]
fn a_member_without_history_leaves_no_mark_that_misleads_those_with_it() {
    for feeds in BOTH_KINDS {
        let mut moot = Moot::on(3, feeds);
        let channel = moot.general();
        moot.command(XAN, Command::Send { channel, body: Body::text("saved") });
        moot.wait(5);
        let terms = InviteTerms { withholds_history: true, ..InviteTerms::default() };
        let Outcome::Invite(invite) = moot.order(OWNER, StaffCommand::Invite(terms)) else {
            unreachable!()
        };
        let newcomer = moot.arrive(&invite);
        moot.wait(100);
        moot.command(XAN, Command::Send { channel, body: Body::text("later") });
        moot.wait(100);
        for relay in 0..3 {
            stop_all_but(&mut moot, &[]);
            wipe(&mut moot, relay);
            visit(&mut moot, newcomer, 60);
            visit(&mut moot, XAN, 60);
        }
        assert_eq!(read_afresh(&mut moot, channel), ["later", "saved"], "feeds: {feeds}");
    }
}

#[test]
fn one_old_message_cannot_be_kept_from_a_wiped_relay_by_publishing_all_the_rest_again() {
    let mut moot = Moot::on(3, false);
    post_many(&mut moot, 8_000);
    moot.wait(1_500);
    stop_all_but(&mut moot, &[]);
    let address = general_address(&mut moot).to_string();
    let mut held = Vec::from_iter(moot.relays[2].as_ref().unwrap().events().map(String::from));
    let posts = held.iter().enumerate().filter(|(_, json)| json.contains(&address));
    let (old, _) = posts.rev().nth(2_000).unwrap();
    held.remove(old);
    wipe(&mut moot, 2);
    held.iter().for_each(|json| moot.publish_to(2, &format!("[\"EVENT\",{json}]")));
    visit(&mut moot, OWNER, 60);
    assert_eq!(posts_on(&mut moot, 2), 8_000);
}

/// Three relays have so many messages and the owner's marks, and nobody is online.
fn marked_history(feeds: bool, messages: usize) -> Moot {
    let mut moot = Moot::on(3, feeds);
    stop_all_but(&mut moot, &[]);
    post_many(&mut moot, 1);
    moot.wait(100);
    post_many(&mut moot, messages - 1);
    moot.wait(100);
    visit(&mut moot, OWNER, 300);
    moot.wait(200);
    moot
}

/// Relay 2 loses its disk, and a stranger publishes again all that it held but the oldest message.
fn replay_all_but_the_oldest(moot: &mut Moot, backup: Option<&Relay>) {
    let address = general_address(moot).to_string();
    let mut held = Vec::from_iter(moot.relays[2].as_ref().unwrap().events().map(String::from));
    held.remove(held.iter().rposition(|json| json.contains(&address)).unwrap());
    match backup {
        Some(backup) => restore(moot, 2, backup),
        None => wipe(moot, 2),
    }
    held.iter().for_each(|json| moot.publish_to(2, &format!("[\"EVENT\",{json}]")));
}

#[test]
fn a_member_finds_the_oldest_message_lacking_under_marks_that_were_published_again() {
    for (feeds, is_restored) in [(false, false), (true, false), (true, true)] {
        let backups = back_up(&Moot::on(3, feeds));
        let mut moot = marked_history(feeds, if feeds { 3_000 } else { 600 });
        let whole = posts_on(&mut moot, 2);
        replay_all_but_the_oldest(&mut moot, is_restored.then_some(&backups[2]));
        assert_eq!(posts_on(&mut moot, 2), whole - 1);
        visit(&mut moot, YUL, 300);
        assert_eq!(posts_on(&mut moot, 2), whole, "feeds: {feeds}, restored: {is_restored}");
    }
}

#[test]
fn short_visits_add_up_to_an_audit_and_each_downloads_little() {
    let mut moot = marked_history(false, 1_500);
    replay_all_but_the_oldest(&mut moot, None);
    for _ in 0..6 {
        let before = moot.members[YUL].received_bytes;
        visit(&mut moot, YUL, 90);
        let bytes = moot.members[YUL].received_bytes - before;
        assert!(bytes < 2_500_000, "{bytes} bytes");
        moot.wait(200);
    }
    assert_eq!(posts_on(&mut moot, 2), 1_500);
}

#[test]
fn a_relay_with_feeds_is_audited_only_once_after_it_has_restarted() {
    let mut moot = marked_history(true, 3_000);
    let visit_bytes = |moot: &mut Moot| {
        let before = moot.members[OWNER].received_bytes;
        visit(moot, OWNER, 60);
        moot.members[OWNER].received_bytes - before
    };
    let ids = 3 * 3_000 * size_of::<ShortId>();
    assert!(visit_bytes(&mut moot) < ids / 2);
    moot.relays[2] = moot.stop_relay(2);
    assert!(visit_bytes(&mut moot) > ids);
    assert!(visit_bytes(&mut moot) < ids / 2);
}

/// Whether a message survives each relay being restored in turn, with only a plain member online in between.
/// Junk follows it under the same write key, and may be signed with Meg's envelope key.
fn member_refills_under_junk(feeds: bool, is_signed: bool) -> bool {
    let mut moot = Moot::on(3, feeds);
    let (channel, backups) = (moot.general(), back_up(&moot));
    stop_all_but(&mut moot, &[XAN]);
    moot.wait(100);
    moot.command(XAN, Command::Send { channel, body: Body::text("saved") });
    moot.wait(5);
    stop_all_but(&mut moot, &[]);
    let (address, write_key) = (general_address(&mut moot), moot.seal(XAN, "", 0).2.write_key);
    let mut flooder = Flooder::at(&mut moot, vec![address], Some(write_key));
    if is_signed {
        let chat_key =
            moot.members[MEG].client.view().keyring().chat_key(moot.epoch(), None).unwrap();
        flooder.key =
            moot.secret_key(MEG).tweaked(&envelope_tweak(&chat_key, moot.key(MEG))).unwrap();
    }
    for _ in 0..30 {
        (0..10).for_each(|_| flooder.strike(&mut moot));
        moot.wait(1);
    }
    for (relay, backup) in backups.iter().enumerate() {
        restore(&mut moot, relay, backup);
        visit(&mut moot, XAN, 300);
    }
    read_afresh(&mut moot, channel) == ["saved"]
}

#[test]
fn junk_does_not_keep_a_member_from_refilling_a_restored_relay() {
    for (feeds, is_signed) in [(false, false), (false, true), (true, false), (true, true)] {
        assert!(member_refills_under_junk(feeds, is_signed), "feeds: {feeds}, signed: {is_signed}");
    }
}

/// Twelve times, Xan speaks while some relays drop events, and then a relay is wiped or restored from any earlier backup.
/// Someone may be online for a few seconds after that, and then one member of both channels is for a minute.
fn lost_with_random_disks(seed: u64) -> usize {
    let mut rng = ChaCha20Rng::seed_from_u64(seed);
    let mut moot = Moot::on(5, rng.random());
    open_vault(&mut moot);
    let (channels, mut backups) = ([moot.general(), VAULT], vec![back_up(&moot)]);
    for relay in (0..5).cycle().take(12) {
        for member in [XAN, ANN, OWNER].into_iter().filter(|&each| each == XAN || rng.random()) {
            moot.restart_with_records(member);
        }
        moot.wait(3);
        if moot.members[ANN].running && rng.random() {
            moot.order(ANN, StaffCommand::Rotate(channels[rng.random_range(0..2)].scope()));
        }
        moot.swallowing = (0..2).map(|_| rng.random_range(0..8)).collect();
        for _ in 0..rng.random_range(0..8) {
            let channel = channels[rng.random_range(0..2)];
            moot.command(XAN, Command::Send { channel, body: Body::text("hello") });
            moot.wait(1);
        }
        moot.swallowing.clear();
        moot.wait([1, 40, 700][rng.random_range(0..3)]);
        backups.push(back_up(&moot));
        match backups.get(rng.random_range(0..backups.len() + 2)) {
            Some(backup) => restore(&mut moot, relay, &backup[relay]),
            None => wipe(&mut moot, relay),
        }
        visit(&mut moot, rng.random_range(OWNER..=YUL), rng.random_range(0..12));
        visit(&mut moot, [ANN, XAN][rng.random_range(0..2)], 60);
    }
    let mut lost =
        BTreeSet::from_iter(moot.members[XAN].events.iter().filter_map(|event| match event {
            Event::Outbox { id, progress: Progress::Saved { .. }, .. } => Some(*id),
            _ => None,
        }));
    assert!(!lost.is_empty());
    for channel in channels {
        read_afresh(&mut moot, channel);
        for event in &moot.members[YUL].events {
            if let Event::Message(post) = event {
                lost.remove(&post.message.id);
            }
        }
    }
    lost.len()
}

#[test]
fn relays_that_are_wiped_and_restored_at_random_lose_nothing() {
    assert_eq!([0, 1, 2, 3].map(lost_with_random_disks), [0; 4]);
}

/// Relays 0 and 1 alone hold a rotation and a message under it. The steward compares their chat before it has that rotation.
#[test]
fn chat_under_a_rotation_that_is_learned_after_a_comparison_is_copied_too() {
    let by_xan = |moot: &Moot| {
        let stored = moot.relays[4].as_ref().unwrap().events();
        stored.filter(|json| Received::parse(json).unwrap().pubkey == moot.key(XAN)).count()
    };
    for restarts in [false, true] {
        let mut moot = Moot::on(5, true);
        post_many(&mut moot, 1);
        stop_all_but(&mut moot, &[ANN, XAN]);
        let backups = back_up(&moot);
        moot.order(ANN, StaffCommand::Rotate(Scope::Community));
        let rotation = moot.fold(ANN).epoch(Scope::Community).unwrap();
        moot.post(XAN, "under the new key", moot.now().unix_ms);
        stop_all_but(&mut moot, &[]);
        moot.wait(1_000);
        (2..5).for_each(|relay| restore(&mut moot, relay, &backups[relay]));
        // The holders are slow to show her their log, but list their chat at once.
        let hidden = moot.address.control.address(Place::Event(rotation));
        let held = Vec::from_iter(moot.relays[0].as_ref().unwrap().events().map(String::from));
        let is_late = |json: &&String| json.contains(&hidden.to_string());
        for relay in 0..2 {
            wipe(&mut moot, relay);
            let early = held.iter().filter(|json| !is_late(json));
            early.for_each(|json| moot.publish_to(relay, &format!("[\"EVENT\",{json}]")));
        }
        moot.restart_with_records(OWNER);
        moot.wait(60);
        assert_eq!(by_xan(&moot), 1);
        if restarts {
            stop_all_but(&mut moot, &[]);
        }
        for json in held.iter().filter(is_late) {
            (0..2).for_each(|relay| moot.publish_to(relay, &format!("[\"EVENT\",{json}]")));
        }
        if restarts {
            moot.restart_with_records(OWNER);
        }
        moot.wait(30);
        assert_eq!(moot.epoch(), rotation);
        assert_eq!(by_xan(&moot), 2, "restarts: {restarts}");
    }
}

/// 205 members in 76 epochs have more envelope keys than a member asks for at once.
fn member_refills_the_oldest_epoch(has_junk: bool) -> bool {
    member_refills_the_oldest_epoch_among(200, has_junk)
}

fn member_refills_the_oldest_epoch_among(more_members: usize, has_junk: bool) -> bool {
    let mut moot = with_more_members(more_members);
    let (channel, backups) = (moot.general(), back_up(&moot));
    stop_all_but(&mut moot, &[ANN, XAN]);
    moot.command(XAN, Command::Send { channel, body: Body::text("saved") });
    moot.wait(5);
    let address = general_address(&mut moot);
    let saved = posts_on(&mut moot, 0);
    let write_key = moot.seal(XAN, "", 0).2.write_key;
    let flooder = Flooder::at(&mut moot, vec![address], Some(write_key));
    (0..75).for_each(|_| _ = moot.order(ANN, StaffCommand::Rotate(Scope::Community)));
    stop_all_but(&mut moot, &[]);
    for _ in 0..100 {
        (0..10).filter(|_| has_junk).for_each(|_| flooder.strike(&mut moot));
        moot.wait(1);
    }
    restore(&mut moot, 2, &backups[2]);
    visit(&mut moot, XAN, 3 * more_members as u64);
    let held = moot.relays[2].as_ref().unwrap().events();
    let posts = held.filter(|json| json.contains(&address.to_string())).count();
    assert_eq!(saved, 1);
    posts == saved
}

#[test]
fn a_member_refills_the_oldest_epochs_of_a_large_community_under_junk() {
    assert!(member_refills_the_oldest_epoch(false));
    assert!(member_refills_the_oldest_epoch(true));
}

/// Here the junk is cheaper to download than the keys are to name.
#[test]
fn a_member_refills_through_the_junk_in_a_still_larger_community() {
    assert!(member_refills_the_oldest_epoch_among(1_000, true));
}
