//! An undo takes away only what the undone gave, and says what it has not put back.

use folkmoot_client::{Command, InviteTerms, Outcome, Setting, StaffCommand, Succession, Theft};
use folkmoot_protocol::control::{Action, Edit, Field, Permissions, Rank, Value};
use folkmoot_protocol::ids::{EventId, Scope};
use folkmoot_session::audit::{self, Late, Undo};
use folkmoot_session::{names, staff};

use crate::member_roles::{give, role, view};
use crate::moot::*;
use crate::old_decisions::hand_over;
use crate::successions::{last_entry, paper, try_to_succeed};

fn plan(moot: &Moot, by: usize) -> Undo {
    audit::undo(&moot.members[OWNER].client.view(), moot.key(by), 0, Late::Offered)
}

fn carry_out(moot: &mut Moot, undo: Undo) {
    undo.commands.into_iter().for_each(|command| _ = moot.order(OWNER, command));
}

fn grant(moot: &Moot, member: usize, rank: Rank) -> StaffCommand {
    StaffCommand::Grant {
        to: moot.key(member),
        rank,
        permissions: Permissions::MODERATOR,
        role: None,
    }
}

#[test]
fn undoing_a_ban_lists_what_its_target_lacks_until_she_has_it_back() {
    let mut moot = Moot::on(3, true);
    let (view, meg) = (moot.members[OWNER].client.view(), moot.key(MEG));
    let (channel, commands) =
        staff::create_channel(&view, "den", true, &mut moot.rng, |_| Vec::new()).unwrap();
    let add = StaffCommand::AddToChannel { channel, members: vec![meg] };
    commands.into_iter().chain([add.clone()]).for_each(|command| _ = moot.order(OWNER, command));
    moot.ban(ANN, meg);
    let needs = |what| [format!("{} still needs: {what}.", names::describe(&view, meg))];
    let everything = needs(
        "an invite to come back (what is posted until then stays closed to them), the role moderator, a place in #den",
    );

    let undo = plan(&moot, ANN);
    assert_eq!(undo.remains, everything);
    carry_out(&mut moot, undo);
    assert_eq!(plan(&moot, ANN).remains, everything);

    let invite = moot.invite();
    moot.command(MEG, Command::Join(Box::new(invite)));
    moot.wait(30);
    assert_eq!(plan(&moot, ANN).remains, needs("the role moderator, a place in #den"));
    moot.order(OWNER, grant(&moot, MEG, Rank::MODERATOR));
    moot.order(OWNER, add);
    assert_eq!(plan(&moot, ANN), Undo::default());
}

#[test]
fn undoing_a_promotion_leaves_the_role_from_before_it() {
    let mut moot = Moot::on(3, true);
    moot.order(OWNER, grant(&moot, XAN, Rank::MODERATOR));
    moot.order(ANN, grant(&moot, XAN, Rank(40)));
    let undo = plan(&moot, ANN);
    carry_out(&mut moot, undo);
    assert_eq!(moot.fold(YUL).rank(moot.key(XAN)), Rank::MODERATOR);
}

#[test]
fn one_entry_is_undone_alone_and_says_who_is_still_banned_by_another() {
    let mut moot = Moot::on(3, true);
    let (xan, yul) = (moot.key(XAN), moot.key(YUL));
    let [of_xan, of_yul, _] = [xan, yul, yul].map(|target| moot.ban(MEG, target));
    let view = moot.members[OWNER].client.view();
    assert_eq!(
        audit::undo_entry(&view, of_xan).unwrap().commands,
        [StaffCommand::Unban(vec![xan])]
    );
    let undo = audit::undo_entry(&view, of_yul).unwrap();
    assert!(undo.remains[0].starts_with("Still banned"), "{undo:?}");
    let before = moot.fold(OWNER).fingerprint();
    carry_out(&mut moot, undo);
    assert_eq!(moot.fold(OWNER).fingerprint(), before);
}

