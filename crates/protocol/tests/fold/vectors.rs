//! The control-event vectors in `docs/reference/protocol.md`, which a second implementation can check itself against.

use std::fmt::Write;
use std::sync::Arc;

use folkmoot_protocol::codec::Codec;
use folkmoot_protocol::control::{Action, Admission, Draft, Field, Permissions, Rank, Unverified};
use folkmoot_protocol::crypto::{Secret, SecretKey};
use folkmoot_protocol::ids::{IdentityTag, InviteId};
use folkmoot_protocol::pack::pack;

use crate::cast::*;

const SPECIFICATION: &str = include_str!("../../../../docs/reference/protocol.md");

/// One vector: a name, and a value that runs on over indented lines.
fn line(text: &mut String, name: &str, value: &str) {
    for (n, part) in value.as_bytes().chunks(96).enumerate() {
        writeln!(text, "    {:<14}{}", if n == 0 { name } else { "" }, part.escape_ascii())
            .unwrap();
    }
}

fn signed_history() -> Log {
    let [owner, meg] = [1, 2].map(|byte| SecretKey::from_secret(&Secret([byte; 32])).unwrap());
    let mut log = Log { events: Vec::new() };
    let mut sign = |key: &SecretKey, parents: &[usize], action| {
        let id = |&n: &usize| log.events[n].id();
        let draft = Draft {
            community: log.events.first().map(|genesis| genesis.community()),
            under: (*key == meg).then(|| id(&1)),
            parents: sorted(&parents.iter().map(id).collect::<Vec<_>>()),
            at: 1_800_000_000 + log.events.len() as u64 % 4,
            action,
        };
        log.events.push(Arc::new(draft.sign(key).unwrap()));
    };
    let members = vec![Admission::new(XAN, Some(IdentityTag([7; 16])))];
    sign(&owner, &[], Action::Genesis { salt: [3; 16], request_key: MEG, keys: Box::default() });
    sign(&owner, &[0], grant(meg.public(), Rank::MODERATOR, Permissions::MODERATOR));
    sign(
        &meg,
        &[1],
        Action::Admit { scope: ALL, invite: Some(InviteId([8; 16])), members, names: None },
    );
    sign(&meg, &[2], ban(&[YUL]));
    sign(&owner, &[2], edit(Field::SendQuorum, 3));
    sign(&meg, &[3, 4], rotate(ALL));
    log
}

#[cfg_attr(target_family = "wasm", wasm_bindgen_test::wasm_bindgen_test)]
#[test]
fn the_specification_holds_what_the_code_makes() {
    let (log, mut text) = (signed_history(), String::new());
    for (name, event) in
        ["genesis", "grant", "admit", "ban", "edit", "rotate"].iter().zip(&log.events)
    {
        line(&mut text, name, &hex::encode(event.to_bytes()));
        line(&mut text, "  id", &event.id().to_string());
    }
    line(&mut text, "frontier", &log.fold().frontier().to_string());
    line(&mut text, "fingerprint", &hex::encode(log.fold().fingerprint()));
    line(&mut text, "pack", &hex::encode(&pack(&log.events[2..])[0].bytes));
    assert!(SPECIFICATION.contains(&text), "docs/reference/protocol.md should hold:\n{text}");
}

#[cfg_attr(target_family = "wasm", wasm_bindgen_test::wasm_bindgen_test)]
#[test]
fn the_specification_names_the_failure_of_each_bad_event() {
    let log = signed_history();
    let mut text = String::new();
    let changes = [
        (0, 1, "02"),
        (33, 1, "02"),
        (34, 1, "00"),
        (132, 5, "8000"),
        (137, 1, "0b"),
        (138, 33, "00"),
        (139, 1, "00"),
        (236, 1, ""),
        (237, 0, "00"),
    ];
    for (at, length, with) in changes {
        let mut bytes = log.events[3].to_bytes();
        bytes.splice(at..at + length, hex::decode(with).unwrap());
        let community = log.community();
        let error = Unverified::from_bytes(&bytes)
            .map_err(Into::into)
            .and_then(|event| event.verify(community));
        writeln!(text, "| {at} | {length} | {with} | {} |", error.unwrap_err()).unwrap();
    }
    assert!(SPECIFICATION.contains(&text), "docs/reference/protocol.md should hold:\n{text}");
}
