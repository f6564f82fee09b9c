//! Passphrases and keys, as editors and shells really save them.

use std::time::Duration;

use crate::harness::{Kind, Member, World, until};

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

fn is_on_the_disk(member: &Member, text: &str) -> bool {
    std::process::Command::new("grep")
        .args(["-rqaF", text])
        .arg(&member.home)
        .status()
        .unwrap()
        .success()
}

fn with_passphrase(member: &Member) -> Member {
    let mut member = member.clone();
    member.environment.push(("MOOT_PASSPHRASE", "tide".into()));
    member
}

#[test]
fn deleted_words_leave_a_running_follower_and_a_passphrase_hides_the_rest() {
    let world = World::on(Kind::Ours, 1);
    let (olive, [ana]) = (&world.owner, world.admit(["ana"]));
    let follower = ana.follow();
    let [doomed, _] = ["quokka7731", "wombat5512"].map(|text| olive.say(text));
    follower.prints("wombat5512");
    assert!(is_on_the_disk(&ana, "quokka7731"));
    olive.ok(["delete", &doomed]);
    until("the deleted words have gone", || !is_on_the_disk(&ana, "quokka7731"));

    let ana = with_passphrase(&ana);
    ana.start(["passphrase"]).input("tide\n").exits(0);
    olive.say("numbat9034");
    follower.prints("numbat9034");
    assert!(!is_on_the_disk(&ana, "wombat5512") && !is_on_the_disk(&ana, "numbat9034"));
    drop(follower);
    assert_eq!(ana.read(), ["wombat5512", "numbat9034"]);
}

#[test]
fn a_kill_while_a_passphrase_is_set_loses_nothing_and_leaves_nothing_plain_under_it() {
    const POSTS: usize = 2_000;
    let mut world = World::on(Kind::Ours, 1);
    let olive = world.owner.clone();
    let lines =
        String::from_iter((0..POSTS).map(|line| format!("quokka{line} {}\n", "ebb ".repeat(50))));
    olive.start(["send", "general", "-", "--lines"]).input(&lines).exits(0);
    world.only([]);
    let marks = ["encrypt-databases", "state.db-draft", "messages.db-draft"];
    for (number, (mark, wait_ms)) in
        marks.into_iter().flat_map(|mark| [(mark, 0), (mark, 5), (mark, 40)]).enumerate()
    {
        let copy = with_passphrase(&world.home(&format!("copy{number}")));
        assert!(
            std::process::Command::new("cp")
                .arg("-aT")
                .args([&olive.home, &copy.home])
                .status()
                .unwrap()
                .success()
        );
        let community =
            copy.home.join("communities").read_dir().unwrap().next().unwrap().unwrap().path();
        let is_protected = || {
            std::fs::read_to_string(copy.home.join("profile.json")).unwrap().contains("ncryptsec")
        };
        let setting = copy.start(["passphrase"]).input("tide\n");
        while !copy.home.join(mark).exists() && !community.join(mark).exists() && !is_protected() {
            std::thread::yield_now();
        }
        std::thread::sleep(Duration::from_millis(wait_ms));
        drop(setting);
        assert!(!is_protected() || !is_on_the_disk(&copy, "quokka"), "{mark}");
        copy.start(["passphrase"]).input("tide\n").exits(0);
        assert!(!is_on_the_disk(&copy, "quokka"), "{mark}");
        assert_eq!(
            copy.list_partly(["read", "general", "--limit", "9999"], "id").len(),
            POSTS,
            "{mark}"
        );
    }
}
