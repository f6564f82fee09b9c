//! Precomputed cohorts must make a ban quick, and never leave a rotation naming what no relay has.

use std::cell::RefCell;
use std::collections::{BTreeSet, HashMap};
use std::rc::Rc;
use std::time::Duration;

use folkmoot_client::{Command, StaffCommand};
use folkmoot_protocol::control::{Action, Admission};
use folkmoot_protocol::crypto::SecretKey;
use folkmoot_protocol::ids::Scope;
use folkmoot_protocol::keys::{
    Child, Children, Cohort, Comparison, Contents, Forest, Piece, PieceName, Prefix, Repairs,
    ScopeRoster,
};
use folkmoot_protocol::request::Ask;
use folkmoot_protocol::wire::{ControlKey, Payload, Place, Received};

use crate::known_bug::known_bug;
use crate::moot::*;
use crate::moves::stop;

pub fn admit(moot: &mut Moot, count: usize) {
    let keys: BTreeSet<_> = (0..count).map(|_| SecretKey::random(&mut moot.rng).public()).collect();
    let members = keys.into_iter().map(|member| Admission::new(member, None)).collect();
    let admit = Action::Admit { scope: Scope::Community, invite: None, members, names: None };
    moot.forge(ANN, moot.draft(ANN, admit));
}

/// 1,600 have come since the last rotation, long enough ago for the steward to have dealt for them.
fn crowded() -> Moot {
    let mut moot = Moot::new();
    (0..4).for_each(|_| admit(&mut moot, 400));
    moot.wait(120);
    moot
}

/// The piece in an event, or in a frame that has one.
pub fn piece_in(control: &ControlKey, text: &str) -> Option<Piece> {
    let event = Received::parse(&text[text.find('{')?..=text.rfind('}')?]).ok()?;
    let Payload::Piece(bytes) = control.open(&event.content).ok()? else { return None };
    Some(Piece::new(&bytes))
}

fn pieces(moot: &Moot) -> HashMap<PieceName, Piece> {
    let events = moot.relays[0].as_ref().unwrap().events();
    let pieces = events.filter_map(|event| piece_in(&moot.address.control, event));
    pieces.map(|piece| (piece.name(), piece)).collect()
}

