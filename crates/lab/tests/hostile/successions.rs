//! The recovery key hands a community over, and takes it back from a thief.

use std::collections::BTreeSet;

use folkmoot_client::{
    Command, Event, Membership, Outcome, Refusal, RelayList, Setting, StaffCommand, Succession,
    Theft, is_recovery_secret,
};
use folkmoot_protocol::control::{Action, Draft, Field, Permissions, Rank};
use folkmoot_protocol::ids::{ChannelId, EventId, Scope};
use folkmoot_protocol::message::Body;
use folkmoot_protocol::recovery::Paper;
use folkmoot_protocol::wire::{Place, Received};

use crate::known_bug::known_bug;
use crate::moot::*;
use crate::moves::{Move, NEW, OLD, VAULT, stop, urls};
use crate::private_channels::{remove, vault, yul_says};
use crate::stolen_keys::readable_with;
use crate::traffic::BOTH_KINDS;

pub fn paper(moot: &Moot) -> Option<Paper> {
    moot.members[OWNER].client.recovery_key()
}

pub fn last_entry(moot: &Moot) -> Option<EventId> {
    moot.fold(OWNER).events().last().map(|event| event.id())
}

/// A steward's client for an identity that the community has never seen.
pub fn outsider(moot: &mut Moot) -> usize {
    let heir = moot.second_device(moot.members.len());
    moot.members[heir].is_steward = true;
    moot.restart_with_records(heir);
    moot.wait(10);
    heir
}

pub fn try_to_succeed(moot: &mut Moot, by: usize, succession: Succession) -> Result<(), Refusal> {
    let (now, from) = (moot.now(), moot.members[by].events.len());
    moot.members[by].client.handle_command(now, Command::Succeed(succession.into()))?;
    moot.wait(20);
    let is_saved = |event| matches!(event, &Event::Finished { result: Ok(Outcome::Saved(_)), .. });
    assert!(moot.members[by].events[from..].iter().any(is_saved));
    Ok(())
}

fn theft_after(last_good: EventId) -> Theft {
    Theft { last_good, bans: Vec::new() }
}

fn take_over(moot: &mut Moot, heir: usize, last_good: Option<EventId>) {
    let succession =
        Succession { paper: paper(moot), heir: moot.key(heir), theft: last_good.map(theft_after) };
    try_to_succeed(moot, heir, succession).unwrap();
}

fn say(moot: &mut Moot, member: usize, text: &str) {
    let channel = moot.general();
    moot.command(member, Command::Send { channel, body: Body::text(text) });
    moot.wait(10);
}

/// What the relays hold that opens with any key of a member's.
pub fn readable_by(moot: &Moot, member: usize) -> Vec<String> {
    let view = moot.members[member].client.view();
    let epochs = view.authority().rotation_ids(Scope::Community);
    let keys = epochs.filter_map(|epoch| view.keyring().chat_key(epoch, None));
    keys.flat_map(|key| readable_with(moot, &key)).collect()
}

fn assert_agreed(moot: &Moot, members: &[usize], owner: usize) {
    for &member in members {
        assert_eq!(moot.fold(member).owner(), Some(moot.key(owner)), "{member}");
        assert_eq!(moot.fold(member).fingerprint(), moot.fold(owner).fingerprint(), "{member}");
        assert_eq!(moot.members[member].client.status().hold, None, "{member}");
    }
}

#[test]
fn a_member_is_handed_the_community_and_the_founder_stays_as_a_member() {
    for feeds in BOTH_KINDS {
        let mut moot = Moot::on(3, feeds);
        moot.members[XAN].is_steward = true;
        moot.restart_with_records(XAN);
        let invite = moot.invite();
        let succession = Succession { paper: paper(&moot), heir: moot.key(XAN), theft: None };
        try_to_succeed(&mut moot, OWNER, succession).unwrap();
        let newcomer = moot.arrive(&invite);
        moot.wait(20);
        moot.order(XAN, StaffCommand::Demote(moot.key(ANN)));
        moot.set(XAN, Field::AppUrl, Setting::Text("https://app.example".into()));
        moot.wait(15);
        assert_agreed(&moot, &[OWNER, ANN, MEG, YUL, newcomer], XAN);

        let view = moot.members[YUL].client.view();
        let founder = view.member(moot.key(OWNER)).unwrap();
        assert_eq!((&*founder.name, founder.rank), ("m0", Rank::MEMBER));
        assert_eq!(view.member(moot.key(XAN)).unwrap().name, "m3");
        assert_eq!(view.keyring().request_keys().len(), 0);
        assert!(!view.authority().is_request_key_stale());
        say(&mut moot, OWNER, "thank you");
        assert_eq!(moot.shown(YUL), ["thank you"]);
    }
}

