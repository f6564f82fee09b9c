//! An event that staff have built on must reach the relays, even if its signer gave it to only one.

use folkmoot_protocol::control::Action;
use folkmoot_protocol::ids::Scope;
use folkmoot_protocol::publish::Publisher;
use folkmoot_protocol::wire::Place;

use crate::moot::*;

#[test]
fn a_cited_event_is_checked_again_if_no_relay_answered() {
    let mut moot = Moot::on(8, true);
    (ANN..=YUL).for_each(|member| moot.members[member].running = false);
    let ban = Action::Ban { targets: vec![moot.key(XAN)], purge: false, reason: None };
    let key = moot.secret_key(MEG);
    let ban = moot.draft(MEG, ban).sign(&key).unwrap();
    let address = moot.address.control.address(Place::Event(ban.id()));
    moot.tamper = Box::new(move |p| match p.cause.reads(address) {
        true => vec![p.cause.refusal("error: busy")],
        false => vec![p.frame],
    });
    let publisher = Publisher { control: &moot.address.control, key: &key, date: moot.unix_s() };
    let envelope = publisher.control(&ban, 0, &mut moot.rng);
    moot.publish_to(0, &envelope.frame);
    moot.wait(10);
    assert!(moot.fold(OWNER).in_past(ban.id(), moot.epoch()));

    moot.tamper = Box::new(|passing| vec![passing.frame]);
    moot.wait(10);
    moot.members[OWNER].running = false;
    moot.stop_relay(0);
    moot.wake(YUL);
    moot.wait(30);
    assert_eq!(moot.fold(YUL).epoch(Scope::Community), Some(moot.epoch()));
}
