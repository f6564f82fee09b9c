//! No module of the client imports one above it, or changes what another has lent it.

use std::collections::BTreeMap;
use std::fs;
use std::path::{Path, PathBuf};

/// From the bottom up. Those on one line may use each other.
const LAYERS: &[&[&str]] = &[
    &["api", "record", "limits", "lent"],
    &["wake", "wording"],
    &["io", "verdict"],
    &["net"],
    // `log` and `keys` work through `Core`, some of whose methods take their state.
    &["core", "log", "keys"],
    &["sync"],
    &["passes"],
    &["bells"],
    &["withdrawals"],
    &["replication"],
    &["chat"],
    &["history"],
    &["direct"],
    &["outbox"],
    &["membership"],
    &["signing"],
    &["steward"],
    &["queue"],
    &["reports"],
    &["staff"],
    &["moving"],
    &[
        "client",
        "drive",
        "start",
        "fresh_reading",
        "locking_out",
        "relocation",
        "ownership",
        "review",
        "reporting",
        "queued_records",
        "uploading",
        "verifying",
        "working",
        "lab",
        "testing",
        "lib",
    ],
];

fn layer(module: &str) -> Option<usize> {
    LAYERS.iter().position(|layer| layer.contains(&module))
}

fn root() -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join("src")
}

/// Each file's name, and its text without its tests.
fn sources(path: &Path) -> Vec<(String, String)> {
    match fs::read_dir(path) {
        Ok(entries) => entries.flat_map(|entry| sources(&entry.unwrap().path())).collect(),
        Err(_) => {
            let name = path.strip_prefix(root()).unwrap().display().to_string();
            let text = fs::read_to_string(path).unwrap();
            vec![(name, text.split("#[cfg(test)]\nmod tests").next().unwrap().to_owned())]
        }
    }
}

fn words(text: &str) -> impl Iterator<Item = &str> {
    text.split(|c: char| !c.is_alphanumeric() && c != '_').filter(|word| !word.is_empty())
}

/// What follows each `crate::` outside comments: a module, or items that `lib.rs` exports.
fn names_in(source: &str) -> Vec<String> {
    let code = String::from_iter(source.lines().filter(|line| !line.trim().starts_with("//")));
    let names = code.split("crate::").skip(1).flat_map(|rest| match rest.strip_prefix('{') {
        Some(group) => Vec::from_iter(words(group.split('}').next().unwrap())),
        None => Vec::from_iter(words(rest).take(1)),
    });
    names.map(str::to_owned).collect()
}

#[test]
fn no_module_imports_one_above_it() {
    let lib = fs::read_to_string(root().join("lib.rs")).unwrap();
    let mut exported = BTreeMap::new();
    for export in lib.split("pub use ").skip(1).map(|rest| rest.split(';').next().unwrap()) {
        let module = words(export).next().unwrap();
        exported.extend(words(export.rsplit("::").next().unwrap()).map(|item| (item, module)));
    }
    let mut faults = Vec::new();
    for (file, source) in sources(&root()) {
        let module = words(&file).next().unwrap();
        let own = layer(module).unwrap_or_else(|| panic!("give {module} a place in LAYERS"));
        for name in names_in(&source) {
            let used = exported.get(&*name).copied().unwrap_or(&name);
            if layer(used) > Some(own) || (module, used) == ("log", "keys") {
                faults.push(format!("{file} uses {used}"));
            }
        }
    }
    assert!(faults.is_empty(), "{faults:#?}");
}

/// `Lent` has the compiler check the rest. It cannot stop a part from putting a default in a field's place.
#[test]
fn only_its_owner_changes_what_is_lent() {
    let mut fields = Vec::new();
    for (holder, file) in [("fold", "log/fold.rs"), ("keys", "keys/mod.rs")] {
        let source = fs::read_to_string(root().join(file)).unwrap();
        let lent = source.lines().filter(|line| line.contains(": Lent<"));
        let names = lent.filter_map(|line| words(line).find(|&word| word != "pub"));
        fields.extend(names.map(|name| format!("{holder}.{name}")));
    }
    assert!(
        fields.contains(&"fold.authority".into()) && fields.contains(&"keys.keyring".into()),
        "{fields:?}"
    );
    let mut faults = Vec::new();
    for (file, source) in sources(&root()) {
        let source = source.replace("mut self.", "mut ");
        for field in &fields {
            let changes = [format!("&mut {field}"), format!("{field} = ")];
            let source = source.replace(&format!("{field}.edit("), "");
            if changes.iter().any(|change| source.contains(change)) {
                faults.push(format!("{file} replaces {field}"));
            }
        }
        if source.contains("LogState") && source.contains(".enter(") && !file.starts_with("sync") {
            faults.push(format!("{file} changes log_state"));
        }
    }
    assert!(faults.is_empty(), "{faults:#?}");
}

/// An envelope that a part made for itself could hold an event that is withheld, delayed or overtaken.
#[test]
fn control_events_leave_only_by_the_gate() {
    let ways =
        ["Payload::Control(Box", "Payload::Pack(pack", ".control(", ".control_quietly(", ".packs("];
    let makers =
        sources(&root()).into_iter().filter(|(_, it)| ways.iter().any(|way| it.contains(way)));
    let mut makers = Vec::from_iter(makers.map(|(file, _)| file));
    makers.sort();
    assert_eq!(makers, ["log/gate.rs", "signing/mod.rs"]);
}
