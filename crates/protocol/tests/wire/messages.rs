use folkmoot_protocol::codec::{DecodeError, Unknown};
use folkmoot_protocol::crypto::CryptoError;
use folkmoot_protocol::ids::{MemberKey, MessageId, PublicKey};
use folkmoot_protocol::limits::*;
use folkmoot_protocol::message::{Decrypted, envelope_tweak};
use folkmoot_protocol::wire::{EnvelopeError, Payload, Place, Received};

use crate::*;

fn open(content: &[u8]) -> Result<Decrypted, EnvelopeError> {
    Decrypted::open(content, (KeyRef::of(content, &control())?, &chat_key()))
}

#[test]
fn a_message_arrives_as_it_was_written() {
    let sent = sealing(Body::text("hello"));
    let envelope = envelope(&sent);
    let received = Received::parse(envelope.json()).unwrap();
    assert_eq!(received.authenticate().unwrap().frame, envelope.frame);
    let message = open(&received.content).unwrap().verify(COMMUNITY, key(2).public()).unwrap();
    assert_eq!(message, sent.into_message(KEY));
}

#[test]
fn a_member_cannot_forge_an_author() {
    let forged = seal(&sealing(Body::text("hello")), &key(2));
    assert_eq!(
        open(&forged).unwrap().verify(COMMUNITY, key(2).public()),
        Err(CryptoError::BadSignature)
    );
}

#[test]
fn a_message_cannot_be_moved_to_another_community_or_epoch() {
    let sealed = seal(&sealing(Body::text("hello")), &key(1));
    assert_eq!(
        open(&sealed).unwrap().verify(CommunityId([1; 32]), key(2).public()),
        Err(CryptoError::BadSignature)
    );
    let later = KeyRef { community: [1; 12], channel: None };
    let moved = Decrypted::open(&sealed, (later, &chat_key())).unwrap();
    assert_eq!(moved.verify(COMMUNITY, key(2).public()), Err(CryptoError::BadSignature));
}

#[test]
fn a_message_cannot_be_replayed_under_another_envelope_key() {
    let sealed = seal(&sealing(Body::text("hello")), &key(1));
    let replayed = open(&sealed).unwrap().verify(COMMUNITY, key(3).public());
    assert_eq!(replayed, Err(CryptoError::BadSignature));
}

#[test]
fn readers_derive_the_envelope_key_that_its_author_signs_with() {
    // Some of these have an odd y.
    for author in (1..=8).map(key) {
        let tweak = envelope_tweak(&chat_key(), author.public());
        let (secret, public) = (author.tweaked(&tweak).unwrap(), author.public().tweaked(&tweak));
        assert_eq!(public.unwrap().verify(&[0; 32], &secret.sign(&[0; 32])), Ok(()));
        assert_ne!(secret.public(), author.public());
    }
}

#[test]
fn a_relay_cannot_put_other_content_under_an_id() {
    let (first, second) =
        (envelope(&sealing(Body::text("a"))), envelope(&sealing(Body::text("b"))));
    let swapped = second.json().replace(&second.id.to_string(), &first.id.to_string());
    assert_eq!(Received::parse(&swapped).unwrap_err(), EnvelopeError::Damaged);
}

#[test]
fn short_messages_all_look_alike() {
    let size = |body| envelope(&sealing(body)).frame.len();
    let reaction = Body::React { to: MessageId([1; 20]), emoji: "👍".into(), on: true };
    assert_eq!(size(Body::text("")), size(Body::text("x".repeat(100))));
    assert_eq!(size(Body::text("")), size(reaction));
}

#[test]
fn an_oversized_message_is_refused_by_its_readers_too() {
    let sealed = seal(&sealing(Body::text("x".repeat(MAX_MESSAGE_BYTES + 1))), &key(1));
    assert_eq!(open(&sealed).unwrap_err(), DecodeError::TooLarge("the message").into());
}

#[test]
fn the_largest_things_fit_a_nostr_event() {
    let mentions: Vec<MemberKey> = (0..MAX_MENTIONS).map(|n| PublicKey([n as u8; 32])).collect();
    let text = "x".repeat(MAX_MESSAGE_BYTES);
    let message =
        envelope(&sealing(Body::Post { text, reply_to: Some(MessageId([1; 20])), mentions }));
    let piece = Payload::Piece(vec![1; MAX_PAYLOAD_BYTES].into());
    let payload = control().seal(&piece, &[Place::Archive; 3], &key(1), u64::MAX, &mut rng());
    assert!(message.frame.len().max(payload.frame.len()) <= MAX_NOSTR_EVENT_BYTES);
}

#[test]
fn a_post_has_one_spelling_and_a_later_body_can_be_read_past() {
    let rich = |thread| Body::RichPost {
        text: "hi".into(),
        reply_to: None,
        mentions: Vec::new(),
        thread,
        files: Vec::new(),
    };
    let opened = |body| open(&seal(&sealing(body), &key(1))).map(drop);
    assert_eq!(opened(rich(None)), Err(DecodeError::NotCanonical("a post").into()));
    assert_eq!(Body::from(rich(None).post().unwrap()), Body::text("hi"));
    assert_eq!(opened(rich(Some(MessageId([1; 20])))), Ok(()));
    assert_eq!(opened(Body::Unknown(Unknown::new(255, [1; 300].into()).unwrap())), Ok(()));
}

#[test]
fn extras_end_a_sealing_and_are_part_of_its_id() {
    use folkmoot_protocol::codec::Codec;
    use folkmoot_protocol::extras::{Extras, MessageRef};
    use folkmoot_protocol::message::{Content, Sealing};

    let plain = sealing(Body::text("hi"));
    let with = |extras: &[u8]| Sealing::from_bytes(&[&plain.to_bytes(), extras].concat());
    let extras = Extras { seen: vec![MessageRef([7; 8])], later: vec![(9, [1, 2].into())] };
    let content = Content { extras, ..plain.content.clone() };
    let sealing = with(&[2, 0, 8, 7, 7, 7, 7, 7, 7, 7, 7, 9, 2, 1, 2]).unwrap();
    assert!(open(&seal(&sealing, &key(1))).is_ok() && sealing.content == content);
    assert_ne!(content.id(), plain.content.id());
    assert_eq!(Content::from_bytes(&content.to_bytes()), Ok(content));

    // None, none seen, part of one, too many, and two out of order.
    let four = [&[1, 0, 32][..], &[7; 32]].concat();
    for malformed in [&[0][..], &[1, 0, 0], &[1, 0, 1, 7], &four, &[2, 9, 0, 8, 0]] {
        assert!(with(malformed).is_err(), "{malformed:?}");
    }
}
