//! Text from people and from relays: links, the key in a backup, and frames.

use std::hint::black_box;

use bech32::{Bech32, Hrp};
use folkmoot_client::RelayInfo;
use folkmoot_protocol::codec::Codec;
use folkmoot_protocol::invite::{Address, Invite};
use folkmoot_protocol::wire::{FromRelay, Payload, Place};
use folkmoot_runtime::Identity;
use nostr::nips::nip49::{EncryptedSecretKey, KeySecurity};

use crate::session::SAMPLE;
use crate::{Target, canonical, rng};

/// The input is tried as text, and as the bytes inside a link with the right checksum.
pub const LINKS: Target = Target {
    name: "links",
    run: |input| {
        if let Ok(text) = str::from_utf8(input) {
            let (invite, address) = (text.parse::<Invite>().ok(), text.parse::<Address>().ok());
            return invite.map(drop).or(address.map(drop));
        }
        let invite = canonical::<Invite>(input)?;
        assert_eq!(invite.address.to_string().parse::<Address>().ok()?, invite.address);
        assert_eq!(invite.to_string().parse::<Invite>().ok()?, invite);
        Some(())
    },
    seeds: || {
        let invite = &SAMPLE.invite;
        vec![invite.to_bytes(), invite.to_string().into(), invite.address.to_string().into()]
    },
};

const PASSPHRASE: &str = "tide";
/// Where an encrypted key (NIP-49) gives the logarithm of its cost.
const COST_AT: usize = 1;
/// Legal costs that would only slow the fuzzer down.
const SLOW_COSTS: std::ops::RangeInclusive<u8> = 5..=EncryptedSecretKey::MAX_LOG_N;

/// A backup is a key and the addresses that `links` covers. The input is tried as text, and as the bytes inside an
/// encrypted key with the right checksum.
pub const BACKUPS: Target = Target {
    name: "backups",
    run: |input| {
        let plain = str::from_utf8(input).ok().and_then(|text| Identity::import(text, None).ok());
        let identity = plain.or_else(|| {
            input.get(COST_AT).filter(|cost| !SLOW_COSTS.contains(cost))?;
            let text = bech32::encode::<Bech32>(Hrp::parse_unchecked("ncryptsec"), input).ok()?;
            Identity::import(&text, Some(PASSPHRASE)).ok()
        })?;
        assert_eq!(Identity::import(&identity.nsec(), None).unwrap(), identity);
        Some(())
    },
    seeds: || {
        let hex = hex::encode(SAMPLE.member.secret().0);
        let key = nostr::SecretKey::parse(&hex).unwrap();
        let sealed = EncryptedSecretKey::new(&key, PASSPHRASE, 1, KeySecurity::Unknown).unwrap();
        vec![sealed.as_vec(), Identity::import(&hex, None).unwrap().nsec().into(), hex.into()]
    },
};

/// What a client reads from a relay. The short cuts for compact frames must agree with the full parser, which a
/// leading space selects, on whatever that accepts.
pub const RELAY_FRAMES: Target = Target {
    name: "frames_from_relays",
    run: |input| {
        let frame = str::from_utf8(input).ok()?;
        let info = black_box(RelayInfo::from_nip11(frame));
        let quick = FromRelay::parse(frame).map(|parsed| match parsed {
            FromRelay::Event { subscription, json } => {
                FromRelay::Event { subscription, json: json.trim() }
            }
            other => other,
        });
        if let Some(full) = FromRelay::parse(&format!(" {frame}")) {
            assert_eq!(quick, Some(full));
        }
        (quick.is_some() || info != RelayInfo::default()).then_some(())
    },
    seeds: || {
        let info = r#"{"supported_extensions":["feeds"],"limitation":{"max_limit":500}}"#;
        relay_frames().into_iter().chain([info.into()]).map(String::into_bytes).collect()
    },
};

pub fn relay_frames() -> Vec<String> {
    let payload = Payload::Piece([1].into());
    let envelope = SAMPLE.publisher().payload(&payload, &[Place::Control], &mut rng());
    vec![
        format!(r#"["EVENT","1",{}]"#, envelope.json()),
        format!(r#"["OK","{}",false,"rate-limited: slow down"]"#, envelope.id),
        r#"["CLOSED","3","error: no"]"#.into(),
        r#"["EOSE","2"]"#.into(),
    ]
}
