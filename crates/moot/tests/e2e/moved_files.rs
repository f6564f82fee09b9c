//! No file is left behind by a change of relays or of servers, and none outlasts its post.

use std::collections::BTreeSet;

use folkmoot_protocol::message::PostParts;
use folkmoot_protocol::wire::Received;
use folkmoot_runtime::files::NewFile;
use folkmoot_runtime::{Duty, Home};

use crate::files::write;
use crate::harness::{Kind, Member, Relay, World, until};

fn post<'a>(member: &Member, command: impl IntoIterator<Item = &'a str>) -> String {
    let file = write(member, "file", b"minutes");
    let mut command: Vec<&str> = command.into_iter().collect();
    command.extend(["--file", &file]);
    member.field(command, "id")
}

fn as_server(relay: &Relay) -> String {
    format!("http://{}", relay.address())
}

/// A community whose files go to a server of their own.
fn on_a_server() -> (World, Relay, Relay) {
    let world = World::on(Kind::Ours, 1);
    let (old, new) = (world.spare_relay("old"), world.spare_relay("new"));
    world.owner.ok(["servers", "set", &as_server(&old)]);
    (world, old, new)
}

#[test]
fn move_drops_a_deleted_channels_files_and_a_hidden_posts() {
    let mut world = World::on(Kind::Ours, 1);
    let ([ana, xan], olive) = (world.admit(["ana", "xan"]), world.owner.clone());
    olive.ok(["channel", "create", "docs"]);
    let posts = [(&ana, "docs"), (&ana, "general"), (&xan, "general")]
        .map(|(author, channel)| (channel, post(author, ["send", channel])));
    ana.ok(["delete", &post(&ana, ["send", "general"])]);
    // The device that moves has stored none of these posts.
    let phone = olive.second_device("phone");
    phone.ok(["recover", &olive.field(["address"], "address")]);
    phone.read();
    let entries = [vec!["channel", "delete", "docs"], vec!["remove", &posts[1].1]]
        .map(|hiding| phone.json(hiding)["events"][0].as_str().unwrap().to_owned());
    let key = xan.key();
    phone.ok(["ban", &key, "--purge"]);

    let new = world.spare_relay("new");
    olive.ok(["relays", "set", new.url()]);
    world.only([]);
    entries.iter().for_each(|entry| _ = olive.ok(["undo", "--entry", entry]));
    olive.ok(["unban", &key, "--restore-posts"]);
    for (channel, id) in posts {
        olive.ok(["read", channel]);
        assert_eq!(olive.ok(["download", &id, "--to", "-"]), "minutes");
    }
    assert_eq!(new.files(), 3);
}

#[test]
fn move_drops_private_files() {
    let world = World::on(Kind::Ours, 1);
    let ([ada, ana], olive) = (world.admit(["ada", "ana"]), &world.owner);
    olive.ok(["grant", "ada", "admin"]);
    ada.ok(["channel", "create", "den", "--private"]);
    ada.ok(["channel", "add", "den", "ana"]);
    post(&ana, ["send", "den"]);
    // Its author stays away, and another member is only online.
    let (new, _follower) = (world.spare_relay("new"), ada.follow());
    until("the move is finished", || olive.start(["relays", "set", new.url()]).wait().success());
    assert_eq!(new.files(), 1);
}

#[test]
fn move_retires_relays_that_are_listed_servers() {
    let world = World::on(Kind::Ours, 1);
    let (olive, new) = (&world.owner, world.spare_relay("new"));
    olive.ok(["servers", "set", &as_server(&world.relays[0])]);
    post(olive, ["send", "general"]);
    olive.fails(["relays", "set", new.url()], "are also servers of files");
    olive.ok(["servers", "set", &as_server(&new)]);
    olive.ok(["relays", "retire"]);
    assert_eq!(new.files(), 1);
}

#[test]
fn carried_conversation_leaves_its_files() {
    let world = World::on(Kind::Ours, 1);
    let ([ana, bob], new) = (world.admit(["ana", "bob"]), world.spare_relay("new"));
    post(&ana, ["dm", "bob"]);
    post(&bob, ["dm", "ana"]);
    ana.ok(["read", "--dm", "bob"]);
    world.owner.ok(["relays", "set", new.url()]);
    until("short commands have carried both files", || {
        ana.start(["dms"]).wait();
        new.files() == 2
    });
}

