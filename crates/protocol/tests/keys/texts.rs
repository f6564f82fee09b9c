//! The chain of text keys, and the address secrets on it.

use folkmoot_protocol::control::{Rank, SealedText};
use folkmoot_protocol::crypto::SecretKey;
use folkmoot_protocol::ids::{ChannelId, EventId, Scope};
use folkmoot_protocol::keys::{Keyring, NewEpoch, Repairs, ScopeRoster, TextError};
use folkmoot_protocol::limits::MAX_LINKS;

use crate::world::{COMMUNITY, World, sorted};

fn cast() -> (World, SecretKey, SecretKey) {
    let mut world = World::new(1);
    let (owner, alice) = (world.owner.clone(), world.join(1).remove(0));
    world.appoint(&alice, Rank::ADMIN);
    (world, owner, alice)
}

/// One who was delivered `epoch` and nothing else.
fn newcomer(world: &World, epoch: EventId) -> Keyring {
    let mut keyring = Keyring::default();
    keyring.accept(&world.authority, epoch, &world.epochs[&epoch].1.secret).unwrap();
    keyring
}

fn write(world: &mut World, epoch: EventId) -> SealedText {
    newcomer(world, epoch).seal_text(epoch, b"name", b"Tidewater", &mut world.rng).unwrap()
}

fn renew(world: &mut World, by: &SecretKey, scope: Scope) -> EventId {
    let epoch =
        world.prepare(by, &ScopeRoster(&world.authority.clone(), scope), &Repairs::default(), true);
    world.publish(by, scope, epoch)
}

#[test]
fn a_newcomer_reads_every_earlier_text_and_no_earlier_message() {
    let (mut world, owner, alice) = cast();
    let mut earlier = vec![world.authority.community().genesis(), world.rotate(&owner, COMMUNITY)];
    let mut branch = world.fork();
    earlier.extend([world.rotate(&owner, COMMUNITY), branch.rotate(&alice, COMMUNITY)]);
    world.merge(branch);
    assert_eq!(world.keyrings[&owner.public()].unlinked(&world.authority, COMMUNITY), [earlier[3]]);
    world.open(&owner, earlier[3]);
    let current = world.rotate(&owner, COMMUNITY);
    assert_eq!(world.epochs[&current].1.header.links.len(), 2);
    let later = world.rotate(&owner, COMMUNITY);
    assert_eq!(world.epochs[&later].1.header.links.len(), 1);

    let keyring = Keyring::restore(newcomer(&world, current).take_records(), &world.authority);
    for epoch in earlier {
        let text = write(&mut world, epoch);
        assert_eq!(keyring.open_text(b"name", &text).unwrap(), b"Tidewater");
        assert_eq!(keyring.open_text(b"topic", &text), Err(TextError::Damaged));
        assert_eq!(keyring.chat_key(epoch, None), None);
    }
    assert_eq!(keyring.open_text(b"name", &write(&mut world, later)), Err(TextError::NoKey));
}

#[test]
fn the_next_honest_rotator_mends_a_broken_chain() {
    let breaks: [fn(&mut NewEpoch); 2] =
        [|epoch| epoch.header.links.clear(), |epoch| epoch.header.links[0].wrap[0] ^= 1];
    for damage in breaks {
        let (mut world, owner, mallory) = cast();
        world.rotate(&owner, COMMUNITY);
        let genesis = world.authority.community().genesis();
        let text = write(&mut world, genesis);
        let mut epoch = world.prepare_honestly(&mallory, COMMUNITY, &Repairs::default());
        damage(&mut epoch);
        let broken = world.publish(&mallory, COMMUNITY, epoch);
        assert_eq!(newcomer(&world, broken).open_text(b"name", &text), Err(TextError::NoKey));
        let mended = world.rotate(&owner, COMMUNITY);
        assert!(newcomer(&world, mended).open_text(b"name", &text).is_ok());
    }
}

#[test]
fn more_breaks_than_a_header_holds_are_mended_over_several_rotations() {
    let (mut world, owner, mallory) = cast();
    for _ in 0..2 * MAX_LINKS {
        let mut epoch = world.prepare_honestly(&mallory, COMMUNITY, &Repairs::default());
        epoch.header.links.clear();
        let id = world.publish(&mallory, COMMUNITY, epoch);
        world.open(&owner, id);
    }
    world.open(&owner, world.authority.community().genesis());
    let mended = (0..3).map(|_| world.rotate(&owner, COMMUNITY)).collect::<Vec<_>>()[2];
    let keyring = newcomer(&world, mended);
    assert!(world.epochs.keys().all(|&epoch| keyring.text_key(epoch).is_some()));
}

#[test]
fn addresses_are_kept_until_renewed_and_a_newcomer_finds_them_all() {
    let (mut world, owner, alice) = cast();
    let genesis = world.authority.community().genesis();
    let kept = world.rotate(&owner, COMMUNITY);
    let renewed = renew(&mut world, &alice, COMMUNITY);
    let scope = ChannelId::random(true, &mut world.rng).scope();
    world.admit(scope, &sorted([&alice]));
    let private = world.rotate(&alice, scope);
    let current = world.rotate(&owner, COMMUNITY);

    let (keyring, authority) = (newcomer(&world, current), &world.authority);
    let address = |epoch| keyring.address(authority, epoch).unwrap();
    assert_eq!(
        keyring.addresses(authority, COMMUNITY),
        [(genesis, address(kept)), (renewed, address(current))]
    );
    assert_eq!(newcomer(&world, kept).addresses(authority, COMMUNITY).len(), 1);
    assert_eq!(keyring.addresses(authority, scope), []);
    assert_ne!(newcomer(&world, private).address(authority, private).unwrap(), address(current));
}
