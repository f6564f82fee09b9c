//! Key material from a hostile rotator or steward. A member must end up with the right key or with none.

use std::sync::LazyLock;

use folkmoot_protocol::codec::Codec;
use folkmoot_protocol::control::Action;
use folkmoot_protocol::crypto::SecretKey;
use folkmoot_protocol::ids::EventId;
use folkmoot_protocol::keys::{
    self, Contents, EpochSecret, Header, Keyring, NewEpoch, Opening, Piece, Repairs,
};

use crate::world::{COMMUNITY, World, sorted};
use crate::{Target, canonical, rng};

/// Enough for a rotation to have cohorts on two levels.
const MEMBERS: usize = 40;
/// How many of them try to open each rotation.
const OPENERS: usize = 2;

struct Rotation {
    world: World,
    members: Vec<SecretKey>,
    /// Not yet published. It makes some cohorts and keeps others.
    next: NewEpoch,
}

static SAMPLE: LazyLock<Rotation> = LazyLock::new(|| {
    let mut world = World::new(1);
    let (owner, members) = (world.owner.clone(), world.join(MEMBERS));
    world.rotate(&owner, COMMUNITY);
    let repairs = Repairs { failed: sorted(&members[..1]), ..Repairs::default() };
    let next = world.prepare_honestly(&owner, COMMUNITY, &repairs);
    Rotation { world, members, next }
});

pub const PIECES: Target = Target {
    name: "pieces",
    run: |input| {
        let piece = canonical::<Contents>(input)?.sign(&SAMPLE.world.owner);
        rotate(&Header { top: Some(piece.name()), ..SAMPLE.next.header.clone() }, piece)
    },
    seeds: || vec![SAMPLE.next.pieces[0].1.contents().unwrap().to_bytes()],
};

pub const HEADERS: Target = Target {
    name: "rotation_headers",
    run: |input| rotate(&canonical(input)?, SAMPLE.next.pieces[0].1.clone()),
    seeds: || vec![SAMPLE.next.header.to_bytes()],
};

pub const DELIVERIES: Target = Target {
    name: "deliveries",
    run: |input| {
        let Rotation { world, members, .. } = &*SAMPLE;
        let (community, me) = (world.authority.community(), &members[0]);
        assert!(keys::open_delivery(community, me, input).is_err());
        let secrets = canonical::<Vec<(EventId, EpochSecret)>>(input)?;
        let payloads = keys::deliver(community, &me.public(), &secrets, &mut rng()).unwrap();
        let open = |payload: &Vec<u8>| keys::open_delivery(community, me, payload).unwrap();
        assert_eq!(Vec::from_iter(payloads.iter().flat_map(open)), secrets);
        let mut keyring = Keyring::default();
        for (epoch, secret) in &secrets {
            let genuine = world.epochs.get(epoch).is_some_and(|(_, made)| made.secret == *secret);
            assert_eq!(keyring.accept(&world.authority, *epoch, secret).is_ok(), genuine);
        }
        (!keyring.take_records().is_empty()).then_some(())
    },
    seeds: || {
        let epochs = SAMPLE.world.epochs.iter();
        vec![Vec::from_iter(epochs.map(|(id, (_, made))| (*id, made.secret.clone()))).to_bytes()]
    },
};

/// Publishes a rotation. Members open it, and a steward loads its cohorts and plans the next.
fn rotate(header: &Header, piece: Piece) -> Option<()> {
    let mut world = SAMPLE.world.clone();
    world.pieces.insert(piece.name(), piece);
    let action = Action::Rotate { scope: COMMUNITY, keys: header.to_bytes().into() };
    let epoch = world.decree(action);
    let mut opened = None;
    for member in &SAMPLE.members[..OPENERS] {
        if let Opening::Opened(secret) = world.open(member, epoch) {
            assert_eq!(secret, SAMPLE.next.secret);
            opened = Some(());
        }
    }
    world.forest(COMMUNITY).compare(&world.roster(COMMUNITY));
    opened
}
