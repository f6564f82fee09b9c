//! The bytes that docs/reference/feeds.md specifies, written out by hand, and envelopes to and from JSON.

use folkmoot_feeds::*;
use proptest::prelude::*;
use secp256k1::{Keypair, SECP256K1};

fn keys(number: u8) -> Keypair {
    Keypair::from_seckey_slice(SECP256K1, &[number; 32]).unwrap()
}

fn bytes(record: &impl serde::Serialize) -> Vec<u8> {
    let mut message = Vec::new();
    encode(record, &mut message);
    message
}

fn envelope(content: Vec<u8>, addresses: Vec<[u8; 16]>, has_write_key: bool) -> Envelope {
    let author = (&keys(1)).into();
    let write = has_write_key.then(|| WriteProof::new(&keys(2), author));
    let addresses = addresses.into_iter().map(Address).collect();
    Envelope {
        ephemeral: false,
        author,
        created_at: 300,
        addresses,
        write,
        bucket: 9,
        content,
        signature: None,
    }
    .signed(&keys(1))
}

#[test]
fn an_alert_and_its_news_have_the_specified_bytes() {
    let (addresses, armed) = (Addresses::Named(SetName([1; 32])), [0, 9].into_iter().collect());
    let alert = Request::Alert { alert: 7, addresses, armed, since: 5, from: 6, interval_ms: None };
    let expected: [&[u8]; 3] = [&[8, 7, 0], &[1; 32], &[2, 1, 2, 5, 6, 0]];
    assert_eq!(bytes(&alert), expected.concat());
    let news = Reply::News { alert: 7, offset: 3, places: vec![0, 128] };
    assert_eq!(bytes(&news), [9, 7, 3, 2, 0, 0x80, 1]);
}

#[test]
fn an_open_record_has_the_specified_bytes() {
    let filter = Filter {
        write_keys: [(Key([2; 32]), WriteKey::ClosedBy(Address([3; 16])))].into(),
        since: 5,
        ..Filter::at([Address([1; 16])])
    };
    let start = Start::At(Position { incarnation: Incarnation([4; 8]), offset: 128 });
    let form = Form { whole_below: 4_096, signatures: true };
    let open =
        Request::Open { feed: 7, priority: Priority::Chat, form, interval_ms: 20, start, filter };
    let expected: [&[u8]; 10] = [
        &[0, 7, 2, 0x80, 0x20, 1, 20, 1],
        &[4; 8],
        &[0x80, 1],
        &[1],
        &[1; 16],
        &[0, 1],
        &[2; 32],
        &[1],
        &[3; 16],
        &[5, 0],
    ];
    assert_eq!(bytes(&open), expected.concat());
}

#[test]
fn an_event_record_has_the_specified_bytes() {
    let envelope = Envelope { signature: None, ..envelope(vec![0xaa, 0xbb], vec![[1; 16]], false) };
    let expected: [&[u8]; 5] =
        [&[0, 7, 0], &envelope.author.0, &[0xac, 2, 1], &[1; 16], &[0, 9, 2, 0xaa, 0xbb, 0]];
    let mut from_parts = Vec::new();
    encode_event(7, &bytes(&envelope), &mut from_parts);
    assert_eq!(from_parts, expected.concat());
    assert_eq!(bytes(&Reply::Event { number: 7, envelope }), from_parts);
}

#[test]
fn a_write_proof_does_not_carry_over_to_another_author() {
    let envelope = envelope(Vec::new(), Vec::new(), true);
    assert!(envelope.is_authentic());
    assert!(!envelope.signed(&keys(3)).is_authentic());
}

proptest! {
    #[test]
    fn json_is_read_back_and_no_altered_text_is_read_as_another_envelope(
        content: Vec<u8>,
        addresses in prop::collection::vec(any::<[u8; 16]>(), 0..3),
        has_write_key: bool,
        place: prop::sample::Index,
        removed in 0..3_usize,
        added in "[0Aa\"\\\\ ,\\]=]{0,2}",
    ) {
        let envelope = envelope(content, addresses, has_write_key);
        let mut json = envelope.to_json().unwrap();
        prop_assert_eq!(Envelope::from_json(&json), Ok((envelope.id(), envelope.clone())));

        let start = place.index(json.len() - removed);
        json.replace_range(start..start + removed, &added);
        if let Ok((id, read)) = Envelope::from_json(&json) {
            prop_assert_eq!((id, Envelope { signature: envelope.signature, ..read }), (envelope.id(), envelope));
        }
    }
}

#[test]
fn ids_have_the_same_bytes_either_way() {
    let (ids, mut direct) = (Vec::from_iter((0..200).map(|n| ShortId([n; 12]))), Vec::new());
    encode_ids(300, &ids, &mut direct);
    assert_eq!(bytes(&Reply::Ids { number: 300, ids }), direct);
}

/// Each envelope of every shape and each list of ids is also cut short at every byte, and has every byte replaced.
#[test]
fn replies_are_read_the_same_either_way() {
    let full = envelope(vec![0xaa, 0xbb], vec![[1; 16], [2; 16]], true);
    let keyless = full.write.map(|proof| WriteProof { key: None, ..proof });
    let envelopes = [
        Envelope { write: keyless, signature: None, ..full.clone() },
        Envelope { ephemeral: true, ..envelope(Vec::new(), Vec::new(), false) },
        full,
    ];
    let events = envelopes.map(|envelope| Reply::Event { number: 300, envelope });
    let lists = [0, 3].map(|length| (0..length).map(|n| ShortId([n; 12])).collect());
    let check = |message: &[u8]| {
        assert_eq!(Vec::from_iter(decode_replies(message)), Vec::from_iter(decode(message)));
    };
    for reply in events.into_iter().chain(lists.map(|ids| Reply::Ids { number: 7, ids })) {
        let message = bytes(&(reply, Reply::Reached { feed: 7, offset: 128 }));
        assert_eq!(decode_replies(&message).flatten().count(), 2);
        for place in 0..message.len() {
            check(&message[..=place]);
            for other in [&[0][..], &[1], &[2], &[0x80], &bytes(&u32::MAX), &bytes(&u64::MAX)] {
                check(&[&message[..place], other, &message[place + 1..]].concat());
            }
        }
    }
}

#[test]
fn ids_sort_as_their_bytes_do() {
    let ids = (0..12).flat_map(|place| {
        [0, 1, 2, 0xff].map(|byte| std::array::from_fn(|at| if at == place { byte } else { 1 }))
    });
    for (left, right) in ids.clone().flat_map(|left| ids.clone().map(move |right| (left, right))) {
        assert_eq!(ShortId(left).cmp(&ShortId(right)), left.cmp(&right));
    }
}
