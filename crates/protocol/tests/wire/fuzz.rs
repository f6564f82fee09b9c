//! Random input seldom gets past a first check, so each decoder is also given sound input with a few bytes changed.

use folkmoot_protocol::codec::Codec;
use folkmoot_protocol::message::Decrypted;
use folkmoot_protocol::request::Request;
use folkmoot_protocol::wire::{FromRelay, Payload, Received, Tag, pad, unpad};
use proptest::prelude::*;
use proptest::sample::{Index, select};

use crate::requests::join;
use crate::*;

fn damaged(sound: Vec<Vec<u8>>) -> impl Strategy<Value = Vec<u8>> {
    let changes = prop::collection::vec((any::<Index>(), any::<u8>(), 0..4u8), 0..4);
    let damaged = (select(sound), changes).prop_map(|(mut bytes, changes)| {
        for (place, byte, how) in changes {
            let place = place.index(bytes.len() + 1);
            match how {
                0 => bytes.truncate(place),
                1 => bytes.insert(place, byte),
                _ => bytes.get_mut(place).into_iter().for_each(|old| *old = byte),
            }
        }
        bytes
    });
    prop_oneof![9 => damaged, 1 => any::<Vec<u8>>()]
}

fn texts() -> Vec<Vec<u8>> {
    let envelope = envelope(&sealing(Body::text("hello")));
    let frames = [
        format!(r#"["EVENT","17",{}]"#, envelope.json()),
        format!(r#"[ "EVENT", "17", {} ]"#, envelope.json()),
        format!(r#"["OK","{}",false,"rate-limited: slow down"]"#, envelope.id),
        r#"["EOSE","3"]"#.to_owned(),
        r#"["CLOSED","3","error: no"]"#.to_owned(),
        invite().to_string(),
        invite().address.to_string(),
        Tag([1; 16]).to_string(),
    ];
    frames.map(String::into_bytes).into()
}

/// Whatever decodes has only that one spelling.
fn is_canonical<T: Codec>(bytes: &[u8]) -> bool {
    T::from_bytes(bytes).map_or(true, |value| value.to_bytes() == bytes)
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(5_000))]

    #[test]
    fn text_from_relays_and_people(bytes in damaged(texts())) {
        let text = String::from_utf8_lossy(&bytes);
        _ = (text.parse::<Invite>(), text.parse::<Address>(), Tag::parse(&text));
        if let Some(FromRelay::Event { json, .. }) = FromRelay::parse(&text)
            && let Ok(event) = Received::parse(json)
        {
            prop_assert_eq!(event.id, envelope(&sealing(Body::text("hello"))).id);
            _ = event.authenticate();
        }
    }

    #[test]
    fn plaintext_from_members(bytes in damaged(vec![
        sealing(Body::text("hello")).to_bytes(),
        join(&key(2), &key(2)).to_bytes(),
        Payload::Presence { device: [1; 8], claim_ms: 2_000 }.to_bytes(),
        invite().to_bytes(),
    ])) {
        prop_assert!(is_canonical::<Sealing>(&bytes) && is_canonical::<Request>(&bytes));
        prop_assert!(is_canonical::<Payload>(&bytes) && is_canonical::<Invite>(&bytes));
        let padded = pad(bytes.clone());
        prop_assert_eq!(unpad(&padded), Ok(&bytes[..]));
    }

    #[test]
    fn ciphertext(bytes in damaged(vec![seal(&sealing(Body::text("hello")), &key(1))])) {
        prop_assert!(control().open(&bytes).is_err());
        let opened = KeyRef::of(&bytes, &control()).and_then(|key| Decrypted::open(&bytes, (key, &chat_key())));
        if opened.is_ok_and(|opened| opened.verify(COMMUNITY, key(2).public()).is_ok()) {
            prop_assert_eq!(bytes, seal(&sealing(Body::text("hello")), &key(1)));
        }
    }
}