#[test]
fn heir_has_asked_to_leave() {
    let mut moot = Moot::on(3, true);
    let succession = Succession { paper: paper(&moot), heir: moot.key(ANN), theft: None };
    moot.members[ANN].running = false;
    moot.command(ANN, Command::Leave);
    try_to_succeed(&mut moot, OWNER, succession).unwrap();
    moot.members[ANN].running = true;
    moot.wait(30);
    assert_eq!(moot.members[ANN].client.status().membership, folkmoot_client::Membership::Member);
}

#[test]
fn an_heir_from_outside_gets_the_history_though_no_staff_are_left() {
    let mut moot = Moot::on(3, true);
    say(&mut moot, YUL, "first");
    moot.order(OWNER, StaffCommand::Rotate(Scope::Community));
    say(&mut moot, YUL, "second");
    stop(&mut moot, [OWNER, ANN, MEG]);
    let heir = outsider(&mut moot);
    take_over(&mut moot, heir, None);
    assert_agreed(&moot, &[XAN, YUL], heir);
    assert_eq!(moot.members[YUL].client.view().member(moot.key(heir)).unwrap().name, "m5");

    moot.restart_with_records(heir);
    moot.command(heir, Command::History { channel: moot.general(), until: None, count: 10 });
    moot.wait(20);
    let mut shown = moot.shown(heir);
    shown.sort();
    assert_eq!(shown, ["first", "second"]);
    assert_eq!(moot.members[heir].client.view().name(), "Moot");
}

#[test]
fn a_thief_who_purges_the_staff_and_fights_on_loses_all_that_he_did() {
    for feeds in BOTH_KINDS {
        let mut moot = Moot::on(3, feeds);
        say(&mut moot, YUL, "before");
        let last_good = last_entry(&moot);
        let invite = moot.invite();
        let (puppet, to) = (moot.arrive(&invite), moot.key(XAN));
        moot.wait(5);
        let (rank, permissions) = (Rank(99), Permissions::all());
        moot.order(OWNER, StaffCommand::Grant { to, rank, permissions, role: None });
        moot.ban(OWNER, moot.key(ANN));
        moot.ban(XAN, moot.key(MEG));
        moot.wait(60);
        say(&mut moot, YUL, "during");

        let heir = outsider(&mut moot);
        take_over(&mut moot, heir, last_good);
        // He goes on from before the succession and from after it, and tries one of his own.
        let fold = moot.fold(YUL);
        let ban = Action::Ban { targets: vec![moot.key(heir)], purge: true, reason: None };
        let seize = Action::Succeed {
            number: 9,
            heir: to,
            bans: Vec::new(),
            request_key: [].into(),
            format: Default::default(),
        };
        for action in [ban, seize] {
            for parents in [Vec::from_iter(last_good), fold.heads().collect()] {
                moot.forge(
                    OWNER,
                    Draft { under: None, parents, ..moot.draft(OWNER, action.clone()) },
                );
            }
        }
        moot.wait(30);
        say(&mut moot, YUL, "after");

        let device = moot.second_device(YUL);
        moot.wait(15);
        assert_agreed(&moot, &[ANN, MEG, XAN, YUL, device], heir);
        let fold = moot.fold(device);
        assert_eq!([ANN, MEG, XAN].map(|each| fold.rank(moot.key(each)).0), [50, 10, 0]);
        assert!(fold.is_banned(moot.key(OWNER)));
        assert_ne!(moot.members[puppet].client.status().membership, Membership::Member);
        assert_eq!(moot.shown(ANN).last(), Some(&"after"));
        for thief in [OWNER, puppet] {
            assert!(!readable_by(&moot, thief).contains(&"after".into()));
        }

        // What was said under his keys is still there.
        moot.command(device, Command::History { channel: moot.general(), until: None, count: 10 });
        moot.wait(30);
        let mut shown = moot.shown(device);
        shown.sort();
        // Its author has sealed it again under the new key.
        shown.dedup();
        assert_eq!(shown, ["after", "before", "during"], "{feeds}");
    }
}

#[test]
fn an_honest_stewards_admissions_by_the_thiefs_invite_are_banned() {
    let mut moot = Moot::on(3, true);
    let last_good = last_entry(&moot);
    let invite = moot.invite();
    stop(&mut moot, [OWNER]);
    moot.members[MEG].is_steward = true;
    moot.restart_with_records(MEG);
    let puppet = moot.arrive(&invite);
    moot.wait(15);
    assert_eq!(moot.members[puppet].client.status().membership, Membership::Member);
    let heir = outsider(&mut moot);
    take_over(&mut moot, heir, last_good);
    assert_eq!(moot.members[puppet].client.status().membership, Membership::Banned);
    assert_agreed(&moot, &[MEG, YUL], heir);
}

