//! What a device has signed and no relay has leaves it only by the signer's choice, and nothing is built on it meanwhile.

use folkmoot_client::{Command, InviteTerms, Outcome, RelayList, Setting, StaffCommand};
use folkmoot_protocol::control::{Action, Field, Rank};
use folkmoot_protocol::ids::{EventId, Scope};
use folkmoot_protocol::message::Body;
use folkmoot_protocol::wire::Place;

use crate::hidden_pasts::sealed_under;
use crate::member_roles::{audited, say, view};
use crate::moot::*;
use crate::moves::{VAULT, stop, urls};
use crate::old_decisions::{ban, grant, set_steward};
use crate::private_channels::vault;
use crate::traffic::{BOTH_KINDS, withhold};

/// Goes on until `member` has signed such an event.
pub fn until_signed(moot: &mut Moot, member: usize, is_it: impl Fn(&Action) -> bool) -> EventId {
    let before = moot.fold(member).events().len();
    let signed = (0..3_000).find_map(|_| {
        moot.tick();
        let fold = moot.fold(member);
        let mut new = fold.events().skip(before);
        new.find(|it| it.signer() == moot.key(member) && is_it(it.action())).map(|it| it.id())
    });
    signed.expect("it was never signed")
}

pub fn is_rotation(action: &Action) -> bool {
    matches!(action, Action::Rotate { .. })
}

pub fn is_on_a_relay(moot: &Moot, event: EventId) -> bool {
    let address = moot.address.control.address(Place::Event(event));
    let mut stored = moot.relays.iter().flatten().flat_map(|relay| relay.events());
    stored.any(|envelope| envelope.contains(&address.to_string()))
}

/// Ann, who is a steward or not, bans Meg. The ban is lost on its way, and she is cut off for a while before she sleeps.
#[test]
fn an_overtaken_ban_stays_on_a_laptop_that_wakes() {
    for (feeds, is_steward) in BOTH_KINDS.into_iter().flat_map(|it| [(it, true), (it, false)]) {
        let mut moot = audited(5, feeds);
        set_steward(&mut moot, ANN, is_steward);
        let meg = moot.key(MEG);
        moot.swallowing = (0..5).collect();
        moot.command(ANN, Command::Staff(ban(meg)));
        let signed = until_signed(&mut moot, ANN, Action::is_removal);
        moot.wait(3);
        moot.part(ANN, 0..5);
        moot.wait(2);
        stop(&mut moot, [ANN]);
        moot.swallowing.clear();
        moot.order(OWNER, grant(meg, Rank::MODERATOR));
        moot.wait(14);
        // The review waits for what Meg has published, which takes longer than any check of heads.
        moot.part(ANN, []);
        withhold(&mut moot, move |it| {
            let by = it.cause.filter().is_some_and(|it| it.authors == [meg.into()].into());
            it.member == ANN && (by || it.cause.text().contains(&format!("[\"{meg}\"]")))
        });
        moot.wake(ANN);
        moot.wait(40);
        assert!(!is_on_a_relay(&moot, signed), "feeds: {feeds}, steward: {is_steward}");
        assert_eq!(moot.members[ANN].client.status().set_aside, 1);
    }
}

#[test]
fn nor_does_it_go_out_on_one_new_connection() {
    let mut moot = audited(5, true);
    let xan = moot.key(XAN);
    (moot.swallowing, moot.swallowing_at) = ((0..5).collect(), Some(Place::Removals));
    moot.command(ANN, Command::Staff(ban(xan)));
    let signed = until_signed(&mut moot, ANN, Action::is_removal);
    moot.order(OWNER, grant(xan, Rank::MODERATOR));
    moot.wait(10);
    moot.swallowing.clear();
    moot.reconnect(ANN, 0);
    moot.wait(20);
    assert!(!is_on_a_relay(&moot, signed));
}

/// The relays take all that Ann sends but her ban, as they may under a rate limit.
#[test]
fn a_rotation_carries_no_overtaken_ban() {
    for (feeds, restarts) in BOTH_KINDS.into_iter().flat_map(|it| [(it, true), (it, false)]) {
        let mut moot = audited(5, feeds);
        set_steward(&mut moot, ANN, true);
        moot.members[ANN].lag = TICK;
        let xan = moot.key(XAN);
        (moot.swallowing, moot.swallowing_at) = ((0..5).collect(), Some(Place::Removals));
        moot.command(ANN, Command::Staff(ban(xan)));
        let signed = until_signed(&mut moot, ANN, Action::is_removal);
        let rotation = until_signed(&mut moot, ANN, is_rotation);
        // After a minute the ban gets a new envelope.
        moot.wait(if restarts { 5 } else { 70 });
        stop(&mut moot, [ANN]);
        moot.swallowing.clear();
        assert!(!is_on_a_relay(&moot, rotation), "it would hold everyone's sends");
        moot.order(OWNER, grant(xan, Rank::MODERATOR));
        moot.wait(10);
        if restarts {
            moot.restart_with_records(ANN)
        } else {
            moot.wake(ANN)
        }
        moot.wait(40);
        assert!(!is_on_a_relay(&moot, signed) && !is_on_a_relay(&moot, rotation));
        assert_eq!(moot.members[ANN].client.status().set_aside, 1);
        let general = moot.general();
        say(&mut moot, ANN, general, "hello");
        assert_eq!(moot.shown(XAN), ["hello"]);
    }
}

