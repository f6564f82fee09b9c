//! Open bugs, each beside its control. Their pages in `journal/bugs` say what is known.

use folkmoot_client::{Command, Event, Hidden, InviteTerms, Outcome, StaffCommand, Succession};
use folkmoot_protocol::ids::Scope;
use folkmoot_protocol::message::Body;
use folkmoot_protocol::wire::Place;
use moot_lab::simulate::{Plot, simulate};

use crate::known_bug::known_bug;
use crate::member_roles::say;
use crate::moot::*;
use crate::moves::stop;
use crate::successions::paper;
use crate::traffic::{BOTH_KINDS, withhold};
use crate::unpublished::{is_on_a_relay, is_rotation, until_signed};

/// Yul is cut off while Xan posts, leaves and is locked out. Gives how the post is hidden, each time that it reaches her.
fn arrivals_after_a_rotation(feeds: bool) -> Vec<Option<Hidden>> {
    let mut moot = Moot::on(3, feeds);
    moot.wait(120);
    let epoch = moot.epoch();
    moot.part(YUL, 0..3);
    moot.wait(2);
    moot.command(XAN, Command::Send { channel: moot.general(), body: Body::text("at six") });
    moot.wait(12);
    assert_eq!(moot.shown(MEG), ["at six"]);
    moot.command(XAN, Command::Leave);
    moot.wait(5);
    assert_ne!(moot.epoch(), epoch);
    moot.part(YUL, []);
    moot.wait(90);
    assert_eq!(moot.members[YUL].client.status().epoch, Some(moot.epoch()));
    let arrivals = moot.members[YUL].events.iter().filter_map(|event| match event {
        Event::Message(arrival) => Some(arrival.hidden),
        _ => None,
    });
    arrivals.collect()
}

/// It passes, so it does not show what lost such deliveries at the peak.
#[test]
fn a_follower_who_was_cut_off_gets_the_post_of_someone_who_left_meanwhile() {
    for feeds in BOTH_KINDS {
        assert_eq!(arrivals_after_a_rotation(feeds), [None], "feeds: {feeds}");
    }
}

/// The owner, who is the only steward, admits someone without history and stops.
fn does_chat_go_on(is_rotation_lost: bool) -> bool {
    let mut moot = Moot::on(3, true);
    let terms = InviteTerms { withholds_history: true, ..Default::default() };
    let Outcome::Invite(invite) = moot.order(OWNER, StaffCommand::Invite(terms)) else { panic!() };
    if is_rotation_lost {
        (moot.swallowing, moot.swallowing_at) = ((0..3).collect(), Some(Place::Rotations));
    }
    let (nina, general) = (moot.arrive(&invite), moot.general());
    let rotation = until_signed(&mut moot, OWNER, is_rotation);
    moot.wait(1);
    stop(&mut moot, [OWNER]);
    moot.swallowing.clear();
    moot.wait(5);
    assert!(moot.fold(YUL).is_member(Scope::Community, moot.key(nina)));
    assert_eq!(is_on_a_relay(&moot, rotation), !is_rotation_lost);
    say(&mut moot, YUL, general, "meanwhile");
    moot.wait(120);
    moot.shown(XAN) == ["meanwhile"]
}

#[test]
fn a_steward_who_stops_between_an_admission_and_its_rotation_holds_up_no_chat() {
    assert!(does_chat_go_on(false));
    known_bug("half-an-admission-holds-chat", does_chat_go_on(true));
}

/// Every relay stores the owner's hand-over to Xan, and she is then cut off for 40 s.
fn does_a_change_of_owner_stay(is_answered: bool) -> bool {
    let mut moot = Moot::on(5, true);
    let succession = Succession { paper: paper(&moot), heir: moot.key(XAN), theft: None };
    withhold(&mut moot, move |it| {
        !is_answered && it.member == OWNER && (it.live || it.frame.is_ok())
    });
    moot.command(OWNER, Command::Succeed(succession.into()));
    let is_xans = |moot: &Moot, member| moot.fold(member).owner() == Some(moot.key(XAN));
    let is_stored = (0..3_000).any(|_| {
        moot.tick();
        is_xans(&moot, OWNER) && is_xans(&moot, YUL)
    });
    assert!(is_stored);
    moot.part(OWNER, 0..5);
    withhold(&mut moot, |_| false);
    let stays = (0..40).fold(true, |stays, _| {
        moot.wait(1);
        stays && is_xans(&moot, OWNER)
    });
    moot.part(OWNER, []);
    moot.wait(60);
    assert!(is_xans(&moot, OWNER));
    stays
}

#[test]
fn a_change_of_owner_stays_in_the_log_while_the_relays_that_stored_it_are_silent() {
    assert!(does_a_change_of_owner_stay(true));
    known_bug("log-takes-back-a-stored-change", does_a_change_of_owner_stay(false));
}

fn passes(seed: u64, plot: Plot) -> bool {
    let failures = simulate(seed..seed + 1, |_| plot.clone(), Some(1)).failures;
    println!("{failures:#?}");
    failures.is_empty()
}

#[test]
fn history_ends_on_a_slow_line_beside_four_stock_relays() {
    const SEED: u64 = 83_000_214;
    let plot = Plot::compound(SEED).with_insider(SEED);
    assert!(passes(SEED, plot.clone()));
    known_bug("slow-stock-relays-miss-deadlines", passes(SEED, plot.with_scarcity(SEED)));
}
