//! Nothing is signed or published on a view too old for it, and an older decision never overrules a newer one.

use folkmoot_client::{Command, Event, RelayList, Setting, StaffCommand, Succession, Theft};
use folkmoot_protocol::control::{Action, Field, Permissions, Rank};
use folkmoot_protocol::ids::{MemberKey, Scope};
use folkmoot_protocol::message::{Body, KeyRef, epoch_ref};
use folkmoot_protocol::request::Ask;

use crate::known_bug::known_bug;
use crate::member_roles::{audited, give, refusal, role, say, take, view};
use crate::moot::*;
use crate::moves::{Move, NEW, VAULT, stop, urls, with_a_private_channel};
use crate::successions::{last_entry, outsider, paper, readable_by, try_to_succeed};
use crate::traffic::{BOTH_KINDS, withhold};

pub fn grant(to: MemberKey, rank: Rank) -> StaffCommand {
    let permissions = if rank == Rank::ADMIN { Permissions::ADMIN } else { Permissions::MODERATOR };
    StaffCommand::Grant { to, rank, permissions, role: None }
}

pub fn ban(target: MemberKey) -> StaffCommand {
    StaffCommand::Ban { targets: vec![target], purge: false, reason: String::new() }
}

pub fn set_steward(moot: &mut Moot, member: usize, is_steward: bool) {
    moot.members[member].is_steward = is_steward;
    moot.restart_with_records(member);
    moot.wait(5);
}

/// Another device of `member` signs these, and is stopped before any relay has them.
pub fn laptop_that_signed(moot: &mut Moot, member: usize, commands: Vec<Command>) -> usize {
    let laptop = moot.second_device(member);
    moot.wait(5);
    moot.swallowing = (0..moot.relays.len()).collect();
    let before = moot.fold(laptop).events().len() + commands.len();
    commands.into_iter().for_each(|command| moot.command(laptop, command));
    moot.wait(3);
    assert!(moot.fold(laptop).events().len() >= before, "not all was signed");
    stop(moot, [laptop]);
    moot.swallowing.clear();
    moot.wait(10);
    laptop
}

pub fn hand_over(moot: &Moot, heir: usize) -> Succession {
    Succession { paper: paper(moot), heir: moot.key(heir), theft: None }
}

#[test]
fn a_leave_voids_no_saved_ban() {
    for feeds in BOTH_KINDS {
        let mut moot = audited(3, feeds);
        stop(&mut moot, [ANN, XAN, YUL]);
        moot.command(OWNER, Command::Typing);
        moot.wait(1);
        withhold(&mut moot, |passing| passing.member == OWNER && passing.relay < 2);
        moot.swallowing = vec![2];
        moot.ban(MEG, moot.key(XAN));
        stop(&mut moot, [MEG]);
        moot.swallowing.clear();
        moot.ask(MEG, Ask::Leave);
        moot.wait(3);
        withhold(&mut moot, |_| false);
        moot.wake(OWNER);
        moot.wait(30);
        assert!(!moot.fold(OWNER).is_member(Scope::Community, moot.key(MEG)));
        assert!(moot.fold(OWNER).is_banned(moot.key(XAN)));
    }
}

#[test]
fn a_resignation_undoes_no_later_grant() {
    for rank in [Rank::ADMIN, Rank::MODERATOR] {
        let mut moot = Moot::on(3, true);
        set_steward(&mut moot, OWNER, false);
        moot.order(MEG, StaffCommand::Resign);
        moot.order(OWNER, grant(moot.key(MEG), rank));
        set_steward(&mut moot, OWNER, true);
        moot.wait(15);
        assert_eq!(moot.fold(YUL).rank(moot.key(MEG)), rank);

        moot.order(MEG, StaffCommand::Resign);
        moot.wait(5);
        assert_eq!(moot.fold(YUL).rank(moot.key(MEG)), Rank::MEMBER);
    }
}