/// Lets `change` have the relays' answers to the steward's pieces.
fn answer_pieces(moot: &mut Moot, mut change: impl FnMut(Passing<'_>) -> Vec<Said> + 'static) {
    let control = moot.address.control.clone();
    moot.tamper = Box::new(move |p| {
        let is_answer = p.frame.is_ok() && piece_in(&control, p.cause.text()).is_some();
        if is_answer { change(p) } else { vec![p.frame] }
    });
}

/// What a relay holds gives the current key to every member, and to nobody else.
fn assert_relays_hold_the_keys(moot: &Moot) {
    let (fold, mut forest) = (moot.fold(OWNER), Forest::default());
    let roster = ScopeRoster(&fold, Scope::Community);
    assert_eq!(forest.load(fold.event(moot.epoch()).unwrap(), &roster, &pieces(moot)), []);
    assert_eq!(forest.compare(&roster), Comparison { complete: true, ..Comparison::default() });
    let has_key =
        |member: usize| moot.members[member].client.view().keyring().secret(moot.epoch()).is_some();
    assert!(has_key(YUL) && !has_key(XAN));
}

fn assert_ban_takes_under(most: usize, moot: &mut Moot) {
    let (before, dealt) = (moot.epoch(), pieces(moot).len());
    moot.ban(ANN, moot.key(XAN));
    assert_ne!(moot.epoch(), before);
    let more = pieces(moot).len() - dealt;
    assert!(more < most, "{more}");
    assert_relays_hold_the_keys(moot);
}

#[test]
fn a_ban_long_after_a_crowd_came_takes_few_pieces_and_no_fetch() {
    let mut moot = crowded();
    assert!(pieces(&moot).len() > 50);
    let control = moot.address.control.clone();
    moot.tamper = Box::new(move |p| {
        let is_fetched = !p.live && piece_in(&control, p.frame.text()).is_some();
        assert!(!is_fetched || p.member != YUL, "a member who was there had to fetch");
        vec![p.frame]
    });
    assert_ban_takes_under(10, &mut moot);
}

#[test]
fn a_ban_in_the_middle_of_a_deal_waits_for_all_its_pieces() {
    let mut moot = crowded();
    let held = Rc::new(RefCell::new(Vec::new()));
    let holding = held.clone();
    answer_pieces(&mut moot, move |p| {
        holding.borrow_mut().push((p.relay, p.frame));
        Vec::new()
    });
    admit(&mut moot, 150);
    let (before, dealt) = (moot.epoch(), pieces(&moot).len());
    moot.wait(1);
    assert!(pieces(&moot).len() > dealt);
    // The rotation's own pieces are saved at once.
    moot.tamper = Box::new(|passing| vec![passing.frame]);
    moot.ban(ANN, moot.key(XAN));
    assert_eq!(moot.epoch(), before);
    held.take().into_iter().for_each(|(relay, frame)| moot.inject(relay, OWNER, frame));
    moot.wait(1);
    assert_ne!(moot.epoch(), before);
    assert_relays_hold_the_keys(&moot);
}

#[test]
fn nothing_is_built_on_a_deal_that_was_refused() {
    for wait_s in [2, 100] {
        let mut moot = crowded();
        answer_pieces(&mut moot, |p| {
            vec![p.frame.text().replace(r#"true,"""#, r#"false,"blocked: no""#).into()]
        });
        admit(&mut moot, 150);
        moot.wait(wait_s);
        moot.tamper = Box::new(|passing| vec![passing.frame]);
        moot.ban(ANN, moot.key(XAN));
        moot.wait(5);
        assert_relays_hold_the_keys(&moot);
    }
}

#[test]
fn one_complaint_does_not_stop_it() {
    let mut moot = crowded();
    moot.ask(XAN, Ask::Keys { epochs: vec![moot.epoch()], rubbish: true });
    moot.wait(2);
    admit(&mut moot, 400);
    moot.wait(60);
    // Up to a quarter of 400 may still be in arrears, on a quarter of the 64 routes.
    assert_ban_takes_under(20, &mut moot);
}

#[test]
fn a_relay_that_missed_a_deal_gets_its_pieces() {
    let mut moot = crowded();
    admit(&mut moot, 200);
    let relay = moot.stop_relay(0);
    moot.wait(200);
    moot.relays[0] = relay;
    moot.wait(30);
    moot.ban(ANN, moot.key(XAN));
    assert_relays_hold_the_keys(&moot);
}

#[test]
fn one_rotation_takes_it_up_in_the_end_so_that_a_restart_deals_nothing_again() {
    let mut moot = crowded();
    let rotations = |moot: &Moot| moot.fold(OWNER).rotations(Scope::Community).count();
    let before = rotations(&moot);
    moot.wait(1_200);
    assert_eq!(rotations(&moot), before + 1);
    let dealt = pieces(&moot).len();
    moot.restart(OWNER);
    moot.wait(60);
    assert_eq!(pieces(&moot).len(), dealt);
}

#[test]
fn a_refill_leaves_the_line_free_for_a_ban() {
    let mut moot = crowded();
    (0..12).for_each(|_| admit(&mut moot, 400));
    moot.wait(120);
    let bytes = |moot: &Moot, relay: usize| -> usize {
        moot.relays[relay].as_ref().unwrap().events().map(str::len).sum()
    };
    // What it has not acknowledged may as well be waiting at the steward's end of the line.
    moot.tamper =
        Box::new(|p| if p.relay == 2 && p.frame.is_ok() { Vec::new() } else { vec![p.frame] });
    moot.relays[2] = moot.stop_relay(2);
    moot.relays[2].iter_mut().for_each(|relay| relay.wipe());
    moot.wait(5);
    assert!(bytes(&moot, 0) > 800_000);
    assert!((50_000..100_000).contains(&bytes(&moot, 2)), "{}", bytes(&moot, 2));

    let ban = moot.ban(OWNER, moot.key(XAN));
    let address = moot.address.control.address(Place::Event(ban)).to_string();
    assert!(moot.relays[2].as_ref().unwrap().events().any(|event| event.contains(&address)));
}

/// Empty cohorts, with so many children at each level. Those of the lowest three levels share a piece.
fn junk(maker: &SecretKey, at: Prefix, fans: &[u8], out: &mut Vec<Piece>) -> PieceName {
    fn fill(maker: &SecretKey, at: Prefix, fans: &[u8], into: &mut Contents, out: &mut Vec<Piece>) {
        let children = match fans {
            [] => Children::Members(Vec::new()),
            [fan, rest @ ..] => Children::Cohorts(
                (0..*fan)
                    .map(|digit| {
                        let piece = if rest.len() == 2 {
                            into.names.push(junk(maker, at.child(digit), rest, out));
                            into.names.len() as u32
                        } else {
                            fill(maker, at.child(digit), rest, into, out);
                            0
                        };
                        Child { digit, piece, fresh: true, wrap: [0; 32] }
                    })
                    .collect(),
            ),
        };
        into.cohorts.push(Cohort { prefix: at, public: into.maker, children });
    }
    let key = maker.public();
    let mut contents =
        Contents { maker: key, salt: [0; 16], ephemeral: key, names: vec![], cohorts: vec![] };
    fill(maker, at, fans, &mut contents, out);
    contents.cohorts.sort_unstable_by_key(|cohort| cohort.prefix);
    out.push(contents.sign(maker));
    out.last().unwrap().name()
}

#[test]
fn a_forest_that_a_moderator_has_padded_is_dropped() {
    let mut moot = crowded();
    let (meg, fold, mut padding) = (moot.secret_key(MEG), moot.fold(OWNER), Vec::new());
    let top = junk(&meg, Prefix::TOP, &[1, 1, 1, 1, 1, 1, 1, 1, 3, 8, 8, 8, 8], &mut padding);
    for piece in &padding {
        moot.publish(MEG, |publisher, rng| publisher.piece(piece, None, rng));
    }
    let scope = Scope::Community;
    let inheritance = moot.members[MEG].client.view().keyring().inheritance(&fold, scope, false);
    let (roster, repairs) = (ScopeRoster(&fold, scope), Repairs::default());
    let new = Forest::default().rotate(&roster, &meg, &repairs, &inheritance, &mut moot.rng);
    let mut new = new.unwrap();
    new.header.top = Some(top);
    let hostile = moot.forge(MEG, moot.draft(MEG, Action::Rotate { scope, keys: new.keys() }));
    moot.wait(60);
    assert_ne!(moot.epoch(), hostile);
    let dealt = pieces(&moot).len();
    moot.wait(120);
    assert_eq!(pieces(&moot).len(), dealt);
    assert_ban_takes_under(10, &mut moot);
}

#[test]
fn at_a_shift_change_a_steward_on_a_slow_line_waits_for_the_cohorts_and_builds_no_new_forest() {
    let mut moot = crowded();
    moot.order(OWNER, StaffCommand::Rotate(Scope::Community));
    stop(&mut moot, [OWNER]);
    let (before, dealt) = (moot.epoch(), pieces(&moot).len());
    moot.ban(ANN, moot.key(XAN));
    (moot.members[MEG].is_steward, moot.members[MEG].line) = (true, Some(30_000));
    moot.restart_with_records(MEG);
    moot.wait(45);
    assert_ne!(moot.fold(YUL).epoch(Scope::Community), Some(before));
    let more = pieces(&moot).len() - dealt;
    assert!(more < 10, "{more}");
}

/// Rotations have scattered the cohorts over many small pieces, which reach her one by one.
#[test]
fn at_a_shift_change_a_steward_on_a_slow_line_keeps_it_busy_until_she_has_the_cohorts() {
    let mut moot = Moot::on(3, true);
    (0..4).for_each(|_| admit(&mut moot, 400));
    stop(&mut moot, [MEG, XAN]);
    moot.wait(120);
    let cast = Vec::from_iter((OWNER..=YUL).map(|member| moot.key(member)));
    let fold = moot.fold(OWNER);
    let mut crowd = fold.members(Scope::Community).filter(|key| !cast.contains(key));
    for _ in 0..8 {
        let targets = Vec::from_iter(crowd.by_ref().take(40));
        moot.order(OWNER, StaffCommand::Ban { targets, purge: false, reason: String::new() });
        admit(&mut moot, 40);
        moot.order(OWNER, StaffCommand::Rotate(Scope::Community));
    }
    moot.wait(60);
    stop(&mut moot, [OWNER]);
    let before = moot.epoch();
    moot.ban(ANN, moot.key(XAN));
    let meg = &mut moot.members[MEG];
    (meg.is_steward, meg.line, meg.lag) = (true, Some(100_000), Duration::from_millis(20));
    moot.restart_with_records(MEG);
    let lists = Rc::new(RefCell::new(BTreeSet::new()));
    let (noted, control) = (lists.clone(), &moot.address.control);
    let addresses =
        BTreeSet::from_iter(pieces(&moot).into_keys().map(|name| control.piece_address(name)));
    moot.tamper = Box::new(move |p| {
        if (p.member, p.relay) == (MEG, 0)
            && addresses.iter().any(|&address| p.cause.reads(address))
        {
            noted.borrow_mut().insert(p.cause.number());
        }
        vec![p.frame]
    });
    moot.wait(45);
    assert_ne!(moot.fold(YUL).epoch(Scope::Community), Some(before));
    let searches = lists.borrow().len();
    assert!(searches <= 12, "{searches} searches took turns");
}

/// Each time that the steward has dealt the keys of one rotation, another of `banned` is banned before they are saved.
fn are_all_left_out(banned: &[usize]) -> bool {
    let mut moot = Moot::new();
    let held = Rc::new(RefCell::new(Vec::new()));
    let holding = held.clone();
    answer_pieces(&mut moot, move |p| {
        holding.borrow_mut().push((p.relay, p.frame));
        Vec::new()
    });
    moot.command(OWNER, Command::Staff(StaffCommand::Rotate(Scope::Community)));
    for member in banned.iter().map(Some).chain([None]) {
        moot.wait(1);
        member.into_iter().for_each(|&member| _ = moot.ban(ANN, moot.key(member)));
        held.take().into_iter().for_each(|(relay, frame)| moot.inject(relay, OWNER, frame));
    }
    moot.wait(1);
    let fold = moot.fold(OWNER);
    let rotation = fold.rotation_ids(Scope::Community).nth(1).unwrap();
    banned.iter().all(|&member| !fold.in_audience(rotation, moot.key(member)))
}

#[test]
fn a_small_deal_outlives_no_ban_that_its_steward_has() {
    assert!(are_all_left_out(&[XAN]) && are_all_left_out(&[XAN, YUL]));
    assert!(are_all_left_out(&[XAN, YUL, MEG]));
}

/// Xan and so many `others` are banned while the keys for 1,600 members take 6 s to be saved.
fn after_a_slow_deal(others: usize) -> Moot {
    let mut moot = Moot::new();
    stop(&mut moot, [OWNER]);
    (0..4).for_each(|_| admit(&mut moot, 400));
    moot.members[OWNER].is_steward = false;
    moot.restart_with_records(OWNER);
    moot.wait(5);
    let held = Rc::new(RefCell::new(Vec::new()));
    let holding = held.clone();
    answer_pieces(&mut moot, move |p| {
        holding.borrow_mut().push((p.relay, p.frame));
        Vec::new()
    });
    moot.command(OWNER, Command::Staff(StaffCommand::Rotate(Scope::Community)));
    moot.wait(6);
    let (fold, cast) = (moot.fold(ANN), Vec::from_iter((OWNER..=YUL).map(|it| moot.key(it))));
    let others = fold.members(Scope::Community).filter(|key| !cast.contains(key)).take(others);
    others.chain([cast[XAN]]).for_each(|target| _ = moot.ban(ANN, target));
    answer_pieces(&mut moot, |p| vec![p.frame]);
    held.take().into_iter().for_each(|(relay, frame)| moot.inject(relay, OWNER, frame));
    moot.wait(5);
    moot
}

#[test]
fn large_dealt_keys_outlive_a_wave() {
    let moot = after_a_slow_deal(2);
    let fold = moot.fold(OWNER);
    let rotation = fold.rotation_ids(Scope::Community).nth(1).unwrap();
    known_bug("dealt-keys-outlive-a-ban", !fold.in_audience(rotation, moot.key(XAN)));
}

#[test]
fn many_keys_that_are_slow_to_be_saved_outlive_no_lone_ban() {
    let moot = after_a_slow_deal(0);
    assert_eq!(moot.fold(OWNER).rotation_count(Scope::Community), 2);
    assert_relays_hold_the_keys(&moot);
    let dealt = pieces(&moot).len();
    assert!((60..=65 + 2).contains(&dealt), "{dealt}: a forest has 65, and mending it takes two");
}

#[test]
fn removing_the_steward_who_made_the_cohorts_does_not_rebuild_them_all() {
    let mut moot = Moot::new();
    stop(&mut moot, [OWNER]);
    moot.members[MEG].is_steward = true;
    moot.restart_with_records(MEG);
    (0..4).for_each(|_| admit(&mut moot, 400));
    moot.wait(120);
    moot.order(MEG, folkmoot_client::StaffCommand::Rotate(Scope::Community));
    moot.restart_with_records(OWNER);
    moot.wait(60);
    let dealt = pieces(&moot).len();
    moot.ban(OWNER, moot.key(MEG));
    moot.wait(60);
    assert!(moot.members[MEG].client.view().keyring().secret(moot.epoch()).is_none());
    known_bug("removing-the-forests-maker", pieces(&moot).len() - dealt < dealt / 2);
}
