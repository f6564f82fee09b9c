//! Envelopes, messages, requests and links: what they protect, and that no input makes them panic.

mod files;
mod fuzz;
mod messages;
mod requests;
mod tallies;

use folkmoot_protocol::crypto::{Secret, SecretKey};
use folkmoot_protocol::ids::{ChannelId, CommunityId, EventId};
use folkmoot_protocol::invite::{Address, Invite};
use folkmoot_protocol::keys::TextKey;
use folkmoot_protocol::message::{Body, Content, KeyRef, Sealing};
use folkmoot_protocol::publish::{Destination, Publisher};
use folkmoot_protocol::wire::{ControlKey, Envelope};
use rand::SeedableRng;
use rand_chacha::ChaCha20Rng;

const COMMUNITY: CommunityId = CommunityId([9; 32]);
const KEY: KeyRef = KeyRef { community: [7; 12], channel: None };

fn rng() -> ChaCha20Rng {
    ChaCha20Rng::from_seed([0; 32])
}

fn key(byte: u8) -> SecretKey {
    SecretKey::from_secret(&Secret([byte; 32])).unwrap()
}

fn control() -> ControlKey {
    ControlKey(Secret([3; 32]))
}

fn chat_key() -> Secret {
    Secret([4; 32])
}

fn sealing(body: Body) -> Sealing {
    let content = Content {
        author: key(1).public(),
        name: "Ann".into(),
        channel: ChannelId([6; 16]),
        written_ms: 1_800_000_000_000,
        nonce: [8; 8],
        body,
        extras: <_>::default(),
    };
    Sealing { content, sent_ms: 1_800_000_000_001, head: EventId([10; 32]) }
}

fn seal(sealing: &Sealing, signer: &SecretKey) -> Vec<u8> {
    sealing.seal(signer, key(2).public(), COMMUNITY, &control(), (KEY, &chat_key()), &mut rng())
}

fn envelope(sealing: &Sealing) -> Envelope {
    let publisher = Publisher { control: &control(), key: &key(2), date: 1_800_000_000 };
    let write_key = TextKey(Secret([12; 32])).write_key();
    let to = Destination { address_secret: Secret([5; 32]), write_key };
    publisher.message(&sealing.content, &seal(sealing, &key(1)), &to)
}

fn invite() -> Invite {
    let (owner, relays) = (key(1).public(), vec!["wss://relay.example".into()]);
    let address = Address {
        community: COMMUNITY,
        control: control(),
        owner,
        staff: vec![],
        relays,
        epoch: None,
    };
    Invite { address, secret: [11; 16], name: "Tidewater".into() }
}
