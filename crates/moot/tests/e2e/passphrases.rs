//! Passphrases and keys, as editors and shells really save them.

use crate::harness::Member;

fn file(folder: &tempfile::TempDir, text: &str) -> String {
    let path = folder.path().join("passphrase.txt");
    std::fs::write(&path, text).unwrap();
    path.display().to_string()
}

#[test]
fn empty_passphrase_file_protects() {
    let folder = tempfile::tempdir().unwrap();
    let (ana, new) = (Member::new(folder.path(), "ana").init(), Member::new(folder.path(), "new"));
    for empty in ["", "\n", " \r\n", "\u{feff}\r\n"] {
        let given = &file(&folder, empty);
        ana.fails(["--passphrase-file", given, "export", "--encrypt"], "is empty");
        new.fails(["--passphrase-file", given, "init", "--name", "new", "--protect"], "is empty");
    }
}

#[test]
fn passphrase_and_key_files_with_a_byte_order_mark() {
    let folder = tempfile::tempdir().unwrap();
    let (ana, mut new) =
        (Member::new(folder.path(), "ana").init(), Member::new(folder.path(), "new"));
    let given = &file(&folder, "\u{feff}high tide\r\n");
    let key = ana.field(["--passphrase-file", given, "export", "--encrypt"], "ncryptsec");
    new.environment.push(("MOOT_PASSPHRASE", "high tide".into()));
    new.start(["init", "--name", "ana", "--import"]).input(&format!("\u{feff}{key}\r\n")).exits(0);
    assert_eq!(new.field(["whoami"], "npub"), ana.field(["whoami"], "npub"));
}