#[test]
fn a_grant_to_someone_whom_a_senior_has_banned_is_refused_and_opens_no_later_request() {
    let mut moot = Moot::on(3, true);
    let to = moot.key(MEG);
    moot.ban(OWNER, to);
    moot.wait(10);
    let refusal = refusal(&mut moot, ANN, Command::Staff(grant(to, Rank::MODERATOR)));
    assert!(refusal.to_string().contains("lift that ban"));

    // Another program signs it all the same.
    let key = moot.fold(OWNER).request_key();
    let (rank, permissions) = (Rank::MODERATOR, Permissions::MODERATOR);
    let grant = Action::Grant { to, rank, permissions, role: None, request_key: [1].into() };
    moot.forge(ANN, moot.draft(ANN, grant));
    moot.wait(15);
    assert_ne!(moot.fold(OWNER).request_key(), key);
    assert!(!moot.fold(OWNER).is_request_key_stale());
}

#[test]
fn a_take_with_a_ban_lets_nobody_else_back() {
    let mut moot = Moot::on(3, true);
    let theft = Theft { last_good: last_entry(&moot).unwrap(), bans: vec![moot.key(MEG)] };
    moot.ban(MEG, moot.key(XAN));
    let heir = outsider(&mut moot);
    let take = Succession { theft: Some(theft), ..hand_over(&moot, heir) };
    try_to_succeed(&mut moot, heir, take).unwrap();
    let general = moot.general();
    say(&mut moot, YUL, general, "after");
    assert_eq!(moot.shown(ANN), ["after"]);
    for banned in [MEG, XAN] {
        assert!(moot.fold(YUL).is_banned(moot.key(banned)));
        assert_eq!(readable_by(&moot, banned), [""; 0]);
    }
}

#[test]
fn a_second_take_keeps_the_heirs_own_removals() {
    let mut moot = Moot::on(3, true);
    let right = last_entry(&moot).unwrap();
    moot.set(OWNER, Field::Name, Setting::Text("The thief's".into()));
    let (wrong, heir) = (last_entry(&moot).unwrap(), outsider(&mut moot));
    let take = |moot: &mut Moot, last_good| {
        let theft = Some(Theft { last_good, bans: Vec::new() });
        try_to_succeed(moot, heir, Succession { theft, ..hand_over(moot, heir) }).unwrap();
    };
    take(&mut moot, wrong);
    moot.ban(heir, moot.key(XAN));
    let (scope, targets) = (Scope::Community, vec![moot.key(MEG)]);
    moot.order(heir, StaffCommand::Kick { scope, targets, reason: String::new() });
    moot.order(heir, StaffCommand::Demote(moot.key(ANN)));
    take(&mut moot, right);
    let fold = moot.fold(YUL);
    assert_eq!(view(&moot, YUL).name(), "Moot");
    assert!(fold.is_banned(moot.key(XAN)) && !fold.is_member(scope, moot.key(MEG)));
    assert_eq!(fold.rank(moot.key(ANN)), Rank::MEMBER);
}

#[test]
fn an_older_pick_does_not_overrule_a_take() {
    let mut moot = Moot::on(3, true);
    let role = role(&mut moot, "Sailors", true);
    set_steward(&mut moot, OWNER, false);
    moot.command(XAN, Command::PickRole { role, on: true });
    moot.wait(2);
    take(&mut moot, OWNER, role, XAN);
    set_steward(&mut moot, OWNER, true);
    moot.wait(30);
    assert!(!view(&moot, YUL).holds(moot.key(XAN), role));
    assert_eq!(moot.members[XAN].client.status().picks, []);

    moot.command(XAN, Command::PickRole { role, on: true });
    moot.wait(5);
    assert!(view(&moot, YUL).holds(moot.key(XAN), role));
}

#[test]
fn an_old_list_of_relays_does_not_come_back() {
    let mut moot = Moot::on(3, true);
    let old = moot.address.relays.clone();
    drop(Move::new(&mut moot));
    let list = (Field::Relays, Setting::Text(RelayList::new(urls(0..4), None).to_text()));
    let change = StaffCommand::Edit(vec![list]);
    let laptop = laptop_that_signed(&mut moot, OWNER, vec![Command::Staff(change.clone())]);
    let signed = moot.fold(laptop).edition(Field::Relays).unwrap().1;
    stop(&mut moot, [YUL]);
    let mut change_of_relays = Move::new(&mut moot).begin();
    change_of_relays.finish(Command::CopyFromFormerRelays);
    change_of_relays.list(NEW, 0..0);
    drop(change_of_relays);
    moot.address.relays = old;
    for returner in [laptop, laptop, YUL] {
        moot.restart_with_records(returner);
        moot.wait(20);
        assert!(!moot.fold(returner).holds(signed));
        assert_eq!(view(&moot, returner).relays(), urls(NEW));
    }
    let [work] = &moot.members[laptop].client.queued_work()[..] else { panic!("it is not listed") };
    assert_eq!((&work.command, work.set_aside.is_some()), (&change, true));
}

