//! Well-signed rotations by hostile staff: each is noticed, blamed on its maker, and can be rotated past.

use std::sync::Arc;

use folkmoot_protocol::control::{Action, Draft, Permissions, Rank};
use folkmoot_protocol::crypto::{Secret, SecretKey};
use folkmoot_protocol::ids::{ChannelId, EventId};
use folkmoot_protocol::keys::{
    Child, Children, Cohort, Contents, Dealer, Forest, Keyring, NewEpoch, Opening, Piece,
    PieceName, Pieces, Prefix, Refusal, Repairs, TreePosition,
};
use folkmoot_protocol::limits::{FOREST_LOAD_BASE, FOREST_LOAD_PER_MEMBER};

use crate::attacker::attack;
use crate::world::{COMMUNITY, Store, World, sorted};

struct Scene {
    world: World,
    owner: SecretKey,
    mallory: SecretKey,
    members: Vec<SecretKey>,
}

impl Scene {
    fn new() -> Self {
        let mut world = World::new(1);
        let (owner, mut members) = (world.owner.clone(), world.join(300));
        let mallory = members.pop().unwrap();
        world.appoint(&mallory, Rank::ADMIN);
        world.rotate(&owner, COMMUNITY);
        Self { world, owner, mallory, members }
    }

    /// A rotation that makes the first member's path anew. At this size it is one piece.
    fn prepare(&mut self) -> NewEpoch {
        let repairs = Repairs { failed: sorted(&self.members[..1]), ..Repairs::default() };
        self.world.prepare_honestly(&self.mallory, COMMUNITY, &repairs)
    }

    fn publish(&mut self, mut epoch: NewEpoch, top: Piece) -> EventId {
        epoch.header.top = Some(top.name());
        epoch.pieces = vec![(Prefix::TOP, top)];
        self.world.publish(&self.mallory, COMMUNITY, epoch)
    }

    fn tamper(&mut self, change: impl FnOnce(&mut Contents)) -> EventId {
        let epoch = self.prepare();
        let mut contents = epoch.pieces[0].1.contents().unwrap();
        change(&mut contents);
        self.publish(epoch, contents.sign(&self.mallory))
    }

    /// Those who cannot open `epoch`. Each must blame Mallory.
    fn victims(&mut self, epoch: EventId) -> Vec<SecretKey> {
        let rubbish = Opening::Refused(Refusal::Rubbish { maker: self.mallory.public() });
        let failed = |member: &&SecretKey| {
            let opening = self.world.open(member, epoch);
            assert!(opening == rubbish || opening == self.world.opened(epoch), "{opening:?}");
            opening == rubbish
        };
        self.members.iter().filter(failed).cloned().collect()
    }

    /// The owner rotates, everyone opens that, and the number of wraps is returned.
    fn recover(&mut self, failed: &[SecretKey]) -> usize {
        let repairs = Repairs { failed: sorted(failed), ..Repairs::default() };
        let epoch = self.world.prepare_honestly(&self.owner, COMMUNITY, &repairs);
        let wraps = epoch.cost.wraps;
        let id = self.world.publish(&self.owner, COMMUNITY, epoch);
        assert_eq!(self.victims(id), []);
        wraps
    }
}

fn leaf(contents: &mut Contents) -> &mut Cohort {
    contents.cohorts.last_mut().unwrap()
}

#[test]
fn a_cohort_that_gave_rubbish_keeps_its_blame_and_goes_once_reported() {
    let mut scene = Scene::new();
    let victim = scene.members[0].clone();
    let epoch = scene.tamper(|contents| {
        let Children::Members(wraps) = &mut leaf(contents).children else { panic!() };
        wraps.iter_mut().find(|(member, _)| *member == victim.public()).unwrap().1 = [7; 32];
    });
    assert_eq!(sorted(&scene.victims(epoch)), [victim.public()]);
    let unaware = scene.world.rotate(&scene.owner, COMMUNITY);
    assert_eq!(sorted(&scene.victims(unaware)), [victim.public()]);
    assert!(scene.recover(&[victim]) < 40);
}

#[test]
fn half_of_the_members_cannot_be_given_another_key() {
    let mut scene = Scene::new();
    let epoch = scene.tamper(|contents| {
        let Children::Cohorts(children) = &mut contents.cohorts[0].children else { panic!() };
        children.iter_mut().take(4).for_each(|child| child.wrap[0] ^= 1);
    });
    assert!((100..200).contains(&scene.victims(epoch).len()));
    assert!(scene.recover(&[]) < 10);
}

#[test]
fn a_lie_about_a_public_key_is_not_blamed_on_the_next_rotator() {
    let mut scene = Scene::new();
    let wrong = scene.mallory.public();
    scene.tamper(|contents| leaf(contents).public = wrong);
    let prefix = TreePosition::of(&scene.members[0].public()).prefix(6);
    let elsewhere = sorted(&scene.members)
        .into_iter()
        .filter(|member| !prefix.contains(TreePosition::of(member)));
    let repairs = Repairs { failed: elsewhere.collect(), ..Repairs::default() };
    let epoch = scene.world.prepare_honestly(&scene.owner, COMMUNITY, &repairs);
    let epoch = scene.world.publish(&scene.owner, COMMUNITY, epoch);
    let victims = scene.victims(epoch);
    assert!(victims.contains(&scene.members[0]));
    scene.recover(&victims[..1]);
}

