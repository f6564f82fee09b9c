//! Plots written for races that random seeds hit once in thousands. Any change to the client moves those seeds.

use folkmoot_check::SECOND;
use folkmoot_protocol::control::{Permissions, Rank};
use moot_lab::liar::Trick;
use moot_lab::simulate::{Deed, Disk, Plot, Scene, simulate};

fn holds(plot: impl Fn(i64, &mut Plot) + Sync) {
    let plot = |seed: u64| {
        let mut calm = Plot::calm(8, 30 * SECOND);
        plot(seed as i64, &mut calm);
        calm
    };
    let failures = simulate(0..40, plot, None).failures;
    assert!(failures.is_empty(), "{} failed: {failures:#?}", failures.len());
}

/// The newest two events are a kick and a child of its rotation, since dates count whole seconds.
#[test]
fn nothing_is_sealed_while_the_rotation_behind_a_probe_is_being_fetched() {
    holds(|seed, plot| {
        let reach = (0..11).map(|account| if account < 5 { 0b1111_1000 } else { 0b111 }).collect();
        plot.scenes.push((0, Scene::Storm { reach, silent: true }));
        plot.deed(SECOND / 2, 1, Deed::Kick(8));
        plot.deed(11 * SECOND, 2, Deed::NameChannel(1));
        (5..8).for_each(|sender| plot.send(12 * SECOND, sender, 0, 20));
        plot.scenes.push((13 * SECOND + seed * SECOND / 20, Scene::Heal));
    });
}

#[test]
fn a_reader_that_started_with_a_fast_clock_misses_nothing_at_a_new_address() {
    holds(|seed, plot| {
        plot.deed(0, 7, Deed::BackUp);
        plot.deed(0, 7, Deed::Crash);
        plot.deed(0, 7, Deed::SetClock { ahead_ms: 3_600_000 });
        plot.deed(SECOND, 7, Deed::Start(Disk::Old));
        plot.deed(20 * SECOND, 0, Deed::Rotate { private: false });
        (0..20).for_each(|n| plot.send(20 * SECOND + seed + n * 300, 0, 0, 20));
    });
}

#[test]
fn a_message_that_overtakes_its_authors_readmission_is_shown() {
    holds(|seed, plot| {
        plot.delay.end = SECOND / 20;
        plot.deed(2 * SECOND, 1, Deed::Ban(vec![8]));
        plot.deed(5 * SECOND, 1, Deed::Kick(7));
        plot.deed(10 * SECOND, 7, Deed::Join);
        plot.deed(14 * SECOND, 1, Deed::Approve(7));
        (0..20).for_each(|n| plot.send(14 * SECOND + seed + n * SECOND / 100, 7, 0, 20));
    });
}

/// A grant readmits one who is away, and its signer stops before rotating, so nobody asks for a new key for a while.
#[test]
fn a_readmitted_member_reads_all_that_is_not_under_the_key_that_locked_it_out() {
    holds(|seed, plot| {
        plot.deed(SECOND, 1, Deed::Kick(7));
        plot.deed(2 * SECOND, 0, Deed::Rotate { private: false });
        plot.deed(3 * SECOND, 7, Deed::Crash);
        plot.deed(4 * SECOND, 1, Deed::Grant(7, Rank::MODERATOR, Permissions::MODERATOR));
        plot.deed(4 * SECOND + SECOND / 400, 1, Deed::Crash);
        plot.deed(20 * SECOND + seed * SECOND / 20, 7, Deed::Start(Disk::Kept));
        (16..40).for_each(|second| plot.send(second * SECOND, 5, 0, 20));
        plot.deed(plot.duration, 7, Deed::FetchAll(0));
    });
}

/// Five relays are a majority, and yet need not hold a message that three have saved.
#[test]
fn a_reader_that_restarts_after_a_partition_gets_what_the_other_side_saved() {
    holds(|seed, plot| {
        let reach = (0..11).map(|account| if account < 8 { 0b1111_1000 } else { 0b111 }).collect();
        plot.send(-SECOND, 8, 0, 20);
        plot.scenes.push((0, Scene::Storm { reach, silent: true }));
        plot.send(seed, 8, 0, 20);
        plot.send(22 * SECOND, 7, 0, 20);
        plot.deed(28 * SECOND, 7, Deed::Crash);
        plot.scenes.push((29 * SECOND, Scene::Heal));
        plot.deed(30 * SECOND, 7, Deed::Start(Disk::Kept));
    });
}

