//! Xan floods the queue, and Yul's one report must still come first.

use super::*;

/// It is filed between two floods.
fn with_one_report(feeds: bool, flood: impl Fn(&mut Moot)) -> Moot {
    let mut moot = audited(3, feeds);
    say(&mut moot, XAN, "spam");
    flood(&mut moot);
    report(&mut moot, YUL, "spam");
    flood(&mut moot);
    moot.wait(2);
    moot
}

fn flood_with_reports(moot: &mut Moot, count: usize, text: &str) {
    let xan = moot.secret_key(XAN);
    for number in 0..count {
        let kind = made_up(moot);
        let entry = Entry { text: text.into(), ..entry(moot, &xan, kind) };
        force(moot, &xan, &entry);
        if number % 20 == 0 {
            moot.tick();
        }
    }
}

#[test]
fn reporters_take_turns_and_one_decision_clears_a_flooders_own() {
    let mut moot = with_one_report(true, |moot| flood_with_reports(moot, 900, ""));
    let xan = moot.secret_key(XAN);
    let real = opened_by(&moot, MEG).into_iter().find(|it| it.proof().is_some()).unwrap();
    let joined = entry(&mut moot, &xan, real.kind);
    force(&mut moot, &xan, &joined);
    let all = waiting(&mut moot, MEG);
    assert_eq!((all.len(), &all[..2]), (1_801, &["".into(), "spam".into()][..]));

    let held = moot.members[MEG].client.casebook().cases(&moot.fold(MEG), moot.key(MEG));
    let cases = reports::Selection::From(moot.key(XAN)).pick(&held).unwrap();
    file(&mut moot, MEG, Filing::Decide { cases, ruling: Ruling::Dismissed }, "").unwrap();
    assert_eq!(waiting(&mut moot, ANN), ["spam"]);
}

#[test]
fn a_member_who_files_without_end_is_read_only_so_far_and_is_named() {
    for feeds in BOTH_KINDS {
        let long = "x".repeat(MAX_REPORT_TEXT_BYTES);
        let mut moot = with_one_report(feeds, |moot| flood_with_reports(moot, 1_000, &long));
        assert!(waiting(&mut moot, MEG)[..2].contains(&"spam".into()));
        let book = moot.members[MEG].client.casebook();
        assert!(book.count() < 1_500 && book.flooders(&moot.fold(MEG)) == [moot.key(XAN)].into());
    }
}

#[test]
fn junk_from_strangers_or_under_a_members_own_key_is_left_on_the_relays() {
    for (feeds, is_own) in [(true, false), (true, true), (false, false)] {
        let mut moot = with_one_report(feeds, |moot| {
            let reader = moot.fold(OWNER).request_key().unwrap();
            let own = report::signer(&moot.secret_key(XAN), reader).unwrap();
            for number in 0..2_000 {
                let key = if is_own { own.clone() } else { SecretKey::random(&mut moot.rng) };
                let reader = moot.fold(OWNER).request_key().unwrap();
                force_sealed(moot, (&key, reader), vec![0; 4_000].into());
                if number % 20 == 0 {
                    moot.tick();
                }
            }
        });
        let before = moot.members[MEG].received_bytes;
        assert_eq!(waiting(&mut moot, MEG), ["spam"]);
        let (bytes, on_a_relay) = (moot.members[MEG].received_bytes - before, 2 * 2_000 * 4_000);
        // Each relay without feeds sends its first page whole.
        assert!(
            bytes < on_a_relay / if feeds { 4 } else { 1 },
            "{bytes} bytes with {feeds} and {is_own}"
        );
    }
}
