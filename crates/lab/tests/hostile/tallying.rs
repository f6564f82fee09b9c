//! Who tallies what, what that costs, and what the log is told of new stores.

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;

use folkmoot_client::{Cause, Command, Setting, StaffCommand};
use folkmoot_protocol::control::Field;
use folkmoot_protocol::ids::{ChannelId, MemberKey, Scope};
use folkmoot_protocol::message::Body;
use folkmoot_protocol::publish::Publisher;
use folkmoot_protocol::tally::{Source, Tally, TallyKey};
use folkmoot_protocol::wire::{Envelope, KIND, Received, Tag};

use crate::costs::cost_of;
use crate::filled_gaps::stored_gaps;
use crate::moot::*;
use crate::moves::{self, Move, NEW, OLD, urls};
use crate::old_decisions::set_steward;
use crate::traffic::{BOTH_KINDS, general_address, lists};
use crate::witnesses::{start, stop, stop_everyone, wipe};

fn tally_key(moot: &mut Moot) -> TallyKey {
    TallyKey(moot.seal(XAN, "", 0).2.address_secret)
}

/// Those at the public channels' present addresses.
fn tallies_on(moot: &mut Moot, relay: usize) -> Vec<(MemberKey, Tally)> {
    let (key, events) = (tally_key(moot), moot.relays[relay].as_ref().unwrap().events());
    events.filter_map(|json| key.open(&Received::parse(json).ok()?).ok()).collect()
}

pub fn tallied_ids(moot: &mut Moot, relay: usize) -> usize {
    BTreeSet::from_iter(tallies_on(moot, relay).into_iter().flat_map(|(_, tally)| tally.ids)).len()
}

fn add_channels(moot: &mut Moot, count: usize) -> Vec<ChannelId> {
    let channels = Vec::from_iter((0..count).map(|_| ChannelId::random(false, &mut moot.rng)));
    for some in channels.chunks(200) {
        let name = |&id| (Field::ChannelName(id), Setting::Text(format!("c{id}")));
        moot.order(OWNER, StaffCommand::Edit(some.iter().map(name).collect()));
    }
    channels
}

/// Why a new device cannot call the general channel whole.
pub fn firm_gaps(moot: &mut Moot) -> Vec<Cause> {
    let device = moot.second_device(YUL);
    moot.wait(10);
    moot.command(device, Command::History { channel: moot.general(), until: None, count: 50 });
    moot.wait(20);
    let firm = stored_gaps(moot, device).into_iter().filter(|gap| gap.is_firm());
    firm.map(|gap| gap.cause).filter(|cause| *cause != Cause::Unfetched).collect()
}

#[test]
fn a_steward_tallies_messages_and_no_junk_and_claims_no_relay_that_is_down() {
    for feeds in BOTH_KINDS {
        let mut moot = Moot::on(3, feeds);
        stop(&mut moot, [2]);
        moot.wait(5);
        let (date, address) = (moot.unix_s(), general_address(&mut moot));
        moot.post(XAN, "said", moot.now().unix_ms);
        let write_key = moot.seal(XAN, "", 0).2.write_key;
        let junk =
            Envelope::under(Some(&write_key), &identity(9), KIND, date, &[address], &[7; 99]);
        (0..2).for_each(|relay| moot.publish_to(relay, &junk.frame));
        moot.wait(100);

        let [(signer, tally)] = &tallies_on(&mut moot, 0)[..] else { panic!() };
        assert_eq!((*signer, tally.ids.len(), tally.ids[0].0), (moot.key(OWNER), 1, date));
        let read = tally.read.iter().filter(|read| read.seconds().contains(&date));
        let sources = urls(0..2).into_iter().map(|url| Source::of(&url));
        assert_eq!(BTreeSet::from_iter(read.map(|read| read.source)), sources.collect());
    }
}

#[test]
fn what_a_minority_has_is_tallied_only_once_a_majority_has_taken_it() {
    let mut moot = Moot::on(5, true);
    moot.swallowing = (2..5).collect();
    moot.post(XAN, "rare", moot.now().unix_ms);
    moot.swallowing.clear();
    moot.wait(100);
    let address = general_address(&mut moot).to_string();
    let holders =
        moot.relays.iter().flatten().filter(|it| it.events().any(|json| json.contains(&address)));
    assert!(holders.count() >= 3);
    assert_eq!(tallied_ids(&mut moot, 4), 1);
}