#[test]
fn a_returner_finds_the_succession_under_the_thiefs_flood() {
    for (feeds, restarts) in [(true, true), (false, true), (true, false), (false, false)] {
        let mut moot = Moot::on(3, feeds);
        let last_good = last_entry(&moot);
        [ANN, MEG].into_iter().for_each(|staff| _ = moot.ban(OWNER, moot.key(staff)));
        moot.wait(60);
        stop(&mut moot, [OWNER, ANN, MEG, YUL]);
        let heir = outsider(&mut moot);
        take_over(&mut moot, heir, last_good);
        let keys = moot.fold(OWNER).genesis().unwrap().id().0;
        for second in 0..300 {
            let rotation = Action::Rotate { scope: Scope::Community, keys: keys.into() };
            let draft = moot.draft(OWNER, rotation);
            moot.forge(OWNER, Draft { under: None, at: draft.at + second, ..draft });
            moot.tick();
        }
        match restarts {
            true => moot.restart_with_records(YUL),
            false => moot.wake(YUL),
        }
        say(&mut moot, YUL, "back");
        moot.wait(60);
        assert_agreed(&moot, &[YUL], heir);
        assert_eq!(moot.shown(XAN), ["back"]);
        assert_eq!(readable_by(&moot, OWNER), [""; 0]);
    }
}

fn move_away(moot: &mut Moot) {
    let mut theft = Move::new(moot).begin();
    theft.finish(Command::CopyFromFormerRelays);
    theft.list(NEW, 0..0);
    drop(theft);
    moot.wait(30);
    assert_eq!(moot.members[YUL].client.view().relay_list(), RelayList::new(urls(NEW), None));
    assert_eq!(moot.members[YUL].client.view().earlier_relays(), urls(OLD));
}

/// What the runtime does now and again.
fn ask_an_earlier_relay(moot: &mut Moot, members: &[usize]) {
    let address = moot.address.control.address(Place::Successions);
    let mut envelopes =
        moot.relays[0].as_ref().unwrap().events().map(|json| Received::parse(json).unwrap());
    let author = moot.fold(YUL).recovery_key().unwrap();
    let found = envelopes.find(|each| each.addresses.contains(&address) && each.pubkey == author);
    drop(envelopes);
    for &member in members {
        let now = moot.now();
        moot.members[member].client.offer_succession(now, &found.as_ref().unwrap().content);
    }
    moot.wait(20);
    assert_eq!(moot.members[YUL].client.view().relays(), urls(OLD));
}

#[test]
fn members_come_back_from_the_relays_that_a_thief_moved_them_to() {
    // His relays are gone, or they say that they have stored the succession and show it to nobody.
    for are_gone in [true, false] {
        let mut moot = Moot::on(3, true);
        let last_good = last_entry(&moot);
        let heir = outsider(&mut moot);
        [ANN, MEG].into_iter().for_each(|staff| _ = moot.ban(OWNER, moot.key(staff)));
        move_away(&mut moot);
        match are_gone {
            true => NEW.for_each(|relay| _ = moot.stop_relay(relay)),
            false => moot.swallowing = NEW.collect(),
        }
        take_over(&mut moot, heir, last_good);
        assert_eq!(moot.fold(YUL).owner(), Some(moot.key(OWNER)));

        ask_an_earlier_relay(&mut moot, &[ANN, XAN, YUL]);
        // He fights on, on the relays that they have come back to.
        let list = moot.fold(OWNER).edition(Field::Relays).unwrap().1;
        let move_again = moot.fold(OWNER).event(list).unwrap().action().clone();
        let ban = Action::Ban { targets: vec![moot.key(heir)], purge: true, reason: None };
        for action in [move_again, ban] {
            for seen_by in [OWNER, YUL] {
                let parents = moot.fold(seen_by).heads().collect();
                moot.forge(
                    OWNER,
                    Draft { under: None, parents, ..moot.draft(OWNER, action.clone()) },
                );
            }
        }
        moot.wait(20);
        say(&mut moot, YUL, "home");
        assert_eq!([ANN, XAN].map(|each| moot.shown(each)), [["home"]; 2]);
        assert_agreed(&moot, &[ANN, XAN, YUL], heir);
        assert_eq!(moot.members[YUL].client.view().relays(), urls(OLD));
        assert_eq!(readable_by(&moot, OWNER), [""; 0]);
    }
}