#[test]
fn cohorts_claimed_for_another_maker_are_never_reused() {
    let mut scene = Scene::new();
    let owner = scene.owner.public();
    let before = scene.tamper(|contents| contents.maker = owner);
    let Scene { world, owner, mallory, .. } = &mut scene;
    assert!(!world.forest(COMMUNITY).compare(&world.roster(COMMUNITY)).complete);
    world.ban(owner, [&*mallory]);
    let after = world.rotate(owner, COMMUNITY);
    let loot = attack(world, [&*mallory]);
    assert!(loot.has_secret(world, before) && !loot.has_secret(world, after));
}

/// The cohort above it is the owner's and loses no member, so only its lost child says that it must go.
#[test]
fn an_empty_cohort_is_no_back_door_for_its_removed_maker() {
    let mut scene = Scene::new();
    let position = |member: &SecretKey| TreePosition::of(&member.public());
    let first = position(&scene.members[0]);
    assert!(!first.prefix(3).contains(position(&scene.mallory)));
    let digit = (first.digit(3) + 1) % Prefix::FAN_OUT;
    let prefix = first.prefix(3).child(digit);
    let gone: Vec<_> =
        scene.members.extract_if(.., |member| prefix.contains(position(member))).collect();
    scene.world.ban(&scene.owner, &gone);
    let mallory = scene.mallory.clone();
    scene.tamper(|contents| {
        let secret = Dealer::new(&mallory, &contents.salt).cohort(prefix);
        let public = SecretKey::from_seed(&secret).public();
        contents.cohorts.push(Cohort { prefix, public, children: Children::Members(Vec::new()) });
        contents.cohorts.sort_by_key(|cohort| cohort.prefix);
        let Children::Cohorts(children) = &mut contents.cohorts[1].children else { panic!() };
        children.push(Child { digit, piece: 0, fresh: true, wrap: [0; 32] });
        children.sort_by_key(|child| child.digit);
    });
    scene.recover(&[scene.members[0].clone()]);
    let Scene { world, owner, mallory, .. } = &mut scene;
    world.ban(owner, [&*mallory]);
    let after = world.rotate(owner, COMMUNITY);
    assert!(!attack(world, [&*mallory]).has_secret(world, after));
}

#[test]
fn leaving_a_member_out_or_a_removed_one_in_shows_in_the_comparison() {
    let mut scene = Scene::new();
    let (left_out, banned) = (scene.members[0].clone(), scene.members.pop().unwrap());
    let mut stale = scene.world.fork();
    stale.ban(&scene.owner, [&left_out]);
    let epoch = stale.prepare_honestly(&scene.mallory, COMMUNITY, &Repairs::default());
    scene.world.ban(&scene.owner, [&banned]);
    scene.world.publish(&scene.mallory, COMMUNITY, epoch);
    let comparison = scene.world.forest(COMMUNITY).compare(&scene.world.roster(COMMUNITY));
    assert_eq!(
        (comparison.left_out, comparison.included),
        (sorted([&left_out]), sorted([&banned]))
    );
    scene.recover(&[]);
}

#[test]
fn a_member_listed_out_of_place_is_not_taken_to_hold_the_key() {
    let mut scene = Scene::new();
    let stray = scene.members[1].public();
    scene.tamper(|contents| leaf(contents).children = Children::Members(vec![(stray, [0; 32])]));
    let comparison = scene.world.forest(COMMUNITY).compare(&scene.world.roster(COMMUNITY));
    assert!(!comparison.complete && comparison.left_out.contains(&scene.members[0].public()));
    scene.recover(&[]);
}

#[test]
fn junk_or_withheld_pieces_cost_only_a_rotation_from_the_cohorts_before() {
    let mut scene = Scene::new();
    let epoch = scene.prepare();
    let junk = scene.publish(epoch, Piece::new(&[9; 500]));
    assert_eq!(scene.victims(junk).len(), scene.members.len());
    let garbled =
        scene.world.sign(&scene.mallory, Action::Rotate { scope: COMMUNITY, keys: [1, 2].into() });
    assert_eq!(scene.victims(garbled).len(), scene.members.len());
    let epoch = scene.prepare();
    scene.world.publish(&scene.mallory, COMMUNITY, NewEpoch { pieces: Vec::new(), ..epoch });
    assert!(scene.recover(&[]) < 10);

    let epoch = scene.prepare();
    scene.world.publish(&scene.mallory, COMMUNITY, NewEpoch { pieces: Vec::new(), ..epoch });
    scene.world.forests.clear();
    assert!(scene.recover(&[]) > scene.members.len(), "a steward with nothing rebuilds");
}

