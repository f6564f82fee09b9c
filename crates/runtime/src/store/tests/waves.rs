//! What other members' comings and goings cost one whom they do not concern.

use folkmoot_client::{View, look_of};
use folkmoot_protocol::control::{Action, Edit, Field, Value};
use folkmoot_session::name_tags::Tag;
use folkmoot_session::present::{Roster, Wanted};

use super::aged::{Aged, OWNER};
use super::*;
use crate::store::reach::{Lookout, Reach};

/// Of a member who has every event, and the keys of the epochs that `has_key` accepts by their place.
fn view_with(aged: &Aged, has_key: impl Fn(usize) -> bool) -> View {
    let log = Arc::new(aged.fold(aged.events.len()));
    let mut keyring = folkmoot_protocol::keys::Keyring::default();
    for (_, (id, secret)) in aged.epochs.iter().enumerate().filter(|(at, _)| has_key(*at)) {
        keyring.accept(&log, *id, secret).unwrap();
    }
    let setup = Setup { identity: identity(), name: "me".into(), seed: [0; 32], steward: false };
    let saved = Saved { keyring, ..Saved::new(log, Vec::new()) };
    Client::open(SystemClock::default().now(), setup, aged.address.clone(), saved).unwrap().view()
}

fn view(aged: &Aged) -> View {
    view_with(aged, |_| true)
}

fn ban(target: MemberKey, purge: bool) -> Action {
    Action::Ban { targets: vec![target], purge, reason: None }
}

fn removal(author: MemberKey, is_removed: bool) -> Action {
    let field = Field::MessageRemoved(author, MessageId([9; _]));
    Action::Edit { edits: vec![Edit { field, value: Value::Flag(is_removed) }] }
}

/// Whether all posts have to be read after a demotion that follows `before`, and voids the moderator's `raced`.
fn is_scanned_after(
    before: impl Fn(MemberKey) -> Action,
    raced: impl Fn(MemberKey) -> Action,
) -> bool {
    let mut aged = Aged::new(100, 8);
    let (moderator, member) = (aged.moderators[0], aged.members[0]);
    aged.act(OWNER, before(moderator.0));
    let raced = aged.act(moderator, raced(member));
    let looked = (aged.events.len(), view(&aged).authority().moment());
    let unseen = aged.events.pop().unwrap();
    aged.act(OWNER, Action::Demote { target: moderator.0 });
    aged.events.insert(aged.events.len() - 1, unseen);
    let view = view(&aged);
    assert!(!view.authority().verdict(raced).unwrap().counts());
    Reach::since(&view, &looked).unwrap().is_anything
}

#[test]
fn a_demotion_has_all_posts_read_only_if_it_bears_on_which_are_hidden() {
    let nothing = |_| Action::Merge { packed: false };
    assert!(!is_scanned_after(nothing, |member| ban(member, false)));
    assert!(is_scanned_after(nothing, |member| ban(member, true)));
    assert!(is_scanned_after(nothing, |member| removal(member, false)));
    assert!(is_scanned_after(nothing, |member| Action::Unban { targets: vec![member] }));
    assert!(is_scanned_after(|moderator| removal(moderator, true), |member| ban(member, false)));
}

#[test]
fn plain_bans_and_rotations_do_not_wake_the_archives_writer() {
    let (mut aged, mut lookout) = (Aged::new(200, 8), Lookout::default());
    assert!(lookout.is_news(&view(&aged)));
    for _ in 0..10 {
        let member = aged.members.pop().unwrap();
        aged.act(OWNER, ban(member, false));
        aged.rotate(OWNER, false);
        assert!(!lookout.is_news(&view(&aged)));
    }
    let (member, moderator) = (aged.members[0], aged.moderators[0].0);
    for action in [removal(member, true), ban(member, true), ban(moderator, false)] {
        aged.act(OWNER, action);
        assert!(lookout.is_news(&view(&aged)));
    }
}

#[test]
fn a_roster_keeps_its_looks_across_a_rotation_but_not_when_an_earlier_key_comes() {
    let mut aged = Aged::new(100, 8);
    let look = look_of("Sam");
    let update = |mut roster: Roster, view: &View| {
        roster.prepare_for(view);
        let mut keys = roster.outdated(view).unwrap();
        keys.extend(roster.take_wanted().keys);
        roster.update(view, Some(&keys), view.listing(keys.iter().copied()));
        roster
    };
    let begin = |view: &View| {
        let mut roster = Roster::on_demand();
        roster.want(Wanted { looks: [Tag::of_look(&look)].into(), ..Wanted::default() });
        update(roster, view)
    };
    let (all, last) = (begin(&view(&aged)), aged.epochs.len() - 1);
    let lacking_the_last = begin(&view_with(&aged, |at| at < last));
    assert_eq!((all.lacks_look(&look), lacking_the_last.lacks_look(&look)), (None, None));
    assert!(update(lacking_the_last, &view(&aged)).lacks_look(&look).is_some());
    aged.rotate(OWNER, false);
    assert_eq!(update(all, &view(&aged)).lacks_look(&look), None);
}

#[tokio::test]
async fn the_marks_of_a_quiet_channel_wait_for_something_else_to_store() {
    let folder = tempdir().unwrap();
    let mut process = Process::open(folder.path());
    let writer = process.store.message_writer.clone();
    for second in 1..=100 {
        writer.send_with_the_next(Job::Received(HALL, 1..=second));
        writer.send_with_the_next(Job::Followed(HALL, second * 1000));
    }
    assert_eq!(writer.staged(), 2);
    process.keep([post(1, "hello")]).await;
    assert_eq!(process.reader.followed_ms(HALL).unwrap(), Some(100_000));
    let gaps = process.reader.archive.gaps(HALL, Stream::All).unwrap();
    assert!(gaps.within(&(1..=100)).iter().next().is_none());
}