#[test]
fn a_paused_reader_shows_what_a_member_said_before_leaving() {
    holds(|seed, plot| {
        plot.deed(-5 * SECOND, 7, Deed::Freeze);
        plot.deed(-4 * SECOND, 0, Deed::Ban(vec![6]));
        plot.send(seed, 8, 0, 20);
        plot.deed(SECOND, 8, Deed::Leave);
        plot.deed(45 * SECOND, 7, Deed::Thaw { slept: false });
    });
}

#[test]
fn a_reader_that_slept_longer_than_it_had_run_misses_nothing_at_a_new_address() {
    holds(|seed, plot| {
        // Slow enough that every relay is asked for the gap before the rotation is known.
        plot.delay = SECOND / 20..SECOND / 10;
        plot.deed(-9 * SECOND, 7, Deed::BackUp);
        plot.deed(-9 * SECOND, 7, Deed::Crash);
        plot.deed(-8 * SECOND, 7, Deed::Start(Disk::Old));
        plot.deed(-2 * SECOND, 7, Deed::Freeze);
        plot.deed(0, 0, Deed::Rotate { private: false });
        plot.send(SECOND + seed, 0, 0, 20);
        plot.deed(45 * SECOND, 7, Deed::Thaw { slept: true });
    });
}

#[test]
fn a_small_quorum_sets_a_wrong_clock_before_anything_is_sent() {
    holds(|seed, plot| {
        plot.deed(-20 * SECOND, 0, Deed::SetQuorum(3));
        plot.deed(0, 8, Deed::Crash);
        plot.deed(0, 8, Deed::SetClock { ahead_ms: -80_000_000 });
        plot.scenes.push((SECOND, Scene::Storm { reach: vec![0b1111; 11], silent: true }));
        plot.deed(2 * SECOND, 8, Deed::Start(Disk::Kept));
        plot.send(5 * SECOND + seed, 8, 0, 20);
        plot.scenes.push((20 * SECOND, Scene::Heal));
    });
}

/// Only relay 0 gets the ban before its signer dies. The rotation after it is saved everywhere.
#[test]
fn a_rotation_outlives_the_only_relay_that_was_given_its_parent() {
    holds(|seed, plot| {
        plot.shaky = vec![0];
        let reach = (0..11).map(|account| if account == 2 { 1 } else { 0xff }).collect();
        plot.deed(0, 7, Deed::BackUp);
        plot.send(SECOND / 2, 2, 0, 20);
        plot.scenes.push((SECOND, Scene::Storm { reach, silent: true }));
        plot.deed(SECOND, 2, Deed::Ban(vec![8]));
        plot.deed(2 * SECOND, 2, Deed::Crash);
        plot.scenes.push((2 * SECOND, Scene::Heal));
        plot.scenes.push((5 * SECOND, Scene::RelayDown { relay: 0, wiped: true }));
        plot.deed(5 * SECOND, 7, Deed::Crash);
        plot.deed(14 * SECOND + seed * SECOND / 20, 7, Deed::Start(Disk::Old));
        plot.send(14 * SECOND + seed * SECOND / 20, 7, 0, 20);
    });
}

/// The first sending condition. An idle sender has not noticed that seven of its connections hang, and the one relay that
/// answers has never had the rotation.
#[test]
fn one_relay_that_answers_does_not_vouch_for_seven_that_hang() {
    holds(|seed, plot| {
        let reach = (0..11).map(|account| if account == 7 { 1 } else { 0xfe }).collect();
        plot.scenes.push((0, Scene::Storm { reach, silent: true }));
        plot.deed(SECOND, 1, Deed::Ban(vec![8]));
        plot.send(12 * SECOND + seed * SECOND / 20, 7, 0, 20);
        plot.scenes.push((30 * SECOND, Scene::Heal));
    });
}

/// The third sending condition. The owner's rotation voids the admin's, and is sendable, though it is not after the ban.
///
///     relays 0-2:   3 bans 8 ── 2 rotates, and 7 adopts that
///     relays 3-7:   the owner demotes 2 ── the owner rotates
#[test]
fn a_sender_does_not_fall_back_behind_a_ban_when_its_rotation_is_voided() {
    holds(|seed, plot| {
        plot.deed(-20 * SECOND, 0, Deed::SetQuorum(3));
        [1, 4].into_iter().for_each(|steward| plot.deed(-SECOND, steward, Deed::Crash));
        let reach = (0..11).map(|account| if account == 0 { 0b1111_1000 } else { 0b111 }).collect();
        plot.scenes.push((0, Scene::Storm { reach, silent: false }));
        plot.deed(2 * SECOND, 3, Deed::Ban(vec![8]));
        plot.deed(3 * SECOND, 3, Deed::Crash);
        plot.deed(4 * SECOND, 2, Deed::Rotate { private: false });
        plot.deed(5 * SECOND, 0, Deed::Demote(2));
        // With no steward left, nobody mends the key before the message is due.
        [0, 2].into_iter().for_each(|steward| plot.deed(12 * SECOND, steward, Deed::Crash));
        plot.scenes.push((13 * SECOND, Scene::Heal));
        plot.send(20 * SECOND + seed * SECOND / 5, 7, 0, 20);
        plot.deed(30 * SECOND, 0, Deed::Start(Disk::Kept));
    });
}

