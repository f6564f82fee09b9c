//! What a start costs before its first send, and attacks on the shortcuts that keep that low.

use std::cell::Cell;
use std::rc::Rc;
use std::time::Duration;

use folkmoot_feeds::Reply;
use folkmoot_protocol::control::{Action, Draft};
use folkmoot_protocol::crypto::SecretKey;
use folkmoot_protocol::ids::{EventId, MemberKey};
use folkmoot_protocol::wire::{Envelope, KIND, Place};

use crate::false_marks::{YEAR_S, ticks_until_yul_sends};
use crate::moot::*;
use crate::witnesses::stop_everyone;

const LAG: Duration = Duration::from_millis(200);
const ROUND_TRIP: usize = (LAG.as_millis() / TICK.as_millis()) as usize;

fn ban_of(target: MemberKey) -> Action {
    Action::Ban { targets: vec![target], purge: false, reason: None }
}

/// Ann bans strangers, ten seconds apart and each after the last. Gives the last.
fn ann_bans(moot: &mut Moot, count: usize) -> EventId {
    let mut draft = moot.draft(ANN, Action::Resign);
    for _ in 0..count {
        moot.wait(10);
        (draft.at, draft.action) =
            (moot.unix_s(), ban_of(SecretKey::random(&mut moot.rng).public()));
        draft.parents = vec![moot.forge(ANN, draft.clone())];
    }
    draft.parents[0]
}

/// Yul has all of Ann's bans and the rotation after them, and nobody has packed them.
fn after_bans(feeds: bool, count: usize) -> Moot {
    let mut moot = Moot::on(8, feeds);
    (OWNER..=XAN).for_each(|member| moot.members[member].running = false);
    ann_bans(&mut moot, count);
    moot.restart_with_records(OWNER);
    moot.wait(60);
    stop_everyone(&mut moot);
    moot.members[YUL].lag = LAG;
    moot
}

#[test]
fn a_start_takes_no_longer_after_many_removals() {
    for feeds in [true, false] {
        let [few, many] =
            [20, 90].map(|count| ticks_until_yul_sends(&mut after_bans(feeds, count)));
        assert!(many <= few + ROUND_TRIP, "{feeds}: {many} ticks against {few}");
    }
}

/// One to open the feeds, and one for the newest events of each of the three ranks.
const ROUND_TRIPS_TO_READ: usize = 4;

/// A start waits for the farthest relay, so nothing may be asked of it between the lists that the start needs.
#[test]
fn a_far_relay_is_read_in_one_round_trip_for_each_rank_and_one_more() {
    let [near, far] = [1, 2].map(|times| {
        let mut moot = Moot::on(8, true);
        for _ in 0..6 {
            let mut targets =
                Vec::from_iter((0..100).map(|_| SecretKey::random(&mut moot.rng).public()));
            targets.sort();
            let large = moot.draft(ANN, Action::Ban { targets, purge: false, reason: None });
            moot.forge(ANN, large);
            moot.wait(10);
        }
        moot.wait(60);
        stop_everyone(&mut moot);
        moot.relay_lag.insert(7, times * LAG);
        ticks_until_yul_sends(&mut moot)
    });
    assert!(far - near <= ROUND_TRIPS_TO_READ * ROUND_TRIP, "{far} ticks against {near}");
}

#[test]
fn removals_that_are_held_are_not_downloaded_again() {
    let [few, many] = [20, 90].map(|count| {
        let mut moot = after_bans(true, count);
        let envelopes = Rc::new(Cell::new(0));
        let counter = envelopes.clone();
        moot.tamper = Box::new(move |p| {
            counter.set(counter.get() + usize::from(p.envelope().is_some()));
            vec![p.frame]
        });
        ticks_until_yul_sends(&mut moot);
        envelopes.get()
    });
    assert!(many <= few + 8, "{many} envelopes against {few}");
}

/// Has the first `relays` leave an id out of each page of control events. Counts those pages.
fn end_pages_early(moot: &mut Moot, relays: usize) -> Rc<Cell<usize>> {
    let control = moot.address.control.address(Place::Control);
    let lists = Rc::new(Cell::new(0));
    let counter = lists.clone();
    moot.tamper = Box::new(move |mut p| {
        if p.relay < relays && !p.live && p.cause.reads(control) {
            counter.set(counter.get() + usize::from(p.frame.is_end()));
            if let Said::Record(Reply::Ids { ids, .. }) = &mut p.frame {
                ids.truncate(ids.len().max(2) - 1);
            }
        }
        vec![p.frame]
    });
    lists
}

/// A relay may do that to bound its work.
#[test]
fn a_relay_that_ends_its_pages_early_is_not_asked_for_them_for_ever() {
    let mut moot = after_bans(true, 40);
    let lists = end_pages_early(&mut moot, 1);
    ticks_until_yul_sends(&mut moot);
    moot.wait(20);
    assert!(lists.get() <= 16, "{} lists", lists.get());
    assert!(moot.members[YUL].client.status().relays.iter().all(|relay| relay.caught_up));
}

