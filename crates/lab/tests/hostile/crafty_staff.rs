//! Staff who know how clients judge a missing past, and arrange to be misjudged.

use std::time::Duration;

use folkmoot_client::{Command, Setting, StaffCommand};
use folkmoot_protocol::control::{Action, Draft, Field};
use folkmoot_protocol::ids::{ChannelId, EventId, Scope};
use folkmoot_protocol::message::Body;
use folkmoot_protocol::wire::{Envelope, KIND, Payload, Place};

use crate::hidden_pasts::*;
use crate::moot::*;
use crate::obstruction::rotation_without_keys;
use crate::traffic::{BOTH_KINDS, junk, lists, withhold};

/// The owner and Yul come back while Max is away. Says whether Yul uses no key but that of `epoch`.
fn returner_keeps_to(moot: &mut Moot, epoch: EventId) -> bool {
    [OWNER, YUL].into_iter().for_each(|member| moot.restart_with_records(member));
    say(moot, YUL);
    moot.wait(90);
    let fold = moot.fold(YUL);
    sealed_under(moot, YUL).iter().all(|&used| used == epoch || fold.in_past(epoch, used))
}

/// ```text
/// (hidden) ── Meg merges ── Max bans Xan ── Max rotates
/// Meg resigns
/// ```
#[test]
fn a_moderator_who_hides_a_past_and_then_resigns_does_not_hide_a_ban() {
    let is_safe = |feeds, resigns| {
        let mut moot = with_two_moderators(feeds);
        only_run(&mut moot, &[ANN, MAX]);
        let resignation = moot.draft(MEG, Action::Resign);
        hide_a_past(&mut moot, 30, 50);
        let epoch = max_locks_xan_out(&mut moot);
        only_run(&mut moot, &[]);
        if resigns {
            moot.forge(MEG, resignation);
        }
        returner_keeps_to(&mut moot, epoch)
    };
    for feeds in BOTH_KINDS {
        assert!(is_safe(feeds, false));
        assert!(is_safe(feeds, true));
    }
}

#[test]
fn a_moderators_junk_does_not_crowd_out_an_equals_ban() {
    let is_safe = |feeds, count| {
        let mut moot = with_two_moderators(feeds);
        only_run(&mut moot, &[MAX]);
        let epoch = max_locks_xan_out(&mut moot);
        only_run(&mut moot, &[]);
        for place in [Place::Control, Place::Rotations] {
            let (key, address) = (moot.secret_key(MEG), moot.address.control.address(place));
            for number in 0..count {
                let junk = Envelope::new(&key, KIND, moot.unix_s(), &[address], &[number; 50]);
                moot.publish(MEG, |_, _| junk);
            }
        }
        moot.wait(20);
        returner_keeps_to(&mut moot, epoch)
    };
    for feeds in BOTH_KINDS {
        assert!(is_safe(feeds, 0));
        assert!(is_safe(feeds, 20));
    }
}

/// Each event of the chain is only at its own address, so each takes a round trip, and the search never fails.
#[test]
fn a_withheld_parent_below_a_long_chain_does_not_hold_messages() {
    let is_sent = |events| {
        let mut moot = Moot::on(8, true);
        only_run(&mut moot, &[OWNER, YUL]);
        moot.members.iter_mut().for_each(|member| member.lag = Duration::from_millis(100));
        let mut parents = vec![EventId([7; 32])];
        for _ in 0..events {
            let draft = Draft { parents, ..moot.draft(MEG, Action::Merge { packed: false }) };
            let event = draft.sign(&moot.secret_key(MEG)).unwrap();
            parents = vec![event.id()];
            let places = [Place::Event(event.id())];
            let payload = Payload::Control(Box::new((*event).clone()));
            moot.publish(MEG, |publisher, rng| publisher.payload(&payload, &places, rng));
        }
        let draft = Draft { parents, ..rotation_without_keys(&mut moot, MEG) };
        moot.forge(MEG, draft);
        moot.wait(1);
        say(&mut moot, YUL);
        moot.wait(90);
        !sealed_under(&moot, YUL).is_empty()
    };
    assert!(is_sent(1));
    assert!(is_sent(700));
}

/// Ann and Yul are in a private channel. The owner is not, but her steward is online.
#[test]
fn a_withheld_parent_in_a_private_channel_does_not_hold_its_members_public_messages() {
    let is_sent = |is_private| {
        let mut moot = Moot::on(8, true);
        let channel = ChannelId::random(true, &mut moot.rng);
        moot.set(ANN, Field::ChannelName(channel), Setting::Text(String::new()));
        let members = vec![moot.key(ANN), moot.key(YUL)];
        moot.order(ANN, StaffCommand::AddToChannel { channel, members });
        moot.order(ANN, StaffCommand::Rotate(channel.scope()));
        moot.wait(2);
        only_run(&mut moot, &[OWNER, YUL]);
        (0..2).for_each(|relay| _ = moot.stop_relay(relay));
        let mut draft = rotation_without_keys(&mut moot, MEG);
        if let Action::Rotate { scope, .. } = &mut draft.action {
            *scope = if is_private { channel.scope() } else { Scope::Community };
        }
        moot.forge(MEG, Draft { parents: vec![EventId([7; 32])], ..draft });
        moot.wait(1);
        say(&mut moot, YUL);
        moot.wait(90);
        assert_eq!(sealed_under(&moot, YUL).len(), 1, "private: {is_private}");

        moot.command(YUL, Command::Send { channel, body: Body::text("secret") });
        moot.wait(10);
        sealed_under(&moot, YUL).len() == 2
    };
    assert!(is_sent(false));
    assert!(!is_sent(true), "the channel itself may have a newer key");
}

/// Junk among the newest rotations makes a client look past it before it sends. One relay never ends that answer.
#[test]
fn one_liar_cannot_drag_out_the_look_past_junk() {
    let mut moot = Moot::on(8, true);
    only_run(&mut moot, &[]);
    let address = moot.address.control.address(Place::Rotations);
    let is_the_look = move |asked: &Asked| {
        lists(asked, address) && asked.filter().is_some_and(|filter| !filter.authors.is_empty())
    };
    let lies = withhold(&mut moot, move |p| p.relay == 0 && is_the_look(p.cause));
    let date = moot.unix_s();
    let first = junk(&mut moot, address, date);
    moot.publish_to(0, &first.frame);
    moot.wait(20);
    moot.restart_with_records(YUL);
    say(&mut moot, YUL);
    for _ in 0..8 {
        (0..25).for_each(|_| moot.tick());
        let look = moot.requests(0, YUL).filter(|asked| is_the_look(asked)).last().unwrap().clone();
        let mut forged = junk(&mut moot, address, date).compact().clone();
        forged.author = moot.key(OWNER).into();
        moot.inject(0, YUL, look.answer(forged));
    }
    lies.assert_told();
    assert_eq!(sealed_under(&moot, YUL), [moot.epoch()]);
}