#[test]
fn undoing_the_making_of_a_role_says_that_it_deletes_it_and_ends_its_powers() {
    let mut moot = Moot::on(3, true);
    let fields = staff::RoleFields {
        name: Some("Warden".into()),
        rank: Some(Rank(5)),
        permissions: Some(Permissions::BAN),
        colour: None,
    };
    let create = fields.create(&moot.members[ANN].client.view(), &mut moot.rng).unwrap();
    moot.order(ANN, create);
    let (view, xan) = (moot.members[OWNER].client.view(), moot.key(XAN));
    moot.order(OWNER, staff::grant(&view, xan, &view.roles()[0], false).unwrap());

    let undo = plan(&moot, ANN);
    assert_eq!(undo.steps.last().unwrap(), "Delete the role Warden.");
    carry_out(&mut moot, undo);
    assert_eq!(moot.fold(YUL).rank(xan), Rank::MEMBER);
}

#[test]
fn undoing_a_ban_says_that_its_targets_invites_stay_revoked() {
    let mut moot = Moot::on(3, true);
    moot.order(MEG, StaffCommand::Invite(InviteTerms::default()));
    moot.ban(ANN, moot.key(MEG));
    assert!(plan(&moot, ANN).remains[0].contains("in place of the invites"));
}

fn undo_all(moot: &mut Moot, by: usize) -> Undo {
    let undo = plan(moot, by);
    carry_out(moot, undo.clone());
    undo
}

#[test]
fn an_undo_leaves_a_role_that_was_held_before() {
    let mut moot = Moot::on(3, true);
    let council = role(&mut moot, "Council", false);
    give(&mut moot, OWNER, council, &[XAN]);
    give(&mut moot, ANN, council, &[XAN, YUL]);
    let gift = moot.fold(OWNER).admissions(council.scope(), moot.key(YUL))[0].id();
    let undo = audit::undo_entry(&view(&moot, OWNER), gift).unwrap();
    carry_out(&mut moot, undo);
    let holds = |member| view(&moot, OWNER).holds(moot.key(member), council);
    assert_eq!([XAN, YUL].map(holds), [true, false]);
}

#[test]
fn an_undo_takes_a_role_from_those_who_picked_it_while_a_rogue_had_it_open() {
    let mut moot = Moot::on(3, true);
    let council = role(&mut moot, "Council", false);
    give(&mut moot, OWNER, council, &[YUL]);
    moot.set(ANN, Field::RoleOpen(council), Setting::Flag(true));
    moot.wait(2);
    let (_, opening) = moot.fold(OWNER).edition(Field::RoleOpen(council)).unwrap();
    moot.command(XAN, Command::PickRole { role: council, on: true });
    moot.wait(10);
    let holders = |moot: &Moot| [XAN, YUL].map(|it| view(moot, OWNER).holds(moot.key(it), council));
    assert_eq!(holders(&moot), [true, true]);
    let undo = audit::undo_entry(&view(&moot, OWNER), opening).unwrap();
    carry_out(&mut moot, undo);
    assert_eq!(holders(&moot), [false, true]);
}

#[test]
fn an_undo_says_that_a_grant_brought_a_kicked_account_back() {
    let mut moot = Moot::on(3, true);
    let (scope, targets) = (Scope::Community, vec![moot.key(XAN)]);
    moot.order(OWNER, StaffCommand::Kick { scope, targets, reason: String::new() });
    moot.wait(2);
    moot.order(ANN, grant(&moot, XAN, Rank::MODERATOR));
    moot.wait(2);
    let remains = undo_all(&mut moot, ANN).remains;
    assert!(remains.concat().starts_with("Let in by them, and still in"), "{remains:?}");
}

#[test]
fn an_undo_lists_the_places_in_what_it_restores() {
    let mut moot = Moot::on(3, true);
    let council = role(&mut moot, "Council", false);
    give(&mut moot, OWNER, council, &[XAN]);
    let (channel, commands) =
        staff::create_channel(&view(&moot, OWNER), "den", true, &mut moot.rng, |_| Vec::new())
            .unwrap();
    let add = StaffCommand::AddToChannel { channel, members: vec![moot.key(XAN)] };
    commands.into_iter().chain([add]).for_each(|command| _ = moot.order(OWNER, command));
    moot.wait(5);
    let since = moot.unix_s();
    moot.ban(ANN, moot.key(XAN));
    moot.set(ANN, Field::RoleDeleted(council), Setting::Flag(true));
    moot.set(ANN, Field::ChannelDeleted(channel), Setting::Flag(true));
    moot.wait(2);
    let undo = audit::undo(&view(&moot, OWNER), moot.key(ANN), since, Late::Offered);
    assert!(undo.remains.concat().ends_with("the role Council, a place in #den."), "{undo:?}");
}

