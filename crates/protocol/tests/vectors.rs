//! Computes each group of `data/vectors.json` from its inputs, as a second implementation would.

use std::sync::Arc;

use folkmoot_protocol::authority::Authority;
use folkmoot_protocol::codec::Codec;
use folkmoot_protocol::control::{
    self, Action, Admission, ControlEvent, Draft, Edit, Field, Unverified,
};
use folkmoot_protocol::crypto::{Secret, SecretKey};
use folkmoot_protocol::file::Sealer;
use folkmoot_protocol::ids::{MemberKey, Scope};
use folkmoot_protocol::invite::{Address, Invite};
use folkmoot_protocol::keys::{
    self, Dealer, EpochSecret, Forest, Inheritance, Prefix, Repairs, Roster, Standing, TextKey,
    TreePosition, WrapKey,
};
use folkmoot_protocol::message::{Body, Content, KeyRef, Sealing, envelope_tweak};
use folkmoot_protocol::pack::pack;
use folkmoot_protocol::publish::{Destination, Publisher};
use folkmoot_protocol::tally::{Read, Source, Tally, TallyKey};
use folkmoot_protocol::wire::{ControlKey, Place, Received, ShortId};
use rand::{CryptoRng, RngCore};
use serde_json::{Value, json};

/// Requires that `compute` turns the group's `given` into its `expect`.
fn check(group: &str, compute: impl FnOnce(&Value) -> Value) {
    let vectors: Value = serde_json::from_str(include_str!("data/vectors.json")).unwrap();
    let computed = compute(&vectors[group]["given"]);
    assert!(computed == vectors[group]["expect"], "`{group}` comes to {computed:#}");
}

fn text(value: &Value) -> &str {
    value.as_str().unwrap()
}

fn number(value: &Value) -> u64 {
    value.as_u64().unwrap()
}

fn list(value: &Value) -> impl Iterator<Item = &Value> {
    value.as_array().unwrap().iter()
}

fn bytes(value: &Value) -> Vec<u8> {
    hex::decode(text(value)).unwrap()
}

fn decoded<T: Codec>(value: &Value) -> T {
    T::from_bytes(&bytes(value)).unwrap()
}

fn encoded(value: &impl Codec) -> String {
    hex::encode(value.to_bytes())
}

/// Gives its first bytes for every random value.
struct Fixed(Vec<u8>);

impl RngCore for Fixed {
    fn next_u32(&mut self) -> u32 {
        self.next_u64() as u32
    }

    fn next_u64(&mut self) -> u64 {
        u64::from_le_bytes(*self.0.first_chunk().unwrap())
    }

    fn fill_bytes(&mut self, bytes: &mut [u8]) {
        bytes.copy_from_slice(&self.0[..bytes.len()]);
    }
}

impl CryptoRng for Fixed {}

fn action(event: &Value, secret_keys: &Value) -> Action {
    let scope = Scope::Community;
    match text(&event["action"]) {
        "genesis" => Action::Genesis {
            salt: decoded(&event["salt"]),
            request_key: decoded(&event["request_key"]),
            keys: Box::default(),
        },
        "grant" => Action::Grant {
            to: decoded::<SecretKey>(&secret_keys[text(&event["to"])]).public(),
            rank: Codec::from_bytes(&[number(&event["rank"]) as u8]).unwrap(),
            permissions: Codec::from_bytes(&number(&event["permissions"]).to_bytes()).unwrap(),
            role: None,
            request_key: Box::default(),
        },
        "admit" => Action::Admit {
            scope,
            invite: Some(decoded(&event["invite"])),
            members: vec![Admission::new(
                decoded(&event["member"]),
                Some(decoded(&event["identity"])),
            )],
            names: None,
        },
        "ban" => {
            Action::Ban { targets: vec![decoded(&event["target"])], purge: false, reason: None }
        }
        "edit" => {
            let value = control::Value::Number(number(&event["send_quorum"]));
            Action::Edit { edits: vec![Edit { field: Field::SendQuorum, value }] }
        }
        "rotate" => Action::Rotate { scope, keys: Box::default() },
        other => panic!("no vector has the action {other}"),
    }
}