#[test]
fn queued_post_is_saved_without_its_file() {
    let (mut world, _old, new) = on_a_server();
    let [ana] = world.admit(["ana"]);
    world.only([]);
    let file = write(&ana, "file", b"minutes");
    ana.start(["send", "general", "--file", &file, "--timeout", "1"]).exits(3);
    world.only([0]);
    world.owner.ok(["servers", "set", &as_server(&new)]);
    ana.say("did you get it?");
    assert_eq!((world.owner.read().len(), new.files()), (2, 1));
}

#[test]
fn former_servers_restart_gives_files_up_and_servers_copy_calls_an_outage_a_loss() {
    let (world, mut old, new) = on_a_server();
    let [ana, bob] = world.admit(["ana", "bob"]);
    post(&ana, ["dm", "bob"]);
    post(&bob, ["dm", "ana"]);
    world.owner.ok(["servers", "set", &as_server(&new)]);
    old.kill();
    let is_warned = |member: &Member| {
        member.start(["channels"]).exits(0).errors().contains("not on the new ones yet")
    };
    assert!(is_warned(&ana) && is_warned(&bob));
    ana.fails(["servers", "copy"], "an earlier one may still have them");
    bob.ok(["servers", "copy", "--anyway"]);
    assert!(is_warned(&ana) && !is_warned(&bob));
    old.start();
    assert!(!is_warned(&ana) && new.files() > 0);
}

#[test]
fn deleted_file_stays_on_the_relays() {
    let world = World::on(Kind::Ours, 1);
    let (olive, server) = (&world.owner, world.spare_relay("server"));
    let id = post(olive, ["send", "general"]);
    olive.ok(["servers", "set", &as_server(&server)]);
    assert_eq!((world.relays[0].files(), server.files()), (1, 1));
    olive.ok(["delete", &id]);
    assert_eq!((world.relays[0].files(), server.files()), (0, 0));
}

#[test]
fn queued_deletion_leaves_the_file() {
    let mut world = World::on(Kind::Ours, 1);
    let olive = world.owner.clone();
    let id = post(&olive, ["send", "general"]);
    world.only([]);
    olive.start(["delete", &id, "--timeout", "1"]).exits(3);
    world.only([0]);
    olive.say("hello");
    assert_eq!(world.relays[0].files(), 0);
}

#[test]
fn leave_keeps_a_deleted_file() {
    let mut world = World::on(Kind::Ours, 3);
    let [ann] = world.admit(["ann"]);
    let id = post(&ann, ["send", "general"]);
    let down = world.relays.iter().position(|relay| relay.files() > 0).unwrap();
    let files = |world: &World| world.relays.iter().map(|relay| relay.files()).sum::<usize>();
    world.only([]);
    ann.start(["delete", &id, "--timeout", "1"]).exits(3);
    world.only((0..3).filter(|&relay| relay != down));
    let _steward = world.owner.steward();
    assert_eq!(ann.field(["leave", "--timeout", "60"], "state"), "left");
    assert_eq!(files(&world), 1);
    let name = ann.list(["communities"], "name").remove(0);
    ann.fails(["forget", &name], "would not be asked again");
    world.only(0..3);
    ann.ok(["forget", &name]);
    assert_eq!(files(&world), 0);
}