/// The thief bans Xan, who does not hear of it, and Yul posts under the new key. Xan takes the community while the others are away.
fn taken_without_the_thiefs_key(has_moved: bool) -> Moot {
    let mut moot = Moot::on(3, true);
    let (paper, theft) = (paper(&moot), last_entry(&moot).map(theft_after));
    Move::new(&mut moot);
    if has_moved {
        move_away(&mut moot);
    }
    stop(&mut moot, [XAN]);
    moot.ban(OWNER, moot.key(XAN));
    moot.order(OWNER, StaffCommand::Rotate(Scope::Community));
    say(&mut moot, YUL, "during");
    stop(&mut moot, [OWNER, ANN, MEG, YUL]);
    moot.members[XAN].is_steward = true;
    moot.restart_with_records(XAN);
    let succession = Succession { paper, heir: moot.key(XAN), theft };
    try_to_succeed(&mut moot, XAN, succession).unwrap();
    moot
}

fn purge_the_thief(moot: &mut Moot) {
    let (targets, reason) = (vec![moot.key(OWNER)], String::new());
    moot.order(XAN, StaffCommand::Ban { targets, purge: true, reason });
    moot.wait(60);
}

/// Whether the heir is told that the former relays hold messages under a key that he lacks.
fn is_owed_for_a_key(moot: &mut Moot) -> bool {
    moot.members[XAN].events.clear();
    moot.command(XAN, Command::CopyFromFormerRelays);
    moot.wait(120);
    let Ok(Outcome::Owed(owed)) = first_result(moot, XAN) else { panic!() };
    assert!(owed.iter().all(|each| each.lacks_keys), "{owed:?}");
    !owed.is_empty()
}

fn list_as_heir(moot: &mut Moot, list: RelayList) {
    moot.set(XAN, Field::Relays, Setting::Text(list.to_text()));
    moot.wait(30);
}

#[test]
fn an_heir_who_lacks_a_thiefs_key_retires_his_relays_only_once_staff_have_passed_it_on() {
    let mut moot = taken_without_the_thiefs_key(true);
    assert_eq!(moot.members[XAN].client.view().former_relays(), urls(NEW));
    assert!(is_owed_for_a_key(&mut moot));
    purge_the_thief(&mut moot);
    assert!(is_owed_for_a_key(&mut moot));

    crate::old_decisions::set_steward(&mut moot, ANN, true);
    crate::old_decisions::set_steward(&mut moot, YUL, false);
    ask_an_earlier_relay(&mut moot, &[ANN, YUL]);
    moot.wait(120);
    assert!(!is_owed_for_a_key(&mut moot));
    list_as_heir(&mut moot, RelayList::new(urls(OLD), None));
    NEW.for_each(|relay| _ = moot.stop_relay(relay));
    moot.address.relays = urls(OLD);
    let (device, general) = (moot.second_device(YUL), moot.general());
    assert!(reads_whole(&mut moot, device, general));
    assert_eq!(moot.shown(device), ["during"]);
}

#[test]
fn a_later_move_waits_for_a_thiefs_key() {
    let mut moot = taken_without_the_thiefs_key(false);
    list_as_heir(&mut moot, RelayList::new(urls(NEW), urls(OLD)));
    moot.command(XAN, Command::Refill(urls(NEW)));
    moot.wait(60);
    assert!(is_owed_for_a_key(&mut moot));
    purge_the_thief(&mut moot);
    assert!(is_owed_for_a_key(&mut moot));

    // Neither of these covers all the time in which his key can have been in use.
    let (taken, now) = (moot.fold(XAN).succession().unwrap().at(), moot.unix_s());
    moot.order(XAN, StaffCommand::accept(taken + 1, now, now));
    moot.order(XAN, StaffCommand::accept(0, taken - 1, now));
    assert!(is_owed_for_a_key(&mut moot));
    accept_all(&mut moot, XAN);
    assert!(!is_owed_for_a_key(&mut moot));
}

pub fn accept_all(moot: &mut Moot, owner: usize) {
    moot.order(owner, StaffCommand::accept(0, u64::MAX, moot.unix_s()));
    moot.wait(10);
}

#[test]
fn an_acceptance_lets_the_heir_retire_a_thiefs_relays_without_his_key() {
    let mut moot = taken_without_the_thiefs_key(true);
    assert!(is_owed_for_a_key(&mut moot));
    accept_all(&mut moot, XAN);
    assert!(!is_owed_for_a_key(&mut moot));
}

#[test]
fn a_read_of_a_purged_thiefs_term_is_incomplete_until_the_heir_accepts_that_and_then_warns() {
    let mut moot = taken_without_the_thiefs_key(false);
    purge_the_thief(&mut moot);
    let general = moot.general();
    assert!(!reads_whole(&mut moot, XAN, general));
    accept_all(&mut moot, XAN);
    assert!(reads_whole(&mut moot, XAN, general));
    assert_eq!(crate::filled_gaps::stored_causes(&moot, XAN), [folkmoot_client::Cause::Accepted]);
}

