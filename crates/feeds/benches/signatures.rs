//! What a signer's first, second and later signatures cost to check, beside libsecp256k1 with the key already parsed.

use std::time::Instant;

use folkmoot_feeds::{Key, Signature};
use secp256k1::{Keypair, Message, SECP256K1};
use sha2::{Digest, Sha256};

const SIGNERS: u32 = 1_000;

fn main() {
    let keys = |n: u32| Keypair::from_seckey_slice(SECP256K1, &Sha256::digest(n.to_be_bytes()));
    let signers = Vec::from_iter((0..SIGNERS).flat_map(keys));
    for round in 1..=8 {
        let message = Message::from_digest([round; 32]);
        let signed = Vec::from_iter(signers.iter().map(|keys| {
            (keys.x_only_public_key().0, SECP256K1.sign_schnorr_no_aux_rand(&message, keys))
        }));
        let began = Instant::now();
        assert!(signed.iter().all(|(key, signature)| signature.verify(&message, key).is_ok()));
        let (library, began) = (began.elapsed() / SIGNERS, Instant::now());
        assert!(signed.iter().all(|(key, signature)| {
            Signature::new(signature.serialize()).is_by(Key(key.serialize()), [round; 32])
        }));
        println!("signature {round}: {:.1?}, against {library:.1?}", began.elapsed() / SIGNERS);
    }
}