#[test]
fn an_old_hand_over_voids_no_ban() {
    for is_given_again in [true, false] {
        let mut moot = Moot::on(3, true);
        let gift = hand_over(&moot, ANN);
        let laptop =
            laptop_that_signed(&mut moot, OWNER, vec![Command::Succeed(gift.clone().into())]);
        let signed = moot.fold(laptop).succession().unwrap().id();
        if is_given_again {
            try_to_succeed(&mut moot, OWNER, gift).unwrap();
        }
        moot.ban(if is_given_again { ANN } else { OWNER }, moot.key(XAN));
        moot.restart_with_records(laptop);
        moot.wait(30);
        let fold = moot.fold(YUL);
        assert!(fold.is_banned(moot.key(XAN)) && !fold.holds(signed));
        assert_eq!(fold.owner(), Some(moot.key(ANN)));
        assert_eq!(moot.fold(laptop).fingerprint(), fold.fingerprint());
        assert!(!moot.members[laptop].records.keys().any(|key| folkmoot_client::is_work(key)));
    }
}

#[test]
fn of_what_was_signed_and_not_published_only_the_overtaken_part_is_set_aside() {
    for (feeds, restarts) in [(true, true), (false, true), (true, false), (false, false)] {
        let mut moot = Moot::on(3, feeds);
        let (meg, xan, yul) = (moot.key(MEG), moot.key(XAN), moot.key(YUL));
        let history_on = StaffCommand::Edit(vec![(Field::WithholdHistory, Setting::Flag(false))]);
        let old = [history_on.clone(), ban(xan), StaffCommand::Demote(meg), ban(yul)];
        let laptop = laptop_that_signed(&mut moot, OWNER, old.map(Command::Staff).into());
        moot.set(ANN, Field::WithholdHistory, Setting::Flag(true));
        moot.order(OWNER, grant(meg, Rank::ADMIN));
        moot.ban(OWNER, yul);
        moot.order(OWNER, StaffCommand::Unban(vec![yul]));
        match restarts {
            true => moot.restart_with_records(laptop),
            false => moot.wake(laptop),
        }
        moot.members[laptop].client.audit_sleeping_parts();
        moot.wait(90);

        let fold = moot.fold(ANN);
        assert_eq!(view(&moot, ANN).setting(Field::WithholdHistory), Some(Setting::Flag(true)));
        assert_eq!((fold.rank(meg), Vec::from_iter(fold.banned())), (Rank::ADMIN, vec![xan]));
        assert_eq!(moot.fold(laptop).fingerprint(), fold.fingerprint());
        let status = moot.members[laptop].client.status();
        assert_eq!((status.set_aside, status.unsaved), (3, 0));
        let ends = moot.members[laptop].events.iter().filter_map(|event| match event {
            Event::Finished { result, .. } => Some(result.is_ok()),
            _ => None,
        });
        let (saved, refused): (Vec<_>, Vec<_>) = ends.partition(|&is_ok| is_ok);
        assert_eq!((saved.len(), refused.len()), if restarts { (0, 0) } else { (1, 3) });
    }
}

/// Another device of `member` signs `old`, which reaches only a relay that is then down until `later` has been played.
fn on_one_relay(moot: &mut Moot, member: usize, old: StaffCommand, later: impl FnOnce(&mut Moot)) {
    let laptop = moot.second_device(member);
    moot.wait(5);
    stop(moot, OWNER..=YUL);
    moot.swallowing = vec![0, 1];
    let before = moot.fold(laptop).events().len();
    moot.command(laptop, Command::Staff(old));
    moot.wait(3);
    let old = moot.fold(laptop).events().nth(before).unwrap().id();
    stop(moot, [laptop]);
    moot.swallowing.clear();
    let away = moot.stop_relay(2);
    for member in OWNER..=YUL {
        moot.restart_with_records(member);
        moot.members[member].client.audit_sleeping_parts();
    }
    moot.wait(60);
    later(moot);
    moot.relays[2] = away;
    moot.wait(90);
    assert!(moot.fold(YUL).is_placed(old));
    let entries = moot.fold(YUL).events().len();
    for member in OWNER..=MEG {
        if moot.members[member].running {
            moot.restart_with_records(member);
        }
    }
    moot.wait(20);
    assert_eq!(moot.fold(YUL).events().len(), entries, "it is signed again only once");
    assert!((OWNER..=MEG).all(|it| moot.members[it].client.status().set_aside == 0));
}

