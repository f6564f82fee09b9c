//! A change of relays leaves nothing behind, or says what is still owed.

use std::cell::RefCell;
use std::collections::BTreeSet;
use std::ops::Range;
use std::rc::Rc;
use std::time::Duration;

use folkmoot_client::{Command, Event, Outcome, Owed, Progress, RelayList, Setting, StaffCommand};
use folkmoot_protocol::control::Field;
use folkmoot_protocol::ids::{ChannelId, Scope};
use folkmoot_protocol::message::Body;
use folkmoot_protocol::publish::Publisher;
use folkmoot_protocol::wire::{Payload, Place};
use moot_lab::simulate::{Relay, RelayPlot};

use crate::flooder::*;
use crate::moot::*;
use crate::traffic::*;

pub const OLD: Range<usize> = 0..3;
pub const NEW: Range<usize> = 3..6;
pub const VAULT: ChannelId = ChannelId([0x80; 16]);

pub fn urls(relays: Range<usize>) -> Vec<String> {
    relays.map(|relay| format!("ws://{relay}")).collect()
}

/// The steps of `Community::set_relays`, from the old relays to the new.
pub struct Move<'a> {
    moot: &'a mut Moot,
    /// What happens at each tick meanwhile.
    pub meanwhile: Box<dyn FnMut(&mut Moot) + 'a>,
}

impl<'a> Move<'a> {
    pub fn new(moot: &'a mut Moot) -> Self {
        let plot = RelayPlot { feeds: true, page: 500, tricks: Vec::new() };
        moot.relays.resize_with(moot.relays.len().max(NEW.end), || Some(Relay::new(&plot)));
        Self { moot, meanwhile: Box::new(|_| {}) }
    }

    fn until<T>(&mut self, mut found: impl FnMut(&Moot) -> Option<T>) -> T {
        let step = |_| {
            (self.meanwhile)(self.moot);
            self.moot.tick();
            found(self.moot)
        };
        (0..3_600 * TICKS_A_SECOND).find_map(step).expect("a step of the move never ended")
    }

    pub fn wait(&mut self, seconds: u64) {
        self.moot.wait(seconds);
    }

    pub fn finish(&mut self, command: Command) -> Outcome {
        self.attempt(command).unwrap()
    }

    fn attempt(&mut self, command: Command) -> Result<Outcome, folkmoot_client::Refusal> {
        let from = self.moot.members[OWNER].events.len();
        self.moot.command(OWNER, command);
        self.until(|moot| {
            moot.members[OWNER].events[from..].iter().find_map(|event| match event {
                Event::Finished { result, .. } => Some(result.clone()),
                _ => None,
            })
        })
    }

    pub fn list(&mut self, listed: Range<usize>, former: Range<usize>) {
        let list = RelayList::new(urls(listed.clone()), urls(former.clone()));
        let edit = (Field::Relays, Setting::Text(list.to_text()));
        self.finish(Command::Staff(StaffCommand::Edit(vec![edit])));
        self.until(|moot| {
            let status = moot.members[OWNER].client.status();
            let counts = (status.relays.len(), status.former_relays.len());
            (counts == (listed.len(), former.len())).then_some(())
        });
        self.moot.address.relays = list.listed;
    }

    /// Up to where the old relays are former ones.
    pub fn begin(mut self) -> Self {
        self.list(OLD.start..NEW.end, 0..0);
        self.finish(Command::Fill(urls(NEW)));
        self.list(NEW, OLD);
        self
    }

    /// Retires the old relays and switches them off, unless something is owed.
    pub fn retire(mut self) -> Vec<Owed> {
        let Outcome::Owed(owed) = self.finish(Command::CopyFromFormerRelays) else { panic!() };
        if owed.is_empty() {
            self.list(NEW, 0..0);
            OLD.for_each(|relay| _ = self.moot.stop_relay(relay));
        }
        owed
    }

    pub fn in_full(self) {
        assert_eq!(self.begin().retire(), []);
    }
}

pub fn stop(moot: &mut Moot, members: impl IntoIterator<Item = usize>) {
    for member in members {
        moot.members[member].running = false;
        moot.sever(member);
    }
}