#[test]
fn a_channel_key_that_only_a_thief_had_marks_no_reads() {
    let reads_whole_after = |is_key_changed: bool| {
        let mut moot = Moot::on(3, true);
        moot.set(OWNER, Field::ChannelName(VAULT), Setting::Text(String::new()));
        let members = vec![moot.key(OWNER), moot.key(ANN)];
        moot.order(OWNER, StaffCommand::AddToChannel { channel: VAULT, members });
        moot.order(OWNER, StaffCommand::Rotate(VAULT.scope()));
        moot.wait(10);
        let last_good = last_entry(&moot);
        if is_key_changed {
            remove(&mut moot, OWNER, ANN);
        }
        moot.wait(10);
        stop(&mut moot, [OWNER]);
        crate::old_decisions::set_steward(&mut moot, ANN, true);
        crate::old_decisions::set_steward(&mut moot, XAN, true);
        take_over(&mut moot, XAN, last_good);
        assert!(moot.fold(ANN).is_member(VAULT.scope(), moot.key(ANN)));
        let is_whole = reads_whole(&mut moot, ANN, VAULT);
        accept_all(&mut moot, XAN);
        assert!(reads_whole(&mut moot, ANN, VAULT));
        is_whole
    };
    assert!(reads_whole_after(false));
    known_bug("thiefs-unused-key-marks-reads", reads_whole_after(true));
}

#[test]
fn a_thiefs_relay_that_could_save_nothing_alone_is_not_owed() {
    let mut moot = Moot::on(3, true);
    let last_good = last_entry(&moot);
    let heir = outsider(&mut moot);
    Move::new(&mut moot).list(0..OLD.end + 1, 0..0);
    moot.wait(10);
    moot.stop_relay(OLD.end);
    take_over(&mut moot, heir, last_good);
    moot.wait(20);
    assert_eq!(moot.members[heir].client.view().relay_list(), RelayList::new(urls(OLD), None));
}

#[test]
fn a_rescue_that_follows_a_take_keeps_the_thiefs_relays_as_former_ones() {
    let mut moot = Moot::on(3, true);
    let theft = last_entry(&moot).map(theft_after);
    let heir = outsider(&mut moot);
    move_away(&mut moot);
    (1..OLD.end).for_each(|relay| _ = moot.stop_relay(relay));
    let succession = Succession { paper: paper(&moot), heir: moot.key(heir), theft };
    moot.command(heir, Command::Succeed(succession.into()));
    moot.wait(15);
    moot.command(heir, Command::Rescue(urls(0..1)));
    moot.wait(60);
    let list = moot.members[heir].client.view().relay_list();
    assert_eq!((list.listed, list.former), (urls(0..1), urls(1..NEW.end)));
}

#[test]
fn a_succession_that_a_restart_interrupts_is_still_found_by_those_who_were_moved() {
    let mut moot = Moot::on(3, true);
    let theft = last_entry(&moot).map(theft_after);
    let heir = outsider(&mut moot);
    move_away(&mut moot);
    NEW.for_each(|relay| _ = moot.stop_relay(relay));
    let old = Vec::from_iter(OLD.map(|relay| moot.stop_relay(relay)));
    let succession = Succession { paper: paper(&moot), heir: moot.key(heir), theft };
    moot.command(heir, Command::Succeed(succession.into()));
    moot.wait(5);
    let holds_secret =
        |moot: &Moot| moot.members[heir].records.keys().any(|key| is_recovery_secret(key));
    assert!(holds_secret(&moot));
    moot.restart_with_records(heir);
    moot.relays.splice(OLD, old);
    moot.wait(90);
    assert!(!holds_secret(&moot));

    ask_an_earlier_relay(&mut moot, &[YUL]);
    assert_agreed(&moot, &[YUL], heir);
    assert_eq!(moot.members[YUL].client.view().member(moot.key(heir)).unwrap().name, "m5");
}

#[test]
fn a_guest_whom_a_steward_let_in_on_the_thiefs_relays_is_banned_when_she_returns() {
    let mut moot = Moot::on(3, true);
    let last_good = last_entry(&moot);
    let heir = outsider(&mut moot);
    moot.members[MEG].is_steward = true;
    moot.restart_with_records(MEG);
    move_away(&mut moot);
    stop(&mut moot, [heir]);
    let invite = moot.invite();
    stop(&mut moot, [OWNER]);
    let guest = moot.arrive(&invite);
    moot.wait(30);
    assert_eq!(moot.members[guest].client.status().membership, Membership::Member);
    NEW.for_each(|relay| _ = moot.stop_relay(relay));
    moot.restart_with_records(heir);
    take_over(&mut moot, heir, last_good);
    assert!(!moot.fold(heir).is_banned(moot.key(guest)));

    ask_an_earlier_relay(&mut moot, &[MEG, YUL]);
    moot.wait(120);
    assert!(moot.fold(YUL).is_banned(moot.key(guest)));
    assert_agreed(&moot, &[MEG, YUL], heir);
}

