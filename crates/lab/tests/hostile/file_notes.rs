//! Whoever has a scope's text keys finds its files by their notes, also after a refill or a move.

use folkmoot_client::{Command, Event, NotedFiles, Outcome, Progress};
use folkmoot_protocol::crypto::Secret;
use folkmoot_protocol::file::{Attachment, Blob, FileHash, FileNote};
use folkmoot_protocol::ids::{ChannelId, Scope};
use folkmoot_protocol::message::PostParts;

use crate::moot::*;
use crate::moves::{Move, VAULT, with_a_private_channel};
use crate::refills::wipe;
use crate::traffic::{BOTH_KINDS, withhold};

fn blob(byte: u8) -> Blob {
    Blob { key: Secret([byte; 32]), hash: FileHash([byte; 32]), size: 5 }
}

fn post(moot: &mut Moot, member: usize, channel: ChannelId, byte: u8) {
    let (name, media_type) = Default::default();
    let files = [Attachment { name, media_type, blob: blob(byte), picture: None }];
    let parts = PostParts { text: "", reply_to: None, mentions: &[], thread: None, files: &files };
    moot.command(member, Command::Send { channel, body: parts.into() });
    moot.wait(3);
}

fn read(moot: &mut Moot, member: usize) -> NotedFiles {
    moot.members[member].events.clear();
    moot.command(member, Command::ReadFileNotes { except: Vec::new() });
    moot.wait(40);
    let read = moot.members[member].events.iter().find_map(|event| match event {
        Event::Finished { result: Ok(Outcome::NotedFiles(files)), .. } => Some(*files.clone()),
        _ => None,
    });
    read.unwrap()
}

/// The first byte of each hash.
fn noted(moot: &mut Moot, member: usize) -> Vec<u8> {
    let files = read(moot, member);
    assert!(files.is_whole);
    files.posted.keys().map(|file| file.hash.0[0]).collect()
}

#[test]
fn notes_outlast_a_wipe_of_each_relay_and_only_the_author_ends_one() {
    for feeds in BOTH_KINDS {
        let mut moot = Moot::on(3, feeds);
        let (general, scope) = (moot.general(), Scope::Community);
        (1..=3).for_each(|byte| post(&mut moot, XAN, general, byte));
        moot.command(
            XAN,
            Command::NoteDeletedFiles { scope, noter: moot.key(XAN), blobs: vec![blob(1)] },
        );
        moot.command(
            YUL,
            Command::NoteDeletedFiles { scope, noter: moot.key(YUL), blobs: vec![blob(2)] },
        );
        moot.wait(3);
        for relay in 0..3 {
            wipe(&mut moot, relay);
            moot.wait(120);
        }
        assert_eq!(noted(&mut moot, OWNER), [2, 3], "feeds: {feeds}");
    }
}

#[test]
fn the_owner_reads_a_private_channels_notes_only_by_a_loan_and_a_move_copies_them() {
    for feeds in BOTH_KINDS {
        let mut moot = with_a_private_channel(feeds);
        post(&mut moot, YUL, VAULT, 1);
        assert_eq!(noted(&mut moot, OWNER), [0; 0]);
        Move::new(&mut moot).in_full();
        assert_eq!([OWNER, YUL].map(|member| noted(&mut moot, member)), [[1], [1]]);
    }
}

#[test]
fn a_reading_is_not_whole_while_enough_relays_to_save_a_post_are_silent() {
    let mut moot = Moot::on(8, true);
    let general = moot.general();
    post(&mut moot, XAN, general, 1);
    (0..2).for_each(|relay| _ = moot.stop_relay(relay));
    assert_eq!(noted(&mut moot, OWNER), [1]);
    moot.stop_relay(2);
    assert!(!read(&mut moot, OWNER).is_whole);
}

#[test]
fn a_post_is_not_saved_before_its_note() {
    let mut moot = Moot::on(3, false);
    let (general, view) = (moot.general(), moot.members[XAN].client.view());
    let epoch = view.authority().epoch(Scope::Community).unwrap();
    let address = FileNote::address(&view.keyring().address(view.authority(), epoch).unwrap());
    let is_saved = |moot: &Moot| {
        let mut events = moot.members[XAN].events.iter();
        events.any(|it| matches!(it, Event::Outbox { progress: Progress::Saved { .. }, .. }))
    };
    moot.members[XAN].events.clear();
    let lies = withhold(&mut moot, move |it| it.cause.text().contains(&address.to_string()));
    post(&mut moot, XAN, general, 1);
    lies.assert_told();
    assert!(!is_saved(&moot));
    moot.tamper = Box::new(|passing| vec![passing.frame]);
    moot.wait(60);
    assert!(is_saved(&moot));
    assert_eq!(noted(&mut moot, OWNER), [1]);
}
