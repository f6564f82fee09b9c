//! What banned accounts cost the others by going on publishing control events.

use folkmoot_client::{Command, Setting, StaffCommand};
use folkmoot_protocol::control::{Action, Draft, Field};
use folkmoot_protocol::crypto;
use folkmoot_protocol::ids::{EventId, Scope};

use crate::moot::*;

/// Eight relays, large events among the owner's newest, and Xan banned.
fn after_a_raid() -> Moot {
    let mut moot = Moot::on(8, true);
    for n in 0..12 {
        let topic = Setting::Text(format!("{n}").repeat(1_000));
        moot.set(OWNER, Field::ChannelTopic(moot.general()), topic);
    }
    moot.ban(OWNER, moot.key(XAN));
    moot.wait(10);
    moot
}

/// Xan publishes 50 control events a second under the owner's grant to Ann. A fifth are rotations, and a third have no past.
fn hammer(moot: &mut Moot, seconds: usize) {
    for n in 0..50 * seconds {
        let noise: [u8; 32] = crypto::random(&mut moot.rng);
        let action = match n % 5 {
            0 => Action::Rotate { scope: Scope::Community, keys: noise.into() },
            _ => Action::Ban {
                targets: vec![moot.key(YUL)],
                purge: true,
                reason: Some(noise.into()),
            },
        };
        let draft = moot.draft(ANN, action);
        let parents = if n % 3 == 0 { vec![EventId(noise)] } else { draft.parents.clone() };
        let event = Draft { parents, ..draft }.sign(&moot.secret_key(XAN)).unwrap();
        let offset = moot.fold(OWNER).frontier();
        moot.publish(XAN, |publisher, rng| publisher.control(&event, offset, rng));
        moot.tick();
    }
}

#[test]
fn an_idle_member_downloads_little_of_it() {
    let mut moot = after_a_raid();
    let before = moot.members[YUL].received_bytes;
    hammer(&mut moot, 60);
    let bytes = moot.members[YUL].received_bytes - before;
    println!("{bytes} bytes");
    assert!(bytes < 200_000, "{bytes} bytes in a minute");

    let epoch = moot.epoch();
    moot.command(OWNER, Command::Staff(StaffCommand::Rotate(Scope::Community)));
    hammer(&mut moot, 1);
    assert_ne!(moot.members[YUL].client.status().epoch, Some(epoch));
}

#[test]
fn a_newcomer_gets_in_without_downloading_it() {
    let mut moot = after_a_raid();
    let invite = moot.invite();
    // More than a newcomer is given as the newest, so it has to look for the rest.
    (0..30).for_each(|n| moot.set(MEG, Field::ChannelSlowMode(moot.general()), Setting::Number(n)));
    hammer(&mut moot, 60);
    let newcomer = moot.arrive(&invite);
    moot.members[newcomer].lag = 2 * TICK;
    hammer(&mut moot, 5);
    let bytes = moot.members[newcomer].received_bytes;
    println!("{bytes} bytes");
    assert_eq!(moot.members[newcomer].client.status().hold, None);
    assert!(bytes < 600_000, "{bytes} bytes");
}
