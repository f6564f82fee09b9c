//! Control events that nothing cites, and that few have seen.

use folkmoot_client::StaffCommand;
use folkmoot_protocol::control::{Action, Draft, Edit, Field, Permissions, Rank, Value};
use folkmoot_protocol::ids::{ChannelId, EventId};
use folkmoot_protocol::publish::Publisher;

use crate::moot::*;
use crate::witnesses::stop_everyone;

/// One relay shows `reader` alone a chain of events by `signer`, which ends in `last`. It stores none of them. Gives the tip.
fn show_a_chain(
    moot: &mut Moot,
    signer: usize,
    reader: usize,
    after: usize,
    last: Action,
) -> Vec<EventId> {
    moot.members[signer].running = false;
    let (key, date) = (moot.secret_key(signer), moot.unix_s());
    let mut parents = Vec::from_iter(moot.fold(OWNER).heads());
    for action in vec![Action::Merge { packed: false }; after].into_iter().chain([last]) {
        let event = Draft { parents, ..moot.draft(signer, action) }.sign(&key).unwrap();
        let publisher = Publisher { control: &moot.address.control, key: &key, date };
        let envelope = publisher.control(&event, 0, &mut moot.rng).compact().clone();
        let hears_her = |asked: &&Asked| {
            let text = asked.text();
            text.contains(&hex::encode(key.public().0)) && text.contains("\"limit\":0")
        };
        let said = moot.requests(0, reader).filter(hears_her).last().unwrap().answer(envelope);
        moot.inject(0, reader, said);
        parents = vec![event.id()];
    }
    parents
}

fn show_xan_a_ban(after: usize) -> Moot {
    let mut moot = Moot::on(8, false);
    let ban = Action::Ban { targets: vec![moot.key(YUL)], purge: false, reason: None };
    show_a_chain(&mut moot, MEG, XAN, after, ban);
    moot.wait(1);
    assert!(moot.fold(XAN).is_banned(moot.key(YUL)));
    moot
}

#[test]
fn the_third_steward_gives_out_the_void_past_that_she_alone_was_shown() {
    let mut moot = Moot::on(8, false);
    let (to, rank, permissions) = (moot.key(XAN), Rank::ADMIN, Permissions::ADMIN);
    moot.order(OWNER, StaffCommand::Grant { to, rank, permissions, role: None });
    for steward in [ANN, MEG] {
        moot.members[steward].is_steward = true;
        moot.restart_with_records(steward);
    }
    moot.wait(30);
    let demotion = moot.draft(OWNER, Action::Demote { target: to });
    let field = Field::ChannelName(ChannelId([0x7f; 16]));
    let edits = vec![Edit { field, value: Value::Text(b"raced"[..].into()) }];
    let parents = show_a_chain(&mut moot, XAN, MEG, 1, Action::Merge { packed: true });
    moot.forge(XAN, Draft { parents, ..moot.draft(XAN, Action::Edit { edits }) });
    moot.forge(OWNER, demotion);
    moot.wait(30);
    moot.ban(MEG, moot.key(YUL));
    moot.wait(30);
    assert!([OWNER, ANN].iter().all(|&member| moot.fold(member).is_banned(moot.key(YUL))));
}

#[test]
fn a_member_hands_round_what_he_alone_was_shown_with_its_past() {
    for (after, restarts, has_steward) in
        [(0, false, false), (5, false, false), (0, true, true), (5, true, true)]
    {
        let mut moot = show_xan_a_ban(after);
        moot.members[OWNER].running = has_steward;
        if restarts {
            moot.restart_with_records(XAN);
        }
        moot.wait(60);
        let case = format!("{after} {restarts} {has_steward}");
        assert!(moot.fold(YUL).is_banned(moot.key(YUL)), "{case}");
    }
}

#[test]
fn a_steward_finds_a_ban_under_the_later_events_of_many_equals() {
    for feeds in [false, true] {
        let mut moot = Moot::on(8, feeds);
        let invite = moot.invite();
        let equals = Vec::from_iter((0..6).map(|_| moot.arrive(&invite)));
        moot.wait(10);
        for &member in &equals {
            let (to, rank, permissions) = (moot.key(member), Rank::ADMIN, Permissions::ADMIN);
            moot.order(OWNER, StaffCommand::Grant { to, rank, permissions, role: None });
        }
        equals.iter().for_each(|&member| moot.members[member].running = false);
        stop_everyone(&mut moot);
        let ban = Action::Ban { targets: vec![moot.key(XAN)], purge: false, reason: None };
        moot.forge(ANN, moot.draft(ANN, ban));
        for at in 0..5 {
            moot.wait(1);
            for &member in &equals {
                let draft = moot.draft(member, Action::Merge { packed: false });
                moot.forge(member, Draft { at, ..draft });
            }
        }
        [OWNER, YUL].into_iter().for_each(|member| moot.restart_with_records(member));
        moot.wait(30);
        assert!(moot.fold(YUL).is_banned(moot.key(XAN)));
        assert_eq!(moot.members[YUL].client.status().awaiting_lockout, 0);
    }
}