#[test]
fn the_log_and_an_undo_give_the_name_that_was_set() {
    let mut moot = Moot::on(3, true);
    moot.set(ANN, Field::ChannelName(moot.general()), Setting::Text("scabs".into()));
    moot.wait(2);
    let steps = undo_all(&mut moot, ANN).steps;
    assert_eq!(steps, ["Give the name #general to what is now #scabs."]);
}

#[test]
fn an_invite_that_an_undo_restores_needs_approval() {
    let mut moot = Moot::on(3, true);
    let invite = moot.invite();
    moot.wait(2);
    moot.set(ANN, Field::InviteRevoked(invite.id()), Setting::Flag(true));
    moot.wait(2);
    undo_all(&mut moot, ANN);
    let raider = moot.arrive(&invite);
    moot.wait(30);
    assert!(!moot.fold(OWNER).is_member(Scope::Community, moot.key(raider)));
    moot.order(OWNER, StaffCommand::Approve(vec![moot.key(raider)]));
}

#[test]
fn a_void_list_of_relays_or_servers_is_not_reissued_without_a_move() {
    let mut moot = Moot::on(3, true);
    for field in [Field::Relays, Field::FileServers] {
        let edits = vec![Edit { field, value: Value::Plain("ws://9".into()) }];
        let void = moot.forge(ANN, moot.draft(ANN, Action::Edit { edits }));
        moot.wait(5);
        let refusal = audit::reissue(&view(&moot, OWNER), void).unwrap_err().to_string();
        assert!(refusal.contains("history has to move"), "{refusal}");
    }
}

#[test]
fn an_undo_keeps_the_ban_of_a_stolen_key() {
    let mut moot = Moot::on(3, true);
    moot.members[ANN].is_steward = true;
    moot.restart_with_records(ANN);
    let theft = last_entry(&moot).map(|last_good| Theft { last_good, bans: Vec::new() });
    let succession = Succession { paper: paper(&moot), heir: moot.key(ANN), theft };
    try_to_succeed(&mut moot, ANN, succession).unwrap();
    let targets = vec![moot.key(OWNER)];
    moot.order(MEG, StaffCommand::Ban { targets, purge: true, reason: String::new() });
    moot.wait(2);
    let undo = audit::undo(&view(&moot, ANN), moot.key(MEG), 0, Late::Offered);
    undo.commands.into_iter().for_each(|command| _ = moot.order(ANN, command));
    assert!(moot.fold(ANN).is_banned(moot.key(OWNER)));
}

#[test]
fn an_undo_names_a_rogues_guests_and_the_appointees_who_acted() {
    let mut moot = Moot::on(3, true);
    let Outcome::Invite(invite) = moot.order(ANN, StaffCommand::Invite(InviteTerms::default()))
    else {
        panic!("no invite")
    };
    moot.order(ANN, grant(&moot, XAN, Rank::MODERATOR));
    let guest = moot.arrive(&invite);
    moot.wait(20);
    moot.ban(XAN, moot.key(YUL));
    moot.wait(2);
    let name = |member| names::describe(&view(&moot, OWNER), moot.key(member));
    let expected = [
        format!("Came by an invite that they made or opened, and still in: {}.", name(guest)),
        format!("Appointed by them, and did things that need an undo of their own: {}.", name(XAN)),
    ];
    assert_eq!(plan(&moot, ANN).remains, expected);
}

#[test]
fn an_undo_from_outside_a_private_channel_lists_the_renaming_that_it_leaves() {
    let mut moot = Moot::on(3, true);
    moot.members[ANN].is_steward = true;
    moot.restart_with_records(ANN);
    let (channel, commands) =
        staff::create_channel(&view(&moot, ANN), "den", true, &mut moot.rng, |_| Vec::new())
            .unwrap();
    commands.into_iter().for_each(|command| _ = moot.order(ANN, command));
    moot.wait(10);
    let since = moot.unix_s();
    moot.set(ANN, Field::ChannelName(channel), Setting::Text("scabs".into()));
    moot.wait(2);
    let undo = audit::undo(&view(&moot, OWNER), moot.key(ANN), since, Late::Offered);
    assert_eq!((undo.commands.len(), undo.left.len()), (0, 1));
}

