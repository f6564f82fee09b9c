//! The owner's switch of format, and the resets and acceptances that it makes room for.

use folkmoot_client::{
    Acceptance, Command, NoReset, Refusal, Reset, Setting, StaffCommand, Succession, View,
};
use folkmoot_protocol::codec::Codec;
use folkmoot_protocol::control::{Action, Edit, Extension, Field, Permissions, Value};
use folkmoot_protocol::ids::EventId;
use folkmoot_session::audit::{self, Filter, Late};

use crate::moot::*;
use crate::moves::Move;
use crate::successions::paper;

const RELAY: &str = "ws://1";

fn view(moot: &Moot, member: usize) -> View {
    moot.members[member].client.view()
}

fn refusal(moot: &mut Moot, member: usize, command: StaffCommand) -> Refusal {
    let now = moot.now();
    moot.members[member].client.handle_command(now, Command::Staff(command)).unwrap_err()
}

fn reset(moot: &mut Moot, member: usize, second: u64) {
    moot.order(
        member,
        view(moot, member).reset(RELAY, Reset::wipe(second), moot.unix_s()).unwrap(),
    );
    moot.wait(5);
}

fn undo(moot: &mut Moot, by: usize, since: u64) {
    for command in audit::undo(&view(moot, OWNER), moot.key(by), since, Late::Offered).commands {
        moot.order(OWNER, command);
    }
    moot.wait(5);
}

fn undo_entry(moot: &mut Moot, id: EventId) {
    for command in audit::undo_entry(&view(moot, OWNER), id).unwrap().commands {
        moot.order(OWNER, command);
    }
    moot.wait(5);
}

fn last_entry(moot: &Moot) -> audit::Entry {
    audit::entries(&view(moot, OWNER), &Filter::default(), 0, 1).remove(0)
}

#[test]
fn a_new_community_begins_switched_and_asks_nobody_to_update() {
    let moot = Moot::on(3, true);
    assert!(view(&moot, YUL).is_switched());
    assert_eq!(moot.members[YUL].client.status().newer_version_used_by, []);
}

#[test]
fn only_the_owner_switches_and_nothing_new_is_signed_before() {
    let mut moot = Moot::before_the_switch(3, true);
    let now = moot.unix_s();
    assert_eq!(view(&moot, MEG).reset(RELAY, Reset::wipe(now), now), Err(NoReset::NotSwitched));
    assert_eq!(refusal(&mut moot, OWNER, StaffCommand::accept(0, now, now)), Refusal::OldFormat);
    assert_eq!(refusal(&mut moot, ANN, StaffCommand::switch_format()), Refusal::NotPermitted);
    let edit = Edit { field: Extension::SWITCHED.field(), value: Value::Flag(true) };
    moot.forge(ANN, moot.draft(ANN, Action::Edit { edits: vec![edit] }));
    moot.wait(15);
    assert!(!view(&moot, YUL).is_switched());

    moot.order(OWNER, StaffCommand::switch_format());
    moot.wait(15);
    assert!(view(&moot, YUL).is_switched());
    let entry = last_entry(&moot);
    assert_eq!((&*entry.summary, entry.undoable), ("switched to the present format", false));
    undo(&mut moot, OWNER, entry.at);
    assert!(view(&moot, OWNER).is_switched());
}

#[test]
fn the_latest_reset_counts_until_it_is_undone() {
    let mut moot = Moot::on(3, true);
    let (first, now) = (moot.unix_s() - 5, moot.unix_s());
    assert_eq!(view(&moot, XAN).reset(RELAY, Reset::wipe(first), now), Err(NoReset::NotPermitted));
    reset(&mut moot, ANN, first);
    assert_eq!(last_entry(&moot).summary, "noted that ws://1 had lost its data");
    assert_eq!(view(&moot, MEG).reset(RELAY, Reset::wipe(first), now), Err(NoReset::Recorded));

    // A relay's word for a time to come is taken as the present.
    let second = moot.unix_s();
    reset(&mut moot, MEG, u64::MAX);
    assert_eq!([RELAY, "ws://2"].map(|url| view(&moot, ANN).reset_at(url)), [second, 0]);
    let entry = last_entry(&moot).id;
    undo(&mut moot, MEG, second);
    assert_eq!(view(&moot, ANN).reset_at(RELAY), second, "any steward would have noted it");
    undo_entry(&mut moot, entry);
    assert_eq!(view(&moot, ANN).reset_at(RELAY), first);
}