#[test]
fn an_old_decision_on_one_relay_that_was_down_overrules_no_newer_one() {
    for feeds in BOTH_KINDS {
        let mut moot = Moot::on(3, feeds);
        let meg = moot.key(MEG);
        on_one_relay(&mut moot, OWNER, StaffCommand::Demote(meg), |moot| {
            moot.order(OWNER, grant(meg, Rank::ADMIN));
        });
        assert_eq!(moot.fold(YUL).rank(meg), Rank::ADMIN);
    }
}

#[test]
fn an_old_decision_on_one_relay_overrules_no_newer_one_while_its_signer_is_away() {
    let mut moot = Moot::on(3, true);
    let meg = moot.key(MEG);
    on_one_relay(&mut moot, OWNER, StaffCommand::Demote(meg), |moot| {
        moot.order(OWNER, grant(meg, Rank::ADMIN));
        stop(moot, [OWNER]);
    });
    known_bug("old-decision-on-one-relay", moot.fold(YUL).rank(meg) == Rank::ADMIN);
    moot.second_device(OWNER);
    moot.wait(20);
    assert_eq!(moot.fold(YUL).rank(meg), Rank::ADMIN);
}

#[test]
fn an_old_ban_on_one_relay_overrules_no_newer_pardon() {
    let mut moot = Moot::on(3, true);
    let xan = moot.key(XAN);
    on_one_relay(&mut moot, MEG, ban(xan), |moot| {
        moot.ban(MEG, xan);
        moot.order(MEG, StaffCommand::Unban(vec![xan]));
    });
    assert!(!moot.fold(YUL).is_banned(xan));
}

/// The ids break the tie, so several are tried.
#[test]
fn an_old_setting_on_one_relay_overrules_no_newer_one() {
    for attempt in 0..4 {
        let mut moot = Moot::on(3, true);
        let old = StaffCommand::Edit(vec![(Field::Description, Setting::Text("old".into()))]);
        let new = Setting::Text(format!("new {attempt}"));
        on_one_relay(&mut moot, ANN, old, |moot| moot.set(ANN, Field::Description, new.clone()));
        assert_eq!(view(&moot, YUL).setting(Field::Description), Some(new));
    }
}

#[test]
fn an_old_removal_on_one_relay_takes_no_role_that_was_given_since() {
    let mut moot = Moot::on(3, true);
    let (crew, xan) = (role(&mut moot, "Crew", false), moot.key(XAN));
    give(&mut moot, ANN, crew, &[XAN]);
    let old = StaffCommand::Kick { scope: crew.scope(), targets: vec![xan], reason: String::new() };
    on_one_relay(&mut moot, ANN, old, |moot| {
        take(moot, ANN, crew, XAN);
        give(moot, ANN, crew, &[XAN]);
    });
    assert!(moot.fold(YUL).is_member(crew.scope(), xan));
}

#[test]
fn nothing_is_signed_again_over_anothers_ban_or_a_still_newer_decision() {
    let mut moot = Moot::on(3, true);
    let (meg, xan) = (moot.key(MEG), moot.key(XAN));
    on_one_relay(&mut moot, MEG, ban(xan), |moot| {
        moot.ban(ANN, xan);
        moot.order(ANN, StaffCommand::Unban(vec![xan]));
    });
    assert!(moot.fold(YUL).is_banned(xan));
    on_one_relay(&mut moot, OWNER, StaffCommand::Demote(meg), |moot| {
        moot.order(OWNER, grant(meg, Rank::ADMIN));
        moot.order(OWNER, StaffCommand::Demote(meg));
    });
    assert_eq!(moot.fold(YUL).rank(meg), Rank::MEMBER);
}

