//! Unread marks, by following everything and by looking now and then. `--nocapture` prints what each costs.

use std::collections::BTreeSet;

use folkmoot_client::{Command, Event, Setting, StaffCommand};
use folkmoot_protocol::control::Field;
use folkmoot_protocol::ids::ChannelId;
use folkmoot_protocol::message::Body;
use rand::Rng;

use crate::moot::*;

const CHANNELS: usize = 1_200;

/// Plays 20 s of chat at 100 messages a second, and returns the bytes that reached the member who was given `commands`.
fn cost(commands: impl Fn(&[ChannelId], u64) -> Vec<Command>) -> usize {
    let mut moot = Moot::on(8, true);
    let channels: Vec<_> = (0..CHANNELS).map(|_| ChannelId::random(false, &mut moot.rng)).collect();
    let names = channels.iter().map(|&id| (Field::ChannelName(id), Setting::Text("c".into())));
    moot.order(OWNER, StaffCommand::Edit(names.collect()));
    moot.wait(2);
    commands(&channels, moot.now().unix_ms)
        .into_iter()
        .for_each(|command| moot.command(YUL, command));
    moot.wait(2);
    // Three relays claim to have nothing, and send nothing as it happens.
    moot.tamper = Box::new(|passing| {
        let hidden = passing.member == YUL && passing.relay < 3 && passing.frame.offers_events();
        if hidden { Vec::new() } else { vec![passing.frame] }
    });
    let (before, mut spoken) = (moot.members[YUL].received_bytes, BTreeSet::new());
    for _ in 0..1_000 {
        for sender in [ANN, XAN] {
            // The nth channel gets about an nth of the first's traffic.
            let channel = channels[(CHANNELS as f64).powf(moot.rng.random()) as usize - 1];
            spoken.insert(channel);
            moot.command(sender, Command::Send { channel, body: Body::text("hello") });
        }
        moot.tick();
    }
    moot.wait(45);
    let marked = moot.members[YUL].events.iter().filter_map(|event| match event {
        Event::Unread(channel) => Some(*channel),
        Event::Message(arrival) => Some(arrival.message.content.channel),
        _ => None,
    });
    assert_eq!(marked.collect::<BTreeSet<_>>(), spoken);
    let bytes = moot.members[YUL].received_bytes - before;
    println!("{} channels marked for {bytes} bytes", spoken.len());
    bytes
}

#[test]
fn three_silent_relays_hide_no_unread_channel_and_looking_costs_less_than_following() {
    let following = cost(|channels, _| {
        channels.iter().map(|&channel| Command::Follow { channel, since_ms: None }).collect()
    });
    let looking = cost(|channels, now| {
        vec![Command::WatchUnread(channels.iter().map(|&channel| (channel, now)).collect())]
    });
    assert!(looking < following, "{looking} bytes against {following}");
}
