//! The app's list of channels is read again only after an edit, and must stay equal to one that is read afresh.

use folkmoot_client::{Setting, StaffCommand};
use folkmoot_protocol::control::{Action, Field};
use folkmoot_protocol::ids::Scope;
use folkmoot_session::present::ChannelList;

use crate::member_roles::{channel, give, role, take, view};
use crate::moot::*;

/// Lets some seconds pass, and gives how often the public channels were read in them.
#[track_caller]
fn follow(moot: &mut Moot, member: usize, list: &mut ChannelList) -> usize {
    let mut reads = 0;
    for _ in 0..500 {
        let view = view(moot, member);
        reads += usize::from(list.update(&view));
        assert_eq!(list.channels(&view), view.channels());
        moot.tick();
    }
    reads
}

#[test]
fn an_edit_has_it_read_again_and_a_ban_with_its_rotation_does_not() {
    let (mut moot, mut list) = (Moot::new(), ChannelList::default());
    assert_eq!(follow(&mut moot, YUL, &mut list), 1);
    let epoch = moot.epoch();
    moot.ban(MEG, moot.key(XAN));
    assert_eq!(follow(&mut moot, YUL, &mut list), 0);
    assert_ne!(moot.epoch(), epoch);

    let demotion = moot.draft(OWNER, Action::Demote { target: moot.key(ANN) });
    moot.set(ANN, Field::ChannelTopic(moot.general()), Setting::Text("Tides".into()));
    assert_eq!(follow(&mut moot, YUL, &mut list), 1);
    assert_eq!(list.channels(&view(&moot, YUL))[0].topic, "Tides");
    moot.forge(OWNER, demotion);
    follow(&mut moot, YUL, &mut list);
    assert_eq!(list.channels(&view(&moot, YUL))[0].topic, "");
}

#[test]
fn a_private_channel_comes_and_goes_with_its_role() {
    let (mut moot, mut list) = (Moot::new(), ChannelList::default());
    let crew = role(&mut moot, "crew", false);
    channel(&mut moot, "galley", crew);
    follow(&mut moot, YUL, &mut list);
    give(&mut moot, ANN, crew, &[YUL]);
    follow(&mut moot, YUL, &mut list);
    assert!(list.channels(&view(&moot, YUL)).iter().any(|it| it.name == "galley"));
    take(&mut moot, ANN, crew, YUL);
    follow(&mut moot, YUL, &mut list);
    assert_eq!(list.channels(&view(&moot, YUL)).len(), 1);
}

#[test]
fn names_appear_once_their_key_has_come() {
    let (mut moot, mut list) = (Moot::new(), ChannelList::default());
    moot.order(OWNER, StaffCommand::Rotate(Scope::Community));
    let invite = moot.invite();
    moot.members[OWNER].running = false;
    let newcomer = moot.arrive(&invite);
    follow(&mut moot, newcomer, &mut list);
    assert_eq!(list.channels(&view(&moot, newcomer))[0].name, "");
    moot.members[OWNER].running = true;
    follow(&mut moot, newcomer, &mut list);
    assert_eq!(list.channels(&view(&moot, newcomer))[0].name, "general");
}