#[test]
fn an_old_demotion_on_one_relay_voids_no_later_ban_by_its_target() {
    let mut moot = Moot::on(3, true);
    let (meg, xan) = (moot.key(MEG), moot.key(XAN));
    // A rotation of hers would make the ban final.
    moot.members[OWNER].is_steward = false;
    on_one_relay(&mut moot, OWNER, StaffCommand::Demote(meg), |moot| {
        moot.order(OWNER, grant(meg, Rank::ADMIN));
        moot.ban(MEG, xan);
    });
    assert!(moot.fold(YUL).is_banned(xan));
}

#[test]
fn a_pardoned_member_is_not_banned_again_nor_one_who_resigned_appointed() {
    let mut moot = Moot::on(3, true);
    let [meg, xan, stranger] = [MEG, XAN, 40].map(|member| moot.key(member));
    moot.members[OWNER].is_steward = false;
    on_one_relay(&mut moot, OWNER, StaffCommand::Demote(meg), |moot| {
        moot.order(OWNER, grant(meg, Rank::ADMIN));
        moot.order(
            MEG,
            StaffCommand::Ban { targets: vec![xan, stranger], purge: true, reason: String::new() },
        );
        moot.order(MEG, StaffCommand::Unban(vec![xan]));
        moot.order(MEG, StaffCommand::Resign);
    });
    assert_eq!(Vec::from_iter(moot.fold(YUL).banned()), [stranger]);
    assert_eq!(moot.fold(YUL).rank(meg), Rank::MEMBER);
}

#[test]
fn a_delayed_demotion_voids_no_ban() {
    for feeds in BOTH_KINDS {
        let mut moot = Moot::on(3, feeds);
        let demotion = Command::Staff(StaffCommand::Demote(moot.key(ANN)));
        let laptop = laptop_that_signed(&mut moot, OWNER, vec![demotion]);
        stop(&mut moot, [OWNER]);
        moot.ban(ANN, moot.key(XAN));
        set_steward(&mut moot, laptop, true);
        moot.wait(20);
        assert_eq!(moot.fold(YUL).rank(moot.key(ANN)), Rank::MEMBER);
        assert!(moot.fold(YUL).is_banned(moot.key(XAN)));
    }
}

#[test]
fn a_hand_over_that_waits_is_listed_and_can_be_cancelled() {
    let mut moot = Moot::on(3, true);
    moot.part(OWNER, 0..3);
    moot.wait(5);
    moot.command(OWNER, Command::Succeed(hand_over(&moot, ANN).into()));
    moot.wait(15);
    let queue = moot.members[OWNER].client.queue();
    assert_eq!(queue[0].work, folkmoot_client::Work::HandOver { heir: moot.key(ANN) });
    moot.command(OWNER, Command::CancelWork(queue[0].id));
    moot.part(OWNER, []);
    moot.wait(90);
    assert_eq!(moot.fold(YUL).owner(), Some(moot.key(OWNER)));
}

#[test]
fn a_delayed_hand_over_does_not_crown_the_banned() {
    let mut moot = Moot::on(3, true);
    let gift = Command::Succeed(hand_over(&moot, XAN).into());
    let laptop = laptop_that_signed(&mut moot, OWNER, vec![gift]);
    moot.ban(ANN, moot.key(XAN));
    moot.restart_with_records(laptop);
    moot.wait(20);
    assert_eq!([YUL, laptop].map(|each| moot.fold(each).owner()), [Some(moot.key(OWNER)); 2]);
}

#[test]
fn a_signed_action_that_is_set_aside_is_said_to_be_in_doubt_while_a_relay_is_down() {
    for is_down in [true, false] {
        let mut moot = Moot::on(3, true);
        let grant = Command::Staff(grant(moot.key(XAN), Rank::ADMIN));
        let laptop = laptop_that_signed(&mut moot, OWNER, vec![grant]);
        is_down.then(|| moot.stop_relay(2));
        moot.ban(ANN, moot.key(XAN));
        moot.restart_with_records(laptop);
        moot.wait(20);
        let reason = moot.members[laptop].client.queued_work().remove(0).set_aside.unwrap();
        assert_eq!(reason.contains("when that relay is back"), is_down);
    }
}

