//! Every decoder, and everything behind it, on random and on slightly damaged input.

use std::fmt::Debug;
use std::sync::LazyLock;

use folkmoot_protocol::codec::Codec;
use folkmoot_protocol::control::Action;
use folkmoot_protocol::crypto::{self, SecretKey};
use folkmoot_protocol::keys::{
    self, Contents, Header, Keyring, NewEpoch, Opening, Piece, Prefix, Record, Repairs,
};
use proptest::prelude::*;
use proptest::sample::Index;

use crate::world::{COMMUNITY, World, sorted};

/// A community of 40, and a rotation that makes some cohorts and keeps others.
static SAMPLE: LazyLock<(World, Vec<SecretKey>, NewEpoch)> = LazyLock::new(|| {
    let mut world = World::new(1);
    let (owner, members) = (world.owner.clone(), world.join(40));
    world.rotate(&owner, COMMUNITY);
    let repairs = Repairs { failed: sorted(&members[..2]), ..Repairs::default() };
    let epoch = world.prepare_honestly(&owner, COMMUNITY, &repairs);
    (world, members, epoch)
});

/// Random bytes now and then, and otherwise `valid` with a few bytes changed, added or taken out.
fn near(valid: Vec<u8>) -> impl Strategy<Value = Vec<u8>> {
    let edit = (any::<Index>(), 0..8u8, prop_oneof![0..10u8, any::<u8>()]);
    let damaged = prop::collection::vec(edit, 1..4).prop_map(move |edits| {
        let mut bytes = valid.clone();
        for (index, kind, byte) in edits {
            let at = index.index(bytes.len());
            match kind {
                0 => bytes.insert(at, byte),
                1 => bytes.truncate(at + 1),
                _ => bytes[at] = byte,
            }
        }
        bytes
    });
    prop_oneof![1 => prop::collection::vec(any::<u8>(), 0..300), 9 => damaged]
}

fn assert_canonical<T: Codec + Debug>(bytes: &[u8]) {
    if let Ok(value) = T::from_bytes(bytes) {
        assert_eq!(value.to_bytes(), bytes, "{value:?}");
    }
}

fn body() -> Vec<u8> {
    SAMPLE.2.pieces[0].1.contents().unwrap().to_bytes()
}

fn records() -> Vec<u8> {
    let (world, members, _) = &*SAMPLE;
    let mut keyring = Keyring::default();
    keyring.open(
        &members[0],
        &world.authority,
        world.authority.epoch(COMMUNITY).unwrap(),
        &world.pieces,
    );
    keyring.take_records().to_bytes()
}

/// Whatever a rotation says, members open the right key or none, and a rotation that heeds those who failed
/// reaches them all.
fn survive(keys: Vec<u8>, piece: Piece) {
    let (mut world, members, epoch) = SAMPLE.clone();
    let owner = world.owner.clone();
    world.pieces.insert(piece.name(), piece);
    let id = world.decree(Action::Rotate { scope: COMMUNITY, keys: keys.into() });
    let failed = |member: &&SecretKey| match world.open(member, id) {
        Opening::Opened(secret) => {
            assert_eq!(secret, epoch.secret);
            false
        }
        _ => true,
    };
    let repairs = Repairs { failed: sorted(members.iter().filter(failed)), ..Repairs::default() };
    world.forest(COMMUNITY).compare(&world.roster(COMMUNITY));
    let next = world.prepare_honestly(&owner, COMMUNITY, &repairs);
    let next = world.publish(&owner, COMMUNITY, next);
    members.iter().for_each(|member| assert_eq!(world.open(member, next), world.opened(next)));
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(3_000))]

    #[test]
    fn pieces_decode_one_way_or_not_at_all(bytes in near(body())) {
        assert_canonical::<Contents>(&bytes);
        assert_canonical::<Prefix>(&bytes[..bytes.len().min(3)]);
        prop_assert!(Piece::new(&bytes).signed_contents().is_err());
    }

    #[test]
    fn headers_decode_one_way_or_not_at_all(bytes in near(SAMPLE.2.header.to_bytes())) {
        assert_canonical::<Header>(&bytes);
    }

    #[test]
    fn damaged_records_never_panic(bytes in near(records())) {
        assert_canonical::<Vec<Record>>(&bytes);
        let (world, members, _) = &*SAMPLE;
        let mut keyring = Keyring::restore(Vec::<Record>::from_bytes(&bytes).unwrap_or_default(), &world.authority);
        keyring.open(&members[0], &world.authority, world.authority.epoch(COMMUNITY).unwrap(), &world.pieces);
        let _ = keyring.open_text(b"", &bytes[bytes.len().min(2)..]);
    }

    #[test]
    fn no_delivery_plants_a_wrong_key(bytes in near({
        let (epoch, (_, made)) = SAMPLE.0.epochs.first_key_value().unwrap();
        vec![(*epoch, made.secret.clone())].to_bytes()
    })) {
        let (world, members, _) = &*SAMPLE;
        let (community, me) = (world.authority.community(), &members[0]);
        prop_assert!(keys::open_delivery(community, me, &bytes).is_err());
        let sealed = me.public().seal_to("folkmoot/1/delivery", community, &bytes, &mut world.rng.clone()).unwrap();
        for (epoch, secret) in keys::open_delivery(community, me, &sealed).unwrap_or_default() {
            let accepted = Keyring::default().accept(&world.authority, epoch, &secret).is_ok();
            prop_assert_eq!(accepted, world.epochs.get(&epoch).is_some_and(|(_, made)| made.secret == secret));
        }
    }
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(300))]

    #[test]
    fn any_signed_piece_can_be_rotated_past(mut bytes in near(body())) {
        bytes.extend(SAMPLE.0.owner.sign(&crypto::hash("folkmoot/1/piece-signed", &[&bytes])));
        let piece = Piece::new(&bytes);
        survive(Header { top: Some(piece.name()), ..SAMPLE.2.header.clone() }.to_bytes(), piece);
    }

    #[test]
    fn any_header_can_be_rotated_past(bytes in near(SAMPLE.2.header.to_bytes())) {
        survive(bytes, SAMPLE.2.pieces[0].1.clone());
    }
}
