//! The fold against histories whose outcomes an independent model worked out.

use moot_lab::replay::{History, replay, run};
use rand::seq::{IndexedRandom, SliceRandom};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use serde_json::{Value, json};

const HISTORIES: &str = include_str!("../../protocol/tests/data/authority-histories.jsonl");
const SUCCESSIONS: &str = include_str!("../../protocol/tests/data/succession-histories.jsonl");

fn outcome(history: Value) -> Value {
    json!(replay(&serde_json::from_value(history).unwrap()).unwrap())
}

#[test]
fn every_history_has_its_expected_outcome_in_any_order() {
    assert_eq!(HISTORIES.lines().count(), 228);
    assert_eq!(SUCCESSIONS.lines().count(), 162);
    let mut rng = ChaCha8Rng::seed_from_u64(1);
    for line in HISTORIES.lines().chain(SUCCESSIONS.lines()) {
        let case: Value = serde_json::from_str(line).unwrap();
        let (name, expected) = (&case["name"], &case["expect"]);
        let mut history: History = serde_json::from_str(line).unwrap();
        let in_order = replay(&history).unwrap();
        for part in ["counts", "members", "ranks", "banned"] {
            assert_eq!(json!(in_order)[part], expected[part], "{name}: {part}");
        }
        assert_eq!(expected["owner"].as_str().unwrap_or("owner"), in_order.owner, "{name}");
        assert_eq!(expected["epochs"][&in_order.epoch], in_order.sendable, "{name}: {in_order:?}");

        let ids: Vec<_> = history.steps.iter().map(|step| step.id.clone()).collect();
        for _ in 0..12 {
            let mut order = ids.clone();
            order.extend((0..rng.random_range(0..4)).filter_map(|_| ids.choose(&mut rng).cloned()));
            order.shuffle(&mut rng);
            history.deliver = Some(order);
            assert_eq!(replay(&history).unwrap(), in_order, "{name}: {:?}", history.deliver);
        }
    }
}

#[test]
fn a_step_waits_for_one_that_never_arrives() {
    let steps = json!([
        {"id": "a", "by": "owner", "do": "admit", "target": "xan", "saw": []},
        {"id": "b", "by": "owner", "do": "admit", "target": "yul", "saw": ["a"]},
        {"id": "c", "by": "owner", "do": "ban", "target": "xan", "saw": ["b"]},
    ]);
    assert_eq!(
        outcome(json!({"steps": steps, "deliver": ["c", "a"]})),
        json!({"owner": "owner", "counts": ["a"], "members": ["owner", "xan"], "banned": [], "ranks": {},
               "epoch": "genesis", "sendable": true}),
    );
}

#[test]
fn a_step_may_have_seen_more_than_an_event_can_cite() {
    let names: Vec<_> = (0..100).map(|n| format!("m{n}")).collect();
    let kick = |name| json!({"id": name, "by": "owner", "do": "kick", "target": "xan"});
    let mut steps: Vec<_> = names.iter().map(kick).collect();
    steps.push(json!({"id": "in", "by": "owner", "do": "admit", "target": "xan", "saw": names}));
    assert_eq!(outcome(json!({"steps": steps}))["members"], json!(["owner", "xan"]));
}

#[test]
fn a_bad_line_is_reported_in_its_place() {
    let input =
        "{\"steps\": [{\"id\": \"a\", \"by\": \"owner\", \"do\": \"ban\"}]}\n\n{\"steps\": []}\n";
    let mut output = Vec::new();
    assert!(run(input.as_bytes(), &mut output).is_err());
    let lines = serde_json::Deserializer::from_slice(&output).into_iter::<Value>();
    let lines: Vec<_> = lines.map(Result::unwrap).collect();
    assert_eq!(lines[0], json!({"error": "step \"a\": it has no target"}));
    assert_eq!((lines.len(), &lines[1]["members"]), (2, &json!(["owner"])));
}
