//! A message that the relays refuse for good must not keep the others in the outbox.

use folkmoot_client::{Command, Event, Progress};
use folkmoot_protocol::message::Body;

use crate::moot::*;
use crate::traffic::{BOTH_KINDS, Lies};

/// The first `silent` relays never answer for an event that `picks` picks, and the rest refuse it.
fn refuse(moot: &mut Moot, silent: usize, picks: fn(&str) -> bool) -> Lies {
    let lies = Lies::default();
    let told = lies.clone();
    moot.tamper = Box::new(move |Passing { relay, cause, frame, .. }| {
        if !told.tell_if(frame.is_ok() && picks(cause.text())) {
            return vec![frame];
        }
        let refusal = frame.text().replace(r#"true,"""#, r#"false,"invalid: too large""#);
        Vec::from_iter((relay >= silent).then(|| refusal.into()))
    });
    lies
}

fn saved(moot: &Moot) -> usize {
    let ids = moot.members[XAN].events.iter().filter_map(|event| match event {
        Event::Outbox { id, progress: Progress::Saved { .. }, .. } => Some(*id),
        _ => None,
    });
    std::collections::BTreeSet::from_iter(ids).len()
}

#[test]
fn a_message_that_the_relays_refuse_holds_up_no_other() {
    for (feeds, silent, down) in
        BOTH_KINDS.map(|feeds| [(feeds, 0, 0), (feeds, 3, 0), (feeds, 2, 3)]).concat()
    {
        let mut moot = Moot::on(8, feeds);
        (8 - down..8).for_each(|relay| _ = moot.stop_relay(relay));
        let (channel, lies) =
            (moot.general(), refuse(&mut moot, silent, |event| event.len() > 3_000));
        moot.command(XAN, Command::Send { channel, body: Body::text("long ".repeat(700)) });
        for sent in 1..=5 {
            moot.wait(7);
            moot.command(XAN, Command::Send { channel, body: Body::text("short") });
            moot.wait(3);
            assert_eq!(saved(&moot), sent, "feeds: {feeds}, {silent} silent, {down} down");
        }
        lies.assert_told();

        moot.tamper = Box::new(|passing| vec![passing.frame]);
        moot.wait(60);
        assert_eq!(saved(&moot), 6);
    }
}