#[test]
fn a_reset_outlasts_an_undo_once_its_relay_has_gone() {
    let mut moot = Moot::on(3, true);
    let second = moot.unix_s();
    reset(&mut moot, ANN, second);
    let entry = last_entry(&moot).id;
    let withdrawal = audit::undo_entry(&view(&moot, OWNER), entry).unwrap().commands.remove(0);
    Move::new(&mut moot).in_full();
    let undo = audit::undo_entry(&view(&moot, OWNER), entry).unwrap();
    assert_eq!((undo.commands.len(), undo.left.len()), (0, 1));
    moot.order(OWNER, withdrawal);
    assert_eq!(view(&moot, OWNER).reset_at(RELAY), second);
}

/// They go on unless the owner that they know of has signed something that they cannot read.
#[test]
fn earlier_programs_can_read_a_change_of_owner_only_before_the_switch() {
    for (mut moot, tag) in [(Moot::before_the_switch(3, true), 12), (Moot::on(3, true), 130)] {
        let succession = Succession { paper: paper(&moot), heir: moot.key(ANN), theft: None };
        moot.command(OWNER, Command::Succeed(succession.into()));
        moot.wait(10);
        let log = moot.fold(YUL);
        assert_eq!(log.owner(), Some(moot.key(ANN)));
        assert_eq!(log.succession().unwrap().action().to_bytes()[0], tag);
    }
}

#[test]
fn a_relay_that_keeps_claiming_new_stores_gets_only_so_many_resets() {
    let mut moot = Moot::on(3, true);
    let began = moot.unix_s();
    while let Ok(command) = view(&moot, MEG).reset(RELAY, Reset::wipe(moot.unix_s()), moot.unix_s())
    {
        assert!(moot.unix_s() < began + 60, "there is no bound");
        moot.order(MEG, command);
    }
    let (view, now) = (view(&moot, MEG), moot.unix_s());
    let Err(NoReset::TooMany { until }) = view.reset(RELAY, Reset::wipe(now), now) else {
        panic!()
    };
    assert!(
        view.reset(RELAY, Reset::wipe(now), until).is_ok()
            && view.reset("ws://2", Reset::wipe(now), now).is_ok()
    );
}

#[test]
fn only_the_owner_accepts_a_loss_and_never_one_to_come() {
    let mut moot = Moot::on(3, true);
    moot.wait(5);
    let now = moot.unix_s();
    let accept = StaffCommand::accept(7, u64::MAX, now);
    assert_eq!(refusal(&mut moot, ANN, accept.clone()), Refusal::NotPermitted);
    moot.order(OWNER, accept);
    moot.wait(5);
    assert!(view(&moot, ANN).acceptances().eq([Acceptance { from: 7, until: now, given_at: now }]));
    undo(&mut moot, OWNER, now);
    assert_eq!(view(&moot, ANN).acceptances().count(), 0);
}

#[test]
fn a_later_versions_setting_is_folded_and_holds_nothing_up() {
    let mut moot = Moot::on(3, true);
    let field = |needs| Field::Extension(Extension::new(needs, 200), [7; _]);
    let [owners, admins] = [None, Some(Permissions::SETTINGS)].map(field);
    moot.set(OWNER, owners, Setting::Number(1));
    moot.set(ANN, admins, Setting::Text("a filter".into()));
    moot.wait(5);
    let edit = Edit { field: admins, value: Value::Number(0) };
    moot.forge(MEG, moot.draft(MEG, Action::Edit { edits: vec![edit] }));
    moot.wait(15);
    assert_eq!(view(&moot, YUL).setting(admins), Some(Setting::Text("a filter".into())));
    assert_eq!(moot.members[YUL].client.status().hold, None);
}