#[test]
fn an_heir_is_shown_who_comes_back_and_can_name_another_entry() {
    let mut moot = Moot::on(3, true);
    let too_early = last_entry(&moot).unwrap();
    let last_good = moot.ban(OWNER, moot.key(XAN));
    moot.ban(OWNER, moot.key(ANN));
    let heir = outsider(&mut moot);
    let view = moot.members[heir].client.view();
    let fallout = view.fallout(&paper(&moot).unwrap(), &theft_after(too_early)).unwrap();
    assert_eq!(fallout.banned, [moot.key(OWNER)]);
    assert_eq!(BTreeSet::from_iter(fallout.restored), [XAN, ANN].map(|each| moot.key(each)).into());
    take_over(&mut moot, heir, Some(too_early));
    say(&mut moot, YUL, "between");
    assert_eq!(moot.shown(XAN), ["between"]);

    let theft = Some(Theft { last_good, bans: vec![moot.key(MEG)] });
    let succession = Succession { paper: paper(&moot), heir: moot.key(heir), theft };
    try_to_succeed(&mut moot, heir, succession).unwrap();
    say(&mut moot, YUL, "after");
    let device = moot.second_device(ANN);
    moot.wait(15);
    assert_agreed(&moot, &[ANN, YUL, device], heir);
    let banned = BTreeSet::from_iter(moot.fold(YUL).banned());
    assert_eq!(banned, [OWNER, MEG, XAN].map(|each| moot.key(each)).into());
    assert_eq!(readable_by(&moot, XAN), ["between"]);
    assert_eq!(moot.members[YUL].client.view().member(moot.key(heir)).unwrap().name, "m5");
    moot.command(device, Command::History { channel: moot.general(), until: None, count: 10 });
    moot.wait(30);
    assert_eq!(BTreeSet::from_iter(moot.shown(device)), ["after", "between"].into());
}

/// Its author is away, so nobody seals it again.
#[test]
fn what_was_said_under_a_thiefs_key_is_read_on_a_new_device() {
    for feeds in BOTH_KINDS {
        let mut moot = Moot::on(3, feeds);
        let last_good = last_entry(&moot);
        moot.ban(OWNER, moot.key(ANN));
        moot.wait(60);
        say(&mut moot, XAN, "during");
        stop(&mut moot, [OWNER, ANN, MEG, XAN, YUL]);
        let heir = outsider(&mut moot);
        take_over(&mut moot, heir, last_good);
        stop(&mut moot, [heir]);
        moot.wait(3_600);

        let device = moot.second_device(YUL);
        moot.wait(15);
        moot.command(device, Command::History { channel: moot.general(), until: None, count: 10 });
        moot.wait(30);
        assert_eq!(moot.shown(device), ["during"], "{feeds}");
    }
}

#[test]
fn the_invites_that_a_thief_found_let_nobody_in() {
    let mut moot = Moot::on(3, true);
    let invite = moot.invite();
    let (last_good, heir) = (last_entry(&moot), outsider(&mut moot));
    take_over(&mut moot, heir, last_good);
    let stranger = moot.arrive(&invite);
    moot.wait(30);
    assert!(!moot.fold(heir).is_member(Scope::Community, moot.key(stranger)));
}

#[test]
fn it_takes_the_right_paper_and_a_member_for_an_heir() {
    let mut moot = Moot::on(3, true);
    let good = Succession { paper: paper(&moot), heir: moot.key(XAN), theft: None };
    for (succession, why) in [
        (Succession { paper: None, ..good.clone() }, "takes the community's recovery key"),
        (
            Succession { paper: Some(Paper::from_seed(&[9; 32])), ..good.clone() },
            "another community's",
        ),
        (
            Succession {
                theft: Some(theft_after(moot.address.community.genesis())),
                ..good.clone()
            },
            "no relays yet",
        ),
        (Succession { heir: moot.key(77), ..good.clone() }, "only to a member"),
        (Succession { heir: moot.key(OWNER), ..good.clone() }, "the owner already"),
        (Succession { theft: Some(theft_after(EventId([1; 32]))), ..good }, "has not arrived"),
    ] {
        let refusal = try_to_succeed(&mut moot, OWNER, succession).unwrap_err().to_string();
        assert!(refusal.contains(why), "{refusal}");
    }
    moot.restart_with_records(OWNER);
    assert!(paper(&moot).is_some());
    moot.command(OWNER, Command::ForgetRecoveryKey);
    moot.wait(1);
    moot.restart_with_records(OWNER);
    assert_eq!(paper(&moot), None);
}

