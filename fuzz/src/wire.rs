//! Envelopes, and the payloads, messages and requests inside them.

use folkmoot_protocol::codec::Codec;
use folkmoot_protocol::control::Unverified;
use folkmoot_protocol::crypto::Secret;
use folkmoot_protocol::message::{Decrypted, KeyRef, Sealing};
use folkmoot_protocol::request::{Request, RequestKey};
use folkmoot_protocol::wire::{Payload, Place, Received, pad, unpad};

use crate::relay::signed;
use crate::session::SAMPLE;
use crate::{Target, canonical, rng};

/// The input is an event's JSON. It is tried as it is, and with its id and signature made right.
pub const ENVELOPES: Target = Target {
    name: "envelopes",
    run: |input| {
        let json = str::from_utf8(input).ok()?;
        parse_both_ways(json);
        let event = parse_both_ways(&signed(json)?)?;
        let passed_on = event.authenticate().ok()?;
        assert_eq!(Received::parse(passed_on.json()), Ok(event));
        Some(())
    },
    seeds: || {
        let envelope =
            |payload| SAMPLE.publisher().payload(payload, &[Place::Requests; 2], &mut rng());
        payloads().iter().map(|payload| envelope(payload).json().into()).collect()
    },
};

/// White space must not change what an event means.
fn parse_both_ways(json: &str) -> Option<Received> {
    let meaning = |event: &Received| {
        (event.id, event.pubkey, event.created_at, event.addresses.clone(), event.content.clone())
    };
    let (quick, full) = (Received::parse(json), Received::parse(&format!(" {json}")));
    assert_eq!(quick.as_ref().map(meaning), full.as_ref().map(meaning));
    quick.ok()
}

pub const PAYLOADS: Target = Target {
    name: "payloads",
    run: |input| {
        let publisher = SAMPLE.publisher();
        assert!(publisher.control.open(input).is_err());
        assert_eq!(unpad(&pad(input.into())), Ok(input));
        assert!(unpad(input).ok().is_none_or(|inner| input.starts_with(inner)));
        let payload = canonical::<Payload>(input)?;
        let envelope = publisher.payload(&payload, &[Place::Control], &mut rng());
        let content = Received::parse(envelope.json()).unwrap().content;
        assert_eq!(publisher.control.open(&content), Ok(payload));
        Some(())
    },
    seeds: || payloads().iter().map(Codec::to_bytes).collect(),
};

fn payloads() -> Vec<Payload> {
    let events = SAMPLE.saved.log.events();
    let controls = events.map(|event| Payload::Control(Box::new(Unverified::clone(event))));
    let opaque = [Payload::Pack, Payload::Piece, Payload::Request];
    let delivery = Payload::Delivery(vec![(SAMPLE.invite.address.owner, [1; 8].into())]);
    let presence = Payload::Presence { device: [1; 8], claim_ms: 2_000 };
    controls
        .chain(opaque.map(|payload| payload([1; 8].into())))
        .chain([delivery, presence])
        .collect()
}

pub const MESSAGES: Target = Target {
    name: "messages",
    run: |input| {
        let (address, secret) = (&SAMPLE.invite.address, Secret([1; 32]));
        let open = |content: &[u8]| {
            let key = KeyRef::of(content, &address.control).ok()?;
            Decrypted::open(content, (key, &secret))
                .ok()?
                .verify(address.community, SAMPLE.member.public())
                .ok()
        };
        assert_eq!(open(input), None);
        let sealing = canonical::<Sealing>(input)?;
        let (key, author) = (KeyRef { community: [1; 12], channel: None }, &SAMPLE.member);
        let sealed = sealing.seal(
            author,
            author.public(),
            address.community,
            &address.control,
            (key, &secret),
            &mut rng(),
        );
        let valid = sealing.content.author == author.public() && sealing.content.check().is_ok();
        assert_eq!(open(&sealed), valid.then(|| sealing.into_message(key)));
        valid.then_some(())
    },
    seeds: || SAMPLE.sealings().iter().map(Codec::to_bytes).collect(),
};

pub const REQUESTS: Target = Target {
    name: "requests",
    run: |input| {
        let (community, request_key) =
            (SAMPLE.invite.address.community, RequestKey::of_owner(&SAMPLE.owner));
        assert!(request_key.open(community, input).is_err());
        let request = canonical::<Request>(input)?;
        let sealed =
            request.seal(&SAMPLE.member, community, request_key.public(), &mut rng()).unwrap();
        let opened = request_key.open(community, &sealed).ok()?;
        assert_eq!((opened.member, opened), (SAMPLE.member.public(), request));
        Some(())
    },
    seeds: || SAMPLE.requests().iter().map(Codec::to_bytes).collect(),
};