/// Ann makes a private channel for herself and Yul, and writes in it under two keys.
pub fn with_a_private_channel(feeds: bool) -> Moot {
    let mut moot = Moot::on(OLD.end, feeds);
    moot.set(ANN, Field::ChannelName(VAULT), Setting::Text(String::new()));
    let members = vec![moot.key(ANN), moot.key(YUL)];
    moot.order(ANN, StaffCommand::AddToChannel { channel: VAULT, members });
    for text in ["first", "second"] {
        moot.order(ANN, StaffCommand::Rotate(VAULT.scope()));
        moot.command(ANN, Command::Send { channel: VAULT, body: Body::text(text) });
        moot.wait(5);
    }
    assert_eq!(moot.shown(ANN), ["first", "second"]);
    moot
}

/// What Yul reads on a new device, and how many relays the page calls unanswered.
pub fn read_afresh(moot: &mut Moot, channel: ChannelId) -> (BTreeSet<String>, usize) {
    moot.members[YUL].log.clear();
    moot.restart(YUL);
    moot.wait(3);
    moot.members[YUL].events.clear();
    moot.command(YUL, Command::History { channel, until: None, count: 5_000 });
    let unanswered = (0..90 * TICKS_A_SECOND).find_map(|_| {
        moot.tick();
        moot.members[YUL].events.iter().find_map(|event| match event {
            Event::Finished { result: Ok(Outcome::History { unanswered, .. }), .. } => {
                Some(*unanswered)
            }
            _ => None,
        })
    });
    (moot.shown(YUL).into_iter().map(str::to_owned).collect(), unanswered.unwrap())
}

fn whole_vault() -> (BTreeSet<String>, usize) {
    (["first", "second"].map(str::to_owned).into(), 0)
}

fn scopes(owed: &[Owed]) -> Vec<Scope> {
    owed.iter().map(|owed| owed.scope).collect()
}

#[test]
fn a_plain_member_who_is_online_copies_a_private_channel_that_the_owner_is_not_in() {
    for feeds in BOTH_KINDS {
        let mut moot = with_a_private_channel(feeds);
        stop(&mut moot, [ANN]);
        Move::new(&mut moot).in_full();
        assert_eq!(read_afresh(&mut moot, VAULT), whole_vault());
    }
}

#[test]
fn a_private_channel_is_owed_and_still_read_until_a_member_has_been_online() {
    let mut moot = with_a_private_channel(true);
    stop(&mut moot, [ANN, YUL]);
    let owed = Move::new(&mut moot).begin().retire();
    assert_eq!(owed, [Owed { scope: VAULT.scope(), from: urls(OLD), lacks_keys: false }]);

    stop(&mut moot, [OWNER]);
    assert_eq!(read_afresh(&mut moot, VAULT), whole_vault());
    moot.wait(30);
    stop(&mut moot, [YUL]);
    moot.restart_with_records(OWNER);
    assert_eq!(Move::new(&mut moot).retire(), []);
    assert_eq!(read_afresh(&mut moot, VAULT), whole_vault());
}

#[test]
fn an_owner_who_was_just_added_does_not_vouch_for_a_channel_before_she_has_its_keys() {
    let mut moot = with_a_private_channel(true);
    stop(&mut moot, [ANN, YUL]);
    let members = vec![moot.key(OWNER)];
    moot.order(OWNER, StaffCommand::AddToChannel { channel: VAULT, members });
    let owed = Move::new(&mut moot).begin().retire();
    assert_eq!(owed, [Owed { scope: VAULT.scope(), from: urls(OLD), lacks_keys: true }]);

    moot.wake(ANN);
    moot.wait(60);
    assert_eq!(Move::new(&mut moot).retire(), []);
    assert_eq!(read_afresh(&mut moot, VAULT), whole_vault());
}