/// Account 5 hears of the rotation only once the reader has passed it on, and until then sends to the address that it left.
#[test]
fn a_reader_that_starts_just_after_the_addresses_move_hears_the_old_ones_out() {
    holds(|seed, plot| {
        plot.delay = SECOND / 20..SECOND / 10;
        plot.deed(-20 * SECOND, 0, Deed::SetQuorum(3));
        let storm = |reader| {
            let mut reach = vec![0b1111_1000; 11];
            (reach[5], reach[7]) = (0b111, reader);
            Scene::Storm { reach, silent: false }
        };
        plot.scenes.push((0, storm(0b1111_1000)));
        plot.deed(SECOND, 0, Deed::Rotate { private: false });
        plot.deed(5 * SECOND, 7, Deed::Crash);
        plot.scenes.push((5 * SECOND, storm(0xff)));
        plot.deed(6 * SECOND, 7, Deed::Start(Disk::Kept));
        (0..20).for_each(|n| plot.send(6 * SECOND + seed + n * SECOND / 8, 5, 0, 20));
        plot.scenes.push((12 * SECOND, Scene::Heal));
    });
}

/// The reader's connections hang for longer than a search waits, and not for so long that they are dropped.
#[test]
fn a_fetch_of_history_outlasts_a_pause_of_every_relay() {
    holds(|seed, plot| {
        plot.send(-5 * SECOND, 5, 0, 20);
        plot.deed(20 * SECOND, 9, Deed::Start(Disk::Empty));
        plot.deed(20 * SECOND, 9, Deed::Join);
        let reach = (0..11).map(|account| if account == 9 { 0 } else { 0xff }).collect();
        plot.scenes.push((28 * SECOND, Scene::Storm { reach, silent: true }));
        plot.deed(28 * SECOND + 1, 9, Deed::FetchAll(0));
        plot.scenes.push((34 * SECOND + seed * SECOND / 20, Scene::Heal));
    });
}

/// The nearest relay discards everything, so where it is the primary, keys are only announced. One search for each used to keep
/// the connection busy until the next rotation.
#[test]
fn a_member_keeps_up_with_quick_rotations_though_the_primary_discards_the_keys() {
    holds(|_, plot| {
        plot.relays.truncate(3);
        plot.relays[0].tricks.push((Trick::Discard { share: 1.0 }, 0..30 * SECOND));
        (plot.shaky, plot.distances) = (vec![0], vec![0, 150_000, 150_000]);
        plot.deed(0, 7, Deed::Crash);
        plot.deed(SECOND, 0, Deed::Ban(vec![8]));
        (0..40)
            .for_each(|n| plot.deed(2 * SECOND + n * 585_000, 1, Deed::Rotate { private: false }));
        plot.deed(6 * SECOND, 7, Deed::Start(Disk::Kept));
    });
}

/// Only liars acknowledge the grant, and its signer's disk is then restored. Nobody can know of it, so the ban counts.
#[test]
fn a_grant_that_only_liars_took_does_not_shield_from_a_ban() {
    holds(|seed, plot| {
        plot.shaky = vec![0, 1, 2];
        for liar in &mut plot.relays[..3] {
            liar.tricks.push((Trick::Discard { share: 1.0 }, 0..30 * SECOND));
        }
        let reach = (0..11).map(|account| if account == 0 { 0b111 } else { 0xff }).collect();
        plot.deed(0, 0, Deed::NameChannel(1));
        plot.scenes.push((SECOND, Scene::Storm { reach, silent: true }));
        plot.deed(2 * SECOND, 0, Deed::BackUp);
        plot.deed(2 * SECOND, 0, Deed::Grant(8, Rank::MODERATOR, Permissions::MODERATOR));
        plot.deed(3 * SECOND, 0, Deed::Crash);
        plot.deed(3 * SECOND, 0, Deed::Start(Disk::Old));
        plot.deed(5 * SECOND, 3, Deed::Ban(vec![8]));
        plot.scenes.push((10 * SECOND, Scene::Heal));
        plot.send(50 * SECOND + seed, 8, 0, 20);
    });
}
