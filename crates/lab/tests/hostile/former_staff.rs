//! What someone who was once staff can still do to others.

use folkmoot_protocol::control::{Action, Draft};
use folkmoot_protocol::ids::EventId;
use folkmoot_protocol::wire::{Envelope, KIND, Place};

use crate::hidden_pasts::{say, sealed_under};
use crate::moot::*;
use crate::obstruction::rotation_without_keys;

/// Meg is banned, and goes on with chains of void events, which she buries in junk, and one last rotation. Three relays then take connections and answer
/// nothing. Gives the ticks from Yul's start until she sends.
fn ticks_to_send(feeds: bool, rounds: u8, has_past: bool) -> usize {
    let mut moot = Moot::on(8, feeds);
    let mut draft = rotation_without_keys(&mut moot, MEG);
    moot.members[MEG].running = false;
    moot.ban(OWNER, moot.key(MEG));
    moot.wait(10);
    let addresses = [Place::Control, Place::Rotations].map(|at| moot.address.control.address(at));
    for round in 0..rounds {
        let action = Action::Merge { packed: true };
        let merge = moot.forge(MEG, Draft { action, ..draft.clone() });
        (draft.parents, draft.at) = (vec![merge], moot.unix_s());
        draft.parents = vec![moot.forge(MEG, draft.clone())];
        for junk in 0..20 {
            let junk = [round, junk];
            moot.publish(MEG, |by, _| Envelope::new(by.key, KIND, by.date, &addresses, &junk));
        }
        moot.wait(4);
    }
    if rounds > 0 {
        let parents = if has_past { draft.parents.clone() } else { vec![EventId([7; 32])] };
        moot.forge(MEG, Draft { parents, ..draft });
    }
    moot.tamper = Box::new(|p| if p.relay < 3 { Vec::new() } else { vec![p.frame] });
    moot.restart_with_records(YUL);
    say(&mut moot, YUL);
    let has_sent = |_: &usize| {
        moot.tick();
        !sealed_under(&moot, YUL).is_empty()
    };
    (0..3_000).find(has_sent).unwrap()
}

#[test]
fn their_void_events_and_junk_do_not_slow_a_start_while_three_relays_are_silent() {
    for feeds in [true, false] {
        let calm = ticks_to_send(feeds, 0, false);
        for has_past in [true, false] {
            let haunted = ticks_to_send(feeds, 10, has_past);
            // The look under her junk waits a second for the silent ones.
            assert!(haunted <= calm + 50, "{haunted} ticks against {calm}");
        }
    }
}
