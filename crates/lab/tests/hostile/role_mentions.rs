//! A mention of a role or of everyone reaches those who follow nothing, if its author may make it.

use std::time::Duration;

use folkmoot_client::{Arrival, Command, Event, Refusal, Setting, StaffCommand, Succession};
use folkmoot_protocol::control::Field;
use folkmoot_protocol::ids::{ChannelId, Scope};
use folkmoot_protocol::message::Body;
use folkmoot_protocol::roles::Crowd;

use crate::member_roles::{audited, channel, give, refusal, role, take};
use crate::moot::*;
use crate::moves::{Move, NEW, stop};
use crate::successions::{paper, try_to_succeed};
use crate::traffic::BOTH_KINDS;

fn body(crowd: Crowd, text: &str) -> Body {
    Body::Post { text: text.into(), reply_to: None, mentions: vec![crowd.key()] }
}

fn mention(moot: &mut Moot, author: usize, channel: ChannelId, crowd: Crowd, text: &str) {
    moot.command(author, Command::Send { channel, body: body(crowd, text) });
    moot.wait(10);
}

/// Without the checks of the author's own client.
fn forge(moot: &mut Moot, author: usize, crowd: Crowd, text: &str) {
    let (content, sealed, address) = moot.seal_body(author, body(crowd, text), moot.now().unix_ms);
    moot.publish(author, |publisher, _| publisher.message(&content, &sealed, &address));
}

fn arrivals(moot: &Moot, member: usize) -> impl Iterator<Item = &Arrival> {
    moot.members[member].events.iter().filter_map(|event| match event {
        Event::Message(arrival) => Some(arrival),
        _ => None,
    })
}

fn notified(moot: &Moot, member: usize) -> Vec<&str> {
    let news = arrivals(moot, member)
        .filter(|each| each.live && each.hidden.is_none() && each.mentions(moot.key(member)));
    news.filter_map(|each| Some(each.message.content.body.post()?.text)).collect()
}

/// Yul follows no channel.
fn with_yul_idle(feeds: bool) -> (Moot, ChannelId) {
    let mut moot = audited(3, feeds);
    let general = moot.general();
    moot.command(YUL, Command::Unfollow(general));
    (moot, general)
}

fn restart_yul(moot: &mut Moot) {
    moot.restart_with_records(YUL);
    moot.command(YUL, Command::Unfollow(moot.general()));
    moot.members[YUL].events.clear();
    moot.wait(10);
}

#[test]
fn a_role_is_mentioned_by_anyone_if_it_is_mentionable_and_otherwise_by_moderators() {
    for feeds in BOTH_KINDS {
        let (mut moot, general) = with_yul_idle(feeds);
        let id = role(&mut moot, "Crew", false);
        let (deck, crew) = (channel(&mut moot, "deck", id), Crowd::Holders(id));
        mention(&mut moot, MEG, general, crew, "before he had it");
        give(&mut moot, ANN, id, &[MEG, XAN, YUL]);
        let send = Command::Send { channel: general, body: body(crew, "refused") };
        assert_eq!(refusal(&mut moot, XAN, send), Refusal::MayNotMention);
        forge(&mut moot, XAN, crew, "forged");
        mention(&mut moot, MEG, general, crew, "1");
        mention(&mut moot, MEG, deck, crew, "2");
        moot.set(ANN, Field::RoleMentionable(id), Setting::Flag(true));
        mention(&mut moot, XAN, general, crew, "3");
        mention(&mut moot, XAN, deck, crew, "4");
        take(&mut moot, ANN, id, YUL);
        moot.wait(10);
        mention(&mut moot, XAN, general, crew, "after he lost it");
        assert_eq!(notified(&moot, YUL), ["1", "2", "3", "4"], "{feeds}");
        assert!(moot.shown(ANN).contains(&"forged") && !notified(&moot, ANN).contains(&"forged"));
        assert_eq!(notified(&moot, OWNER), [""; 0]);
    }
}

#[test]
fn everyone_is_mentioned_once_though_away_and_a_member_can_neither_do_that_nor_bury_it() {
    for feeds in BOTH_KINDS {
        let (mut moot, general) = with_yul_idle(feeds);
        stop(&mut moot, [YUL]);
        mention(&mut moot, MEG, general, Crowd::Everyone, "hear ye");
        (0..600).for_each(|_| forge(&mut moot, XAN, Crowd::Everyone, "forged"));
        moot.order(OWNER, StaffCommand::Rotate(Scope::Community));
        moot.wait(600);
        restart_yul(&mut moot);
        assert_eq!(arrivals(&moot, YUL).count(), 1, "{feeds}");
        assert_eq!([ANN, XAN, YUL].map(|each| notified(&moot, each)), [["hear ye"]; 3]);
        restart_yul(&mut moot);
        assert_eq!(arrivals(&moot, YUL).count(), 0);
    }
}

