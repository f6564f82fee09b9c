//! The limits are on each IP address, so many addresses together can take the relay from the others. This is an open bug.

use folkmoot_relay::Limits;

use crate::client::{envelope, now};
use crate::one_address::{MEMBER, Proxied, SMALL_BURSTS, TOO_FAST};

const QUOTA_FULL: &str = "error: the relay's storage quota is full";
/// An event of this size counts as four, so an address may publish 50 of them, which is 3 MB.
const EVENT_BYTES: usize = 60_000;
const QUOTA_BYTES: u64 = 4_000_000;

/// What a member is told who publishes after each of `strangers` addresses has published all that it may.
fn answer_after(strangers: u8) -> Result<String, String> {
    let relay = Proxied::with(Limits { max_storage_bytes: Some(QUOTA_BYTES), ..SMALL_BURSTS });
    let publish = |from: &str| relay.connect(from).publish(&envelope("a", now(), EVENT_BYTES));
    for stranger in (0..strangers).map(|host| format!("198.51.100.{host}")) {
        let refusal = (0..100).find_map(|_| publish(&stranger).err()).unwrap();
        assert!([TOO_FAST, QUOTA_FULL].contains(&refusal.as_str()), "{refusal}");
    }
    publish(MEMBER)
}

#[test]
#[should_panic(expected = "many-addresses-exhaust-a-relay is still open")]
fn strangers_at_several_addresses_leave_room_for_a_member() {
    answer_after(1).unwrap();
    if let Err(refusal) = answer_after(3) {
        assert_eq!(refusal, QUOTA_FULL);
        panic!("many-addresses-exhaust-a-relay is still open");
    }
}
