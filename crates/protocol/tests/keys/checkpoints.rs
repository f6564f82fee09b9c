//! A newcomer's way from a signed manifest to the names of channels.

use folkmoot_protocol::authority::{Authority, Footing};
use folkmoot_protocol::checkpoint::{Checkpoint, CheckpointError, Manifest, Offer, Part};
use folkmoot_protocol::codec::Codec;
use folkmoot_protocol::control::{Action, ControlError, Edit, Field, Rank, Value};
use folkmoot_protocol::crypto::{self, SecretKey};
use folkmoot_protocol::ids::{ChannelId, CommunityId, EventId, PublicKey, Scope};
use folkmoot_protocol::keys::{Keyring, TextError};

use crate::world::{COMMUNITY, World};

const LOBBY: ChannelId = ChannelId([1; 16]);
const VAULT: ChannelId = ChannelId([0x80; 16]);

/// Each channel is named under an old epoch of its scope. Also gives an admin, and the base.
fn community() -> (World, SecretKey, EventId) {
    let mut world = World::new(1);
    let (owner, ann) = (world.owner.clone(), world.join(1).remove(0));
    world.appoint(&ann, Rank::ADMIN);
    world.admit(Scope::Channel(VAULT), &[owner.public()]);
    for channel in [LOBBY, VAULT] {
        let epoch = world.rotate(&owner, channel.scope());
        let text = world.keyrings[&owner.public()].seal_text(epoch, b"", b"name", &mut world.rng);
        let edit = Edit { field: Field::ChannelName(channel), value: Value::Text(text.unwrap()) };
        world.decree(Action::Edit { edits: vec![edit] });
    }
    let base = [(); 3].map(|()| world.rotate(&owner, COMMUNITY))[2];
    (world, ann, base)
}

fn offer(world: &mut World, base: EventId) -> (Offer, Vec<Part>) {
    let checkpoint = world.authority.checkpoint(base).unwrap();
    let keyring = &world.keyrings[&world.owner.public()];
    let text_keys = keyring.older_text_keys(&world.authority, &checkpoint, &mut world.rng);
    Offer::new(&checkpoint, &text_keys.unwrap()).unwrap()
}

#[test]
fn a_newcomer_reads_the_names_of_public_channels_and_of_no_others() {
    let (mut world, ann, base) = community();
    let (id, owner) = (world.authority.community(), world.owner.clone());
    let (offer, parts) = offer(&mut world, base);
    let current = world.rotate(&owner, COMMUNITY);
    let said =
        Manifest { voucher: ann.public(), number: 1, offer: Some(offer), objections: vec![] };

    let offer = Manifest::open(&said.sign(&ann, id), id).unwrap().offer.unwrap();
    let contents = offer.assemble(id, &parts).unwrap();
    let mut fold = Authority::provisional(&contents.checkpoint).unwrap();
    fold.insert(world.authority.event(current).unwrap().clone()).unwrap();
    assert_eq!((fold.footing(), fold.sendable(COMMUNITY)), (Footing::Vouched, Ok(())));

    let mut keyring = Keyring::default();
    assert_eq!(keyring.take_older_text_keys(base, &contents.text_keys), Err(TextError::NoKey));
    keyring.accept(&fold, current, &world.epochs[&current].1.secret).unwrap();
    let name = |keyring: &Keyring, channel| match fold.edition(Field::ChannelName(channel)) {
        Some((Value::Text(sealed), _)) => keyring.open_text(b"", sealed),
        other => panic!("{other:?}"),
    };
    assert_eq!(name(&keyring, LOBBY), Err(TextError::NoKey));
    keyring.take_older_text_keys(base, &contents.text_keys).unwrap();
    assert_eq!(name(&keyring, LOBBY), Ok(b"name".to_vec()));
    assert_eq!(name(&keyring, VAULT), Err(TextError::NoKey));
    assert_eq!(world.authority.bears_out(&offer), Ok(true));
}

#[test]
fn parts_come_in_any_order_and_a_damaged_one_is_missing() {
    let (mut world, _, _) = community();
    let id = world.authority.community();
    for batch in 0..25_u8 {
        let key = |at: u32| PublicKey(crypto::hash("account", &[&[batch], &at.to_le_bytes()]));
        let mut targets = Vec::from_iter((0..400).map(key));
        targets.sort();
        world.decree(Action::Ban { targets, purge: false, reason: None });
    }
    let base = world.rotate(&world.owner.clone(), COMMUNITY);
    let (offer, mut parts) = offer(&mut world, base);
    assert_eq!(parts.len(), 3);
    parts.reverse();
    let contents = offer.assemble(id, &parts).unwrap();
    let fold = Authority::provisional(&contents.checkpoint).unwrap();
    assert!(world.authority.banned().all(|key| fold.is_banned(key)));
    parts[0].0[0] ^= 1;
    assert_eq!(offer.assemble(id, &parts), Err(CheckpointError::Missing(offer.parts[2])));
}

#[test]
fn forgeries_are_refused() {
    let (mut world, ann, base) = community();
    let (id, elsewhere) = (world.authority.community(), CommunityId([9; 32]));
    let (offer, parts) = offer(&mut world, base);
    let foreign = ControlError::ForeignCommunity.into();
    assert_eq!(offer.assemble(elsewhere, &parts), Err(foreign));
    let later = Offer { at: offer.at + 1, ..offer.clone() };
    assert!(matches!(later.assemble(id, &parts), Err(CheckpointError::Malformed(_))));

    let bytes = world.authority.checkpoint(base).unwrap().to_bytes();
    let found = |signature: &[u8]| bytes.windows(64).position(|each| each == signature);
    let signatures =
        Vec::from_iter(world.authority.events().filter_map(|it| found(it.signature())));
    assert_eq!(signatures.len(), 3, "the genesis, the grant and the base");
    for at in signatures {
        let mut bytes = bytes.clone();
        bytes[at + 40] ^= 1;
        let checked = Checkpoint::from_bytes(&bytes).unwrap().verify(id);
        assert_eq!(checked, Err(ControlError::BadSignature.into()));
    }

    let said =
        Manifest { voucher: ann.public(), number: 1, offer: Some(offer), objections: vec![] };
    for signed in [said.sign(&world.owner, id), said.sign(&ann, elsewhere)] {
        assert_eq!(Manifest::open(&signed, id), Err(CheckpointError::BadSignature));
    }
}
