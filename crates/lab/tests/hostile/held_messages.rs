//! Messages that wait for a key, an admission or a pardon are shown when it comes, or reported as missing.

use folkmoot_client::{Command, Event, StaffCommand};
use folkmoot_protocol::control::{Action, Admission, Draft};
use folkmoot_protocol::crypto::{self, Secret, SecretKey};
use folkmoot_protocol::ids::{MemberKey, Scope};
use folkmoot_protocol::message::{Content, KeyRef, Sealing, epoch_ref};

use crate::moot::*;

/// More messages than a reader keeps waiting.
const FLOOD: usize = 4_200;

pub fn gaps(moot: &Moot) -> usize {
    moot.members[YUL].events.iter().filter(|event| matches!(event, Event::Gap { .. })).count()
}

/// Only Yul is running.
pub fn alone() -> Moot {
    let mut moot = Moot::new();
    (OWNER..YUL).for_each(|member| moot.members[member].running = false);
    moot
}

/// Posts as any account, under the key that Xan holds.
pub fn post_as(moot: &mut Moot, author: &SecretKey, text: &str) {
    let (sent_ms, head) = (moot.now().unix_ms, moot.epoch());
    let (content, _, address) = moot.seal(XAN, text, sent_ms);
    let content = Content { author: author.public(), ..content };
    let secret = moot.members[XAN].client.view().keyring().chat_key(head, None).unwrap();
    let sealed = Sealing { content: content.clone(), sent_ms, head }.seal(
        author,
        moot.key(XAN),
        moot.address.community,
        &moot.address.control,
        (KeyRef { community: epoch_ref(head), channel: None }, &secret),
        &mut moot.rng,
    );
    moot.publish(XAN, |publisher, _| publisher.message(&content, &sealed, &address));
}

pub fn admission(moot: &Moot, member: MemberKey) -> Draft {
    let members = vec![Admission::new(member, None)];
    moot.draft(MEG, Action::Admit { scope: Scope::Community, invite: None, members, names: None })
}

#[test]
fn a_newcomers_first_words_that_a_flood_pushed_out_are_reported_missing_and_fetched() {
    let mut moot = alone();
    let [zed, nobody, other] = [(); 3].map(|()| SecretKey::random(&mut moot.rng));
    let late = admission(&moot, zed.public());
    post_as(&mut moot, &zed, "hello");
    (0..FLOOD).for_each(|_| post_as(&mut moot, &nobody, "junk"));
    moot.wait(60);
    moot.forge(MEG, admission(&moot, other.public()));
    moot.wait(1);
    assert_eq!(gaps(&moot), 0, "nothing by someone admitted since the flood can have been lost");
    moot.forge(MEG, late);
    moot.wait(5);
    assert_eq!((moot.shown(YUL), gaps(&moot)), (vec!["hello"], 1));
}

#[test]
fn what_was_dropped_during_a_ban_that_turns_out_void_is_reported_missing_and_fetched() {
    let mut moot = alone();
    let targets = vec![moot.key(XAN)];
    moot.forge(MEG, moot.draft(MEG, Action::Ban { targets, purge: false, reason: None }));
    moot.wait(1);
    (0..FLOOD).for_each(|_| moot.post(XAN, "let me speak", moot.now().unix_ms));
    moot.wait(5);
    assert_eq!(gaps(&moot), 0);
    moot.forge(ANN, moot.draft(ANN, Action::Demote { target: moot.key(MEG) }));
    moot.wait(1);
    assert!(moot.shown(YUL).len() < FLOOD);
    moot.wait(4);
    let shown = moot.members[YUL].events.iter().filter_map(|event| match event {
        Event::Message(arrival) if arrival.hidden.is_none() => Some(arrival.message.id),
        _ => None,
    });
    assert_eq!(std::collections::BTreeSet::from_iter(shown).len(), FLOOD);
    assert_eq!(gaps(&moot), 1);
}

#[test]
fn a_message_before_its_key_survives_a_flood_under_thousands_of_keys_or_is_reported_missing() {
    [0, 1].into_iter().for_each(flood_before_the_key);
}

/// Yul's questions go unanswered for `silent_s` after the flood.
fn flood_before_the_key(silent_s: u64) {
    let mut moot = Moot::new();
    moot.members[YUL].running = false;
    let (_, _, address) = moot.seal(XAN, "", 0);
    moot.order(OWNER, StaffCommand::Rotate(Scope::Community));
    (OWNER..YUL).for_each(|member| moot.members[member].running = false);
    // Yul's connections are still open, and he has missed the rotation. He gets chat, and no answer to any question.
    moot.members[YUL].running = true;
    moot.tamper = Box::new(|p| Vec::from_iter((p.live || p.frame.is_ok()).then_some(p.frame)));
    let (content, sealed, _) = moot.seal(XAN, "early", moot.now().unix_ms);
    moot.publish(XAN, |publisher, _| publisher.message(&content, &sealed, &address));
    let (content, _, _) = moot.seal(XAN, &"junk".repeat(1_000), 0);
    let (author, head) = (moot.secret_key(XAN), moot.epoch());
    let mut junk = Sealing { content: content.clone(), sent_ms: 0, head }.seal(
        &author,
        author.public(),
        moot.address.community,
        &moot.address.control,
        (KeyRef { community: [0; 12], channel: None }, &Secret([0; 32])),
        &mut moot.rng,
    );
    for _ in 0..4 * FLOOD {
        junk[..12].copy_from_slice(&crypto::random::<12>(&mut moot.rng));
        moot.publish(XAN, |publisher, _| publisher.message(&content, &junk, &address));
    }
    moot.wait(silent_s);
    moot.tamper = Box::new(|passing| vec![passing.frame]);
    moot.command(YUL, Command::Typing);
    moot.wait(60);
    assert!(moot.shown(YUL).contains(&"early") || gaps(&moot) > 0);
}