#[test]
fn download_replaces_a_pipe() {
    let world = World::on(Kind::Ours, 1);
    let (olive, pipe) = (&world.owner, world.owner.home.with_file_name("pipe"));
    let id = post(olive, ["send", "general"]);
    assert!(std::process::Command::new("mkfifo").arg(&pipe).status().unwrap().success());
    let path = pipe.clone();
    let reader = std::thread::spawn(move || std::fs::read(path).unwrap());
    olive.ok(["download", &id, "--to", pipe.to_str().unwrap()]);
    assert!(!pipe.is_file());
    assert_eq!(reader.join().unwrap(), b"minutes");

    let (all, mut shell) = (write(olive, "all", b"earlier "), std::process::Command::new("sh"));
    shell.args(["-c", r#"exec "$@" 3>>"$0""#, &all, crate::harness::MOOT]);
    olive.start_with(shell, ["download", &id, "--to", "/dev/fd/3"]).exits(0);
    assert_eq!(std::fs::read(all).unwrap(), b"earlier minutes");
}

#[test]
fn heirs_move_drops_earlier_files() {
    let world = World::on(Kind::Ours, 1);
    let (paper, olive) = (crate::owner::found(&world), &world.owner);
    let [ana] = world.admit(["ana"]);
    post(&ana, ["send", "general"]);
    let (hal, steward) = (world.home("hal").init(), olive.steward());
    hal.ok(["join", &olive.invite(["--no-history"])]);
    hal.say("hey");
    drop(steward);
    crate::owner::with_paper(olive, ["owner", "give", &hal.key()], &paper, 0);
    hal.ok(["grant", &ana.key(), "moderator"]);
    let new = world.spare_relay("new");
    hal.fails(["servers", "set", &as_server(&new)], "lacks early keys");
    ana.ok(["servers", "copy"]);
    hal.ok(["servers", "set", &as_server(&new)]);
    assert_eq!(new.files(), 1);
}

#[test]
fn heirs_move_drops_files_under_a_voided_key() {
    let world = World::on(Kind::Ours, 1);
    let (paper, olive) = (crate::owner::found(&world), &world.owner);
    let [ana, hal, pat] = world.admit(["ana", "hal", "pat"]);
    // The recovery key opens whatever the founder can, so she has gone.
    crate::owner::with_paper(olive, ["owner", "give", &pat.key()], &paper, 0);
    pat.ok(["kick", &olive.key(), "--now"]);
    let granted = pat.json(["grant", &ana.key(), "admin"]);
    pat.ok(["ban", &hal.key(), "--now"]);
    post(&ana, ["send", "general"]);
    let take = ["owner", "take", "--stolen-after", granted["events"][0].as_str().unwrap()];
    crate::owner::with_paper(&hal, take, &paper, 0);
    let new = world.spare_relay("new");
    hal.fails(["servers", "set", &as_server(&new)], "lacks early keys");
    ana.ok(["servers", "copy"]);
    hal.ok(["servers", "set", &as_server(&new)]);
    assert_eq!(new.files(), 1);
}

#[test]
fn receipt_outlives_the_copy() {
    let (world, _old, mut new) = on_a_server();
    let ([ada], olive, url) = (world.admit(["ada"]), &world.owner, as_server(&new));
    olive.ok(["grant", "ada", "admin"]);
    ada.ok(["channel", "create", "den", "--private"]);
    post(&ada, ["send", "den"]);
    olive.fails(["servers", "set", &url], "needs a member");
    ada.ok(["servers", "copy"]);
    new.restore(&[]);
    olive.fails(["servers", "set", &url], "needs a member");
    ada.ok(["servers", "copy"]);
    olive.ok(["servers", "set", &url]);
    assert_eq!(new.files(), 1);
}

fn within(folder: std::path::PathBuf) -> impl Iterator<Item = std::fs::DirEntry> {
    folder.read_dir().unwrap().flatten()
}

/// Flips a bit wherever a member's stored messages have these bytes.
fn damage_stored(member: &Member, sought: &[u8]) {
    let files = within(member.home.join("communities")).filter(|it| it.path().is_dir());
    let files = files.flat_map(|community| within(community.path()));
    let mut flips = 0;
    for file in files.filter(|it| it.file_name().to_string_lossy().starts_with("messages.db")) {
        let mut bytes = std::fs::read(file.path()).unwrap();
        while let Some(at) = bytes.windows(sought.len()).position(|it| it == sought) {
            bytes[at] ^= 1;
            flips += 1;
        }
        std::fs::write(file.path(), bytes).unwrap();
    }
    assert!(flips > 0);
}

#[test]
fn flipped_bit_in_a_stored_post() {
    let (world, old, new) = on_a_server();
    let ([ana], olive) = (world.admit(["ana"]), &world.owner);
    post(&ana, ["send", "general", "pay 1000 to ana"]);
    assert_eq!(olive.read(), ["pay 1000 to ana"]);
    let mut files = within(old.data().join("files")).flat_map(|group| within(group.path()));
    let name = files.next().unwrap().file_name();
    let hash: folkmoot_protocol::file::FileHash = name.to_str().unwrap().parse().unwrap();
    damage_stored(olive, &hash.0);
    olive.ok(["servers", "set", &as_server(&new)]);
    assert_eq!(new.files(), 1);

    damage_stored(olive, b"1000 to ana");
    assert_eq!(olive.read(), ["pay 1000 to ana"]);
}

#[test]
fn take_strands_files_on_a_voided_list() {
    let world = World::on(Kind::Ours, 1);
    let (paper, olive, server) =
        (crate::owner::found(&world), &world.owner, world.spare_relay("s"));
    let [ana, hal] = world.admit(["ana", "hal"]);
    let made = olive.json(["channel", "create", "docs"]);
    olive.ok(["servers", "set", &as_server(&server)]);
    post(&ana, ["send", "general"]);
    let take = ["owner", "take", "--stolen-after", made["events"][0].as_str().unwrap()];
    crate::owner::with_paper(&hal, take, &paper, 0);
    hal.ok(["servers", "copy"]);
    assert_eq!(world.relays[0].files(), 1);
}

#[test]
fn rescue_copies_no_files_and_retiring_swallows_refusals() {
    let mut world = World::on(Kind::Ours, 2);
    let ([ana], olive) = (world.admit(["ana"]), world.owner.clone());
    post(&ana, ["send", "general"]);
    ana.ok(["send", "general", "--file", &write(&ana, "large", &[0; 50_000])]);
    let mut new = world.spare_relay("new");
    new.restart_with(&["--file-storage-bytes", "30000"]);
    world.only([0]);
    olive.ok(["relays", "rescue", "--yes", new.url()]);
    assert_eq!(new.files(), 1);
    olive.fails(["relays", "retire"], "no room for this file");
    olive.start(["relays", "retire", "--anyway"]).exits(0).prints("Some files could not be copied");
}

#[test]
fn moved_file_outlives_its_deletion_and_a_closed_store_keeps_it() {
    let world = World::on(Kind::Ours, 1);
    let ([ana], mut new) = (world.admit(["ana"]), world.spare_relay("new"));
    let id = post(&ana, ["send", "general"]);
    world.owner.ok(["relays", "set", new.url()]);
    new.restart_with(&["--file-storage-bytes", "0"]);
    assert_eq!((ana.read().len(), new.files()), (1, 1));
    ana.ok(["delete", &id]);
    assert_eq!(new.files(), 0);
}

#[test]
fn restore_brings_back_a_deleted_file() {
    let mut world = World::on(Kind::Ours, 3);
    let olive = world.owner.clone();
    let id = post(&olive, ["send", "general"]);
    let (events, backup) = (world.relays[0].events(), world.relays[0].back_up());
    olive.ok(["delete", &id]);
    world.relays[0].restore(&events);
    let files = world.relays[0].data().join("files");
    _ = std::fs::remove_dir_all(&files);
    std::fs::rename(backup.join("files"), files).unwrap();
    assert_eq!(world.relays[0].files(), 1);
    let _steward = olive.steward();
    until("it is deleted again", || world.relays[0].files() == 0);
}

#[test]
fn takedown_blocks_moves() {
    let world = World::on(Kind::Ours, 2);
    post(&world.owner, ["send", "general"]);
    let only = |folder: &std::path::Path| folder.read_dir().unwrap().map(|it| it.unwrap().path());
    let folder =
        only(&world.relays[0].data().join("files")).flat_map(|it| only(&it)).next().unwrap();
    std::fs::remove_dir_all(&folder).unwrap();
    std::fs::write(&folder, "").unwrap();
    world.owner.ok(["servers", "copy"]);
    assert!(folder.is_file());
}

#[test]
fn steward_misses_lost_files() {
    let mut world = World::on(Kind::Ours, 2);
    let [ana] = world.admit(["ana"]);
    post(&ana, ["send", "general"]);
    world.relays[0].lose_files();
    let _steward = world.owner.steward();
    until("the file is back", || world.relays[0].files() == 1);
}

#[test]
fn dropping_the_only_relay_that_takes_files_warns_of_them() {
    let world = World::on(Kind::Stock, 2);
    let (olive, ours) = (&world.owner, world.spare_relay("ours"));
    olive.ok(["relays", "add", ours.url()]);
    post(olive, ["send", "general"]);
    let dropped = olive.start(["relays", "remove", "--anyway", ours.url()]).exits(0);
    assert!(dropped.errors().contains("Some files could not be copied"));
}

#[test]
fn expired_file_is_stranded() {
    let (world, mut old, new) = on_a_server();
    let [ana] = world.admit(["ana"]);
    post(&ana, ["send", "general"]);
    old.lose_files();
    // The log's dates are in seconds.
    std::thread::sleep(std::time::Duration::from_secs(3));
    world.owner.ok(["servers", "set", &as_server(&new)]);
    old.kill();
    assert!(!ana.start(["channels"]).exits(0).errors().contains("files"));
    ana.ok(["servers", "copy"]);
}

#[test]
fn fileless_relays_need_receipts() {
    let mut world = World::on(Kind::Ours, 1);
    world.relays[0].restart_with(&["--file-storage-bytes", "0"]);
    let ([ada], olive, new) = (world.admit(["ada"]), &world.owner, world.spare_relay("new"));
    olive.ok(["grant", "ada", "admin"]);
    ada.ok(["channel", "create", "den", "--private"]);
    ada.ok(["send", "den", "no file"]);
    olive.ok(["servers", "set", &as_server(&new)]);
}

#[test]
fn a_disk_that_is_rolled_back_in_place_brings_back_a_deleted_file() {
    let (world, mut server, _) = on_a_server();
    let mut on_relays = World::on(Kind::Ours, 3);
    for (olive, keeper) in
        [(&on_relays.owner, &mut on_relays.relays[0]), (&world.owner, &mut server)]
    {
        let id = post(olive, ["send", "general"]);
        let (backup, files) = (keeper.back_up(), keeper.data().join("files"));
        olive.ok(["delete", &id]);
        keeper.kill();
        keeper.lose_files();
        std::fs::rename(backup.join("files"), files).unwrap();
        keeper.start();
        assert_eq!(keeper.files(), 1);
        let _steward = olive.steward();
        until("it is deleted again", || keeper.files() == 0);
    }
}

/// A front that passes on 4 MB a second at most.
async fn slow_line(listener: tokio::net::TcpListener, relay: std::net::SocketAddr) {
    use tokio::io::{AsyncReadExt, copy};
    while let Ok((client, _)) = listener.accept().await {
        let relay = tokio::net::TcpStream::connect(relay).await.unwrap();
        let ((mut from_client, mut to_client), (mut from_relay, mut to_relay)) =
            (client.into_split(), relay.into_split());
        tokio::spawn(async move { copy(&mut from_relay, &mut to_client).await });
        tokio::spawn(async move {
            while let Ok(1..) = copy(&mut (&mut from_client).take(200_000), &mut to_relay).await {
                tokio::time::sleep(std::time::Duration::from_millis(50)).await;
            }
        });
    }
}

#[test]
fn short_commands_never_send_a_queued_file() {
    let (world, runtime) = (World::on(Kind::Ours, 1), tokio::runtime::Runtime::new().unwrap());
    let listener = runtime.block_on(tokio::net::TcpListener::bind("127.0.0.1:0")).unwrap();
    let (olive, server) = (&world.owner, format!("http://{}", listener.local_addr().unwrap()));
    runtime.spawn(slow_line(listener, world.relays[0].address()));
    olive.ok(["servers", "set", &server]);
    let film = write(olive, "film", &vec![0; 40_000_000]);
    runtime.block_on(async {
        let home = Home::open(&olive.home, None).unwrap();
        let id = olive.field(["status"], "community").parse().unwrap();
        let app = home.connect(id, Duty::StandIn).await.unwrap();
        app.until(|status| status.hold.is_none()).await.unwrap();
        let general = app.view().await.unwrap().channels()[0].id;
        let files = &[app.pack(NewFile::open(film).unwrap()).await.unwrap()];
        let post = PostParts { text: "look", reply_to: None, mentions: &[], thread: None, files };
        app.send(general, post.into()).await.unwrap();
        app.close().await.unwrap();
    });
    olive.ok(["status", "--timeout", "5s"]);
    assert!(olive.list(["outbox"], "text").is_empty());
    assert_eq!((olive.read(), world.relays[0].files()), (vec!["look".into()], 1));
}

#[test]
fn keyless_steward_refills_no_files() {
    let mut world = World::on(Kind::Ours, 3);
    let ([meg], ada, olive) = (world.admit(["meg"]), world.home("ada").init(), &world.owner);
    let early = post(olive, ["send", "general"]);
    let (link, admitting) = (olive.invite(["--no-history"]), olive.steward());
    ada.ok(["join", &link]);
    olive.ok(["grant", "ada", "admin"]);
    olive.ok(["grant", "meg", "moderator"]);
    post(&ada, ["send", "general"]);
    drop(admitting);

    let _first_in_line = ada.steward();
    world.relays[0].restore(&[]);
    until("her refill has brought both files", || world.relays[0].files() == 2);

    // One who has the keys does not leave it to her.
    let _second = meg.steward();
    world.relays[1].restore(&[]);
    until("both files are back", || world.relays.iter().all(|relay| relay.files() == 2));

    // Two of the three were wiped while she was away, and the staff who refilled them cannot speak for her other devices.
    olive.ok(["relays", "go-on"]);
    olive.ok(["delete", &early]);
    until("its author has deleted her copy too", || {
        olive.start(["status"]).wait();
        world.relays[0].files() == 1
    });
}

#[test]
fn a_change_of_servers_names_those_that_still_have_files_of_conversations() {
    let (world, old, new) = on_a_server();
    world.admit(["ana"]);
    let wanted = format!("Keep {} running until", as_server(&old));
    for command in [&["servers", "set", &as_server(&new)][..], &["servers"]] {
        let notes = world.owner.start(command.iter().copied()).exits(0).errors();
        assert!(notes.contains(&wanted), "{notes}");
    }
}

#[test]
fn a_lost_file_and_a_server_that_is_down_keep_no_other_relay_from_retiring() {
    let mut world = World::on(Kind::Ours, 4);
    let olive = world.owner.clone();
    post(&olive, ["send", "general"]);
    world
        .relays
        .iter_mut()
        .filter(|it| it.data().join("files").exists())
        .for_each(Relay::lose_files);
    world.relays[3].kill();
    olive.ok(["relays", "remove", world.relays[0].url()]);
    // The file may yet be on the one that is down.
    olive.fails(["servers", "copy"], "out of reach");
}

/// Flips a bit beyond the first chunk of each of a relay's files, or cuts them off there.
fn damage_files(relay: &Relay, cuts: bool) {
    let within =
        |folder: std::path::PathBuf| folder.read_dir().unwrap().map(|it| it.unwrap().path());
    for copy in within(relay.data().join("files")).flat_map(within).flat_map(within) {
        let mut bytes = std::fs::read(&copy).unwrap();
        bytes[1_500_000] ^= 1;
        std::fs::write(copy, if cuts { &bytes[..1_500_000] } else { &bytes }).unwrap();
    }
}

#[test]
fn move_retires_the_only_good_copy() {
    for cuts in [false, true] {
        let mut world = World::on(Kind::Ours, 2);
        let (olive, text) = (world.owner.clone(), "x".repeat(2_000_000));
        let file = write(&olive, "file", text.as_bytes());
        let id = olive.field(["send", "general", "--file", &file], "id");
        damage_files(&world.relays[0], cuts);
        olive.ok(["relays", "remove", world.relays[1].url()]);
        world.only([0]);
        assert!(olive.ok(["download", &id, "--to", "-"]) == text);
    }
}

#[test]
fn damaged_copy_of_a_conversations_file() {
    let mut world = World::on(Kind::Ours, 2);
    let [ana, _] = world.admit(["ana", "bob"]);
    let file = write(&ana, "file", &[b'x'; 2_000_000]);
    let id = ana.field(["dm", "bob", "--file", &file], "id");
    damage_files(&world.relays[0], true);
    world.owner.ok(["relays", "remove", world.relays[1].url()]);
    ana.ok(["read", "--dm", "bob"]);
    world.only([0]);
    ana.ok(["download", &id, "--to", "-"]);

    damage_files(&world.relays[0], false);
    world.only([0, 1]);
    ana.ok(["servers", "copy"]);
    world.only([0]);
    ana.ok(["download", &id, "--to", "-"]);
}

#[test]
fn relisted_server_keeps_a_deleted_file() {
    let (world, mut old, new) = on_a_server();
    let [ana] = world.admit(["ana"]);
    let id = post(&ana, ["send", "general"]);
    world.owner.ok(["servers", "set", &as_server(&new)]);
    old.kill();
    ana.ok(["delete", &id]);
    old.start();
    world.owner.ok(["servers", "set", &as_server(&old)]);
    ana.say("hello");
    assert_eq!((old.files(), new.files()), (0, 0));
}

#[test]
fn copy_outlives_its_copier() {
    let world = World::on(Kind::Ours, 1);
    let ([ana, bob, meg], olive) = (world.admit(["ana", "bob", "meg"]), &world.owner);
    olive.ok(["grant", "ana", "admin"]);
    olive.ok(["grant", "meg", "moderator"]);
    ana.ok(["channel", "create", "den", "--private"]);
    ana.ok(["channel", "add", "den", "bob"]);
    let mut spare = world.spare_relay("spare");
    let posts = ["den", "general"].map(|channel| post(&ana, ["send", channel]));
    olive.ok(["relays", "add", spare.url()]);
    if spare.data().join("files").exists() {
        spare.lose_files();
    }
    meg.ok(["servers", "copy"]);
    bob.ok(["servers", "copy"]);
    assert_eq!(spare.files(), 2);
    olive.ok(["demote", "meg"]);
    ana.ok(["channel", "remove", "den", "bob"]);
    posts.iter().for_each(|id| _ = ana.ok(["delete", id]));
    assert_eq!(spare.files(), 0);
}

#[test]
fn a_file_outlasts_a_copy_that_another_member_had_put_on_the_new_server() {
    let (world, mut old, new) = on_a_server();
    let ([ana], olive) = (world.admit(["ana"]), &world.owner);
    let id = post(&ana, ["send", "general"]);
    let only = |folder: std::path::PathBuf| {
        let mut all = folder.read_dir().unwrap().map(|entry| entry.unwrap().path());
        all.find(|path| {
            !path.ends_with("incoming") && path.read_dir().map_or(true, |it| it.count() > 0)
        })
    };
    let original = (0..3).try_fold(old.data().join("files"), |folder, _| only(folder)).unwrap();
    let theirs = new.data().join(original.strip_prefix(old.data()).unwrap());
    let theirs = theirs.with_file_name("ab".repeat(32));
    std::fs::create_dir_all(theirs.parent().unwrap()).unwrap();
    std::fs::copy(original, &theirs).unwrap();

    olive.ok(["servers", "set", &as_server(&new)]);
    old.kill();
    std::fs::remove_file(theirs).unwrap();
    assert_eq!(olive.ok(["download", &id, "--to", "-"]), "minutes");
}

#[test]
fn an_author_notes_her_earlier_files_and_a_keyless_steward_then_refills_them() {
    let mut world = World::on(Kind::Ours, 3);
    let (ada, olive) = (world.home("ada").init(), world.owner.clone());
    let address = |event: &String| Received::parse(event).unwrap().addresses[0];
    olive.say("words");
    let mut events = world.relays[0].events();
    let used = BTreeSet::from_iter(events.iter().map(address));
    post(&olive, ["send", "general"]);
    until("a relay has the post and its note", || {
        events = world.relays[0].events();
        events.iter().any(|it| !used.contains(&address(it)))
    });
    // As an earlier release leaves them.
    let notes = Vec::from_iter(events.extract_if(.., |it| !used.contains(&address(it))));
    for relay in &mut world.relays {
        let (files, aside) = (relay.data().join("files"), relay.data().with_extension("files"));
        std::fs::rename(&files, &aside).unwrap();
        relay.restore(&events);
        std::fs::rename(aside, files).unwrap();
    }
    olive.ok(["relays", "go-on"]);

    let (link, admitting) = (olive.invite(["--no-history"]), olive.steward());
    until("she has noted it", || {
        let is_a_note = |it: &String| notes.iter().any(|note| address(note) == address(it));
        world.relays.iter().all(|relay| relay.events().iter().any(is_a_note))
    });
    ada.ok(["join", &link]);
    olive.ok(["grant", "ada", "admin"]);
    drop(admitting);
    let _keyless = ada.steward();
    world.relays[0].restore(&[]);
    until("the refill has brought the file", || world.relays[0].files() == 1);
}