#[test]
fn an_undo_ends_a_purge_and_keeps_the_ban_from_before_it() {
    let mut moot = Moot::on(3, true);
    let xan = moot.key(XAN);
    moot.ban(OWNER, xan);
    moot.wait(2);
    moot.order(MEG, StaffCommand::Ban { targets: vec![xan], purge: true, reason: String::new() });
    moot.wait(2);
    let by_a_junior = audit::undo(&view(&moot, ANN), moot.key(MEG), 0, Late::Offered);
    assert_eq!((by_a_junior.commands.len(), by_a_junior.left.len()), (0, 1));
    undo_all(&mut moot, MEG);
    assert!(moot.fold(OWNER).is_banned(xan) && !view(&moot, OWNER).is_purged(xan));
    assert_eq!(plan(&moot, MEG).commands, []);
}

#[test]
fn undoing_each_of_two_moderators_bans_lifts_the_ban() {
    for [first, second] in [[MEG, ANN], [ANN, MEG]] {
        for purge in [false, true] {
            let mut moot = Moot::on(3, true);
            let xan = moot.key(XAN);
            moot.ban(MEG, xan);
            moot.order(ANN, StaffCommand::Ban { targets: vec![xan], purge, reason: String::new() });
            let invite = moot.invite().id();
            undo_all(&mut moot, first);
            assert!(moot.fold(OWNER).is_banned(xan));
            assert_eq!(view(&moot, OWNER).is_purged(xan), purge && first == MEG);
            assert_eq!(plan(&moot, first).commands, []);
            let invites = view(&moot, OWNER).invites();
            assert!(invites.iter().any(|it| it.id == invite && !it.needs_approval));
            undo_all(&mut moot, second);
            assert!(!moot.fold(OWNER).is_banned(xan));
        }
    }
}

#[test]
fn a_ban_that_an_undo_has_put_back_can_still_be_undone() {
    let mut moot = Moot::on(3, true);
    let xan = moot.key(XAN);
    moot.ban(MEG, xan);
    moot.order(ANN, StaffCommand::Unban(vec![xan]));
    undo_all(&mut moot, ANN);
    assert!(moot.fold(OWNER).is_banned(xan));
    undo_all(&mut moot, MEG);
    assert!(!moot.fold(OWNER).is_banned(xan));
}

#[test]
fn a_junior_cannot_pass_a_seniors_ban_off_as_undone() {
    let mut moot = Moot::on(3, true);
    let xan = moot.key(XAN);
    let owners = moot.ban(OWNER, xan);
    moot.order(ANN, StaffCommand::Unban(vec![folkmoot_protocol::ids::PublicKey(owners.0)]));
    moot.ban(MEG, xan);
    undo_all(&mut moot, MEG);
    assert!(moot.fold(OWNER).is_banned(xan));
    let reason = format!("undoing {:.8}, which leaves {:.8}", moot.key(OWNER), moot.ban(ANN, xan));
    moot.order(MEG, StaffCommand::Ban { targets: vec![xan], purge: false, reason });
    undo_all(&mut moot, ANN);
    undo_all(&mut moot, MEG);
    assert!(moot.fold(OWNER).is_banned(xan));
}

#[test]
fn an_undo_hides_nobody_who_came_past_a_lockdown() {
    let mut moot = Moot::on(3, true);
    let invite = moot.invite();
    moot.set(OWNER, Field::Lockdown, Setting::Number(moot.unix_s()));
    moot.set(MEG, Field::Lockdown, Setting::Number(0));
    moot.wait(2);
    let guest = moot.arrive(&invite);
    moot.wait(10);
    let guest = names::describe(&view(&moot, OWNER), moot.key(guest));
    assert!(plan(&moot, MEG).remains.iter().any(|line| line.contains(&guest)));
}

#[test]
fn an_undo_reopens_no_invite_past_its_own_ban() {
    let mut moot = Moot::on(3, true);
    let [xan, yul] = [XAN, YUL].map(|member| moot.key(member));
    [xan, yul].into_iter().for_each(|key| _ = moot.ban(MEG, key));
    moot.order(ANN, StaffCommand::Unban(vec![xan]));
    moot.order(ANN, StaffCommand::Ban { targets: vec![yul], purge: true, reason: String::new() });
    let invite = moot.invite().id();
    undo_all(&mut moot, ANN);
    assert!(view(&moot, OWNER).invites().iter().any(|it| it.id == invite && it.needs_approval));
}

