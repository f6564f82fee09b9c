//! The owner names who may vouch, and their stewards keep a true checkpoint on offer.

use folkmoot_client::{Command, Event, Outcome, Refusal, Setting, StaffCommand};
use folkmoot_protocol::checkpoint::{Manifest, Offer, Warrant};
use folkmoot_protocol::control::{Action, Edit, Field, Permissions, Rank, Value};
use folkmoot_protocol::ids::{EventId, MemberKey, Scope};
use folkmoot_protocol::wire::{Payload, Place, Received};

use crate::moot::{ANN, MEG, Moot, OWNER, XAN, YUL};
use crate::moves::{Move, NEW, OLD, urls};

/// What the last relay holds at a place.
fn payloads(moot: &Moot, place: Place<'_>) -> Vec<Payload> {
    let (control, relay) = (&moot.address.control, moot.relays.iter().flatten().last().unwrap());
    let address = control.address(place).to_string();
    let there = relay.events().filter(|json| json.contains(&address));
    there.map(|json| control.open(&Received::parse(json).unwrap().content).unwrap()).collect()
}

fn manifests(moot: &Moot) -> Vec<Manifest> {
    let open = |payload| match payload {
        Payload::Manifest(signed) => Manifest::open(&signed, moot.address.community).unwrap(),
        other => panic!("{other:?}"),
    };
    payloads(moot, Place::Manifests).into_iter().map(open).collect()
}

/// The offer that a newcomer would take, and whose it is. All its parts must be there.
fn on_offer(moot: &Moot) -> Option<(MemberKey, Offer)> {
    let (all, warrant) = (manifests(moot), Warrant::of(&moot.fold(YUL))?);
    let (voucher, offer) = *Manifest::usable(&all, &warrant, moot.unix_s()).first()?;
    assert!(offer.parts.iter().all(|&name| !payloads(moot, Place::Part(name)).is_empty()));
    Some((voucher, offer.clone()))
}

fn vouchers(moot: &Moot) -> Vec<usize> {
    let keys = moot.members[YUL].client.view().vouchers();
    (OWNER..=YUL).filter(|&member| keys.contains(&moot.key(member))).collect()
}

/// With checkpoints on, and one member of staff as the only steward.
fn vouched_by(steward: usize) -> Moot {
    let mut moot = Moot::on(3, true);
    moot.members[OWNER].client.set_steward(steward == OWNER);
    moot.members[OWNER].is_steward = steward == OWNER;
    moot.members[steward].client.set_steward(true);
    // Until then the owner is taken to be first in line.
    moot.wait(20);
    moot.order(OWNER, StaffCommand::checkpoints(true));
    moot.wait(20);
    assert_eq!(on_offer(&moot).unwrap().0, moot.key(steward));
    moot
}

fn grant(moot: &mut Moot, member: usize, rank: Rank) {
    let (to, permissions) = (moot.key(member), Permissions::all());
    moot.order(OWNER, StaffCommand::Grant { to, rank, permissions, role: None });
    moot.wait(2);
}

#[test]
fn nothing_is_published_until_the_owner_turns_checkpoints_on() {
    let mut moot = Moot::on(3, true);
    let (now, wish) = (moot.now(), Command::Staff(StaffCommand::checkpoints(true)));
    assert_eq!(moot.members[ANN].client.handle_command(now, wish), Err(Refusal::NotPermitted));
    assert_eq!(moot.order(OWNER, StaffCommand::checkpoints(false)), Outcome::Saved(Vec::new()));
    moot.command(OWNER, Command::Vouch);
    moot.wait(700);
    let is_refusal = |event: &Event| matches!(event, Event::Finished { result: Err(_), .. });
    assert!(moot.members[OWNER].events.iter().any(is_refusal));
    assert_eq!((vouchers(&moot), manifests(&moot)), (vec![], vec![]));
}

#[test]
fn a_steward_offers_one_true_checkpoint_and_rotates_if_it_needs_a_base() {
    let mut moot = vouched_by(ANN);
    assert_eq!(vouchers(&moot), [OWNER, ANN]);
    let (voucher, offer) = on_offer(&moot).unwrap();
    assert_eq!((voucher, offer.base), (moot.key(ANN), moot.epoch()));
    assert_eq!(moot.fold(YUL).bears_out(&offer), Ok(true));

    moot.members[OWNER].client.set_steward(true);
    moot.members[ANN].is_steward = true;
    moot.restart_with_records(ANN);
    moot.wait(1_300);
    assert_eq!(manifests(&moot).len(), 1);
    moot.order(OWNER, StaffCommand::checkpoints(false));
    assert_eq!(on_offer(&moot), None);
}