#[test]
fn where_there_is_no_recovery_key_only_the_founder_hands_over() {
    let mut moot = Moot::older_than_attestations(3, true);
    moot.members[ANN].is_steward = true;
    moot.restart_with_records(ANN);
    moot.wait(5);
    let succession = Succession { paper: None, heir: moot.key(ANN), theft: None };
    assert!(try_to_succeed(&mut moot, ANN, succession.clone()).is_err());
    try_to_succeed(&mut moot, OWNER, succession).unwrap();
    assert_agreed(&moot, &[OWNER, MEG, YUL], ANN);
}

fn first_result(moot: &Moot, member: usize) -> Result<Outcome, Refusal> {
    let result = moot.members[member].events.iter().find_map(|event| match event {
        Event::Finished { result, .. } => Some(result.clone()),
        _ => None,
    });
    result.unwrap()
}

/// Ann is the vault's only staff, so the key that she makes on her return cannot lead to the one that Yul dealt without her.
#[test]
fn a_channel_key_that_was_dealt_during_the_theft_is_linked_to_for_the_staff_whom_it_left_out() {
    for feeds in BOTH_KINDS {
        let mut moot = vault(feeds, true);
        remove(&mut moot, ANN, MEG);
        moot.wait(15);
        let last_good = last_entry(&moot);
        moot.ban(OWNER, moot.key(ANN));
        yul_says(&mut moot, "during");
        moot.wait(120);
        stop(&mut moot, [YUL]);
        let heir = outsider(&mut moot);
        take_over(&mut moot, heir, last_good);
        moot.wait(30);

        let device = moot.second_device(ANN);
        moot.wait(15);
        moot.command(device, Command::History { channel: VAULT, until: None, count: 10 });
        moot.wait(30);
        // A link gives the address and not the chat key, so she is told of one post that was not for her.
        let whole = Outcome::History {
            next: None,
            locked: 1,
            lacks_key: false,
            unanswered: 0,
            unknown_address: false,
            buried: false,
        };
        assert_eq!(first_result(&moot, device), Ok(whole), "{feeds}");
        let rotations = |moot: &Moot| moot.fold(heir).rotations(VAULT.scope()).count();
        let before = rotations(&moot);
        moot.wait(600);
        assert_eq!(rotations(&moot), before);
    }
}

fn reads_whole(moot: &mut Moot, reader: usize, channel: ChannelId) -> bool {
    moot.wait(15);
    moot.members[reader].events.clear();
    moot.command(reader, Command::History { channel, until: None, count: 10 });
    moot.wait(40);
    match first_result(moot, reader) {
        Ok(Outcome::History { lacks_key, unknown_address, .. }) => !lacks_key && !unknown_address,
        other => panic!("{other:?}"),
    }
}

/// Gives a member who was added to the vault after a theft, during which its key had left out all its staff.
fn with_a_newcomer_after_a_void_channel_key() -> (Moot, usize) {
    let mut moot = vault(true, true);
    remove(&mut moot, ANN, MEG);
    moot.wait(15);
    let last_good = last_entry(&moot);
    moot.ban(OWNER, moot.key(ANN));
    yul_says(&mut moot, "during");
    moot.wait(120);
    stop(&mut moot, [YUL]);
    let heir = outsider(&mut moot);
    take_over(&mut moot, heir, last_good);
    let Outcome::Invite(invite) = moot.order(heir, StaffCommand::Invite(Default::default())) else {
        panic!()
    };
    let nina = moot.arrive(&invite);
    moot.wait(30);
    moot.order(ANN, StaffCommand::AddToChannel { channel: VAULT, members: vec![moot.key(nina)] });
    (moot, nina)
}

/// A refill copies the same deliveries as a move does.
#[test]
fn a_void_channel_key_is_still_passed_on_once_the_relays_are_replaced() {
    let (mut moot, nina) = with_a_newcomer_after_a_void_channel_key();
    assert!(reads_whole(&mut moot, nina, VAULT));
    crate::traces::wipe_each_relay(&mut moot, ANN);
    let device = moot.second_device(nina);
    reads_whole(&mut moot, device, VAULT);
    assert_eq!(moot.shown(device), ["during"]);
    let holders_device = moot.second_device(XAN);
    reads_whole(&mut moot, holders_device, VAULT);
    assert_eq!(moot.shown(holders_device), ["during"]);
}