#[test]
fn a_copied_header_cannot_get_an_earlier_or_private_key_delivered() {
    let Scene { mut world, owner, mallory, members } = Scene::new();
    let scope = ChannelId::random(true, &mut world.rng).scope();
    world.admit(scope, &sorted([&owner, &members[0]]));
    for (signer, original) in [(&mallory, COMMUNITY), (&mallory, scope), (&owner, scope)] {
        let id = world.rotate(&owner, original);
        let copy = world
            .sign(signer, Action::Rotate { scope: COMMUNITY, keys: world.epochs[&id].1.keys() });
        let opening = Keyring::default().open(&members[0], &world.authority, copy, &world.pieces);
        assert_eq!(opening, Opening::Refused(Refusal::Rubbish { maker: signer.public() }));
    }
}

#[test]
fn an_endless_forest_is_loaded_only_so_far() {
    let mut scene = Scene::new();
    let epoch = scene.prepare();
    let template = epoch.pieces[0].1.contents().unwrap();
    let public = SecretKey::from_seed(&Secret([1; 32])).public();
    // Each piece has eight children in eight further pieces, none of which need exist until it is asked for.
    let level = |prefix: Prefix, names: Vec<PieceName>| {
        let child =
            |digit| Child { digit, piece: u32::from(digit) + 1, fresh: false, wrap: [0; 32] };
        let children = Children::Cohorts((0..Prefix::FAN_OUT).map(child).collect());
        let cohorts = vec![Cohort { prefix, public, children }];
        Contents { names, cohorts, ..template.clone() }.sign(&scene.mallory)
    };
    fn grow(
        prefix: Prefix,
        level: &impl Fn(Prefix, Vec<PieceName>) -> Piece,
        bomb: &mut Store,
    ) -> PieceName {
        if prefix.depth() > 12 {
            return Piece::new(format!("{prefix:?}").as_bytes()).name();
        }
        let piece = level(
            prefix,
            (0..Prefix::FAN_OUT).map(|digit| grow(prefix.child(digit), level, bomb)).collect(),
        );
        bomb.entry(piece.name()).or_insert(piece).name()
    }
    let mut bomb = Store::new();
    let top = grow(Prefix::TOP, &level, &mut bomb);
    let id = scene.publish(epoch, bomb.piece(&top).unwrap().clone());

    let (world, mut forest) = (&scene.world, Forest::default());
    let wanted = forest.load(world.authority.event(id).unwrap(), &world.roster(COMMUNITY), &bomb);
    assert!(
        wanted.len() <= FOREST_LOAD_BASE + FOREST_LOAD_PER_MEMBER * 301,
        "of 32,768: {}",
        wanted.len()
    );
    scene.world.forests.insert(COMMUNITY, forest);
    scene.recover(&[]);
}

/// Links give everyone the earlier text keys, and those are all that a commitment takes.
#[test]
fn a_copied_header_with_a_new_commitment_opens_nothing() {
    let Scene { mut world, owner, mallory, members } = Scene::new();
    let id = world.rotate(&owner, COMMUNITY);
    let mut copy = world.epochs[&id].1.clone();
    copy.header.commitment = copy.secret.text_key().commitment(&mallory.public(), COMMUNITY);
    let copy_id = world.sign(&mallory, Action::Rotate { scope: COMMUNITY, keys: copy.keys() });
    let rubbish = Refusal::Rubbish { maker: mallory.public() };
    assert_eq!(world.open(&members[0], copy_id), Opening::Refused(rubbish));
    assert_eq!(Keyring::default().accept(&world.authority, copy_id, &copy.secret), Err(rubbish));
}

#[test]
fn no_key_is_kept_for_a_rotation_whose_signer_had_no_right_to_it() {
    let Scene { mut world, owner, mallory, members } = Scene::new();
    let appointed = world.authority.terms(mallory.public())[0].grant;
    world.decree(Action::Demote { target: mallory.public() });
    let sign = |world: &mut World, by: &SecretKey, under, parents, action| {
        let community = Some(world.authority.community());
        let draft = Draft { community, under: Some(under), parents, at: 0, action };
        let event = Arc::new(draft.sign(by).unwrap());
        world.authority.insert(event.clone()).unwrap();
        event.id()
    };
    let (member, heads) = (&members[1], world.authority.heads().collect::<Vec<_>>());
    let (to, rank, permissions) = (member.public(), Rank::MODERATOR, Permissions::MODERATOR);
    let grant = Action::Grant { to, rank, permissions, role: None, request_key: Box::default() };
    let void_grant = sign(&mut world, &mallory, appointed, heads.clone(), grant);

    for (by, under, parents) in [
        (member, EventId([1; 32]), heads.clone()),
        (member, void_grant, vec![void_grant]),
        (&mallory, appointed, heads),
    ] {
        let epoch = world.prepare_honestly(by, COMMUNITY, &Repairs::default());
        world.pieces.extend(epoch.pieces.iter().map(|(_, piece)| (piece.name(), piece.clone())));
        let rotate = Action::Rotate { scope: COMMUNITY, keys: epoch.keys() };
        let id = sign(&mut world, by, under, parents, rotate);
        assert_eq!(world.open(&owner, id), Opening::Refused(Refusal::Unauthorised));
        let delivered = Keyring::default().accept(&world.authority, id, &epoch.secret);
        assert_eq!(delivered, Err(Refusal::Unauthorised));
    }
}
