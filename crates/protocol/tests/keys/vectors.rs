//! The vectors in `docs/reference/protocol.md`, which a second implementation can check itself against.

use folkmoot_protocol::codec::Codec;
use folkmoot_protocol::crypto::{Secret, SecretKey};
use folkmoot_protocol::ids::{CommunityId, EventId, MemberKey, Scope};
use folkmoot_protocol::keys::{
    self, Dealer, EpochSecret, Forest, Inheritance, Prefix, Repairs, Roster, Standing,
    TreePosition, WrapKey,
};
use rand::{CryptoRng, RngCore};

const SPECIFICATION: &str = include_str!("../../../../docs/reference/protocol.md");

/// Every random byte is 03.
struct Threes;

impl RngCore for Threes {
    fn next_u32(&mut self) -> u32 {
        u32::from_le_bytes([3; 4])
    }

    fn next_u64(&mut self) -> u64 {
        u64::from_le_bytes([3; 8])
    }

    fn fill_bytes(&mut self, bytes: &mut [u8]) {
        bytes.fill(3);
    }
}

impl CryptoRng for Threes {}

struct Pair([MemberKey; 2]);

impl Roster for Pair {
    fn scope(&self) -> Scope {
        Scope::Community
    }

    fn contains(&self, account: &MemberKey) -> bool {
        self.0.contains(account)
    }

    fn count(&self) -> usize {
        self.0.len()
    }

    fn members(&self) -> impl Iterator<Item = MemberKey> {
        self.0.into_iter()
    }

    fn standing(&self, _: &MemberKey) -> Standing {
        Standing::Staff
    }
}

#[cfg_attr(target_family = "wasm", wasm_bindgen_test::wasm_bindgen_test)]
#[test]
fn the_specifications_vectors_are_what_the_code_computes() {
    let [maker, member] = [1, 2].map(|byte| SecretKey::from_secret(&Secret([byte; 32])).unwrap());
    let earlier = EpochSecret(Secret([5; 32]));
    let text_keys = vec![(EventId([4; 32]), earlier.text_key())];
    let inheritance = Inheritance { address: Some(Secret([6; 32])), text_keys };
    let roster = Pair([maker.public(), member.public()]);
    let epoch = Forest::default()
        .rotate(&roster, &maker, &Repairs::default(), &inheritance, &mut Threes)
        .unwrap();
    let (dealer, secret, piece) =
        (Dealer::new(&maker, &[3; 16]), &epoch.secret, &epoch.pieces[0].1);
    let below = dealer.cohort(TreePosition::of(&member.public()).prefix(3));
    let fresh = WrapKey::fresh(&below, &dealer.ephemeral().public()).wrap(Prefix::TOP, &secret.0);
    let delivered = [(EventId([4; 32]), earlier.clone())];
    let delivery =
        keys::deliver(CommunityId([7; 32]), &member.public(), &delivered, &mut Threes).unwrap();

    let vectors = [
        ("member", member.public().to_bytes()),
        ("routes", keys::routes(&member.public()).to_vec().to_bytes()),
        ("ephemeral", dealer.ephemeral().public().to_bytes()),
        ("epoch-secret", secret.to_bytes()),
        ("chat-key", secret.chat_key().to_bytes()),
        ("private-chat", earlier.private_chat_key(secret).to_bytes()),
        ("text-key", secret.text_key().0.to_bytes()),
        ("sealing-key", secret.text_key().sealing_key().to_bytes()),
        ("piece", piece.bytes().to_vec()),
        ("piece-name", piece.name().to_bytes()),
        ("header", epoch.header.to_bytes()),
        ("child-secret", below.to_bytes()),
        ("fresh-wrap", fresh.to_vec()),
        ("delivery", delivery.concat()),
    ];
    let block = |(name, bytes): (&str, Vec<u8>)| {
        let lines: Vec<_> = bytes.chunks(48).map(hex::encode).collect();
        format!("{name:14}{}\n", lines.join(&format!("\n{:14}", "")))
    };
    let text = vectors.map(block).concat();
    assert!(SPECIFICATION.contains(&text), "docs/reference/protocol.md should hold:\n{text}");
}
