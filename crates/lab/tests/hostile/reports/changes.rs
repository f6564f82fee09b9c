//! Relays that change, lose their data, lie or are down.

use super::appeals::{ban, own_ban};
use super::*;
use crate::moves::{Move, OLD};
use crate::refills::wipe;

/// With some of everything filed. Only the owner is then online, and she has read none of it.
fn in_use(relays: usize, feeds: bool) -> Moot {
    let mut moot = audited(relays, feeds);
    ["open", "closed"].into_iter().for_each(|text| offend(&mut moot, XAN, text));
    offend(&mut moot, MEG, "by staff");
    decide(&mut moot, MEG, "closed", Ruling::Resolved, "");
    note(&mut moot, MEG, XAN, "warned");
    ban(&mut moot, MEG, "spam");
    file(&mut moot, XAN, Filing::Appeal, "sorry").unwrap();
    moot.wait(60);
    stop(&mut moot, ANN..=YUL);
    moot
}

fn assert_all_is_there(moot: &mut Moot) {
    let (ann, xan) = (fresh(moot, ANN), fresh(moot, XAN));
    let mut all = waiting(moot, ann);
    all.sort();
    assert_eq!(all, ["by staff", "open", "sorry"]);
    assert_eq!(notes(moot, ann, XAN), ["warned"]);
    assert_eq!(own_ban(moot, xan).unwrap().appeal.unwrap().text, "sorry");
}

#[test]
fn all_follows_a_move() {
    for feeds in BOTH_KINDS {
        let mut moot = in_use(OLD.end, feeds);
        Move::new(&mut moot).in_full();
        assert_all_is_there(&mut moot);
    }
}

#[test]
fn a_wiped_relay_is_given_all_again() {
    for feeds in BOTH_KINDS {
        let mut moot = in_use(3, feeds);
        let entries = |moot: &Moot| {
            let opened =
                envelopes(moot).filter_map(|it| moot.address.control.open(&it.content).ok());
            opened.filter(|it| matches!(it, Payload::Entry { .. })).count()
        };
        let before = entries(&moot);
        wipe(&mut moot, 0);
        moot.wait(300);
        assert_eq!(entries(&moot), before);
        moot.stop_relay(1);
        assert_all_is_there(&mut moot);
    }
}

#[test]
fn a_loss_on_every_relay_is_told_until_the_owner_accepts_it() {
    let mut moot = in_use(3, true);
    moot.restart_with_records(MEG);
    assert_eq!(waiting(&mut moot, MEG).len(), 2);
    stop(&mut moot, [MEG]);
    (0..3).for_each(|relay| wipe(&mut moot, relay));
    moot.wait(120);
    moot.restart_with_records(MEG);
    let laptop = fresh(&mut moot, ANN);
    for folder in [Folder::Cases, Folder::Notes(moot.key(XAN))] {
        let (book, doubts) = read_partly(&mut moot, laptop, folder);
        assert!(book.count() == 0 && doubts[0].contains("lost"), "{doubts:?}");
    }
    moot.order(OWNER, StaffCommand::accept(0, moot.unix_s(), moot.unix_s()));
    moot.wait(10);
    assert_eq!(waiting(&mut moot, laptop), NOTHING);
    assert_eq!(waiting(&mut moot, MEG).len(), 2);
}

#[test]
fn three_relays_that_discard_hide_nothing_and_too_few_answers_are_called_so() {
    for feeds in BOTH_KINDS {
        let mut moot = audited(8, feeds);
        moot.discarding = vec![0, 1, 2];
        offend(&mut moot, XAN, "spam");
        assert_eq!(waiting(&mut moot, ANN), ["spam"]);
        moot.discarding.clear();
        for parted in [3..6, 0..8] {
            moot.part(MEG, parted);
            moot.wait(10);
            assert_eq!(
                read_partly(&mut moot, MEG, Folder::Cases).1,
                ["too few relays have answered"]
            );
        }
        offend(&mut moot, XAN, "more");
        moot.wait(600);
        moot.part(MEG, []);
        moot.wait(120);
        assert_eq!(Vec::from_iter(held_cases(&moot, MEG).iter().map(gist)), ["spam", "more"]);
        assert_eq!(reports::doubts(&moot.members[MEG].client.casebook(), Folder::Cases), NOTHING);
    }
}

#[test]
fn a_report_that_relays_were_slow_to_take_is_not_missed_by_someone_who_read_meanwhile() {
    let mut moot = audited(3, true);
    say(&mut moot, XAN, "spam");
    moot.swallowing = vec![0, 1, 2];
    moot.command(
        YUL,
        Command::File { filing: reported(&moot, YUL, &["spam"]), text: String::new() },
    );
    moot.wait(600);
    assert_eq!(waiting(&mut moot, MEG), NOTHING);
    moot.swallowing.clear();
    moot.wait(60);
    assert_eq!(waiting(&mut moot, MEG), ["spam"]);
}
