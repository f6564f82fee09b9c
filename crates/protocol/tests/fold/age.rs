//! What a question about an old epoch costs, counted in allocations, as a community ages.

use folkmoot_protocol::authority::Authority;
use folkmoot_protocol::control::{Permissions, Rank};
use folkmoot_protocol::ids::EventId;

use crate::cast::*;

const YOUNG: usize = 300;
const OLD: usize = 4 * YOUNG;

/// A community in which so many moderators have come and gone, each with an epoch.
struct Aged {
    fold: Authority,
    /// The epoch half way.
    middle: EventId,
    /// Meg's, which she has signed since her demotion as if it were from then.
    backdated: EventId,
}

fn aged(changes: usize) -> Aged {
    let mut log = Log::new();
    let meg = log.appoint(MEG, Rank::MODERATOR, Permissions::MODERATOR);
    let change = |number| {
        let moderator = log.appoint(account(number), Rank::MODERATOR, Permissions::MODERATOR);
        log.then(moderator, admit(ALL, &[XAN]));
        log.then(BY_OWNER, demote(moderator.0));
        log.then(BY_OWNER, rotate(ALL))
    };
    let middle = Vec::from_iter((0..changes).map(change))[changes / 2];
    log.then(BY_OWNER, demote(MEG));
    log.then(BY_OWNER, rotate(ALL));
    // No later rotation has seen this, and it names one of the staff.
    log.fork(meg, &[middle], kick(ALL, &[account(0)]));
    let backdated = log.then(meg, rotate(ALL));
    Aged { fold: log.fold(), middle, backdated }
}

/// How many times more `ask` allocates in a community that is four times as old.
fn growth(ask: impl Fn(&Aged)) -> f64 {
    let [young, old] =
        [YOUNG, OLD].map(aged).map(|aged| allocation_counter::measure(|| ask(&aged)));
    old.count_total as f64 / young.count_total as f64
}

#[test]
fn a_backdated_rotation_costs_no_more_with_age() {
    let growth = growth(|aged| assert!(aged.fold.was_authorised(aged.backdated)));
    assert!(growth < 2.0, "{growth}");
}

#[test]
fn an_old_audience_costs_only_as_much_as_the_later_changes_of_staff() {
    let asks: [fn(&Aged) -> EventId; 2] = [|aged| aged.middle, |aged| aged.backdated];
    for epoch in asks {
        let growth = growth(|aged| assert!(aged.fold.in_audience(epoch(aged), XAN)));
        assert!(growth < 8.0, "{growth}");
    }
}