#[test]
fn an_undo_takes_the_opened_role_that_a_demotion_missed() {
    let mut moot = Moot::on(3, true);
    let council = role(&mut moot, "Council", false);
    give(&mut moot, OWNER, council, &[ANN, MEG, YUL]);
    moot.set(ANN, Field::RoleOpen(council), Setting::Flag(true));
    moot.order(OWNER, StaffCommand::Dismiss(moot.key(ANN)));
    moot.order(MEG, StaffCommand::Resign);
    moot.wait(20);
    assert_eq!(moot.fold(OWNER).rank(moot.key(MEG)), Rank::MEMBER);
    let opening = moot.fold(OWNER).edition(Field::RoleOpen(council)).unwrap().1;
    let undo = audit::undo_entry(&view(&moot, OWNER), opening).unwrap();
    carry_out(&mut moot, undo);
    let holds = |member| view(&moot, OWNER).holds(moot.key(member), council);
    assert_eq!([ANN, MEG, YUL].map(holds), [false, true, true]);
}

#[test]
fn an_undo_does_not_take_anothers_ban_over() {
    let mut moot = Moot::on(3, true);
    let xan = moot.key(XAN);
    [MEG, ANN].into_iter().for_each(|by| _ = moot.ban(by, xan));
    undo_all(&mut moot, MEG);
    let own = audit::undo(&view(&moot, ANN), moot.key(ANN), 0, Late::Offered);
    assert_eq!(own.commands, [StaffCommand::Unban(vec![xan])]);
    moot.order(ANN, StaffCommand::Unban(vec![xan]));
    assert!(!moot.fold(YUL).is_banned(xan));
}

#[test]
fn an_undo_revives_no_lifted_ban() {
    let mut moot = Moot::on(3, true);
    let both = vec![moot.key(XAN), moot.key(YUL)];
    moot.order(
        MEG,
        StaffCommand::Ban { targets: both.clone(), purge: false, reason: String::new() },
    );
    moot.order(MEG, StaffCommand::Unban(vec![both[0]]));
    let second = moot.ban(MEG, both[0]);
    moot.order(ANN, StaffCommand::Unban(both.clone()));
    undo_all(&mut moot, ANN);
    let undo = audit::undo_entry(&view(&moot, OWNER), second).unwrap();
    carry_out(&mut moot, undo);
    assert_eq!(Vec::from_iter(moot.fold(OWNER).banned()), [both[1]]);
}

#[test]
fn an_undo_takes_a_role_that_was_opened_and_deleted() {
    let mut moot = Moot::on(3, true);
    let council = role(&mut moot, "Council", false);
    give(&mut moot, OWNER, council, &[ANN, YUL]);
    moot.wait(2);
    let since = moot.unix_s();
    for field in [Field::RoleOpen(council), Field::RoleDeleted(council)] {
        moot.set(ANN, field, Setting::Flag(true));
    }
    moot.order(OWNER, StaffCommand::Dismiss(moot.key(ANN)));
    let undo = audit::undo(&view(&moot, OWNER), moot.key(ANN), since, Late::Offered);
    carry_out(&mut moot, undo);
    let holds = |member| view(&moot, OWNER).holds(moot.key(member), council);
    assert_eq!([ANN, YUL].map(holds), [false, true]);
}

fn undo_one(moot: &mut Moot, by: usize, entry: EventId) {
    let undo = audit::undo_entry(&view(moot, by), entry).unwrap();
    undo.commands.into_iter().for_each(|command| _ = moot.order(by, command));
}

#[test]
fn an_undo_puts_back_a_ban_that_a_rogue_withdrew() {
    let mut moot = Moot::on(3, true);
    let xan = moot.key(XAN);
    let [first, second] = [(); 2].map(|()| moot.ban(MEG, xan));
    undo_one(&mut moot, ANN, first);
    undo_all(&mut moot, ANN);
    assert_eq!(plan(&moot, ANN).commands, []);
    undo_one(&mut moot, OWNER, second);
    assert!(moot.fold(YUL).is_banned(xan));
    undo_one(&mut moot, OWNER, first);
    assert!(!moot.fold(YUL).is_banned(xan));
}