#[cfg_attr(target_family = "wasm", wasm_bindgen_test::wasm_bindgen_test)]
#[test]
fn control_events() {
    check("control", |given| {
        let mut log: Vec<Arc<ControlEvent>> = Vec::new();
        for event in list(&given["events"]) {
            let id = |place: &Value| log[number(place) as usize].id();
            let mut parents = Vec::from_iter(list(&event["parents"]).map(id));
            parents.sort();
            let draft = Draft {
                community: log.first().map(|genesis| genesis.community()),
                under: event.get("under").map(id),
                parents,
                at: number(&event["at"]),
                action: action(event, &given["secret_keys"]),
            };
            let signer = decoded(&given["secret_keys"][text(&event["signer"])]);
            log.push(Arc::new(draft.sign(&signer).unwrap()));
        }
        let mut fold = Authority::new(log[0].community());
        for event in &log {
            fold.insert(event.clone()).unwrap();
        }
        let events = log.iter().map(
            |event| json!({ "id": event.id().to_string(), "bytes": hex::encode(event.to_bytes()) }),
        );
        json!({
            "events": Vec::from_iter(events),
            "frontier": fold.frontier(),
            "fingerprint": hex::encode(fold.fingerprint()),
            "pack": hex::encode(&pack(&log[2..])[0].bytes),
        })
    });
}

#[cfg_attr(target_family = "wasm", wasm_bindgen_test::wasm_bindgen_test)]
#[test]
fn refused_events() {
    check("refused", |given| {
        let reasons = list(&given["events"]).map(|event| {
            Unverified::from_bytes(&bytes(event))
                .map_err(Into::into)
                .and_then(|event| event.verify(decoded(&given["community"])))
                .unwrap_err()
                .to_string()
        });
        json!({ "reasons": Vec::from_iter(reasons) })
    });
}

struct Pair([MemberKey; 2]);

impl Roster for Pair {
    fn scope(&self) -> Scope {
        Scope::Community
    }

    fn contains(&self, account: &MemberKey) -> bool {
        self.0.contains(account)
    }

    fn count(&self) -> usize {
        self.0.len()
    }

    fn members(&self) -> impl Iterator<Item = MemberKey> {
        self.0.into_iter()
    }

    fn standing(&self, _: &MemberKey) -> Standing {
        Standing::Staff
    }
}

#[cfg_attr(target_family = "wasm", wasm_bindgen_test::wasm_bindgen_test)]
#[test]
fn a_rotation_and_a_delivery() {
    check("keys", |given| {
        let rng = &mut Fixed(bytes(&given["random"]));
        let maker: SecretKey = decoded(&given["rotator_secret_key"]);
        let member = decoded::<SecretKey>(&given["member_secret_key"]).public();
        let earlier_id = decoded(&given["earlier_epoch"]);
        let earlier = EpochSecret(decoded(&given["earlier_secret"]));
        let inheritance = Inheritance {
            address: Some(decoded(&given["address_secret"])),
            text_keys: vec![(earlier_id, earlier.text_key())],
        };
        let roster = Pair([maker.public(), member]);
        let epoch = Forest::default()
            .rotate(&roster, &maker, &Repairs::default(), &inheritance, rng)
            .unwrap();
        let dealer = Dealer::new(&maker, rng.0.first_chunk().unwrap());
        let (secret, piece) = (&epoch.secret, &epoch.pieces[0].1);
        let below = dealer.cohort(TreePosition::of(&member).prefix(3));
        let fresh = WrapKey::fresh(&below, &dealer.ephemeral().public());
        let delivered = [(earlier_id, earlier.clone())];
        let delivery = keys::deliver(decoded(&given["community"]), &member, &delivered, rng);
        json!({
            "member": encoded(&member),
            "routes": encoded(&keys::routes(&member).to_vec()),
            "ephemeral": encoded(&dealer.ephemeral().public()),
            "epoch_secret": encoded(secret),
            "chat_key": encoded(&secret.chat_key()),
            "private_chat": encoded(&earlier.private_chat_key(secret)),
            "text_key": encoded(&secret.text_key().0),
            "sealing_key": encoded(&secret.text_key().sealing_key()),
            "piece": hex::encode(piece.bytes()),
            "piece_name": encoded(&piece.name()),
            "header": encoded(&epoch.header),
            "child_secret": encoded(&below),
            "fresh_wrap": hex::encode(fresh.wrap(Prefix::TOP, &secret.0)),
            "delivery": hex::encode(delivery.unwrap().concat()),
        })
    });
}