#[test]
fn nobodys_receipt_counts_with_the_owner_but_her_own() {
    let mut moot = with_a_private_channel(true);
    stop(&mut moot, [ANN, YUL]);
    Move::new(&mut moot).begin();
    let list = moot.fold(OWNER).edition(Field::Relays).unwrap().1;
    let owed_after_a_receipt = |moot: &mut Moot, member, edit| {
        let tweak = moot.address.control.receipt_tweak(edit, moot.key(member));
        let key = moot.secret_key(member).tweaked(&tweak).unwrap();
        let receipt = Payload::Receipt { scope: VAULT.scope(), from: urls(OLD) };
        moot.publish(member, |publisher, rng| {
            Publisher { key: &key, ..publisher }.payload(&receipt, &[Place::Receipts(list)], rng)
        });
        scopes(&Move::new(moot).retire())
    };
    let earlier = moot.epoch();
    assert_eq!(owed_after_a_receipt(&mut moot, MEG, list), [VAULT.scope()]);
    assert_eq!(owed_after_a_receipt(&mut moot, YUL, earlier), [VAULT.scope()]);
    assert_eq!(owed_after_a_receipt(&mut moot, YUL, list), [VAULT.scope()]);
    moot.restart_with_records(YUL);
    moot.wait(10);
    assert_eq!(Move::new(&mut moot).retire(), []);
}

#[test]
fn a_channel_that_is_not_copied_yet_reads_as_incomplete_while_the_former_relays_are_silent() {
    for are_down in [true, false] {
        let mut moot = with_a_private_channel(true);
        stop(&mut moot, [ANN, YUL]);
        Move::new(&mut moot).begin();
        match are_down {
            true => OLD.for_each(|relay| _ = moot.stop_relay(relay)),
            false => moot.relay_lag = OLD.map(|relay| (relay, Duration::from_secs(30))).collect(),
        }
        let (read, unanswered) = read_afresh(&mut moot, VAULT);
        assert!(read.is_empty() && unanswered >= 2, "{read:?}, {unanswered} unanswered");
    }
}

#[test]
fn a_read_is_incomplete_while_enough_former_relays_to_have_saved_a_message_are_down() {
    let mut moot = Moot::on(OLD.end, true);
    moot.post(XAN, "copied", moot.now().unix_ms);
    Move::new(&mut moot).begin();
    (0..2).for_each(|relay| _ = moot.stop_relay(relay));
    let general = moot.general();
    assert_eq!(read_afresh(&mut moot, general), (["copied".into()].into(), 2));
}

#[test]
fn an_old_relay_that_is_down_is_owed_until_it_has_been_copied() {
    let mut moot = Moot::on(OLD.end, true);
    let others = moot.relays.split_off(1);
    moot.post(XAN, "on one honest relay", moot.now().unix_ms);
    moot.relays.extend(others);
    let holder = moot.stop_relay(0);
    let owed = Move::new(&mut moot).begin().retire();
    assert_eq!(owed, [Owed { scope: Scope::Community, from: urls(0..1), lacks_keys: false }]);

    moot.relays[0] = holder;
    assert_eq!(Move::new(&mut moot).retire(), []);
    let general = moot.general();
    assert_eq!(read_afresh(&mut moot, general), (["on one honest relay".into()].into(), 0));
}

#[test]
fn the_old_relays_stay_while_most_new_ones_acknowledge_copies_and_drop_them() {
    for (feeds, liars) in [(true, 1), (true, 2), (true, 3), (false, 1), (false, 3)] {
        let mut moot = Moot::on(OLD.end, feeds);
        (0..120).for_each(|number| moot.post(XAN, &number.to_string(), moot.now().unix_ms));
        moot.wait(5);
        let plot = RelayPlot { feeds, page: 500, tricks: Vec::new() };
        moot.relays.resize_with(NEW.end, || Some(Relay::new(&plot)));
        let general = moot.general();
        moot.discarding = NEW.take(liars).collect();
        moot.discarding_only = Some(moot.key(XAN));
        let mut change = Move::new(&mut moot);
        change.list(OLD.start..NEW.end, 0..0);
        assert_eq!(change.attempt(Command::Fill(urls(NEW))).is_ok(), liars == 1);
        change.list(NEW, OLD);
        let owed = change.retire();
        assert_eq!(owed.is_empty(), liars == 1, "{liars} liars, feeds: {feeds}");
        if !owed.is_empty() {
            moot.discarding.clear();
            assert_eq!(Move::new(&mut moot).retire(), []);
        }
        assert_eq!(read_afresh(&mut moot, general).0.len(), 120);
    }
}

#[test]
fn an_old_relay_that_takes_no_more_events_can_be_retired() {
    let mut moot = Moot::on(OLD.end, true);
    moot.swallowing = vec![0];
    Move::new(&mut moot).in_full();
}