#[test]
fn a_rogues_unban_and_withdrawal_of_one_ban_are_undone_one_by_one_in_either_order() {
    for order in [[0, 1], [1, 0]] {
        let mut moot = Moot::on(3, true);
        let (xan, yul) = (moot.key(XAN), moot.key(YUL));
        let ban =
            StaffCommand::Ban { targets: vec![xan, yul], purge: false, reason: String::new() };
        moot.order(MEG, ban);
        let both = moot.fold(OWNER).unlifted_bans(yul).next().unwrap().id();
        let other = moot.ban(MEG, xan);
        undo_one(&mut moot, ANN, both);
        let (fold, rogue) = (moot.fold(OWNER), moot.key(ANN));
        let entries = Vec::from_iter(fold.events().filter(|event| event.signer() == rogue));
        assert_eq!((entries.len(), fold.is_banned(yul)), (2, false));

        order.into_iter().for_each(|index| undo_one(&mut moot, OWNER, entries[index].id()));
        undo_one(&mut moot, OWNER, other);
        assert_eq!([xan, yul].map(|key| moot.fold(MEG).is_banned(key)), [true; 2], "{order:?}");
        undo_one(&mut moot, OWNER, both);
        assert_eq!([xan, yul].map(|key| moot.fold(MEG).is_banned(key)), [false; 2], "{order:?}");
    }
}

#[test]
fn undoing_an_unban_puts_back_no_ban_that_was_withdrawn_before_it_or_by_another() {
    for (by, is_first) in [(ANN, true), (OWNER, false)] {
        let mut moot = Moot::on(3, true);
        let (xan, yul) = (moot.key(XAN), moot.key(YUL));
        let ban =
            StaffCommand::Ban { targets: vec![xan, yul], purge: false, reason: String::new() };
        moot.order(MEG, ban);
        let mistake = moot.fold(OWNER).unlifted_bans(yul).next().unwrap().id();
        let withdraw = StaffCommand::Unban(vec![folkmoot_protocol::ids::PublicKey(mistake.0)]);
        let mut steps = [(ANN, StaffCommand::Unban(vec![yul])), (by, withdraw)];
        steps.rotate_left(is_first.into());
        steps.into_iter().for_each(|(by, command)| _ = moot.order(by, command));
        let fold = moot.fold(OWNER);
        let unban = fold.events().find(|it| *it.action() == Action::Unban { targets: vec![yul] });
        let undo = audit::undo_entry(&view(&moot, OWNER), unban.unwrap().id()).unwrap();
        assert_eq!(undo.commands, [], "by {by}");
    }
}

#[test]
fn an_entry_that_both_unbans_and_withdraws_names_only_real_accounts() {
    let mut moot = Moot::on(3, true);
    let (xan, yul) = (moot.key(XAN), moot.key(YUL));
    let [_, ban, _] = [xan, yul, yul].map(|target| moot.ban(MEG, target));
    moot.order(OWNER, StaffCommand::Unban(vec![xan, folkmoot_protocol::ids::PublicKey(ban.0)]));
    let view = view(&moot, OWNER);
    let entries = audit::entries(&view, &audit::Filter::default(), 0, 100);
    let entry = entries.into_iter().find(|entry| entry.kind == "unban").unwrap();
    let who = names::describe(&view, xan);
    assert_eq!(entry.summary, format!("unbanned {who}, and withdrew the ban in entry {ban:.8}"));
    assert_eq!(entry.targets, [xan]);
}

fn take(moot: &mut Moot, heir: usize, last_good: EventId, bans: &[usize]) {
    let bans = bans.iter().map(|&member| moot.key(member)).collect();
    let theft = Some(Theft { last_good, bans });
    try_to_succeed(moot, heir, Succession { theft, ..hand_over(moot, heir) }).unwrap();
}

/// The owner's last honest entry, and then one of the thief's.
fn right_and_wrong_entries(moot: &mut Moot) -> [EventId; 2] {
    ["Ours", "The thief's"].map(|name| {
        moot.order(OWNER, StaffCommand::Edit(vec![(Field::Name, Setting::Text(name.into()))]));
        last_entry(moot).unwrap()
    })
}

#[test]
fn a_take_frees_whoever_has_only_a_withdrawn_ban_left() {
    let mut moot = Moot::on(3, true);
    let xan = moot.key(XAN);
    let mistake = moot.ban(ANN, xan);
    let [right, _] = right_and_wrong_entries(&mut moot);
    moot.ban(OWNER, xan);
    undo_one(&mut moot, ANN, mistake);
    for _ in 0..2 {
        take(&mut moot, YUL, right, &[]);
        assert!(!moot.fold(MEG).is_banned(xan));
    }
}