#[test]
fn a_void_channel_key_is_passed_on_to_a_newcomer() {
    let (mut moot, nina) = with_a_newcomer_after_a_void_channel_key();
    assert!(reads_whole(&mut moot, nina, VAULT));
    let device = moot.second_device(nina);
    stop(&mut moot, OWNER..=nina);
    assert!(reads_whole(&mut moot, device, VAULT));
    assert_eq!([nina, device].map(|reader| moot.shown(reader)), [["during"]; 2]);
}

#[test]
fn a_channels_keeper_does_not_hide_the_staffs_deliveries() {
    let (mut moot, nina) = with_a_newcomer_after_a_void_channel_key();
    for scope in [Scope::Community, VAULT.scope()] {
        moot.order(ANN, StaffCommand::Rotate(scope));
    }
    moot.wait(15);
    stop(&mut moot, OWNER..=nina);
    let device = moot.second_device(nina);
    moot.members[device].running = false;
    moot.members[device].log = moot.members[nina].log.clone();
    moot.restart(device);
    assert!(reads_whole(&mut moot, device, VAULT));
    assert_eq!(moot.shown(device), ["during"]);
}

#[test]
fn a_void_community_key_is_passed_on_to_a_newcomer() {
    for feeds in BOTH_KINDS {
        let mut moot = Moot::on(3, feeds);
        let (last_good, general) = (last_entry(&moot), moot.general());
        moot.ban(OWNER, moot.key(ANN));
        moot.order(OWNER, StaffCommand::Rotate(Scope::Community));
        say(&mut moot, YUL, "during");
        moot.set(MEG, Field::Lockdown, Setting::Number(0));
        moot.wait(120);
        stop(&mut moot, [OWNER, MEG, YUL]);
        crate::old_decisions::set_steward(&mut moot, ANN, true);
        // The heir goes before he has rotated, so Ann does.
        let (heir, theft) = (moot.key(XAN), last_good.map(theft_after));
        moot.command(XAN, Command::Succeed(Succession { paper: paper(&moot), heir, theft }.into()));
        moot.members[XAN].lag = std::time::Duration::from_secs(2);
        assert!((0..2_000).any(|_| {
            moot.tick();
            moot.fold(ANN).owner() == Some(heir)
        }));
        stop(&mut moot, [XAN]);
        moot.wait(30);
        let fold = moot.fold(ANN);
        let epoch = fold.event(fold.epoch(Scope::Community).unwrap()).unwrap();
        assert_eq!(epoch.signer(), moot.key(ANN));

        crate::old_decisions::set_steward(&mut moot, MEG, true);
        moot.wait(60);
        let rotations = moot.fold(ANN).rotation_count(Scope::Community);
        let Outcome::Invite(invite) = moot.order(ANN, StaffCommand::Invite(Default::default()))
        else {
            panic!()
        };
        let nina = moot.arrive(&invite);
        assert!(reads_whole(&mut moot, nina, general), "{feeds}");
        assert_eq!(moot.shown(nina), ["during"]);
        moot.wait(120);
        assert_eq!(moot.fold(ANN).rotation_count(Scope::Community), rotations);
    }
}

#[test]
fn an_heir_is_told_that_a_succession_which_he_had_not_seen_has_overruled_his() {
    let mut moot = Moot::on(3, true);
    let last_good = last_entry(&moot);
    let [loser, winner] = [(); 2].map(|()| outsider(&mut moot));
    stop(&mut moot, [loser]);
    take_over(&mut moot, winner, None);
    take_over(&mut moot, XAN, None);

    let (heir, theft) = (moot.key(loser), last_good.map(theft_after));
    moot.restart_with_records(loser);
    moot.command(loser, Command::Succeed(Succession { paper: paper(&moot), heir, theft }.into()));
    moot.wait(30);
    assert_eq!(moot.fold(loser).owner(), Some(moot.key(XAN)));
    assert!(first_result(&moot, loser).unwrap_err().to_string().contains("overruled"));
}

#[test]
fn a_new_device_is_not_caught_up_before_it_has_asked_for_successions() {
    let mut moot = Moot::on(3, true);
    let heir = outsider(&mut moot);
    take_over(&mut moot, heir, None);
    (0..3).for_each(|_| _ = moot.order(heir, StaffCommand::Rotate(Scope::Community)));
    stop(&mut moot, OWNER..=heir);
    let successions = moot.address.control.address(Place::Successions);
    let lies = crate::traffic::withhold(&mut moot, move |p| p.cause.reads(successions));
    let device = moot.second_device(YUL);
    for _ in 0..100 {
        moot.tick();
        assert!(!moot.members[device].client.status().caught_up);
    }
    lies.assert_told();
}