#[test]
fn a_grant_that_was_set_aside_and_turns_up_lets_nobody_back() {
    let mut moot = Moot::on(3, true);
    let xan = moot.key(XAN);
    stop(&mut moot, ANN..=YUL);
    moot.swallowing = vec![0, 1];
    moot.command(OWNER, Command::Staff(grant(xan, Rank::ADMIN)));
    moot.wait(3);
    let signed = moot.fold(OWNER).terms(xan)[0].grant;
    stop(&mut moot, [OWNER]);
    moot.swallowing.clear();
    let away = moot.stop_relay(2);
    moot.restart_with_records(ANN);
    moot.ban(ANN, xan);
    moot.restart_with_records(OWNER);
    moot.wait(20);
    moot.relays[2] = away;
    moot.wait(90);
    let fold = moot.fold(ANN);
    assert!(fold.is_placed(signed) && !fold.is_member(Scope::Community, xan));
}

/// Ann's app signs a hand-over that no relay gets, and the owner bans its heir. Ann then bans Meg.
#[test]
fn a_later_ban_publishes_no_hand_over_to_an_heir_who_was_since_banned() {
    let mut moot = Moot::on(3, true);
    let [xan, meg] = [XAN, MEG].map(|member| moot.key(member));
    let (owner, unsent) = (moot.fold(YUL).owner(), hand_over(&moot, XAN));
    let app = laptop_that_signed(&mut moot, ANN, vec![Command::Succeed(unsent.into())]);
    moot.ban(OWNER, xan);
    moot.wait(30);
    moot.wake(app);
    moot.wait(30);
    moot.ban(app, meg);
    moot.wait(60);
    let fold = moot.fold(YUL);
    assert!(fold.owner() == owner && fold.is_banned(xan) && fold.is_banned(meg));
}

pub fn topic(moot: &Moot, text: &str) -> StaffCommand {
    StaffCommand::Edit(vec![(Field::ChannelTopic(moot.general()), Setting::Text(text.into()))])
}

fn topic_of(moot: &Moot, member: usize) -> Option<Setting> {
    view(moot, member).setting(Field::ChannelTopic(moot.general()))
}

#[test]
fn a_new_command_neither_cites_nor_publishes_an_overtaken_decision() {
    let mut moot = Moot::on(3, true);
    let (meg, unsent) = (moot.key(MEG), Command::Staff(topic(&moot, "older")));
    let app = laptop_that_signed(&mut moot, ANN, vec![unsent]);
    moot.order(OWNER, topic(&moot, "newer"));
    moot.wait(30);
    moot.wake(app);
    moot.command(app, Command::Staff(ban(meg)));
    moot.wait(60);
    assert!(moot.fold(YUL).is_banned(meg));
    assert_eq!(topic_of(&moot, YUL), Some(Setting::Text("newer".into())));
    assert_eq!(moot.members[app].client.status().set_aside, 1);
}

/// The removal follows an overtaken topic, so it is signed again.
#[test]
fn nothing_is_sent_past_a_removal_that_is_signed_again() {
    let mut moot = with_a_private_channel(true);
    let (targets, reason) = (vec![moot.key(YUL)], String::new());
    let removal = StaffCommand::Kick { scope: VAULT.scope(), targets, reason };
    let unsent = [topic(&moot, "older"), removal].map(Command::Staff);
    let app = laptop_that_signed(&mut moot, ANN, unsent.into());
    moot.order(OWNER, topic(&moot, "newer"));
    moot.wait(30);
    moot.wake(app);
    moot.command(app, Command::Send { channel: VAULT, body: Body::text("secret") });
    moot.wait(120);
    assert_eq!(moot.members[app].client.outbox(), []);
    moot.command(YUL, Command::History { channel: VAULT, until: None, count: 10 });
    moot.wait(30);
    assert!(!moot.shown(YUL).contains(&"secret"));
}

