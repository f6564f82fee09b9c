//! Only a private channel's members can read its name and topic.

use folkmoot_client::{Command, Setting, StaffCommand};
use folkmoot_protocol::control::{Action, Edit, Field, Permissions, Rank, Value};
use folkmoot_protocol::ids::ChannelId;
use folkmoot_protocol::text;
use folkmoot_session::staff;

use crate::moot::*;
use crate::moves::{VAULT, stop};
use crate::private_channels::{remove, vault};

/// Every text about a private channel in the log that opens with some key of a member's.
fn readable_by(moot: &Moot, member: usize) -> Vec<String> {
    let (view, fold) = (moot.members[member].client.view(), moot.fold(ANN));
    let edits = fold.events().flat_map(|event| match event.action() {
        Action::Edit { edits } => &edits[..],
        _ => &[],
    });
    let open = |edit: &Edit| match (edit.field, view.open(edit.field, &edit.value)?) {
        (
            Field::ChannelName(id) | Field::ChannelTopic(id) | Field::ChannelCategory(id),
            Setting::Text(text),
        ) if id.is_private() && !text.is_empty() => Some(text),
        _ => None,
    };
    edits.filter_map(open).collect()
}

fn create(moot: &mut Moot, by: usize) -> ChannelId {
    let extra = |id| {
        let texts = [(Field::ChannelTopic(id), "who goes"), (Field::ChannelCategory(id), "HR")];
        texts.map(|(field, text)| (field, Setting::Text(text.into()))).into()
    };
    let view = moot.members[by].client.view();
    let (id, commands) =
        staff::create_channel(&view, "layoffs", true, &mut moot.rng, extra).unwrap();
    commands.into_iter().for_each(|command| _ = moot.order(by, command));
    id
}

fn name(moot: &Moot, member: usize, channel: ChannelId) -> Option<String> {
    Some(moot.members[member].client.view().channel(channel)?.name)
}

fn rename(name: &str) -> StaffCommand {
    StaffCommand::Edit(vec![(Field::ChannelName(VAULT), Setting::Text(name.into()))])
}

#[test]
fn only_members_read_them_and_one_who_is_added_later_does() {
    let mut moot = Moot::on(3, true);
    let channel = create(&mut moot, ANN);
    moot.order(ANN, StaffCommand::Rotate(channel.scope()));
    moot.order(ANN, StaffCommand::AddToChannel { channel, members: vec![moot.key(YUL)] });
    moot.wait(15);
    for member in [ANN, YUL] {
        assert_eq!(readable_by(&moot, member), ["layoffs", "who goes", "HR"]);
    }
    for member in [OWNER, MEG, XAN] {
        assert_eq!(readable_by(&moot, member), [""; 0]);
    }
    assert_eq!(name(&moot, OWNER, channel), Some(format!("private-{channel:.8}")));
    assert_eq!(name(&moot, XAN, channel), None);
}

#[test]
fn whoever_is_removed_cannot_read_the_next_name() {
    let mut moot = vault(true, false);
    moot.order(ANN, rename("old"));
    remove(&mut moot, OWNER, XAN);
    moot.order(ANN, rename("new"));
    moot.wait(15);
    assert_eq!(readable_by(&moot, YUL), ["old", "new"]);
    assert_eq!(readable_by(&moot, XAN), ["old"]);
}

#[test]
fn staff_outside_it_cannot_name_it() {
    let mut moot = vault(true, false);
    let now = moot.now();
    let refusal = moot.members[OWNER].client.handle_command(now, Command::Staff(rename("mine")));
    assert!(refusal.unwrap_err().to_string().contains("only someone in a private channel"));
}

#[test]
fn a_name_that_an_earlier_version_stored_is_still_shown_and_the_next_is_sealed() {
    let mut moot = vault(true, false);
    let (view, field) = (moot.members[ANN].client.view(), Field::ChannelName(VAULT));
    let sealed =
        view.keyring().seal_text(moot.epoch(), &text::of_field(field), b"old", &mut moot.rng);
    let edits = vec![Edit { field, value: Value::Text(sealed.unwrap()) }];
    moot.forge(ANN, moot.draft(ANN, Action::Edit { edits }));
    moot.wait(15);
    assert_eq!(name(&moot, YUL, VAULT).unwrap(), "old");
    moot.order(ANN, rename("new"));
    moot.wait(15);
    assert_eq!(name(&moot, YUL, VAULT).unwrap(), "new");
    assert_eq!(readable_by(&moot, OWNER), ["old"]);
}

#[test]
fn staff_who_may_not_rotate_make_one_with_any_stewards_help() {
    let mut moot = Moot::on(3, true);
    let (to, permissions) = (moot.key(XAN), Permissions::CHANNELS);
    moot.order(OWNER, StaffCommand::Grant { to, rank: Rank(5), permissions, role: None });
    moot.wait(15);
    let channel = create(&mut moot, XAN);
    assert_eq!(name(&moot, XAN, channel).unwrap(), "layoffs");

    // Without one it is refused, and holds up nothing else for long.
    moot.order(OWNER, StaffCommand::AddToChannel { channel: VAULT, members: vec![to] });
    stop(&mut moot, [OWNER]);
    moot.wait(2);
    moot.command(XAN, Command::Staff(rename("never")));
    moot.wait(20);
    assert_eq!(moot.members[XAN].client.status().unsaved, 0);
    assert_eq!(name(&moot, XAN, VAULT), None);
}