#[test]
fn a_call_is_fetched_once_the_relays_that_have_it_are_back_and_its_deletion_follows() {
    let mut moot = audited(8, true);
    let channel = moot.general();
    stop(&mut moot, [YUL]);
    moot.discarding = Vec::from_iter(3..8);
    moot.command(MEG, Command::Send { channel, body: body(Crowd::Everyone, "regretted") });
    while moot.shown(MEG).is_empty() {
        moot.tick();
    }
    moot.discarding.clear();
    moot.wait(5);
    moot.order(OWNER, StaffCommand::Rotate(Scope::Community));
    moot.wait(60);
    let mut down = Vec::from_iter((0..3).map(|relay| moot.stop_relay(relay)));
    restart_yul(&mut moot);
    moot.relays[2] = down.pop().unwrap();
    moot.wait(120);
    assert_eq!(notified(&moot, YUL), ["regretted"]);

    let body = Body::Delete { of: arrivals(&moot, YUL).next().unwrap().message.id };
    moot.command(
        MEG,
        Command::Amend { channel, body: body.clone(), mentioned: vec![Crowd::Everyone.key()] },
    );
    moot.wait(20);
    assert!(arrivals(&moot, YUL).any(|each| each.message.content.body == body));
}

#[test]
fn a_call_is_prompt_though_a_change_of_relays_cuts_its_fetch_short() {
    for ticks in 0..10 {
        let (mut moot, channel) = with_yul_idle(true);
        Move::new(&mut moot).begin().finish(Command::CopyFromFormerRelays);
        moot.wait(10);
        moot.members[YUL].lag = Duration::from_millis(300);
        moot.command(MEG, Command::Send { channel, body: body(Crowd::Everyone, "hear ye") });
        (0..ticks).for_each(|_| moot.tick());
        Move::new(&mut moot).list(NEW, 0..0);
        moot.wait(8);
        assert_eq!(notified(&moot, YUL), ["hear ye"], "{ticks}");
    }
}

#[test]
fn old_calls_are_not_dropped() {
    let (mut moot, general) = with_yul_idle(true);
    stop(&mut moot, [YUL]);
    (0..70)
        .for_each(|number| mention(&mut moot, MEG, general, Crowd::Everyone, &format!("{number}")));
    moot.wait(600);
    restart_yul(&mut moot);
    assert_eq!(notified(&moot, YUL).len(), 70);
    restart_yul(&mut moot);
    assert_eq!(arrivals(&moot, YUL).count(), 0);
}

#[test]
fn a_hand_over_swallows_no_mention_of_everyone() {
    let is_notified = |hands_over: bool| {
        let mut moot = Moot::on(3, true);
        let general = moot.general();
        stop(&mut moot, [YUL]);
        mention(&mut moot, OWNER, general, Crowd::Everyone, "hear ye");
        if hands_over {
            let gift = Succession { paper: paper(&moot), heir: moot.key(ANN), theft: None };
            try_to_succeed(&mut moot, OWNER, gift).unwrap();
        }
        moot.members[ANN].is_steward = true;
        moot.restart_with_records(ANN);
        moot.wait(20);
        restart_yul(&mut moot);
        moot.wait(30);
        assert_eq!(moot.members[YUL].client.status().hold, None);
        notified(&moot, YUL) == ["hear ye"]
    };
    assert!(is_notified(false));
    assert!(is_notified(true));
}

#[test]
fn a_demoted_moderators_mention_of_everyone_counts_only_if_it_was_called_in_her_term() {
    let mut moot = Moot::on(3, true);
    let (general, in_her_term) = (moot.general(), moot.now().unix_ms);
    stop(&mut moot, [YUL]);
    mention(&mut moot, MEG, general, Crowd::Everyone, "hear ye");
    moot.order(OWNER, StaffCommand::Demote(moot.key(MEG)));
    moot.wait(20);
    forge(&mut moot, MEG, Crowd::Everyone, "too late");
    restart_yul(&mut moot);
    moot.command(YUL, Command::Follow { channel: general, since_ms: Some(in_her_term) });
    moot.wait(30);
    assert!(moot.shown(YUL).contains(&"too late"));
    assert!(!notified(&moot, YUL).contains(&"too late") && notified(&moot, YUL)[0] == "hear ye");
}

#[test]
fn a_resignation_overtakes_a_mention_of_everyone() {
    let is_notified = |resigns: bool| {
        let (mut moot, channel) = with_yul_idle(true);
        stop(&mut moot, [YUL]);
        moot.swallowing = Vec::from_iter(0..moot.relays.len());
        moot.command(MEG, Command::Send { channel, body: body(Crowd::Everyone, "hear ye") });
        moot.wait(1);
        moot.swallowing.clear();
        if resigns {
            moot.command(MEG, Command::Staff(StaffCommand::Resign));
        }
        moot.wait(90);
        restart_yul(&mut moot);
        notified(&moot, YUL) == ["hear ye"]
    };
    assert!(is_notified(false));
    assert!(is_notified(true));
}