/// How many of the messages that Xan was told are saved Yul cannot read, if he talks on while the owner changes the relays.
/// What relays send takes so long to reach him.
fn lost_during_a_move(lag_ms: u64) -> usize {
    let mut moot = Moot::on(OLD.end, true);
    moot.members[XAN].lag = Duration::from_millis(lag_ms);
    moot.members[OWNER].lag = Duration::from_millis(20);
    let (mut ticks, mut sent) = (0, 0);
    let mut change = Move::new(&mut moot);
    change.meanwhile = Box::new(|moot| {
        ticks += 1;
        if ticks % 5 == 0 {
            let body = Body::text(sent.to_string());
            moot.command(XAN, Command::Send { channel: moot.general(), body });
            sent += 1;
        }
    });
    let began = change.moot.unix_s();
    change.until(|moot| (moot.unix_s() >= began + 10).then_some(()));
    change.in_full();
    moot.wait(120);
    assert_eq!(BTreeSet::from_iter(moot.shown(XAN)).len(), sent, "all were called saved");
    let general = moot.general();
    let (read, unanswered) = read_afresh(&mut moot, general);
    assert_eq!(unanswered, 0);
    sent - read.len()
}

#[test]
fn what_is_said_during_a_change_of_relays_is_not_left_behind() {
    assert_eq!([20, 600].map(lost_during_a_move), [0; 2]);
}

#[test]
fn an_acknowledgement_that_may_have_come_after_the_last_copy_saves_no_message() {
    let mut moot = Moot::on(OLD.end, true);
    // Each sealing that times out doubles the time for which the next one's acknowledgements are awaited.
    moot.swallowing = OLD.collect();
    moot.command(MEG, Command::Send { channel: moot.general(), body: Body::text("slow") });
    moot.wait(34);
    moot.swallowing.clear();
    is_saved_only_on_the_new_relays(moot, |event| {
        matches!(event, Event::Outbox { progress: Progress::Saved { .. }, .. })
    });
}

#[test]
fn an_acknowledgement_that_may_have_come_after_the_last_copy_saves_no_staff_action() {
    let mut moot = Moot::on(OLD.end, true);
    let timeout = (Field::Timeout(moot.key(XAN)), Setting::Number(moot.unix_s() + 3_600));
    moot.command(MEG, Command::Staff(StaffCommand::Edit(vec![timeout])));
    is_saved_only_on_the_new_relays(moot, |event| {
        matches!(event, Event::Finished { result: Ok(Outcome::Saved(_)), .. })
    });
}

/// Meg is about to publish something. The old relays' acknowledgements reach her only once the move is over.
fn is_saved_only_on_the_new_relays(mut moot: Moot, says_saved: fn(&Event) -> bool) {
    // Until then she hears nothing of them but that they are alive.
    let oks = Rc::new(RefCell::new(Vec::new()));
    let held = oks.clone();
    moot.tamper = Box::new(move |passing| match passing.member {
        MEG if passing.frame.is_ok() => {
            held.borrow_mut().push((passing.relay, passing.frame));
            Vec::new()
        }
        MEG if !held.borrow().is_empty() => Vec::new(),
        _ => vec![passing.frame],
    });
    moot.wait(2);
    let mut change = Move::new(&mut moot);
    change.meanwhile = Box::new(|moot| {
        if moot.now().unix_ms.is_multiple_of(1_000) {
            OLD.for_each(|relay| moot.inject(relay, MEG, r#"["NOTICE","alive"]"#.to_owned()));
        }
    });
    let mut change = change.begin();
    assert_eq!(change.finish(Command::CopyFromFormerRelays), Outcome::Owed(Vec::new()));
    drop(change);

    assert_eq!(oks.borrow().len(), OLD.len());
    oks.take().into_iter().for_each(|(relay, frame)| moot.inject(relay, MEG, frame));
    moot.tick();
    let is_saved = |moot: &Moot| moot.members[MEG].events.iter().any(says_saved);
    assert!(!is_saved(&moot));
    moot.tamper = Box::new(|passing| vec![passing.frame]);
    moot.wake(MEG);
    moot.wait(60);
    assert!(is_saved(&moot));
}
