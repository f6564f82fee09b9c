//! A start does not have the relays go through the whole log for an owner who has long been quiet.

use folkmoot_feeds::Request;
use folkmoot_protocol::control::Action;
use folkmoot_protocol::publish::Publisher;
use folkmoot_protocol::wire::Place;

use crate::costs::{sign, strangers};
use crate::hidden_pasts::only_run;
use crate::moot::*;

/// A month after the owner's last event, Ann has packed the log, and Yul has started since.
fn a_month_later() -> Moot {
    let mut moot = Moot::on(8, true);
    moot.pass_days(30);
    moot.members[ANN].is_steward = true;
    [ANN, YUL].into_iter().for_each(|member| moot.restart_with_records(member));
    moot.wait(30);
    for _ in 0..140 {
        let targets = strangers(&mut moot, 1);
        sign(&mut moot, ANN, Action::Unban { targets });
        moot.wait(1);
    }
    moot.wait(60);
    assert!(moot.fold(YUL).events().any(|event| *event.action() == Action::Merge { packed: true }));
    moot.restart_with_records(YUL);
    moot.wait(10);
    moot
}

/// How many days back a member's next start lists the owner's events.
fn days_listed(moot: &mut Moot, member: usize) -> u64 {
    moot.forget_requests();
    moot.restart_with_records(member);
    moot.wait(10);
    let (address, owner) = (moot.address.control.address(Place::Control), moot.key(OWNER));
    let since = |asked: &Asked| match asked {
        Asked::Record(Request::List { filter, .. })
            if filter.addresses.contains(&address.into())
                && filter.authors == [owner.into()].into() =>
        {
            Some(filter.since)
        }
        _ => None,
    };
    (moot.unix_s() - moot.requests(0, member).filter_map(since).min().unwrap()) / (24 * 3600)
}

#[test]
fn a_member_lists_a_week_of_the_owners_events_and_staff_all() {
    let mut moot = a_month_later();
    assert_eq!(days_listed(&mut moot, YUL), 7);
    assert!(days_listed(&mut moot, ANN) > 30);
}

#[test]
fn an_older_ban_that_turns_up_reaches_her_through_a_steward() {
    let mut moot = a_month_later();
    only_run(&mut moot, &[]);
    let ban = Action::Ban { targets: vec![moot.key(XAN)], purge: false, reason: None };
    let (mut draft, key) = (moot.draft(OWNER, ban), moot.secret_key(OWNER));
    draft.at -= 20 * 24 * 3600;
    let (date, event) = (draft.at, draft.sign(&key).unwrap());
    moot.publish(OWNER, |publisher, rng| Publisher { date, ..publisher }.control(&event, 0, rng));
    [ANN, YUL].into_iter().for_each(|member| moot.restart_with_records(member));
    moot.wait(60);
    assert!(moot.fold(YUL).is_banned(moot.key(XAN)));
}
