//! A stock relay deletes any envelope that its author asks it to (NIP-09), so former staff can delete theirs.

use folkmoot_client::{Command, Setting, StaffCommand};
use folkmoot_protocol::control::Field;

use crate::moot::*;

fn sign_many(moot: &mut Moot, member: usize) {
    let field = Field::ChannelSlowMode(moot.general());
    (0..100).for_each(|_| moot.set(member, field, Setting::Number(0)));
}

/// With everyone else offline, has the relays delete what `former` published, and reads the log on a new device.
fn assert_log_survives(moot: &mut Moot, former: &[usize]) {
    moot.members.iter_mut().for_each(|member| member.running = false);
    for &member in former {
        let key = moot.key(member);
        moot.relays.iter_mut().flatten().for_each(|relay| relay.delete_by(key));
    }
    moot.members[YUL].log.clear();
    moot.restart(YUL);
    moot.wait(30);
    assert_eq!(moot.fold(YUL).fingerprint(), moot.fold(XAN).fingerprint());
}

#[test]
fn a_former_moderator_cannot_delete_part_of_the_log() {
    let mut moot = Moot::new();
    // The only steward is away, so nothing is packed.
    moot.members[OWNER].running = false;
    sign_many(&mut moot, MEG);
    moot.ban(ANN, moot.key(MEG));
    moot.wait(10);
    assert_log_survives(&mut moot, &[MEG]);
}

#[test]
fn whoever_made_the_copies_cannot_delete_them_once_demoted_too() {
    let mut moot = Moot::new();
    sign_many(&mut moot, MEG);
    moot.order(ANN, StaffCommand::Demote(moot.key(MEG)));
    moot.wait(10);
    moot.order(OWNER, StaffCommand::Demote(moot.key(ANN)));
    moot.wait(10);
    assert_log_survives(&mut moot, &[ANN, MEG]);
}

#[test]
fn copying_is_taken_up_again_after_a_restart() {
    let mut moot = Moot::new();
    sign_many(&mut moot, MEG);
    moot.command(OWNER, Command::Staff(StaffCommand::Demote(moot.key(MEG))));
    let demoted = (0..500).any(|_| {
        moot.tick();
        moot.fold(ANN).terms(moot.key(MEG)).is_empty()
    });
    assert!(demoted);
    moot.restart(OWNER);
    moot.wait(20);
    assert_log_survives(&mut moot, &[MEG]);
}
