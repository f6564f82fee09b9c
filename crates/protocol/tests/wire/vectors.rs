//! The wire vectors in `docs/reference/protocol.md`.

use folkmoot_protocol::message::envelope_tweak;
use folkmoot_protocol::wire::Place;

use crate::*;

#[cfg_attr(target_family = "wasm", wasm_bindgen_test::wasm_bindgen_test)]
#[test]
fn the_specification_holds_what_the_code_makes() {
    let sent = sealing(Body::text("hello"));
    let tweak = envelope_tweak(&chat_key(), key(1).public());
    let vectors = [
        ("salt", hex::encode(control().salt())),
        ("control", control().address(Place::Control).to_string()),
        ("packs 2", control().address(Place::Packs(2)).to_string()),
        ("member key", key(1).member_key(COMMUNITY).public().to_string()),
        ("envelope key", key(1).public().tweaked(&tweak).unwrap().to_string()),
        ("write key", TextKey(Secret([12; 32])).write_key().public().to_string()),
        ("message id", sent.content.id().to_string()),
        ("envelope", envelope(&sent).json().to_owned()),
        ("invite", invite().to_string()),
    ];
    let mut text = String::new();
    for (name, value) in &vectors {
        for (n, part) in value.as_bytes().chunks(96).enumerate() {
            text += &format!(
                "    {:<14}{}\n",
                if n == 0 { name } else { "" },
                String::from_utf8_lossy(part)
            );
        }
    }
    assert!(
        include_str!("../../../../docs/reference/protocol.md").contains(&text),
        "docs/reference/protocol.md should hold:\n{text}"
    );
}
