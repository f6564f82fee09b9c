//! Xan is banned.

use folkmoot_protocol::ids::Scope;
use folkmoot_session::audit::{self, Late};

use super::*;

pub fn ban(moot: &mut Moot, by: usize, reason: &str) {
    let targets = vec![moot.key(XAN)];
    moot.order(by, StaffCommand::Ban { targets, purge: false, reason: reason.into() });
    moot.wait(10);
}

pub fn own_ban(moot: &mut Moot, device: usize) -> Option<api::OwnBan> {
    let book = read(moot, device, Folder::OwnAppeal);
    let now = Describer::new(view(moot, device), Arc::default());
    let own = book.own_appeal(now.view.authority(), now.view.me())?;
    Some(reports::own_ban(&now, &own, false, Vec::new()))
}

fn is_refused(moot: &mut Moot, device: usize) -> bool {
    matches!(file(moot, device, Filing::Appeal, "again"), Err(Refusal::Invalid(_)))
}

#[test]
fn the_banned_see_why_appeal_once_on_any_device_and_get_the_answer() {
    for feeds in BOTH_KINDS {
        let mut moot = audited(8, feeds);
        assert!(is_refused(&mut moot, XAN));
        stop(&mut moot, [XAN]);
        (0..3).for_each(|_| _ = moot.order(OWNER, StaffCommand::Rotate(Scope::Community)));
        ban(&mut moot, MEG, "spam");
        moot.order(OWNER, StaffCommand::Demote(moot.key(ANN)));
        moot.restart_with_records(XAN);
        moot.members[XAN].client.audit_sleeping_parts();
        moot.wait(20);
        assert_eq!(own_ban(&mut moot, XAN).unwrap().ban.reason.unwrap(), "spam");
        file(&mut moot, XAN, Filing::Appeal, "sorry").unwrap();
        assert!(is_refused(&mut moot, XAN));

        let laptop = fresh(&mut moot, XAN);
        let own = own_ban(&mut moot, laptop).unwrap();
        assert_eq!(
            (own.ban.reason.unwrap(), own.appeal.unwrap().text),
            ("spam".into(), "sorry".into())
        );
        assert!(own.answer.is_none() && is_refused(&mut moot, laptop));
        assert_eq!(waiting(&mut moot, OWNER), ["sorry"]);
        decide(&mut moot, MEG, "sorry", Ruling::Dismissed, "no");
        assert_eq!(own_ban(&mut moot, laptop).unwrap().answer.unwrap().text, "no");

        // An altered client gets no second hearing, even with an earlier date.
        let (xan, ban) = (
            moot.secret_key(XAN),
            moot.fold(OWNER).unlifted_bans(moot.key(XAN)).next().unwrap().id(),
        );
        for ban in [ban, moot.epoch()] {
            let second = Entry { at_ms: 0, ..entry(&mut moot, &xan, Kind::Appeal { ban }) };
            force(&mut moot, &xan, &second);
        }
        let all = cases(&mut moot, OWNER);
        assert_eq!(
            Vec::from_iter(all.iter().map(|it| (gist(it), it.waiting))),
            [("sorry".into(), false)]
        );
        assert_eq!([opened_by(&moot, YUL), opened_by(&moot, ANN)], [[], []]);
    }
}

#[test]
fn an_undo_of_the_ban_ends_the_appeal_and_a_new_ban_allows_another() {
    let mut moot = audited(3, true);
    offend(&mut moot, XAN, "spam");
    let targets = vec![moot.key(XAN)];
    moot.order(MEG, StaffCommand::Ban { targets, purge: true, reason: String::new() });
    decide(&mut moot, MEG, "spam", Ruling::Resolved, "");
    file(&mut moot, XAN, Filing::Appeal, "first").unwrap();
    assert_eq!(waiting(&mut moot, ANN), ["first"]);
    let undo = audit::undo(&view(&moot, OWNER), moot.key(MEG), 0, Late::Offered);
    undo.commands.into_iter().for_each(|command| _ = moot.order(OWNER, command));
    let all = cases(&mut moot, ANN);
    assert!(all.iter().all(|it| !it.waiting && !it.about.person.banned));
    assert!(all.iter().flat_map(|it| &it.post).map(|post| post.removed).eq([false]));
    assert!(own_ban(&mut moot, XAN).is_none());

    ban(&mut moot, ANN, "again");
    file(&mut moot, XAN, Filing::Appeal, "second").unwrap();
    assert_eq!(waiting(&mut moot, MEG), ["second"]);
}

#[test]
fn a_report_stays_when_its_subject_bans_the_reporter_and_the_banned_report_no_more() {
    let mut moot = audited(3, true);
    offend(&mut moot, MEG, "abuse of power");
    let (targets, filing) = (vec![moot.key(YUL)], reported(&moot, YUL, &["abuse of power"]));
    moot.order(MEG, StaffCommand::Ban { targets, purge: true, reason: String::new() });
    moot.wait(90);
    assert_eq!(file(&mut moot, YUL, filing, ""), Err(Refusal::Banned));
    let (yul, kind) = (moot.secret_key(YUL), made_up(&mut moot));
    let late = entry(&mut moot, &yul, kind);
    force(&mut moot, &yul, &late);
    assert_eq!(waiting(&mut moot, ANN), ["abuse of power"]);
}
