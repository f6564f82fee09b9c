//! The client's status in a member's words.

use folkmoot_client::{Hold, Membership, Status};

/// What the client is waiting for.
pub fn obstacle(status: &Status) -> String {
    let connected = status.relays.iter().filter(|relay| relay.connected).count();
    let refusal = status.relays.iter().find_map(|relay| relay.refusal.as_ref());
    match (status.membership, status.hold, refusal) {
        (Membership::Joining(joining), None | Some(Hold::NotAdmitted), _) => joining.to_string(),
        (_, Some(hold), _) => hold.to_string(),
        (_, None, Some(refusal)) => {
            format!("too few relays have acknowledged, and one says: {refusal}")
        }
        (_, None, None) => {
            format!("waiting for the relays ({connected} of {} connected)", status.relays.len())
        }
    }
}

/// Why the roster, roles and channels that this device knows may not be the ones that everyone else knows.
pub fn out_of_date(status: &Status) -> Option<String> {
    (!status.caught_up || matches!(status.hold, Some(Hold::NoKey | Hold::CatchingUp)))
        .then(|| format!("{}, so what is known here may be out of date", obstacle(status)))
}
