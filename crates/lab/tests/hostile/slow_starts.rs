//! Messages that were lost because something took longer than the client allowed for.

use folkmoot_check::SECOND;
use moot_lab::liar::Trick;
use moot_lab::simulate::{Deed, Disk, Plot, RateLimit, play};

const SENDER: usize = 5;
const READER: usize = 6;

fn assert_every_promise_holds(plot: Plot) {
    let (tape, played) = play(1, plot).unwrap();
    played.unwrap();
    let report = tape.judge();
    assert_eq!(report.broken().count(), 0, "{report}");
}

#[test]
fn messages_that_liars_saved_wait_their_turn_at_honest_relays_that_limit_rates() {
    let mut plot = Plot::calm(8, 90 * SECOND);
    plot.shaky = vec![0, 1, 2];
    for liar in &mut plot.relays[..3] {
        liar.tricks.push((Trick::Discard { share: 1.0 }, 0..90 * SECOND));
    }
    let limit = |relay| (relay >= 3).then_some(RateLimit { per_s: 1, burst: 30 });
    plot.scarcity.rate_limits = (0..8).map(limit).collect();
    (0..30).for_each(|_| plot.send(SECOND, SENDER, 0, 20));
    (0..60).for_each(|n| plot.send(2 * SECOND + n * SECOND / 4, SENDER, 0, 20));
    assert_every_promise_holds(plot);
}

#[test]
fn a_follow_counts_from_when_it_was_asked_for_though_the_device_slept_before_it_began() {
    let mut plot = Plot::calm(5, 60 * SECOND);
    for deed in [Deed::BackUp, Deed::Crash, Deed::Start(Disk::Old), Deed::Freeze] {
        plot.deed(SECOND, READER, deed);
    }
    plot.send(20 * SECOND, SENDER, 0, 20);
    plot.deed(40 * SECOND, READER, Deed::Thaw { slept: true });
    assert_every_promise_holds(plot);
}
