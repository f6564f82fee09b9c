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

/// What an owner must agree to before moving the community without a quorum.
pub const RESCUE_RISK: &str = "The relays in reach may lack a recent ban, demotion or new key, or may be hiding one. \
    Until a member who has it comes over, it does not count on the new relays, and a banned account can read there. \
    Members who can reach only old relays that have not heard of the move go on under the old key, and later bans do \
    not protect what they write. Messages that only the lost relays hold are left behind.";

pub const COPY_UNFINISHED: &str = "the community has moved, but not all of its history could be copied. \
    The former relays are still read, and retiring them copies from them again";

/// Why the roster, roles and channels that this device knows may not be the ones that everyone else knows.
pub fn out_of_date(status: &Status) -> Option<String> {
    (!status.caught_up
        || matches!(status.hold, Some(Hold::NoKey | Hold::CatchingUp | Hold::BehindLink)))
    .then(|| format!("{}, so what is known here may be out of date", obstacle(status)))
}