#[test]
fn the_warrant_drops_a_voucher_before_his_term_ends_and_follows_the_senior_staff() {
    let mut moot = vouched_by(OWNER);
    let demotion = StaffCommand::Demote(moot.key(ANN));
    let Outcome::Saved(events) = moot.order(OWNER, demotion) else { panic!() };
    let fold = moot.fold(YUL);
    assert!(Warrant::is_in(fold.event(events[1]).unwrap()) && fold.in_past(events[1], events[0]));
    assert_eq!(vouchers(&moot), [OWNER]);

    grant(&mut moot, XAN, Rank::ADMIN);
    assert_eq!(vouchers(&moot), [OWNER, XAN]);
    grant(&mut moot, MEG, Rank(Rank::ADMIN.0 + 1));
    assert_eq!(vouchers(&moot), [OWNER, MEG]);
    let warrants = payloads(&moot, Place::Warrants).len();
    moot.wait(60);
    assert_eq!(payloads(&moot, Place::Warrants).len(), warrants);
}

#[test]
fn a_demoted_vouchers_checkpoint_is_replaced() {
    let mut moot = vouched_by(ANN);
    moot.members[OWNER].client.set_steward(true);
    moot.order(OWNER, StaffCommand::Demote(moot.key(ANN)));
    moot.wait(20);
    assert_eq!(on_offer(&moot).unwrap().0, moot.key(OWNER));
}

#[test]
fn a_voucher_objects_to_a_false_offer_and_to_a_base_that_nobody_has() {
    for invents_its_base in [false, true] {
        let mut moot = vouched_by(OWNER);
        moot.order(OWNER, StaffCommand::Rotate(Scope::Community));
        let true_one =
            Offer::new(&moot.fold(ANN).checkpoint(moot.epoch()).unwrap(), &[]).unwrap().0;
        let offer = Some(match invents_its_base {
            true => Offer { base: EventId([7; 32]), ..true_one },
            false => Offer { digest: [7; 32], ..true_one },
        });
        let (voucher, community) = (moot.key(ANN), moot.address.community);
        let lie = Manifest { voucher, number: 1, offer, objections: Vec::new() };
        moot.publish(ANN, |publisher, rng| publisher.manifest(&lie, community, rng));
        moot.wait(720);
        assert!(manifests(&moot).iter().any(|it| it.objections == [voucher]));
        assert_eq!(on_offer(&moot).unwrap().0, moot.key(OWNER));
        assert_eq!(manifests(&moot).len(), 3);
    }
}

#[test]
fn a_change_of_relays_is_soon_followed_by_a_checkpoint_that_names_them() {
    for (steward, retires) in [(OWNER, false), (OWNER, true), (ANN, false), (ANN, true)] {
        let mut moot = vouched_by(steward);
        if retires {
            let mut moving = Move::new(&mut moot).begin();
            // Vouchers look at the manifests meanwhile, and find that they can do nothing yet.
            moving.wait(700);
            assert_eq!(moving.retire(), []);
        } else {
            let mut adding = Move::new(&mut moot);
            adding.list(OLD.start..NEW.end, 0..0);
            adding.finish(Command::Fill(urls(NEW)));
        }
        moot.wait(60);
        let (fold, base) = (moot.fold(YUL), on_offer(&moot).unwrap().1.base);
        let relays = fold.edition(Field::Relays).unwrap().1;
        assert_eq!(Warrant::of(&fold).unwrap().relays, relays, "{steward}, {retires}");
        assert!(fold.in_past(relays, base), "{steward}, {retires}");
    }
}

/// Has Meg sign an edit beside the base.
fn spoil(moot: &mut Moot) {
    let base = on_offer(moot).unwrap().1.base;
    let value = Value::Number(moot.unix_s());
    let edits = vec![Edit { field: Field::Timeout(moot.key(XAN)), value }];
    let mut draft = moot.draft(MEG, Action::Edit { edits });
    draft.parents = moot.fold(OWNER).event(base).unwrap().parents().to_vec();
    moot.forge(MEG, draft);
    moot.wait(30);
    assert!(moot.fold(OWNER).spoiler(base).is_some());
}

#[test]
fn a_spoiled_checkpoint_is_replaced_but_at_most_hourly() {
    let mut moot = vouched_by(OWNER);
    for offers in [1, 2] {
        spoil(&mut moot);
        moot.wait(3_000);
        assert_eq!(manifests(&moot).len(), offers);
        moot.wait(700);
        assert!(moot.fold(OWNER).spoiler(on_offer(&moot).unwrap().1.base).is_none());
    }
}

#[test]
fn a_checkpoint_is_replaced_once_the_log_has_outgrown_it() {
    let mut moot = vouched_by(OWNER);
    let first = on_offer(&moot).unwrap().1;
    while moot.fold(OWNER).frontier() < first.offset + (300 << 10) {
        let targets = crate::costs::strangers(&mut moot, 2_000);
        moot.order(OWNER, StaffCommand::Ban { targets, purge: false, reason: String::new() });
    }
    moot.set(OWNER, Field::Name, Setting::Text("Larger".into()));
    moot.wait(3_700);
    let (second, fold) = (on_offer(&moot).unwrap().1, moot.fold(OWNER));
    assert!(fold.frontier() - second.offset < 128 << 10 && fold.bears_out(&second) == Ok(true));
}