/// The post is given in the same moment as the removal, online or not.
#[test]
fn a_post_goes_only_under_the_key_that_follows_a_removal() {
    let ways = BOTH_KINDS.into_iter().flat_map(|feeds| [(feeds, false), (feeds, true)]);
    for ((feeds, is_offline), case) in ways.flat_map(|way| (0..5).map(move |it| (way, it))) {
        let mut moot = with_a_private_channel(feeds);
        let (meg, yul, reason) = (moot.key(MEG), moot.key(YUL), String::new());
        let command = match case {
            0 => ban(meg),
            1 => StaffCommand::Kick { scope: Scope::Community, targets: vec![meg], reason },
            2 => StaffCommand::Demote(meg),
            3 => StaffCommand::Rotate(Scope::Community),
            _ => StaffCommand::Kick { scope: VAULT.scope(), targets: vec![yul], reason },
        };
        let epoch = |scope| epoch_ref(moot.fold(OWNER).epoch(scope).unwrap());
        let before =
            KeyRef { community: epoch(Scope::Community), channel: Some(epoch(VAULT.scope())) };
        if is_offline {
            moot.part(ANN, 0..moot.relays.len());
            moot.wait(20);
        }
        moot.command(ANN, Command::Staff(command));
        moot.command(ANN, Command::Send { channel: VAULT, body: Body::text("secret") });
        moot.wait(10);
        moot.part(ANN, []);
        moot.wake(ANN);
        moot.wait(90);
        let reader = moot.second_device(ANN);
        moot.wait(10);
        moot.command(reader, Command::History { channel: VAULT, until: None, count: 10 });
        moot.wait(10);
        let copies = moot.members[reader].events.iter().filter_map(|event| match event {
            Event::Message(post) if post.message.content.body == Body::text("secret") => {
                Some(post.message.key)
            }
            _ => None,
        });
        let keys = Vec::from_iter(copies);
        assert!(!keys.is_empty() && !keys.contains(&before), "case {case}, {feeds}, {is_offline}");
    }
}

/// If the grant follows an overtaken topic, it is signed again.
#[test]
fn a_demotion_follows_a_grant_that_is_unsaved_or_signed_again() {
    for is_overtaken in [false, true] {
        let mut moot = Moot::on(3, true);
        let xan = moot.key(XAN);
        let unsent = [topic(&moot, "older"), grant(xan, Rank::ADMIN)].map(Command::Staff);
        let app = laptop_that_signed(&mut moot, OWNER, unsent.into());
        if is_overtaken {
            moot.order(ANN, topic(&moot, "newer"));
        }
        moot.wait(30);
        moot.wake(app);
        moot.command(app, Command::Staff(StaffCommand::Demote(xan)));
        moot.wait(70);
        assert!(moot.fold(YUL).terms(xan).is_empty(), "overtaken: {is_overtaken}");
        assert!(is_overtaken || moot.fold(YUL).grants(xan).count() == 1);
    }
}

/// Three commands about Meg, Yul and the vault, on each of which the log already has an older decision.
fn second_thoughts(moot: &mut Moot) -> Vec<StaffCommand> {
    let (meg, targets, reason) = (moot.key(MEG), vec![moot.key(YUL)], String::new());
    let slow_mode =
        |s| StaffCommand::Edit(vec![(Field::ChannelSlowMode(moot.general()), Setting::Number(s))]);
    let (older, newer) = (slow_mode(1), slow_mode(2));
    moot.order(OWNER, older);
    moot.wait(30);
    vec![StaffCommand::Kick { scope: VAULT.scope(), targets, reason }, newer, ban(meg)]
}

fn assert_second_thoughts_count(moot: &Moot) {
    let (fold, slow_mode) = (moot.fold(XAN), Field::ChannelSlowMode(moot.general()));
    assert!(!fold.is_member(VAULT.scope(), moot.key(YUL)));
    assert_eq!(view(moot, XAN).setting(slow_mode), Some(Setting::Number(2)));
    assert!(fold.is_banned(moot.key(MEG)));
    assert_eq!(topic_of(moot, XAN), Some(Setting::Text("newer".into())));
}

/// A second process on the disk of `app`, as earlier releases had. It has the log, and none of the work.
pub fn earlier_process(moot: &mut Moot, member: usize, app: usize) -> usize {
    let process = moot.second_device(member);
    moot.members[process].log = moot.fold(app).events().cloned().collect();
    moot.members[process].records = moot.members[app].records.clone();
    moot.members[process].records.retain(|key, _| !folkmoot_client::is_work(key));
    moot.restart_with_records(process);
    process
}

/// The first owner of that disk has the work of both.
fn upgrade(moot: &mut Moot, app: usize, process: usize) {
    let mut work = std::mem::take(&mut moot.members[process].records);
    work.retain(|key, _| folkmoot_client::is_work(key));
    moot.members[app].records.extend(work);
    moot.restart_with_records(app);
}

