//! A return after a day of `old-harbour`: its round trips and bytes, also with a nearest relay that lies. `--nocapture` prints them.

use folkmoot_client::StaffCommand;
use folkmoot_feeds::{Reply, Request};
use folkmoot_protocol::control::{Action, Admission};
use folkmoot_protocol::crypto::SecretKey;
use folkmoot_protocol::ids::{MemberKey, Scope};

use crate::costs::{MODERATORS, in_a_wave, sign};
use crate::moot::*;
use crate::moves::stop;
use crate::stored_positions::reopen;
use crate::witnesses::sealed_under;

const EPOCHS_MISSED: usize = 40;

fn admit(moot: &mut Moot, count: usize) -> Vec<MemberKey> {
    let mut keys = Vec::from_iter((0..count).map(|_| SecretKey::random(&mut moot.rng).public()));
    keys.sort();
    let members = keys.iter().map(|&key| Admission::new(key, None)).collect();
    let action = Action::Admit { scope: Scope::Community, invite: None, members, names: None };
    let mut draft = moot.draft(OWNER, action);
    draft.under = None;
    let event = draft.sign(&moot.secret_key(OWNER)).unwrap();
    let offset = moot.fold(OWNER).frontier() + event.size() as u64;
    moot.publish(OWNER, |publisher, rng| publisher.control(&event, offset, rng));
    moot.wait(1);
    keys
}

/// There are 2,000 members and 231 staff. In each epoch that Yul has missed, two came and two were banned.
fn away() -> Moot {
    let mut moot = in_a_wave();
    let mut members = Vec::from_iter((0..10).flat_map(|_| admit(&mut moot, 200)));
    moot.order(OWNER, StaffCommand::Rotate(Scope::Community));
    moot.wait(100);
    stop(&mut moot, [YUL]);
    for epoch in 0..EPOCHS_MISSED {
        (0..2).for_each(|_| _ = admit(&mut moot, 1));
        for by in [epoch, EPOCHS_MISSED + epoch] {
            let targets = vec![members.swap_remove(23 * by)];
            sign(
                &mut moot,
                MODERATORS.start + by,
                Action::Ban { targets, purge: false, reason: None },
            );
            moot.tick();
        }
        moot.wait(45);
    }
    moot.resumes = false;
    moot
}

fn come_back(name: &str, moot: &mut Moot) -> (usize, usize) {
    let cost = reopen(moot, []);
    println!("{name}: {cost:?}");
    assert_eq!(sealed_under(moot, YUL), [moot.epoch()]);
    cost
}

/// Whether this answers a list that was to come whole.
fn is_led(passing: &Passing<'_>) -> bool {
    let is_whole =
        matches!(passing.cause, Asked::Record(Request::List { form, .. }) if form.whole_below > 0);
    passing.member == YUL && is_whole
}

#[test]
fn a_return_after_forty_epochs_takes_eight_round_trips() {
    let (round_trips, bytes) = come_back("honest", &mut away());
    assert!(round_trips <= 8 && bytes <= 300_000);
}

#[test]
fn leads_that_send_nothing_whole_hide_nothing_and_cost_only_the_fetches() {
    let mut moot = away();
    moot.tamper = Box::new(|passing| {
        let is_hidden = passing.relay < 2 && is_led(&passing);
        match passing.frame {
            Said::Record(Reply::Event { .. }) if is_hidden => vec![],
            frame => vec![frame],
        }
    });
    moot.relay_lag = (2..8).map(|relay| (relay, TICK * 2)).collect();
    let (round_trips, bytes) = come_back("hiding", &mut moot);
    assert!(round_trips <= 11 && bytes <= 300_000);
}

#[test]
fn leads_that_never_answer_are_not_waited_for() {
    let mut moot = away();
    moot.tamper = Box::new(|passing| match passing.relay < 2 && is_led(&passing) {
        true => vec![],
        false => vec![passing.frame],
    });
    moot.relay_lag = (2..8).map(|relay| (relay, TICK * 2)).collect();
    let (round_trips, bytes) = come_back("silent", &mut moot);
    assert!(round_trips <= 11 && bytes <= 300_000);
}
