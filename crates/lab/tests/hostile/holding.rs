//! A relay holds a rotation only if it can show it. Anyone can publish at its addresses.

use folkmoot_client::{Command, StaffCommand};
use folkmoot_protocol::crypto::SecretKey;
use folkmoot_protocol::ids::{EventId, Scope};
use folkmoot_protocol::wire::{Envelope, KIND, Place, Received};

use crate::moot::*;
use crate::traffic::withhold;
use crate::witnesses::{say, sealed_under, stop, stop_everyone};

/// More than a client would download to find the real one among them.
const JUNK: u8 = 40;

/// The owner's envelopes of the current rotation on a relay.
fn originals(moot: &Moot, relay: usize) -> Vec<Received> {
    let address = moot.address.control.address(Place::Event(moot.epoch()));
    let all = moot.relays[relay].as_ref().unwrap().events();
    all.map(|event| Received::parse(event).unwrap())
        .filter(|event| event.pubkey == moot.key(OWNER) && event.addresses.contains(&address))
        .collect()
}

/// Has a stranger publish `content` at the addresses of the current rotation.
fn imitate(moot: &mut Moot, relays: &[usize], content: &[u8]) {
    let (stranger, original) = (SecretKey::random(&mut moot.rng), &originals(moot, 0)[0]);
    let fake = Envelope::new(&stranger, KIND, moot.unix_s(), &original.addresses, content);
    relays.iter().for_each(|&relay| moot.publish_to(relay, &fake.frame));
}

/// Relays 6 and 7 are down for a ban, and come back when everyone is away.
fn two_relays_miss_a_ban(feeds: bool) -> Moot {
    let mut moot = Moot::on(8, feeds);
    let stopped = [6, 7].map(|relay| (relay, moot.stop_relay(relay)));
    moot.ban(OWNER, moot.key(XAN));
    moot.wait(10);
    (OWNER..=YUL).for_each(|member| moot.members[member].running = false);
    stopped.into_iter().for_each(|(relay, server)| moot.relays[relay] = server);
    moot
}

#[test]
fn a_member_passes_the_rotation_on_in_spite_of_junk_at_its_address() {
    for feeds in [true, false] {
        let mut moot = two_relays_miss_a_ban(feeds);
        (0..JUNK).for_each(|n| imitate(&mut moot, &[0, 1, 2, 3, 4, 5, 6, 7], &[n; 300]));
        moot.restart(YUL);
        moot.wait(30);
        assert_eq!([6, 7].map(|relay| originals(&moot, relay).len()), [1, 1]);
        let status = moot.members[YUL].client.status();
        assert!(status.relays.iter().all(|relay| relay.caught_up));
    }
}

#[test]
fn staff_count_neither_junk_nor_a_strangers_copy_toward_a_lockout() {
    let mut moot = two_relays_miss_a_ban(true);
    let copy = originals(&moot, 0).remove(0).content;
    imitate(&mut moot, &[6], &[0; 300]);
    imitate(&mut moot, &[7], &copy);
    let holders =
        |moot: &Moot| moot.members[OWNER].client.status().rotation_reach[&Scope::Community].holders;
    moot.swallowing = vec![6, 7];
    moot.restart(OWNER);
    moot.wait(10);
    assert_eq!(holders(&moot), 6);

    moot.swallowing.clear();
    moot.wait(120);
    assert_eq!([6, 7].map(|relay| originals(&moot, relay).len()), [1, 1]);
    assert_eq!(holders(&moot), 8);
}

#[test]
fn a_member_does_not_take_a_strangers_copy_for_the_rotation() {
    for feeds in [true, false] {
        let mut moot = two_relays_miss_a_ban(feeds);
        let copy = originals(&moot, 0).remove(0).content;
        imitate(&mut moot, &[6, 7], &copy);
        moot.restart(YUL);
        moot.wait(30);
        assert_eq!([6, 7].map(|relay| originals(&moot, relay).len()), [1, 1]);
    }
}

/// Has Meg put envelopes of her own, dated ahead, at the address of an event.
fn bury(moot: &mut Moot, event: EventId) {
    let address = [moot.address.control.address(Place::Event(event))];
    for n in 0..4 {
        moot.publish(MEG, |by, _| Envelope::new(by.key, KIND, by.date + 800, &address, &[n; 300]));
    }
}

#[test]
fn a_moderator_who_buries_her_rotations_stops_neither_messages_nor_her_ban() {
    for (feeds, keeps_rotating) in [(true, false), (false, false), (true, true), (false, true)] {
        let mut moot = Moot::on(8, feeds);
        stop_everyone(&mut moot);
        stop(&mut moot, 0..3);
        moot.restart_with_records(MEG);
        moot.order(MEG, StaffCommand::Rotate(Scope::Community));
        let meg_goes_on = |moot: &mut Moot, seconds: u64| {
            for tick in 0..seconds * 10 {
                let epoch = moot.fold(MEG).epoch(Scope::Community).unwrap();
                if keeps_rotating || tick == 0 {
                    bury(moot, epoch);
                }
                if keeps_rotating && tick % 5 == 0 && moot.members[MEG].client.status().unsaved == 0
                {
                    let (now, rotate) = (moot.now(), StaffCommand::Rotate(Scope::Community));
                    _ = moot.members[MEG].client.handle_command(now, Command::Staff(rotate));
                }
                (0..5).for_each(|_| moot.tick());
            }
        };
        // They have heard of the rotation when they start again.
        [OWNER, YUL].into_iter().for_each(|member| moot.restart_with_records(member));
        meg_goes_on(&mut moot, 2);
        moot.members[OWNER].running = false;
        moot.restart_with_records(YUL);
        say(&mut moot, YUL);
        meg_goes_on(&mut moot, 10);
        assert_ne!(sealed_under(&moot, YUL), [], "{feeds} {keeps_rotating}");

        moot.restart_with_records(OWNER);
        let (targets, reason) = (vec![moot.key(MEG)], String::new());
        moot.command(OWNER, Command::Staff(StaffCommand::Ban { targets, purge: false, reason }));
        meg_goes_on(&mut moot, 10);
        assert!(moot.fold(YUL).is_banned(moot.key(MEG)), "{feeds} {keeps_rotating}");
    }
}

/// On a relay that takes one event a second, a past that it already had once kept a new ban waiting for half a minute.
#[test]
fn a_relay_that_missed_a_rotation_is_given_only_what_it_lacks_of_its_past() {
    for feeds in [true, false] {
        let mut moot = two_relays_miss_a_ban(feeds);
        let ban = moot.fold(YUL).event(moot.epoch()).unwrap().parents()[0];
        let repeats = withhold(&mut moot, |p| p.relay == 7 && p.frame.text().contains("duplicate"));
        moot.restart(YUL);
        moot.wait(60);
        let address = moot.address.control.address(Place::Event(ban));
        let mut held = moot.relays[7].as_ref().unwrap().events();
        assert!(held.any(|event| Received::parse(event).unwrap().addresses.contains(&address)));
        assert!(repeats.count() <= 1, "it was sent {} that it had", repeats.count());
    }
}