/// They are unread for the first minute, which is therefore read again, and they never finish that answer either.
#[test]
fn three_relays_that_drip_do_not_stop_the_tallying() {
    let mut moot = Moot::on(8, false);
    moves::stop(&mut moot, ANN..=YUL);
    let (address, unended) = (general_address(&mut moot), Rc::new(RefCell::new(Vec::new())));
    let (noted, date) = (unended.clone(), moot.unix_s());
    moot.tamper = Box::new(move |p| {
        if p.relay < 3 && lists(p.cause, address) && p.frame.is_end() {
            noted.borrow_mut().push((p.relay, p.cause.clone()));
            return Vec::new();
        }
        vec![p.frame]
    });
    for posts in 1..=5 {
        moot.post(XAN, "hello", moot.now().unix_ms);
        for _ in 0..48 {
            moot.wait(5);
            for (relay, asked) in unended.borrow().clone().into_iter().rev().take(12) {
                let write_key = moot.seal(XAN, "", 0).2.write_key;
                let noise = moot.unix_s().to_be_bytes();
                let junk =
                    Envelope::under(Some(&write_key), &identity(9), KIND, date, &[address], &noise);
                moot.inject(relay, OWNER, asked.answer(junk.compact().clone()));
            }
        }
        assert_eq!(tallied_ids(&mut moot, 7), posts);
    }
}

#[test]
fn a_tallier_who_returns_shows_that_every_relay_has_silently_gone_back() {
    for feeds in BOTH_KINDS {
        let mut moot = Moot::on(3, feeds);
        let snapshots = moot.relays.iter().cloned().enumerate().collect();
        moot.post(XAN, "lost", moot.now().unix_ms);
        moot.wait(100);
        stop_everyone(&mut moot);
        stop(&mut moot, 0..3);
        start(&mut moot, snapshots);
        moot.restart_with_records(YUL);
        assert_eq!(firm_gaps(&mut moot), []);

        moot.restart_with_records(OWNER);
        moot.wait(20);
        assert_eq!(firm_gaps(&mut moot), [Cause::Missing { signer: moot.key(OWNER) }]);
    }
}

#[test]
fn stewards_divide_the_channels_of_a_large_community() {
    let mut moot = Moot::on(3, true);
    let channels = add_channels(&mut moot, 100);
    [ANN, MEG].into_iter().for_each(|member| set_steward(&mut moot, member, true));
    moot.wait(120);
    for &channel in &channels {
        let body = Body::text("hello");
        moot.command(XAN, Command::Send { channel, body });
    }
    moot.wait(200);
    let mut talliers = BTreeMap::<_, Vec<_>>::new();
    for (signer, tally) in tallies_on(&mut moot, 0).into_iter().filter(|it| !it.1.ids.is_empty()) {
        talliers.entry(tally.channel).or_default().push(signer);
    }
    assert!(channels.iter().all(|channel| talliers[channel].len() == 1), "{talliers:?}");
    assert_eq!(BTreeSet::from_iter(talliers.into_values().flatten()).len(), 3);
}

/// Only an envelope's own write key is asked for, so a refill would pass this one over.
#[test]
fn a_refill_copies_what_a_tally_names_though_it_cannot_open_that() {
    let mut moot = Moot::on(3, true);
    let (date, address, channel) = (moot.unix_s(), general_address(&mut moot), moot.general());
    let sealed =
        Envelope::under(Some(&identity(8)), &identity(9), KIND, date, &[address], &[7; 99]);
    let ids = vec![(date, sealed.id.short())];
    let write_key = moot.seal(XAN, "", 0).2.write_key;
    let tallier = tally_key(&mut moot).tallier(&moot.secret_key(MEG), &write_key).unwrap();
    let tally = tallier.seal(Tally::new(channel, date..=date, vec![], ids), &mut moot.rng);
    for relay in 0..3 {
        [&sealed, &tally].into_iter().for_each(|it| moot.publish_to(relay, &it.frame));
    }
    moves::stop(&mut moot, OWNER..=XAN);
    wipe(&mut moot, [0]);
    moot.wait(120);
    assert!(
        moot.relays[0].as_ref().unwrap().events().any(|json| json.contains(&sealed.id.to_string()))
    );
}

fn resets(moot: &Moot, member: usize) -> Vec<bool> {
    let view = moot.members[member].client.view();
    urls(0..moot.relays.len()).iter().map(|url| view.reset_at(url) > 0).collect()
}