/// Two of them and three liars could be all that saved a ban.
#[test]
fn a_start_does_not_wait_for_one_such_relay_but_does_for_two() {
    let [one, two] = [1, 2].map(|relays| {
        let mut moot = after_bans(true, 40);
        end_pages_early(&mut moot, relays);
        ticks_until_yul_sends(&mut moot)
    });
    assert!(one < two, "{one} ticks against {two}");
}

/// Every wait for a fetch goes by the round trip, so liars could otherwise hold a rotation's past back for as long as the stall.
#[test]
fn a_stall_on_a_new_connection_does_not_pass_for_its_round_trip() {
    let mut moot = Moot::on(3, true);
    moot.members[YUL].lag = LAG;
    moot.wake(YUL);
    moot.wait(70);
    moot.wake(YUL);
    while moot.members[YUL].client.status().relays.iter().any(|relay| !relay.connected) {
        moot.tick();
    }
    moot.members[YUL].running = false;
    moot.wait(7);
    moot.members[YUL].running = true;
    moot.wait(3);
    let relays = moot.members[YUL].client.status().relays;
    assert!(relays.iter().all(|relay| relay.round_trip_ms.unwrap() < 1_000), "{relays:?}");
}

/// Ann's ban of Xan lies under 60 others of hers that do not cite it, and that Yul has. Gives one of those.
fn bury_a_ban(moot: &mut Moot) -> EventId {
    stop_everyone(moot);
    let ban = moot.draft(ANN, ban_of(moot.key(XAN)));
    let ban = Draft { at: moot.unix_s(), ..ban }.sign(&moot.secret_key(ANN)).unwrap();
    let date = moot.unix_s();
    moot.restart_with_records(YUL);
    let held = ann_bans(moot, 60);
    moot.wait(10);
    stop_everyone(moot);
    moot.publish(ANN, |mut publisher, rng| {
        publisher.date = date;
        publisher.control(&ban, 0, rng)
    });
    held
}

fn yul_finds_the_ban(moot: &mut Moot) -> bool {
    moot.restart_with_records(YUL);
    let is_done = |_| {
        moot.tick();
        moot.members[YUL].client.status().hold != Some(folkmoot_client::Hold::CatchingUp)
    };
    (0..1_000).any(is_done) && moot.fold(YUL).is_banned(moot.key(XAN))
}

#[test]
fn junk_that_passes_for_what_is_held_buries_no_ban() {
    for feeds in [true, false] {
        let mut moot = Moot::on(3, feeds);
        let held = bury_a_ban(&mut moot);
        let addresses =
            [Place::Removals, Place::Event(held)].map(|at| moot.address.control.address(at));
        for junk in (0..700_u64).map(u64::to_le_bytes) {
            moot.publish(MEG, |by, _| Envelope::new(by.key, KIND, by.date, &addresses, &junk));
        }
        assert!(yul_finds_the_ban(&mut moot), "{feeds}");
    }
}

#[test]
fn a_relay_that_forges_junk_by_whoever_banned_buries_no_ban() {
    let mut moot = Moot::on(8, false);
    bury_a_ban(&mut moot);
    moot.relay_lag = (1..8).map(|relay| (relay, LAG)).collect();
    let removals = moot.address.control.address(Place::Removals);
    moot.tamper = Box::new(move |p| match p.envelope() {
        Some(mut envelope) if p.relay == 0 && p.cause.reads(removals) => {
            envelope.content.resize(9_000, 0);
            vec![p.cause.answer(envelope)]
        }
        _ => vec![p.frame],
    });
    assert!(yul_finds_the_ban(&mut moot));
}

#[test]
fn bans_that_are_dated_far_ahead_bury_no_ban() {
    for feeds in [true, false] {
        let mut moot = Moot::on(3, feeds);
        (ANN..=XAN).for_each(|member| moot.members[member].running = false);
        for _ in 0..520 {
            let target = SecretKey::random(&mut moot.rng).public();
            let ban = moot.draft(MEG, ban_of(target));
            let ban = Draft { at: ban.at + YEAR_S, ..ban }.sign(&moot.secret_key(MEG)).unwrap();
            let offset = moot.fold(OWNER).frontier();
            moot.publish(MEG, |publisher, rng| publisher.control(&ban, offset, rng));
            moot.wait(1);
        }
        moot.wait(100);
        bury_a_ban(&mut moot);
        assert!(yul_finds_the_ban(&mut moot), "{feeds}");
    }
}

/// A signer who reaches too few relays makes a new envelope every 20 s.
#[test]
fn repeats_by_whoever_banned_bury_no_ban() {
    for feeds in [true, false] {
        let mut moot = Moot::on(3, feeds);
        let repeated = bury_a_ban(&mut moot);
        let repeated = moot.fold(YUL).event(repeated).unwrap().clone();
        for _ in 0..600 {
            moot.publish(ANN, |publisher, rng| publisher.control(&repeated, 0, rng));
            moot.wait(20);
        }
        assert!(yul_finds_the_ban(&mut moot), "{feeds}");
    }
}
