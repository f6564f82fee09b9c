//! Each attack, as a member who opens what the insider published would find it.

use std::collections::HashMap;

use folkmoot_protocol::authority::Authority;
use folkmoot_protocol::control::{Action, Admission, ControlEvent, Draft, Permissions, Rank};
use folkmoot_protocol::crypto::{Secret, SecretKey};
use folkmoot_protocol::ids::{EventId, MemberKey, Scope};
use folkmoot_protocol::invite::{Address, Invite};
use folkmoot_protocol::keys::{self, Keyring, Opening, Piece, PieceName, Refusal};
use folkmoot_protocol::message::{Decrypted, KeyRef, Message};
use folkmoot_protocol::pack::unpack;
use folkmoot_protocol::request::{Ask, RequestKey};
use folkmoot_protocol::wire::{ControlKey, Payload};
use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;

use super::*;
use InsiderBehaviour::*;

const NOW_S: u64 = 1_800_000_000;
const OWNER: u16 = 0;
const ROGUE: u16 = 1;
const VICTIM: u16 = 2;

/// Enough for a rotation to take several pieces.
const MEMBERS: u16 = 1200;

fn identity(n: u16) -> SecretKey {
    SecretKey::from_seed(&Secret(folkmoot_protocol::crypto::hash("test", &[&n.to_le_bytes()])))
}

/// A community with one moderator, who is the insider, and all that has been published in it.
struct World {
    address: Address,
    log: Authority,
    keys: Keyring,
    pieces: HashMap<PieceName, Piece>,
    attacker: Attacker,
}

impl World {
    fn new() -> Self {
        let (control, mut rng) = (ControlKey(Secret([9; 32])), ChaCha8Rng::seed_from_u64(1));
        let owner = identity(OWNER).owner_key(&control.salt());
        let epoch = keys::genesis(&owner, &mut rng);
        let action = Action::Genesis {
            salt: control.salt(),
            request_key: RequestKey::of_owner(&owner).public(),
            keys: epoch.keys(),
        };
        let genesis =
            Draft { community: None, under: None, parents: Vec::new(), at: NOW_S, action };
        let genesis = Arc::new(genesis.sign(&owner).unwrap());
        let (community, owner) = (genesis.community(), owner.public());
        let address = Address {
            community,
            control,
            owner,
            staff: Vec::new(),
            epoch: None,
            relays: Vec::new(),
        };
        let invite = Invite { address: address.clone(), secret: [1; 16], name: String::new() };
        let (mut log, mut keys) = (Authority::new(community), Keyring::default());
        log.insert(genesis).unwrap();
        keys.accept(&log, community.genesis(), &epoch.secret).unwrap();

        let attacker = Attacker::new(identity(ROGUE), invite, rng);
        let mut world = Self { address, log, keys, pieces: HashMap::new(), attacker };
        let mut members = Vec::from_iter((ROGUE..MEMBERS).map(|n| world.member(n)));
        members.sort_unstable();
        for batch in members.chunks(400) {
            let members = batch.iter().map(|&member| Admission::new(member, None)).collect();
            world.decree(Action::Admit {
                scope: Scope::Community,
                invite: None,
                members,
                names: None,
            });
        }
        let (rank, permissions) = (Rank::MODERATOR, Permissions::MODERATOR);
        world.decree(Action::Grant {
            to: world.member(ROGUE),
            rank,
            permissions,
            role: None,
            request_key: [].into(),
        });
        world
    }

    fn key(&self, n: u16) -> SecretKey {
        self.address.member_key(&identity(n))
    }

    fn member(&self, n: u16) -> MemberKey {
        self.key(n).public()
    }

    fn decree(&mut self, action: Action) -> EventId {
        let (community, parents) = (Some(self.address.community), self.log.heads().collect());
        let event =
            Draft { community, under: None, parents, at: NOW_S, action }.sign(&self.key(OWNER));
        self.log.insert(Arc::new(event.unwrap())).unwrap().placed[0].id()
    }

    fn ban_rogue(&mut self) -> EventId {
        self.decree(Action::Ban { targets: vec![self.member(ROGUE)], purge: false, reason: None })
    }

    /// Gives the contents of the envelopes, with their aims.
    fn strike(&mut self, behaviour: InsiderBehaviour) -> Vec<(Aim, Vec<u8>)> {
        self.envelopes(behaviour).into_iter().map(|(aim, event)| (aim, event.content)).collect()
    }

