//! Hiding a ban from a member who was away, with honest relays, by filling their answer to "what is newest?".

use std::cell::Cell;
use std::time::Duration;

use folkmoot_client::{Command, Event, Progress, Setting, StaffCommand};
use folkmoot_protocol::control::{Action, Draft, Field, Permissions, Rank};
use folkmoot_protocol::crypto::SecretKey;
use folkmoot_protocol::ids::{ChannelId, Scope};
use folkmoot_protocol::message::Body;
use folkmoot_protocol::request::Ask;
use folkmoot_protocol::wire::{Envelope, KIND, Place};

use crate::moot::*;
use crate::witnesses::{say, sealed_under, start, stop, stop_everyone};

/// More than a client asks for.
const PAGE: u64 = 40;

/// Who bans, and whom. A returner listens to the staff that it last knew, so only they can fill a page of control events.
const ATTACKS: [[usize; 2]; 3] = [[MEG, XAN], [OWNER, ANN], [ANN, MEG]];

/// Has `by` ban `attacker` while Yul is away, lets it act, and has Yul come back with something to say.
fn yul_returns(cast: [usize; 2], attack: impl Fn(&mut Moot, Draft)) {
    for feeds in [false, true] {
        yul_returns_to(Moot::on(3, feeds), cast, &attack);
    }
}

fn yul_returns_to(
    mut moot: Moot,
    [by, attacker]: [usize; 2],
    attack: impl FnOnce(&mut Moot, Draft),
) {
    moot.members[YUL].running = false;
    moot.members[OWNER].running = by == OWNER;
    let stale = moot.draft(attacker, Action::Merge { packed: false });
    moot.ban(by, moot.key(attacker));
    moot.order(by, StaffCommand::Rotate(Scope::Community));
    moot.wait(5);
    attack(&mut moot, stale);
    moot.restart(YUL);
    moot.command(YUL, Command::Send { channel: moot.general(), body: Body::text("secret") });
    moot.wait(5);
    let sealed_under = moot.members[YUL].events.iter().filter_map(|event| match event {
        Event::Outbox { progress: Progress::Sending { epoch }, .. } => Some(*epoch),
        _ => None,
    });
    assert_eq!(sealed_under.collect::<Vec<_>>(), [moot.fold(by).epoch(Scope::Community).unwrap()]);
}

#[test]
fn by_replaying_old_events() {
    for [by, attacker] in ATTACKS {
        yul_returns([by, attacker], |moot, _| {
            let genesis = moot.fold(XAN).genesis().unwrap().clone();
            for _ in 0..PAGE {
                moot.publish(attacker, |publisher, rng| publisher.control(&genesis, 0, rng));
            }
        });
    }
}

#[test]
fn with_junk() {
    for [by, attacker] in ATTACKS {
        yul_returns([by, attacker], |moot, _| {
            let control =
                [Place::Control, Place::Rotations].map(|at| moot.address.control.address(at));
            for junk in (0..PAGE).map(u64::to_le_bytes) {
                moot.publish(attacker, |by, _| {
                    Envelope::new(by.key, KIND, by.date, &control, &junk)
                });
            }
        });
    }
}

/// To a client that has not heard of the ban, these count.
#[test]
fn with_new_events_by_banned_staff() {
    for attacker in [ANN, MEG] {
        yul_returns([OWNER, attacker], |moot, stale| {
            (0..PAGE).for_each(|at| _ = moot.forge(attacker, Draft { at, ..stale.clone() }));
        });
    }
}

#[test]
fn by_having_a_steward_repeat_old_events() {
    for feeds in [false, true] {
        let mut moot = Moot::on(3, feeds);
        (0..PAGE).for_each(|n| {
            moot.set(OWNER, Field::ChannelPosition(moot.general()), Setting::Number(n))
        });
        yul_returns_to(moot, [OWNER, XAN], |moot, _| {
            let old: Vec<_> = moot.fold(YUL).events().map(|event| event.id()).collect();
            for events in old.chunks(32) {
                moot.ask(MEG, Ask::Stuck { events: events.to_vec() });
                moot.wait(1);
            }
        });
    }
}

