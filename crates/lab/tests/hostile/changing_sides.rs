//! Under a small send quorum, a member crosses from one side of a partition to the other.

use folkmoot_check::{SECOND, Time};
use moot_lab::simulate::{Deed, Observation, Plot, Scene, Tape, play};

const OWNER: usize = 0;
const MOVER: usize = 5;
const READER: usize = 6;
const ACCOUNTS: usize = 11;

/// The staff on the side of three relays, and an admin on the side of five.
const FEW_ADMIN: usize = 1;
const FEW_MODERATOR: usize = 3;
const MANY_ADMIN: usize = 2;

const MOVES: Time = 45 * SECOND;
const HEALS: Time = 120 * SECOND;

/// The mover speaks just after the move, before it has heard anything new, and again later.
const SPEAKS: [Time; 3] = [MOVES + SECOND / 10, MOVES + SECOND, MOVES + 5 * SECOND];

fn partition(few: &[usize]) -> Scene {
    let relays = |account| if few.contains(&account) { 0b1110_0000 } else { 0b0001_1111 };
    Scene::Storm { reach: (0..ACCOUNTS).map(relays).collect(), silent: true }
}

/// The side of three bans someone, and then the mover leaves it.
fn with_a_move() -> Plot {
    let mut plot = Plot::calm(8, HEALS);
    plot.delay = 15_000..20_000;
    plot.deed(-25 * SECOND, OWNER, Deed::SetQuorum(3));
    plot.scenes.push((8 * SECOND, partition(&[FEW_ADMIN, FEW_MODERATOR, MOVER])));
    plot.deed(12 * SECOND, FEW_MODERATOR, Deed::Ban(vec![7]));
    plot.scenes.push((MOVES, partition(&[FEW_ADMIN, FEW_MODERATOR])));
    plot.scenes.push((HEALS, Scene::Heal));
    plot
}

fn keeps_every_promise(plot: Plot) -> Tape {
    let (tape, played) = play(1, plot).unwrap();
    played.unwrap();
    let report = tape.judge();
    assert_eq!(report.broken().count(), 0, "{report}");
    tape
}

/// How many of the mover's messages its new side has read 20 s after the move. `rotator`'s side has the epoch that wins.
fn read_on_the_new_side(rotator: usize) -> usize {
    let mut plot = with_a_move();
    plot.deed(12 * SECOND, MANY_ADMIN, Deed::Ban(vec![8]));
    (14..26).for_each(|at| plot.deed(at * SECOND, FEW_ADMIN, Deed::NameChannel(0)));
    plot.deed(27 * SECOND, FEW_ADMIN, Deed::Demote(4));
    (30..34).for_each(|at| plot.deed(at * SECOND, rotator, Deed::Rotate { private: false }));
    plot.send(MOVES - SECOND, MOVER, 1, 20);
    SPEAKS.into_iter().for_each(|at| plot.send(at, MOVER, 0, 20));
    read_within_20_s(&keeps_every_promise(plot))
}

fn read_within_20_s(tape: &Tape) -> usize {
    let general = tape.script.channels[0];
    let in_time = tape.entries.iter().filter(|entry| entry.at < MOVES + 20 * SECOND);
    in_time
        .filter(|entry| entry.account == READER)
        .filter(|entry| matches!(&entry.what, Observation::Shown(shown) if shown.content.channel == general))
        .count()
}

#[test]
fn a_mover_whose_epoch_wins_brings_its_past_along() {
    assert_eq!(read_on_the_new_side(FEW_ADMIN), SPEAKS.len());
}

#[test]
fn a_mover_whose_epoch_loses_seals_again_what_it_had_just_sent_under_it() {
    assert_eq!(read_on_the_new_side(MANY_ADMIN), SPEAKS.len());
}

/// The mover's old side has signed so many edits and then rotated, and its new side has rotated so often.
fn crossing(edits: Time, rivals: Time) -> Tape {
    let mut plot = with_a_move();
    let rotate = || Deed::Rotate { private: false };
    for edit in 0..edits {
        plot.deed(14 * SECOND + edit * SECOND / 10, FEW_ADMIN, Deed::NameChannel(0));
    }
    plot.deed(35 * SECOND, FEW_ADMIN, rotate());
    (0..rivals).for_each(|rival| plot.deed((30 + rival) * SECOND, MANY_ADMIN, rotate()));
    SPEAKS.into_iter().for_each(|at| plot.send(at, MOVER, 0, 20));
    plot.send(MOVES + 3 * SECOND, MANY_ADMIN, 0, 20);
    keeps_every_promise(plot)
}

#[test]
fn a_mover_whose_epoch_has_no_rival_is_read_on_a_side_that_cannot_open_it() {
    assert_eq!(read_within_20_s(&crossing(3, 0)), SPEAKS.len() + 1);
}

#[test]
fn a_long_branch_is_carried_whole_whichever_epoch_wins() {
    for rivals in [1, 4] {
        assert_eq!(read_within_20_s(&crossing(150, rivals)), SPEAKS.len() + 1, "{rivals} rivals");
    }
}

/// Every member of the new side makes these requests at once.
#[test]
fn a_branch_is_not_fetched_one_event_at_a_time() {
    let requests = |edits, rivals| {
        let entries = crossing(edits, rivals).entries.into_iter();
        let after = entries.filter(|entry| (MOVES..MOVES + 20 * SECOND).contains(&entry.at));
        after.filter(|it| it.account == READER && matches!(it.what, Observation::Sent(..))).count()
    };
    for rivals in [1, 4] {
        let (short, long) = (requests(1, rivals), requests(40, rivals));
        assert!(long < short * 3 / 2, "{long} against {short}, with {rivals} rivals");
    }
}