#[test]
fn what_is_queued_behind_a_discarded_decision_is_not_settled_by_older_ones() {
    let mut moot = with_a_private_channel(true);
    let commands = second_thoughts(&mut moot);
    let unsent = Command::Staff(topic(&moot, "older"));
    let app = laptop_that_signed(&mut moot, OWNER, vec![unsent]);
    moot.part(app, 0..moot.relays.len());
    moot.wake(app);
    commands.into_iter().for_each(|it| moot.command(app, Command::Staff(it)));
    moot.wait(20);
    stop(&mut moot, [app]);
    moot.order(ANN, topic(&moot, "newer"));
    moot.wait(30);
    moot.part(app, []);
    moot.wake(app);
    moot.wait(90);
    assert_second_thoughts_count(&moot);
    assert_eq!(moot.members[app].client.status().set_aside, 1);
}

/// The app discarded its topic, and never learnt what a command had signed on top of that.
#[test]
fn what_an_earlier_release_signed_on_a_discarded_decision_is_held_until_it_is_resumed() {
    for feeds in BOTH_KINDS {
        let mut moot = with_a_private_channel(feeds);
        let commands = second_thoughts(&mut moot);
        let unsent = Command::Staff(topic(&moot, "older"));
        let app = laptop_that_signed(&mut moot, OWNER, vec![unsent]);
        moot.swallowing = (0..moot.relays.len()).collect();
        let process = earlier_process(&mut moot, OWNER, app);
        commands.into_iter().for_each(|it| moot.command(process, Command::Staff(it)));
        moot.wait(8);
        assert_eq!(moot.members[process].client.queued_work().len(), 0, "not all was signed");
        stop(&mut moot, [process]);
        moot.swallowing.clear();
        moot.wait(10);
        moot.order(ANN, topic(&moot, "newer"));
        moot.wake(app);
        moot.wait(30);
        let own = moot.members[app].client.queued_work()[0].id;
        moot.command(app, Command::CancelWork(own));
        moot.wait(1);
        upgrade(&mut moot, app, process);
        moot.wait(120);
        assert!(!moot.fold(XAN).is_banned(moot.key(MEG)));
        let held = moot.members[app].client.queued_work();
        assert_eq!(held.len(), 3);
        held.iter().for_each(|work| moot.command(app, Command::ResumeWork(work.id)));
        moot.wait(120);
        assert_second_thoughts_count(&moot);
        assert_eq!(moot.fold(XAN).waiting().count(), 0);
    }
}

/// Ann's ban of Xan cites a topic that her app discards. The owner then bans and pardons him, and Meg makes an invite.
fn pardon_outlasts_an_orphan(anns_lead_ms: u64, megs_lag_ms: u64) -> bool {
    let mut moot = Moot::on(3, true);
    moot.boast = Box::new(|_, info| info.unix_ms = None);
    moot.members[MEG].slow_ms = megs_lag_ms;
    moot.restart_with_records(MEG);
    moot.wait(120);
    let (xan, unsent) = (moot.key(XAN), Command::Staff(topic(&moot, "older")));
    let app = laptop_that_signed(&mut moot, ANN, vec![unsent]);
    moot.swallowing = (0..moot.relays.len()).collect();
    let process = earlier_process(&mut moot, ANN, app);
    moot.members[process].fast_ms = anns_lead_ms;
    moot.command(process, Command::Staff(ban(xan)));
    moot.wait(8);
    assert!(moot.fold(process).is_banned(xan));
    stop(&mut moot, [process]);
    moot.swallowing.clear();
    for command in [topic(&moot, "newer"), ban(xan), StaffCommand::Unban(vec![xan])] {
        moot.order(OWNER, command);
        moot.wait(3);
    }
    moot.order(MEG, StaffCommand::Invite(Default::default()));
    moot.wake(app);
    moot.wait(30);
    upgrade(&mut moot, app, process);
    moot.wait(120);
    !moot.fold(OWNER).is_banned(xan)
}

#[test]
fn an_orphan_overrules_no_pardon_whatever_the_clocks() {
    assert!(pardon_outlasts_an_orphan(0, 0));
    assert!(pardon_outlasts_an_orphan(0, 60_000));
    assert!(pardon_outlasts_an_orphan(60_000, 0));
}