/// Nostr allows a tag of three, which none of our envelopes has.
#[test]
fn with_events_that_a_client_cannot_parse() {
    for [by, attacker] in ATTACKS {
        yul_returns([by, attacker], |moot, _| {
            let control =
                [Place::Control, Place::Rotations].map(|at| moot.address.control.address(at));
            for junk in (0..PAGE).map(u64::to_le_bytes) {
                let envelope =
                    Envelope::new(&moot.secret_key(attacker), KIND, moot.unix_s(), &control, &junk);
                let frame = envelope.frame.replace(r#"["y","#, r#"["y","","#);
                (0..moot.relays.len()).for_each(|relay| moot.publish_to(relay, &frame));
            }
        });
    }
}

fn grant(moot: &mut Moot, to: usize, rank: Rank) {
    let (to, permissions) = (moot.key(to), Permissions::ADMIN);
    moot.order(OWNER, StaffCommand::Grant { to, rank, permissions, role: None });
}

/// Has `attacker` fill the newest page of control events and of rotations, with events that do not cite what came after `stale`.
fn bury(moot: &mut Moot, attacker: usize, stale: &Draft) {
    let under = Some(moot.fold(YUL).terms(moot.key(attacker)).last().unwrap().grant);
    (0..PAGE).for_each(|at| _ = moot.forge(attacker, Draft { at, under, ..stale.clone() }));
    let rotations = [moot.address.control.address(Place::Rotations)];
    for junk in (0..PAGE).map(u64::to_le_bytes) {
        moot.publish(attacker, |by, _| Envelope::new(by.key, KIND, by.date, &rotations, &junk));
    }
}

#[test]
fn by_an_equal_of_whoever_banned() {
    for feeds in [false, true] {
        let mut moot = Moot::on(3, feeds);
        grant(&mut moot, MEG, Rank::ADMIN);
        yul_returns_to(moot, [ANN, XAN], |moot, stale| bury(moot, MEG, &stale));
    }
}

#[test]
fn by_a_junior_and_her_puppets_where_there_are_more_ranks_than_tiers() {
    for feeds in [false, true] {
        let mut moot = Moot::on(3, feeds);
        let invite = moot.invite();
        let others = Vec::from_iter((0..12).map(|_| moot.arrive(&invite)));
        moot.wait(10);
        let (seniors, puppets) = others.split_at(7);
        (90..).zip(seniors).for_each(|(rank, &to)| grant(&mut moot, to, Rank(rank)));
        (1..).zip(puppets).for_each(|(rank, &to)| grant(&mut moot, to, Rank(rank)));
        others.iter().for_each(|&member| moot.members[member].running = false);
        yul_returns_to(moot, [ANN, MEG], |moot, stale| {
            for &attacker in [MEG].iter().chain(puppets) {
                bury(moot, attacker, &stale);
                moot.wait(1);
            }
        });
    }
}

/// Ann's ban is saved, and nothing cites it. `writer` has not heard of it, and signs `count` topics of `bytes` each. Yul gets
/// those. Then everyone is away, and every relay is in reach again.
fn with_an_uncited_ban(feeds: bool, writer: usize, count: usize, bytes: usize) -> Moot {
    let mut moot = Moot::on(8, feeds);
    grant(&mut moot, MEG, Rank::ADMIN);
    stop_everyone(&mut moot);
    let (log, records) = (moot.members[ANN].log.clone(), moot.members[ANN].records.clone());
    let missing = stop(&mut moot, 0..2);
    moot.discarding = vec![5, 6, 7];
    moot.restart_with_records(ANN);
    moot.ban(ANN, moot.key(XAN));
    stop_everyone(&mut moot);
    moot.discarding.clear();
    let holders = stop(&mut moot, 2..5);
    start(&mut moot, missing);
    // Her other device.
    (moot.members[ANN].log, moot.members[ANN].records) = (log, records);
    [writer, YUL].into_iter().for_each(|member| moot.restart_with_records(member));
    for _ in 0..count {
        moot.set(writer, Field::ChannelTopic(moot.general()), Setting::Text("t".repeat(bytes)));
    }
    stop_everyone(&mut moot);
    assert!(!moot.fold(YUL).is_banned(moot.key(XAN)));
    start(&mut moot, holders);
    let events = moot.relays[0].as_ref().unwrap().events();
    let frames = Vec::from_iter(events.map(|json| format!("[\"EVENT\",{json}]")));
    (2..5).for_each(|relay| frames.iter().for_each(|frame| moot.publish_to(relay, frame)));
    moot
}

/// Gives whether Yul learns of that ban as she starts, and what she downloads.
fn after_an_uncited_ban(feeds: bool, writer: usize, count: usize, bytes: usize) -> (bool, usize) {
    let mut moot = with_an_uncited_ban(feeds, writer, count, bytes);
    let before = moot.members[YUL].received_bytes;
    moot.restart_with_records(YUL);
    moot.wait(1);
    (moot.fold(YUL).is_banned(moot.key(XAN)), moot.members[YUL].received_bytes - before)
}

#[test]
fn by_accident_under_later_events_that_do_not_cite_it() {
    for feeds in [false, true] {
        for (writer, count, bytes) in
            [(MEG, 7, 1990), (ANN, 7, 1990), (MEG, 20, 1990), (MEG, 20, 9)]
        {
            let (is_learned, _) = after_an_uncited_ban(feeds, writer, count, bytes);
            assert!(is_learned, "{feeds} {writer} {count} {bytes}");
        }
    }
}

#[test]
fn looking_for_it_does_not_download_the_large_events_that_are_held() {
    let [(_, small), (_, large)] =
        [9, 1990].map(|bytes| after_an_uncited_ban(true, MEG, 20, bytes));
    assert!(large < small + 4_000, "{large} bytes against {small}");
}

#[test]
fn by_accident_under_a_page_that_its_signer_wrote_on_another_device() {
    for feeds in [false, true] {
        let mut moot = with_an_uncited_ban(feeds, ANN, 20, 9);
        [OWNER, YUL].into_iter().for_each(|member| moot.restart_with_records(member));
        moot.wait(30);
        assert!(moot.fold(YUL).is_banned(moot.key(XAN)), "{feeds}");
        assert!(after_an_uncited_ban(feeds, ANN, 20, 9).0, "{feeds}");
    }
}

/// The steward rotates the community and each of Xan's channels at once, and stops before she has cited them together.
#[test]
fn by_accident_among_the_rotations_of_many_private_channels() {
    for (feeds, channels) in [(true, 40), (true, 41), (true, 42), (false, 40), (false, 41)] {
        let mut moot = Moot::on(3, feeds);
        (ANN..YUL).for_each(|member| moot.members[member].running = false);
        for _ in 0..channels {
            let channel = ChannelId::random(true, &mut moot.rng);
            moot.set(OWNER, Field::ChannelName(channel), Setting::Text(String::new()));
            let members = vec![moot.key(OWNER), moot.key(XAN)];
            moot.order(OWNER, StaffCommand::AddToChannel { channel, members });
        }
        moot.wait(100);
        // Yul has the ban, so no gap will have her search the log.
        moot.members[OWNER].running = false;
        let ban = Action::Ban { targets: vec![moot.key(XAN)], purge: false, reason: None };
        moot.forge(MEG, moot.draft(MEG, ban));
        moot.wait(1);
        moot.members[YUL].running = false;
        let before = moot.epoch();
        moot.members[OWNER].running = true;
        let has_rotated = (0..60).any(|_| {
            moot.wait(1);
            moot.epoch() != before
        });
        assert!(has_rotated);
        moot.wait(1);
        stop_everyone(&mut moot);
        moot.wait(11);
        moot.restart_with_records(YUL);
        say(&mut moot, YUL);
        moot.wait(5);
        assert_eq!(sealed_under(&moot, YUL), [moot.epoch()], "{feeds} {channels}");
    }
}

/// Meg bans Xan while Yul is away and no steward is online. Five other moderators have not heard of it, and go on for a minute.
/// Gives whether Yul has the ban by the time that she sends.
fn is_found_under_equals(feeds: bool, act: impl Fn(&mut Moot, usize, Draft)) -> bool {
    let mut moot = Moot::on(3, feeds);
    let invite = moot.invite();
    let equals = Vec::from_iter((0..5).map(|_| moot.arrive(&invite)));
    moot.wait(10);
    equals.iter().for_each(|&to| grant(&mut moot, to, Rank::MODERATOR));
    moot.wait(10);
    stop_everyone(&mut moot);
    let ban = Action::Ban { targets: vec![moot.key(XAN)], purge: false, reason: None };
    moot.forge(MEG, moot.draft(MEG, ban));
    for _ in 0..12 {
        moot.wait(5);
        for &equal in &equals {
            let draft = moot.draft(equal, Action::Merge { packed: false });
            act(&mut moot, equal, draft);
        }
    }
    moot.restart_with_records(YUL);
    say(&mut moot, YUL);
    let has_sent = (0..250).any(|_| {
        moot.tick();
        !sealed_under(&moot, YUL).is_empty()
    });
    assert!(has_sent);
    moot.fold(YUL).is_banned(moot.key(XAN))
}

#[test]
fn by_accident_under_the_events_of_five_equals() {
    for feeds in [false, true] {
        assert!(is_found_under_equals(feeds, |moot, by, draft| _ = moot.forge(by, draft)));
    }
}

#[test]
fn under_their_own_bans() {
    for feeds in [false, true] {
        assert!(is_found_under_equals(feeds, |moot, by, draft| {
            let targets = vec![SecretKey::random(&mut moot.rng).public()];
            let action = Action::Ban { targets, purge: false, reason: None };
            moot.forge(by, Draft { action, ..draft });
        }));
    }
}

#[test]
fn under_their_junk_among_the_removals() {
    for (feeds, bytes) in [(false, 9), (true, 9), (true, 9_000)] {
        assert!(is_found_under_equals(feeds, |moot, attacker, _| {
            let places = [Place::Control, Place::Removals];
            let addresses = places.map(|at| moot.address.control.address(at));
            let junk = vec![0; bytes];
            moot.publish(attacker, |by, _| Envelope::new(by.key, KIND, by.date, &addresses, &junk));
        }));
    }
}

/// A pack's mark says that a steward has cited everything before it, and any of the staff can sign one.
#[test]
fn under_the_events_of_five_equals_who_claim_to_have_packed_the_log() {
    let acts = Cell::new(0);
    let is_found = is_found_under_equals(true, |moot, by, draft| {
        let targets = vec![SecretKey::random(&mut moot.rng).public()];
        let action = Action::Ban { targets, purge: false, reason: None };
        let parents = vec![moot.forge(by, Draft { action, ..draft.clone() })];
        // Only at the end, since the search of a gap would bring the ban too.
        if acts.replace(acts.get() + 1) >= 55 {
            moot.forge(by, Draft { action: Action::Merge { packed: true }, parents, ..draft });
        }
    });
    assert!(is_found);
}

#[test]
fn looking_for_buried_removals_adds_no_round_trip_to_an_ordinary_start() {
    let ticks_to_send = |edits| {
        let mut moot = Moot::on(8, true);
        for n in 0..edits {
            moot.set(OWNER, Field::ChannelPosition(moot.general()), Setting::Number(n));
        }
        moot.members[YUL].lag = Duration::from_millis(200);
        moot.restart_with_records(YUL);
        say(&mut moot, YUL);
        (0..250).position(|_| {
            moot.tick();
            moot.members[YUL].client.status().hold.is_none()
        })
    };
    assert_eq!(ticks_to_send(20), ticks_to_send(5));
}