#[test]
fn a_new_store_gets_one_reset_and_a_new_relay_none() {
    for feeds in BOTH_KINDS {
        let mut moot = Moot::on(OLD.end, feeds);
        set_steward(&mut moot, ANN, true);
        let before = moot.fold(YUL).events().len();
        wipe(&mut moot, [1]);
        moot.wait(120);
        assert_eq!(resets(&moot, YUL), [false, true, false]);
        assert_eq!(moot.fold(YUL).events().len(), before + 1);

        Move::new(&mut moot).in_full();
        moot.wait(120);
        assert_eq!(resets(&moot, YUL)[NEW], [false; 3]);
    }
}

/// The post's other holders are down while the relay is refilled, first by members and then by the owner.
#[test]
fn a_stock_relay_that_has_been_refilled_does_not_answer_for_what_it_lost() {
    let mut moot = Moot::on(8, false);
    moves::stop(&mut moot, OWNER..=MEG);
    moot.swallowing = (3..8).collect();
    moot.post(XAN, "saved", moot.now().unix_ms);
    moot.swallowing.clear();
    let holder = stop(&mut moot, [0, 2]);
    wipe(&mut moot, [1]);
    moot.wait(120);
    assert_ne!(firm_gaps(&mut moot), []);

    moot.restart_with_records(OWNER);
    moot.wait(120);
    assert_ne!(firm_gaps(&mut moot), []);
    start(&mut moot, holder);
    moot.wait(180);
    assert_eq!(firm_gaps(&mut moot), []);
}

/// What a steward sends in an hour at rest, and in the minutes after a start, where every rotation has moved 300 channels.
fn uploads(addresses: usize) -> (usize, usize) {
    let mut moot = Moot::on(3, true);
    add_channels(&mut moot, 300);
    moves::stop(&mut moot, ANN..=YUL);
    for _ in 0..addresses {
        moot.order(OWNER, StaffCommand::Rotate(Scope::Community));
        moot.pass_days(1);
        moot.restart_with_records(OWNER);
        moot.post(OWNER, "hello", moot.now().unix_ms);
        moot.wait(10);
    }
    moot.wait(1_200);
    let resting = cost_of("resting", &mut moot, OWNER, |moot| moot.wait(3_600));
    let starting = cost_of("starting", &mut moot, OWNER, |moot| {
        moot.restart_with_records(OWNER);
        moot.wait(240);
    });
    (resting.bytes_out, starting.bytes_out)
}

#[test]
fn what_a_steward_uploads_does_not_grow_with_the_communitys_age() {
    let (young, old) = (uploads(12), uploads(48));
    assert!(2 * old.0 < 3 * young.0 && 2 * old.1 < 3 * young.1, "{young:?}, then {old:?}");
}

/// The pages go by the dates at which each address was in use, which a wrong clock or a hostile rotator can defy.
#[test]
fn a_refill_finds_messages_that_are_dated_outside_the_time_of_their_address() {
    for feeds in BOTH_KINDS {
        let mut moot = Moot::on(3, feeds);
        add_channels(&mut moot, 300);
        moves::stop(&mut moot, ANN..=YUL);
        let (first_ms, mut posts) = (moot.now().unix_ms, Vec::new());
        for _ in 0..24 {
            moot.order(OWNER, StaffCommand::Rotate(Scope::Community));
            posts.extend(
                [first_ms, moot.now().unix_ms].map(|ms| (ms / 1000, moot.seal(OWNER, "hi", ms))),
            );
            moot.pass_days(1);
            moot.restart_with_records(OWNER);
            moot.wait(10);
        }
        let late = posts.iter().step_by(2).map(|(_, sealed)| (moot.unix_s(), sealed.clone()));
        for (date, (content, sealed, to)) in Vec::from_iter(late).into_iter().chain(posts.clone()) {
            moot.publish(OWNER, |publisher, _| {
                Publisher { date, ..publisher }.message(&content, &sealed, &to)
            });
        }
        let general = moot.general();
        let addresses = posts.iter().map(|(_, (.., to))| Tag::channel(&to.address_secret, general));
        let addresses = BTreeSet::from_iter(addresses.map(|tag| tag.to_string()));
        let held = |moot: &Moot| {
            let events = moot.relays[0].as_ref().unwrap().events();
            events.filter(|json| addresses.iter().any(|tag| json.contains(tag))).count()
        };
        assert_eq!(held(&moot), 72);
        wipe(&mut moot, [0]);
        moot.wait(300);
        assert_eq!(held(&moot), 72, "{feeds}");
    }
}
