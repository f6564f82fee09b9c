//! `moot send --file`, `moot download` and `moot servers`.

use std::fs;

use serde_json::json;

use crate::harness::{Kind, Member, World};

/// Writes a file beside the member's home, and gives its path.
pub fn write(member: &Member, name: &str, contents: &[u8]) -> String {
    let path = member.home.with_file_name(name);
    fs::write(&path, contents).unwrap();
    path.to_str().unwrap().into()
}

fn download(member: &Member, message: &str) -> String {
    member.read();
    member.ok(["download", message, "--to", "-"])
}

#[test]
fn a_new_community_shares_files_with_no_set_up_and_outlasts_two_of_their_three_servers() {
    let mut world = World::on(Kind::Ours, 5);
    let [ann] = world.admit(["ann"]);
    let (notes, empty) =
        (write(&ann, "my notes.txt", b"low water at six"), write(&ann, ".empty", b""));
    let both = ann.field(["send", "general", "--file", &notes, "--file", &empty], "id");
    let one = ann.field(["send", "general", "for @olive", "--file", &notes], "id");

    let olive = world.owner.clone();
    let posts = olive.json(["read", "general"]);
    let listed =
        json!([{ "name": "my notes.txt", "type": "text/plain", "size": 16, "picture": null }]);
    assert_eq!((&posts[0]["text"], &posts[1]["files"]), (&json!(""), &listed));
    assert!(
        olive.ok(["read", "general"]).contains(r#"(file "my notes.txt" of 16 bytes): for @olive"#)
    );
    let folder = olive.home.with_file_name("saved");
    for _ in 0..2 {
        olive.ok(["download", &both[..8], "--to", &format!("{}/", folder.display())]);
    }
    assert_eq!(fs::read(folder.join("my notes (2).txt")).unwrap(), b"low water at six");
    assert_eq!(fs::read(folder.join("_.empty")).unwrap(), b"");
    assert_eq!(fs::read_dir(&folder).unwrap().count(), 4);
    olive.fails(["download", &both, "--to", &notes], "choose one with --number");
    olive.fails(["download", &both, "--number", "0"], "that message has 2 files");

    for up in [[0, 1, 2], [2, 3, 4], [0, 1, 4]] {
        world.only(up);
        assert_eq!(olive.ok(["download", &one, "--to", "-"]), "low water at six");
    }
    let stored = |world: &World| world.relays.iter().map(|relay| relay.files()).sum::<usize>();
    let before = stored(&world);
    world.only([0, 1]);
    ann.fails(["send", "general", "--file", &notes], "needs 3 of the servers, and 2 took it");
    assert_eq!(stored(&world), before);
    world.only(0..5);
    ann.ok(["delete", &one]);
    assert!(stored(&world) <= before - 3);
    olive.read();
    olive.fails(["download", &one], "deleted");
}

#[test]
fn what_cannot_be_sent_is_refused_with_its_cause_and_leaves_nothing() {
    let mut world = World::on(Kind::Ours, 1);
    let [xan] = world.admit(["xan"]);
    let (olive, small) = (world.owner.clone(), write(&xan, "small", b"hello"));
    let huge = write(&xan, "huge", b"");
    fs::File::options().write(true).open(&huge).unwrap().set_len((100 << 20) + 1).unwrap();
    let send =
        |file, reason| olive.fails(["send", "general", "--file", &small, "--file", file], reason);
    send(&huge, "huge: a file may have at most 100 MB");
    send("no such thing", "cannot send no such thing: No such file");
    send(olive.home.to_str().unwrap(), "Is a directory");
    olive.fails(
        ["send", "general"].into_iter().chain(["--file", &small].repeat(11)),
        "at most 10 files",
    );
    olive.fails(["send", "general", &"x".repeat(40_000), "--file", &small], "over its limit");
    olive.ok(["ban", "xan"]);
    xan.fails(["send", "general", "--file", &small], "only members");
    assert_eq!((world.relays[0].files(), olive.read().len()), (0, 0));

    world.relays[0].restart_with(&["--file-storage-bytes", "1"]);
    send(&small, "the relay has no room for this file");
    world.relays[0].restart_with(&["--file-storage-bytes", "0"]);
    send(&small, "none of the community's relays takes files");
}

#[test]
fn files_follow_a_change_of_relays_or_of_servers_and_those_of_a_private_channel_follow_its_members()
{
    let mut world = World::on(Kind::Ours, 1);
    let [ann] = world.admit(["ann"]);
    let (olive, file) = (world.owner.clone(), write(&ann, "file", b"hello"));
    let public = ann.field(["send", "general", "--file", &file], "id");
    let (mut second, server) = (world.spare_relay("second"), world.spare_relay("server"));
    olive.ok(["relays", "set", second.url()]);
    ann.read();
    world.only([]);
    assert_eq!(download(&ann, &public), "hello");

    olive.ok(["grant", "ann", "admin"]);
    ann.ok(["channel", "create", "den", "--private"]);
    let private = ann.field(["send", "den", "--file", &file], "id");
    let url = format!("http://{}", server.address());
    ann.fails(["servers", "set", &url], "your role does not allow this");
    olive.fails(["servers", "set", server.url()], "does not start with https:// or http://");
    olive.fails(["servers", "set", &url], "`moot servers copy`");
    assert_eq!((olive.json(["servers"]), server.files()), (json!([url]), 1));
    assert_eq!(ann.ok(["download", &private, "--to", "-"]), "hello");
    ann.ok(["servers", "copy"]);
    olive.ok(["servers", "set", &url]);
    second.lose_files();
    assert_eq!([download(&ann, &private), download(&olive, &public)], ["hello"; 2]);
}

#[test]
fn a_relay_that_carries_one_community_takes_its_files_after_a_rotation_too() {
    let mut world = World::on(Kind::Ours, 1);
    let carry = format!("--carry={}=4MB", world.owner.ok(["relays", "key"]).trim());
    world.relays[0].restart_with(&[&carry]);
    let [ann] = world.admit(["ann"]);
    world.owner.ok(["rotate"]);
    let post = ann.field(["send", "general", "--file", &write(&ann, "file", b"hello")], "id");
    assert_eq!(download(&world.owner, &post), "hello");
}

#[test]
fn a_stock_relay_is_not_counted_among_the_servers() {
    let world = World::on(Kind::Ours, 1);
    let (olive, stock) = (&world.owner, world.spare_relay_of(Kind::Stock, "stock"));
    olive.ok(["relays", "add", stock.url()]);
    let post = olive.field(["send", "general", "--file", &write(olive, "file", b"hello")], "id");
    assert_eq!(download(olive, &post), "hello");
    olive.fails(["relays", "set", stock.url()], "none of the community's relays takes files");
    assert_eq!(download(olive, &post), "hello");
}

#[test]
fn a_download_does_not_replace_a_dangling_link() {
    let world = World::on(Kind::Ours, 1);
    let olive = &world.owner;
    let [file, link] = ["minutes", "link"].map(|name| olive.home.with_file_name(name));
    fs::write(&file, "minutes").unwrap();
    let id = olive.field(["send", "general", "--file", file.to_str().unwrap()], "id");
    std::os::unix::fs::symlink("unmounted/minutes", &link).unwrap();
    olive.fails(["download", &id, "--to", link.to_str().unwrap()], "leads nowhere");
    assert!(link.is_symlink());
}

#[test]
fn no_patience_is_no_sign_that_the_servers_have_changed() {
    let world = World::on(Kind::Ours, 1);
    let (olive, file) = (&world.owner, world.owner.home.with_file_name("minutes"));
    fs::write(&file, "minutes").unwrap();
    olive.ok(["send", "general", "--file", file.to_str().unwrap()]);
    let folder = fs::read_dir(olive.home.join("communities")).unwrap().next().unwrap().unwrap();
    for _ in 0..10 {
        // As in a home's first run, nothing says that the servers have been looked into.
        _ = fs::remove_file(folder.path().join("file-servers"));
        let mut send = olive.start(["send", "general", "hi", "--timeout", "0s"]);
        send.wait();
        assert!(!send.errors().contains("have changed"), "{}", send.errors());
    }
}

#[test]
fn the_author_of_a_removed_post_can_delete_its_files() {
    let world = World::on(Kind::Ours, 1);
    let ([ann], olive) = (world.admit(["ann"]), &world.owner);
    let file = ann.home.with_file_name("minutes");
    fs::write(&file, "minutes").unwrap();
    olive.ok(["channel", "create", "docs"]);
    olive.ok(["channel", "create", "den", "--private"]);
    olive.ok(["channel", "add", "den", "ann"]);
    for channel in ["general", "docs", "den"] {
        let id = ann.field(["send", channel, "--file", file.to_str().unwrap()], "id");
        olive.ok(["read", channel]);
        match channel {
            "general" => olive.ok(["remove", &id]),
            _ => olive.ok(["channel", "delete", channel]),
        };
        ann.read();
        assert_eq!(world.relays[0].files(), 1);
        ann.ok(["delete", &id]);
        assert_eq!(world.relays[0].files(), 0, "{channel}");
    }
}

#[test]
fn a_stored_post_that_was_deleted_is_not_downloaded_from_a_server_that_missed_that() {
    let mut world = World::on(Kind::Ours, 3);
    let ([ann], olive) = (world.admit(["ann"]), world.owner.clone());
    let file = ann.home.with_file_name("minutes");
    fs::write(&file, "minutes").unwrap();
    let id = ann.field(["send", "general", "--file", file.to_str().unwrap()], "id");
    olive.read();
    world.only([0, 1]);
    ann.ok(["delete", &id]);
    world.only([0, 1, 2]);
    olive.fails(["download", &id, "--to", file.to_str().unwrap()], "has been deleted");
}
