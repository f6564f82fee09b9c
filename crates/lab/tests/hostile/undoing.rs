//! An undo takes away only what the undone gave, and says what it has not put back.

use folkmoot_client::{Command, InviteTerms, StaffCommand};
use folkmoot_protocol::control::{Permissions, Rank};
use folkmoot_session::audit::{self, Late, Undo};
use folkmoot_session::{names, staff};

use crate::moot::*;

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
    let everything = needs("an invite to come back, the role moderator, a place in #den");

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
    assert!(undo.commands.is_empty() && undo.remains[0].starts_with("Still banned"), "{undo:?}");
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
    assert_eq!(undo.steps.last().unwrap(), "Record that you deleted the role Warden.");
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