    fn envelopes(&mut self, behaviour: InsiderBehaviour) -> Vec<(Aim, Received)> {
        let attack = Attack {
            behaviour,
            bytes: 300,
            channels: vec![channel_id(0)],
            victims: vec![self.member(VICTIM)],
        };
        let overheard = Arc::new([b"someone's ciphertext".to_vec()]);
        let known = Known { log: Arc::new(self.log.clone()), keys: self.keys.clone(), overheard };
        let shots = self.attacker.strike(&attack, &known, (NOW_S + 100) * 1000);
        shots.into_iter().map(|(aim, shot)| (aim, Received::parse(shot.json()).unwrap())).collect()
    }

    fn payloads(&mut self, behaviour: InsiderBehaviour) -> Vec<Payload> {
        let contents = self.strike(behaviour).into_iter();
        contents.map(|(_, content)| self.address.control.open(&content).unwrap()).collect()
    }

    /// Takes in the attack's pieces and control events, and gives the latter.
    fn suffer(&mut self, behaviour: InsiderBehaviour) -> Vec<Arc<ControlEvent>> {
        let mut events = Vec::new();
        for payload in self.payloads(behaviour) {
            match payload {
                Payload::Control(event) => {
                    events.push(Arc::new(event.verify(self.address.community).unwrap()))
                }
                Payload::Piece(bytes) => {
                    drop(self.pieces.insert(Piece::new(&bytes).name(), Piece::new(&bytes)))
                }
                _ => {}
            }
        }
        events.iter().for_each(|event| _ = self.log.insert(event.clone()));
        events
    }

    fn open(&self, n: u16) -> Result<(), Refusal> {
        let epoch = self.log.epoch(Scope::Community).unwrap();
        match Keyring::default().open(&self.key(n), &self.log, epoch, &self.pieces) {
            Opening::Opened(_) => Ok(()),
            Opening::Refused(refusal) => Err(refusal),
            Opening::Needs(piece) => panic!("{piece} was never published"),
        }
    }

    fn read(&mut self, behaviour: InsiderBehaviour) -> Option<Message> {
        let [(_, Received { content, pubkey, .. })] = &self.envelopes(behaviour)[..] else {
            panic!("one post")
        };
        let key = KeyRef::of(content, &self.address.control).unwrap();
        let secret = self.keys.chat_key(self.address.community.genesis(), None).unwrap();
        Decrypted::open(content, (key, &secret))
            .unwrap()
            .verify(self.address.community, *pubkey)
            .ok()
    }
}

#[test]
fn posts_open_under_the_last_key_before_and_after_a_ban() {
    let mut world = World::new();
    assert_eq!(world.read(Spam).unwrap().content.author, world.member(ROGUE));
    assert_eq!(world.read(ForgeAuthor), None, "it decrypts, and only the signature gives it away");
    assert_eq!(world.strike(SendWithOldKeys), []);
    world.ban_rogue();
    assert!(world.read(Spam).unwrap().sent_ms > NOW_S * 1000);
    assert!(world.read(SendWithOldKeys).unwrap().sent_ms < NOW_S * 1000);
    assert_eq!(world.strike(ReplayMessages), [(Aim::All, b"someone's ciphertext".to_vec())]);
}

#[test]
fn a_flood_is_part_noise_and_part_well_sealed() {
    let mut world = World::new();
    let contents: Vec<_> = (0..100).flat_map(|_| world.strike(FloodAddresses)).collect();
    let sealed = contents.iter().filter(|(_, content)| world.address.control.open(content).is_ok());
    assert_eq!(contents.len(), 100);
    assert!((25..65).contains(&sealed.count()));
}

#[test]
fn floods_of_the_control_address_are_as_large_as_relays_allow_and_only_one_kind_counts() {
    let mut world = World::new();
    let known =
        Known { log: Arc::new(world.log.clone()), keys: world.keys.clone(), overheard: [].into() };
    for behaviour in [FloodControl, FloodLog].repeat(12) {
        let attack = Attack { behaviour, bytes: 0, channels: Vec::new(), victims: Vec::new() };
        let [(_, shot)] = &world.attacker.strike(&attack, &known, NOW_S * 1000)[..] else {
            panic!("one envelope")
        };
        assert!((58_000..=65_536).contains(&shot.json().len()), "{}", shot.json().len());
        let content = Received::parse(shot.json()).unwrap().content;
        let mut counts = false;
        if let Ok(Payload::Control(event)) = world.address.control.open(&content) {
            let event = Arc::new(event.verify(world.address.community).unwrap());
            world.log.insert(event.clone()).unwrap();
            counts = world.log.verdict(event.id()).unwrap().counts();
        }
        assert_eq!(counts, behaviour == FloodLog);
    }
}