#[cfg_attr(target_family = "wasm", wasm_bindgen_test::wasm_bindgen_test)]
#[test]
fn a_post_and_an_invite() {
    check("wire", |given| {
        let author: SecretKey = decoded(&given["author_secret_key"]);
        let signer: SecretKey = decoded(&given["envelope_secret_key"]);
        let control = ControlKey(decoded(&given["control_key"]));
        let chat_key: Secret = decoded(&given["chat_key"]);
        let community = decoded(&given["community"]);
        let content = Content {
            author: author.public(),
            name: text(&given["name"]).into(),
            channel: decoded(&given["channel"]),
            written_ms: number(&given["written_ms"]),
            nonce: decoded(&given["nonce"]),
            body: Body::text(text(&given["text"])),
            extras: <_>::default(),
        };
        let sealing =
            Sealing { content, sent_ms: number(&given["sent_ms"]), head: decoded(&given["head"]) };
        let key = (KeyRef { community: decoded(&given["epoch"]), channel: None }, &chat_key);
        let rng = &mut Fixed(bytes(&given["random"]));
        let sealed = sealing.seal(&author, signer.public(), community, &control, key, rng);
        let to = Destination {
            address_secret: decoded(&given["address_secret"]),
            write_key: TextKey(decoded(&given["text_key"])).write_key(),
        };
        let publisher =
            Publisher { control: &control, key: &signer, date: number(&given["created_at"]) };
        let envelope = publisher.message(&sealing.content, &sealed, &to);
        let invite = Invite {
            address: Address {
                community,
                control: control.clone(),
                owner: author.public(),
                staff: vec![],
                relays: list(&given["invite"]["relays"]).map(|url| text(url).into()).collect(),
                epoch: None,
            },
            secret: decoded(&given["invite"]["secret"]),
            name: text(&given["invite"]["name"]).into(),
        };
        let tweak = envelope_tweak(&chat_key, author.public());
        json!({
            "salt": hex::encode(control.salt()),
            "control_address": control.address(Place::Control).to_string(),
            "packs_address": control.address(Place::Packs(2)).to_string(),
            "member_key": encoded(&author.member_key(community).public()),
            "envelope_key": encoded(&author.public().tweaked(&tweak).unwrap()),
            "write_key": encoded(&to.write_key.public()),
            "message_id": sealing.content.id().to_string(),
            "envelope": serde_json::from_str::<Value>(envelope.json()).unwrap(),
            "invite": invite.to_string(),
        })
    });
}

#[cfg_attr(target_family = "wasm", wasm_bindgen_test::wasm_bindgen_test)]
#[test]
fn a_tally() {
    check("tally", |given| {
        let (from, until) = (number(&given["from"]), number(&given["until"]));
        let read = vec![Read { source: Source::of(text(&given["relay"])), from, until }];
        let found = list(&given["found"])
            .map(|found| (number(&found["date"]), ShortId(decoded(&found["id"]))));
        let tally =
            Tally::new(decoded(&given["channel"]), from..=until, read, Vec::from_iter(found));
        let write_key = TextKey(decoded(&given["text_key"])).write_key();
        let tallier = TallyKey(decoded(&given["address_secret"]))
            .tallier(&decoded(&given["member_secret_key"]), &write_key)
            .unwrap();
        let envelope = tallier.seal(tally.clone(), &mut Fixed(bytes(&given["random"])));
        let envelope = Received::parse(envelope.json()).unwrap();
        json!({
            "tally": encoded(&tally),
            "signer": envelope.pubkey.to_string(),
            "addresses": Vec::from_iter(envelope.addresses.iter().map(ToString::to_string)),
            "envelope_id": envelope.id.to_string(),
        })
    });
}

#[cfg_attr(target_family = "wasm", wasm_bindgen_test::wasm_bindgen_test)]
#[test]
fn files() {
    check("files", |given| {
        let blobs = Vec::from_iter(list(&given["plaintexts"]).map(|file| {
            let pattern = bytes(&file["pattern"]).into_iter().cycle();
            let plaintext = Vec::from_iter(pattern.take(number(&file["size"]) as usize));
            let (mut sealer, mut sealed) = (Sealer::new(&mut Fixed(bytes(&given["key"]))), vec![]);
            sealer.push(&plaintext, &mut sealed);
            sealer.finish(&mut sealed)
        }));
        json!({
            "hashes": Vec::from_iter(blobs.iter().map(|blob| blob.hash.to_string())),
            "uploader": encoded(&blobs[0].uploader(&decoded(&given["member_secret_key"])).public()),
        })
    });
}
