//! Junk at the request address costs stewards a budget, and stops no request by another invite.

use folkmoot_client::{Command, Membership};
use folkmoot_protocol::crypto::SecretKey;
use folkmoot_protocol::invite::Invite;
use folkmoot_protocol::wire::Place;

use crate::flooder::*;
use crate::moot::*;

/// 2 KB a second from each of eight relays.
const BUDGET: usize = 16 << 10;

fn flooder(moot: &mut Moot, write_key: Option<SecretKey>) -> Flooder {
    // Ten envelopes at a time, which makes 100 KB a second.
    let addresses = vec![moot.address.control.address(Place::Requests); 10];
    Flooder::at(moot, addresses, write_key)
}

fn is_admitted_during(moot: &mut Moot, flooder: &Flooder, invite: &Invite) -> bool {
    let newcomer = moot.arrive(invite);
    flooder.flood(moot, 2, OWNER);
    let status = moot.members[newcomer].client.status();
    status.membership == Membership::Member && status.hold.is_none()
}

#[test]
fn junk_under_any_key_costs_a_budget_and_stops_no_other_invite() {
    for whose in ["nobody's", "an invite's", "the epoch's"] {
        let mut moot = Moot::on(8, true);
        let (leaked, other) = (moot.invite(), moot.invite());
        let write_key = match whose {
            "nobody's" => None,
            "an invite's" => Some(leaked.key()),
            _ => Some(moot.seal(XAN, "", 0).2.write_key),
        };
        let (flooder, usual) = (flooder(&mut moot, write_key), calm(&mut moot, 30, OWNER));
        flooder.flood(&mut moot, 15, OWNER);
        let extra = flooder.flood(&mut moot, 30, OWNER).saturating_sub(usual) / 30;
        assert!(extra <= BUDGET, "under {whose} key: {extra} bytes a second");
        assert!(is_admitted_during(&mut moot, &flooder, &other), "under {whose} key");
        assert!(moot.members[ANN].client.status().steward_online, "under {whose} key");
    }
}

#[test]
fn a_member_can_leave_and_a_new_invite_works_during_a_strangers_flood() {
    let mut moot = Moot::on(8, true);
    let flooder = flooder(&mut moot, None);
    flooder.flood(&mut moot, 15, OWNER);
    let invite = moot.invite();
    assert!(is_admitted_during(&mut moot, &flooder, &invite));
    moot.command(YUL, Command::Leave);
    flooder.flood(&mut moot, 2, OWNER);
    assert_eq!(moot.members[YUL].client.status().membership, Membership::Left);
}

#[test]
fn junk_does_not_bury_a_request_that_was_made_while_no_steward_was_online() {
    let mut moot = Moot::on(3, true);
    let invite = moot.invite();
    [OWNER, ANN, MEG].into_iter().for_each(|staff| moot.members[staff].running = false);
    let newcomer = moot.arrive(&invite);
    moot.wait(2);
    moot.members[newcomer].running = false;
    let flooder = Flooder { bytes: 400, ..flooder(&mut moot, None) };
    (0..300).for_each(|_| flooder.strike(&mut moot));
    moot.wait(120);
    moot.restart_with_records(OWNER);
    moot.wait(5);
    assert!(
        moot.fold(OWNER).is_member(folkmoot_protocol::ids::Scope::Community, moot.key(newcomer))
    );
}