#[test]
fn rejoining_replays_the_admission_and_a_sound_first_request() {
    let mut world = World::new();
    world.ban_rogue();
    let payloads = world.payloads(Rejoin);
    let [Payload::Control(admission), .., Payload::Request(sealed)] = &payloads[..] else {
        panic!()
    };
    assert!(matches!(admission.action(), Action::Admit { .. }));
    let request =
        RequestKey::of_owner(&world.key(OWNER)).open(world.address.community, sealed).unwrap();
    assert!(matches!(request.ask, Ask::Join { .. }) && request.round == 0);
}

#[test]
fn junk_is_well_signed_and_either_void_or_parentless() {
    let mut world = World::new();
    let junk: Vec<_> = (0..40).flat_map(|_| world.suffer(JunkControl)).collect();
    let verdicts: Vec<_> = junk.iter().filter_map(|event| world.log.verdict(event.id())).collect();
    assert!(junk.len() == 40 && (15..38).contains(&verdicts.len()));
    assert!(verdicts.iter().all(|verdict| !verdict.is_authorised()));
    assert_ne!(world.log.waiting().count(), 0);
}

#[test]
fn the_fallen_act_from_before_their_fall_on_a_growing_branch() {
    let mut world = World::new();
    assert_eq!(world.strike(Backdate), []);
    let fall = world.ban_rogue();
    let acts =
        [Backdate, RaceRotations, RaceRotations].map(|attack| world.suffer(attack).remove(0).id());
    assert!(acts.iter().all(|&act| world.log.is_placed(act) && !world.log.in_past(fall, act)));
    assert!(
        world.log.in_past(acts[0], acts[2])
            && world.log.height(acts[2]) > world.log.height(acts[1])
    );

    let unaware = world.attacker.branch.as_ref().unwrap();
    assert!(unaware.is_banned(world.member(VICTIM)), "each would count but for the fall");
    assert_eq!(unaware.epoch(Scope::Community), Some(acts[2]));
}

#[test]
fn a_false_summary_folds_to_a_log_in_which_the_insider_still_sits() {
    let mut world = World::new();
    let fall = world.ban_rogue();
    let mut returner = Authority::new(world.address.community);
    for payload in world.payloads(FalseSummary) {
        let Payload::Pack(pack) = payload else { continue };
        for event in unpack(&pack, world.address.community).unwrap() {
            returner.insert(Arc::new(event.verify(world.address.community).unwrap())).unwrap();
        }
    }
    assert!(!returner.holds(fall) && returner.rank(world.member(ROGUE)) == Rank::MODERATOR);
    assert_ne!(returner.epoch(Scope::Community), world.log.epoch(Scope::Community));
}

#[test]
fn crooked_rotations_count_and_fail_exactly_whom_they_should() {
    let mut world = World::new();
    let rubbish = Err(Refusal::Rubbish { maker: world.member(ROGUE) });
    let failing = |world: &World| Vec::from_iter((VICTIM..200).filter(|&n| world.open(n).is_err()));

    world.suffer(BadKeyRotation);
    assert!(world.pieces.len() > 1);
    assert_eq!((failing(&world), world.open(VICTIM)), (vec![VICTIM], rubbish));
    world.suffer(LeaveOut);
    assert_eq!((failing(&world), world.open(VICTIM)), (vec![VICTIM], Err(Refusal::NotIncluded)));
    world.suffer(TwoKeysOneEpoch);
    assert!((70..130).contains(&failing(&world).len()));
    for _ in 0..2 {
        world.suffer(RaceRotations);
        assert_eq!(failing(&world), [0; 0]);
    }
}

#[test]
fn signing_twice_shows_each_half_of_the_relays_its_own_rotation() {
    let mut world = World::new();
    let rotation = |(aim, content): (Aim, Vec<u8>)| match world.address.control.open(&content) {
        Ok(Payload::Control(event)) => Some((aim, event)),
        _ => None,
    };
    let shots = World::new().strike(SignTwice);
    let [(Aim::Even, one), (Aim::Odd, other)] =
        &Vec::from_iter(shots.into_iter().filter_map(rotation))[..]
    else {
        panic!("two rotations")
    };
    assert!(one.id() != other.id() && one.parents() == other.parents());

    let orphan = world.suffer(WithholdParent).remove(0);
    assert_eq!(Vec::from_iter(world.log.waiting_for()), orphan.parents());
}

#[test]
fn a_raid_spams_at_its_whole_rate_with_those_who_have_joined() {
    let scenario = crate::scenario::Scenario::parse(include_str!(
        "../../../../scenarios/faults/ban-wave.toml"
    ));
    let plan = Plan::new(scenario.unwrap()).unwrap();
    let turns = turns(&plan, 0);
    assert_eq!(turns.values().flatten().count(), 50 * (45 - 4));
    for (member, turns) in turns {
        let joins = plan.acts.iter().find(|act| act.member == member && act.deed == Deed::Join);
        assert!(joins.unwrap().at < turns[0]);
    }
}