#[test]
fn nothing_is_sealed_under_a_rotation_that_no_relay_has() {
    for feeds in BOTH_KINDS {
        let mut moot = audited(3, feeds);
        (moot.swallowing, moot.swallowing_at) = ((0..3).collect(), Some(Place::Rotations));
        moot.command(OWNER, Command::Staff(StaffCommand::Rotate(Scope::Community)));
        let rotation = until_signed(&mut moot, OWNER, is_rotation);
        moot.command(OWNER, Command::Send { channel: moot.general(), body: Body::text("at six") });
        moot.wait(8);
        assert_eq!(sealed_under(&moot, OWNER), []);
        moot.swallowing.clear();
        moot.wait(70);
        assert_eq!((sealed_under(&moot, OWNER), moot.shown(YUL)), (vec![rotation], vec!["at six"]));
    }
}

#[test]
fn a_private_key_waits_for_the_admission_that_gives_a_right_to_it() {
    let mut moot = vault(true, false);
    let invite = moot.invite();
    let nina = moot.arrive(&invite);
    moot.wait(10);
    (moot.swallowing, moot.swallowing_at) = ((0..3).collect(), Some(Place::Control));
    let add = StaffCommand::AddToChannel { channel: VAULT, members: vec![moot.key(nina)] };
    let inbox = moot.address.control.address(Place::Inbox(moot.key(nina))).to_string();
    let deliveries = |moot: &Moot| {
        moot.relays[0].as_ref().unwrap().events().filter(|it| it.contains(&inbox)).count()
    };
    let before = deliveries(&moot);
    moot.command(ANN, Command::Staff(add));
    until_signed(&mut moot, ANN, |action| action.admitted().is_some());
    moot.wait(5);
    assert_eq!(deliveries(&moot), before);
    moot.swallowing.clear();
    moot.wait(70);
    let epoch = moot.fold(nina).epoch(VAULT.scope()).unwrap();
    assert!(view(&moot, nina).keyring().secret(epoch).is_some());
}

/// The owner's pieces do not reach the relays, and she stops before she can sign the rotation.
#[test]
fn a_steward_who_stops_after_an_admission_holds_up_no_chat() {
    for is_steward in [true, false] {
        let mut moot = audited(3, true);
        let terms = InviteTerms { withholds_history: true, max_uses: None, ..Default::default() };
        let Outcome::Invite(invite) = moot.order(OWNER, StaffCommand::Invite(terms)) else {
            panic!()
        };
        (moot.swallowing, moot.swallowing_at) = ((0..3).collect(), Some(Place::Archive));
        let (nina, general) = (moot.arrive(&invite), moot.general());
        until_signed(&mut moot, OWNER, |action| action.admitted().is_some());
        moot.wait(10);
        stop(&mut moot, [OWNER]);
        moot.swallowing.clear();
        say(&mut moot, YUL, general, "meanwhile");
        assert_eq!(moot.shown(XAN), ["meanwhile"]);

        set_steward(&mut moot, OWNER, is_steward);
        say(&mut moot, YUL, general, "welcome");
        assert_eq!(crate::successions::readable_by(&moot, nina), ["welcome"]);
    }
}

#[test]
fn a_list_of_relays_stays_in_the_log_while_the_relays_that_stored_it_are_silent() {
    let mut moot = Moot::on(5, true);
    drop(crate::moves::Move::new(&mut moot));
    let list = Setting::Text(RelayList::new(urls(0..6), None).to_text());
    withhold(&mut moot, |it| it.member == OWNER && (it.live || it.frame.is_ok()));
    moot.command(OWNER, Command::Staff(StaffCommand::Edit(vec![(Field::Relays, list)])));
    let edit = until_signed(&mut moot, OWNER, |action| matches!(action, Action::Edit { .. }));
    moot.part(OWNER, 0..6);
    withhold(&mut moot, |_| false);
    assert!(is_on_a_relay(&moot, edit));
    for second in 0..100 {
        if second == 40 {
            moot.part(OWNER, []);
        }
        (0..50).for_each(|_| {
            moot.tick();
            assert!(moot.fold(OWNER).is_placed(edit), "it was taken back after {second} s");
        });
    }
    assert_eq!(moot.members[OWNER].client.status().unsaved, 0);
}
