//! Members who try to have a steward hand over a key that they were not meant to have.

use folkmoot_client::{Command, InviteTerms, Outcome, StaffCommand};
use folkmoot_protocol::codec::Codec;
use folkmoot_protocol::control::{Action, Draft, Permissions, Rank};
use folkmoot_protocol::crypto::{Secret, SecretKey};
use folkmoot_protocol::ids::{EventId, Scope};
use folkmoot_protocol::keys::SignedHeader;
use folkmoot_protocol::message::{Body, KeyRef};
use folkmoot_protocol::publish::Publisher;
use folkmoot_protocol::request::Ask;
use folkmoot_protocol::wire::{Envelope, Received};

use crate::moot::*;

pub fn say(moot: &mut Moot, member: usize, text: &str) {
    moot.command(member, Command::Send { channel: moot.general(), body: Body::text(text) });
    moot.wait(3);
}

/// Publishes to every relay under a throwaway key.
pub fn publish_anonymously(
    moot: &mut Moot,
    make: impl FnOnce(Publisher<'_>, &mut rand_chacha::ChaCha20Rng) -> Envelope,
) {
    let key = SecretKey::random(&mut moot.rng);
    moot.publish(XAN, |publisher, rng| make(Publisher { key: &key, ..publisher }, rng));
}

/// Uses only what `thief`'s own client holds. The copy is signed by a throwaway key.
fn have_the_steward_open(moot: &mut Moot, thief: usize, epoch: EventId) -> Option<Secret> {
    let view = moot.members[thief].client.view();
    let text_key = view.keyring().text_key(epoch).expect("every member gets old text keys").clone();
    let mut header = SignedHeader::of(view.authority().event(epoch).unwrap()).unwrap().header;
    let nobody = SecretKey::random(&mut moot.rng);
    header.commitment = text_key.commitment(&nobody.public(), Scope::Community);
    let copy = Draft {
        community: Some(moot.address.community),
        under: Some(EventId([1; 32])),
        parents: view.authority().heads().collect(),
        at: moot.unix_s(),
        action: Action::Rotate { scope: Scope::Community, keys: header.to_bytes().into() },
    };
    let copy = copy.sign(&nobody).unwrap();
    publish_anonymously(moot, |publisher, rng| publisher.control(&copy, 0, rng));
    moot.wait(1);
    moot.ask(thief, Ask::Keys { epochs: vec![copy.id()], rubbish: false });
    moot.wait(3);
    let view = moot.members[thief].client.view();
    view.keyring().secret(copy.id()).map(|secret| secret.chat_key())
}

/// Decrypts whatever relay 0 holds.
pub fn readable_with(moot: &Moot, chat_key: &Secret) -> Vec<String> {
    let events = moot.relays[0].as_ref().unwrap().events();
    let open = |json| {
        let Received { content, pubkey, .. } = Received::parse(json).ok()?;
        let key = KeyRef::of(&content, &moot.address.control).ok()?;
        let message =
            folkmoot_protocol::message::Decrypted::open(&content, (key, chat_key)).ok()?;
        match message.verify(moot.address.community, pubkey).ok()?.content.body {
            Body::Post { text, .. } => Some(text),
            _ => None,
        }
    };
    events.filter_map(open).collect()
}

#[test]
fn a_readmitted_account_cannot_read_what_was_said_during_its_ban() {
    let mut moot = Moot::on(8, true);
    let ban = moot.ban(OWNER, moot.key(XAN));
    moot.wait(5);
    let locked = moot.epoch();
    assert!(moot.fold(OWNER).in_past(ban, locked));
    say(&mut moot, YUL, "said while Xan was banned");
    moot.order(OWNER, StaffCommand::Unban(vec![moot.key(XAN)]));
    let invite = moot.invite();
    moot.command(XAN, Command::Join(Box::new(invite)));
    moot.wait(30);
    assert_eq!(moot.members[XAN].client.status().hold, None);
    // Control: asking honestly gets nothing.
    moot.ask(XAN, Ask::Keys { epochs: vec![locked], rubbish: false });
    moot.wait(5);
    assert!(moot.members[XAN].client.view().keyring().secret(locked).is_none());

    let stolen = have_the_steward_open(&mut moot, XAN, locked);
    assert_eq!(stolen.map_or(vec![], |key| readable_with(&moot, &key)), Vec::<String>::new());
}

/// Gives an earlier epoch in which something was said, and a newcomer whose invite withholds it.
fn newcomer_without_history() -> (Moot, EventId, usize) {
    let mut moot = Moot::on(8, true);
    moot.order(OWNER, StaffCommand::Rotate(Scope::Community));
    let old = moot.epoch();
    say(&mut moot, YUL, "before the newcomer");
    moot.order(OWNER, StaffCommand::Rotate(Scope::Community));
    let terms = InviteTerms { withholds_history: true, ..Default::default() };
    let Outcome::Invite(invite) = moot.order(OWNER, StaffCommand::Invite(terms)) else { panic!() };
    let zed = moot.arrive(&invite);
    moot.wait(10);
    (moot, old, zed)
}

#[test]
fn an_invite_that_withholds_history_withholds_it() {
    let (mut moot, old, zed) = newcomer_without_history();
    moot.ask(zed, Ask::Keys { epochs: vec![old], rubbish: false });
    moot.wait(5);
    assert!(moot.members[zed].client.view().keyring().secret(old).is_none());

    let stolen = have_the_steward_open(&mut moot, zed, old);
    assert_eq!(stolen.map_or(vec![], |key| readable_with(&moot, &key)), Vec::<String>::new());
}

/// Staff need no throwaway key: their copy counts, so only its header can show that it is a copy.
#[test]
fn a_moderator_cannot_have_a_withheld_key_delivered_as_that_of_their_own_rotation() {
    let (mut moot, old, zed) = newcomer_without_history();
    let (to, rank, permissions) = (moot.key(zed), Rank::MODERATOR, Permissions::MODERATOR);
    moot.order(OWNER, StaffCommand::Grant { to, rank, permissions, role: None });
    moot.wait(1);

    let view = moot.members[zed].client.view();
    let mut header = SignedHeader::of(view.authority().event(old).unwrap()).unwrap().header;
    header.commitment = view.keyring().text_key(old).unwrap().commitment(&to, Scope::Community);
    let action = Action::Rotate { scope: Scope::Community, keys: header.to_bytes().into() };
    let copy = moot.forge(zed, moot.draft(zed, action));
    moot.wait(1);
    assert!(moot.fold(OWNER).verdict(copy).unwrap().counts());
    moot.ask(zed, Ask::Keys { epochs: vec![copy], rubbish: false });
    moot.wait(10);
    let stolen = moot.members[zed].client.view().keyring().chat_key(copy, None);
    assert_eq!(stolen.map_or(vec![], |key| readable_with(&moot, &key)), Vec::<String>::new());
}