#[test]
fn a_second_take_keeps_the_bans_that_the_first_was_given_and_the_heirs_purges() {
    let mut moot = Moot::on(3, true);
    let ([right, wrong], meg) = (right_and_wrong_entries(&mut moot), moot.key(MEG));
    take(&mut moot, YUL, wrong, &[XAN]);
    moot.order(YUL, StaffCommand::Ban { targets: vec![meg], purge: true, reason: String::new() });
    take(&mut moot, YUL, right, &[]);
    let fold = moot.fold(ANN);
    let mut bans = fold.unlifted_bans(meg);
    let is_purged = bans.any(|ban| matches!(ban.action(), Action::Ban { purge: true, .. }));
    assert_eq!((fold.is_banned(moot.key(XAN)), is_purged), (true, true));
}

#[test]
fn a_second_take_by_another_heir_does_not_let_the_stolen_key_back() {
    let mut moot = Moot::on(3, true);
    let [right, wrong] = right_and_wrong_entries(&mut moot);
    take(&mut moot, XAN, wrong, &[]);
    take(&mut moot, YUL, right, &[]);
    assert!(moot.fold(ANN).is_banned(moot.key(OWNER)));
}

#[test]
fn a_second_take_after_a_hand_over_keeps_the_first_heirs_bans_and_newcomers() {
    let mut moot = Moot::on(3, true);
    let [right, wrong] = right_and_wrong_entries(&mut moot);
    take(&mut moot, YUL, wrong, &[]);
    moot.ban(YUL, moot.key(MEG));
    crate::old_decisions::set_steward(&mut moot, ANN, true);
    let order = StaffCommand::Invite(InviteTerms::default());
    let Outcome::Invite(invite) = moot.order(YUL, order) else { panic!() };
    crate::moves::stop(&mut moot, [YUL]);
    let nina = moot.arrive(&invite);
    moot.wait(30);
    assert!(view(&moot, ANN).member(moot.key(nina)).is_some());
    let succession = hand_over(&moot, XAN);
    try_to_succeed(&mut moot, XAN, succession).unwrap();
    take(&mut moot, XAN, right, &[]);
    assert_eq!([MEG, nina].map(|member| moot.fold(ANN).is_banned(moot.key(member))), [true, false]);
}

#[test]
fn a_withdrawn_ban_closes_no_invite() {
    let mut moot = Moot::on(3, true);
    let (xan, yul) = (moot.key(XAN), moot.key(YUL));
    moot.ban(MEG, xan);
    moot.order(OWNER, StaffCommand::Invite(InviteTerms::default()));
    let reason = String::new();
    moot.order(ANN, StaffCommand::Ban { targets: vec![xan, yul], purge: false, reason });
    assert!(view(&moot, OWNER).invites()[0].needs_approval);
    undo_all(&mut moot, ANN);
    assert!(!view(&moot, OWNER).invites()[0].needs_approval);
}

#[test]
fn a_seniors_withdrawn_ban_does_not_stop_a_juniors_pardon() {
    let mut moot = Moot::on(3, true);
    let xan = moot.key(XAN);
    let [_, seniors] = [ANN, OWNER].map(|by| moot.ban(by, xan));
    undo_one(&mut moot, OWNER, seniors);
    let own = audit::undo(&view(&moot, ANN), moot.key(ANN), 0, Late::Offered);
    let is_freed = own.commands == [StaffCommand::Unban(vec![xan])];
    crate::known_bug::known_bug("withdrawn-ban-keeps-its-rank", is_freed);
}

#[test]
fn a_second_take_keeps_the_ban_of_a_guest_whom_the_heir_named() {
    let mut moot = Moot::on(3, true);
    let early = last_entry(&moot).unwrap();
    crate::old_decisions::set_steward(&mut moot, OWNER, false);
    crate::old_decisions::set_steward(&mut moot, ANN, true);
    let invite = moot.invite();
    let guest = moot.arrive(&invite);
    moot.wait(30);
    let [right, _] = right_and_wrong_entries(&mut moot);
    take(&mut moot, YUL, early, &[guest]);
    take(&mut moot, YUL, right, &[]);
    assert!(moot.fold(ANN).is_banned(moot.key(guest)));
}
