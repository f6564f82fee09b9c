//! Who can read what, as the staff change.

use folkmoot_client::{Setting, Succession, Theft, Wants};
use folkmoot_protocol::control::{Field, Permissions, Rank};
use folkmoot_protocol::ids::Scope;

use super::*;
use crate::member_roles::{channel, give, role};
use crate::moves::VAULT;
use crate::phones::Town;
use crate::successions::{last_entry, outsider, paper, try_to_succeed};

fn appoint(moot: &mut Moot, member: usize, rank: Rank, permissions: Permissions) {
    moot.order(OWNER, StaffCommand::Grant { to: moot.key(member), rank, permissions, role: None });
    moot.wait(3);
}

fn demote(moot: &mut Moot, member: usize) {
    moot.order(OWNER, StaffCommand::Demote(moot.key(member)));
    moot.wait(10);
}

fn refusal(moot: &mut Moot, member: usize, folder: Folder) -> Refusal {
    run(moot, member, Command::ReadReports { folder, since: None }).unwrap_err()
}

#[test]
fn the_demoted_read_nothing_later_and_the_newly_appointed_read_all() {
    for feeds in BOTH_KINDS {
        let mut moot = audited(3, feeds);
        offend(&mut moot, XAN, "1 before");
        note(&mut moot, MEG, XAN, "2 warned");
        demote(&mut moot, MEG);
        moot.order(OWNER, StaffCommand::Rotate(Scope::Community));
        offend(&mut moot, XAN, "3 after");
        note(&mut moot, ANN, XAN, "4 warned again");
        assert_eq!(readable_by(&moot, MEG), ["1 before", "2 warned"]);
        assert_eq!([readable_by(&moot, XAN), readable_by(&moot, YUL)], [NOTHING; 2]);
        assert_eq!(refusal(&mut moot, MEG, Folder::Cases), Refusal::NotPermitted);

        appoint(&mut moot, YUL, Rank(5), Permissions::empty());
        assert_eq!(refusal(&mut moot, YUL, Folder::Cases), Refusal::NotPermitted);
        assert_eq!(readable_by(&moot, YUL), NOTHING);
        appoint(&mut moot, YUL, Rank::MODERATOR, Permissions::MODERATOR);
        assert_eq!(waiting(&mut moot, YUL), ["1 before", "3 after"]);
        assert_eq!(notes(&mut moot, YUL, XAN), ["2 warned", "4 warned again"]);
    }
}

#[test]
fn a_report_waits_while_someone_who_was_demoted_has_the_staffs_key() {
    let mut moot = audited(3, true);
    say(&mut moot, XAN, "spam");
    stop(&mut moot, [OWNER]);
    let (parents, target) = (moot.fold(OWNER), moot.key(MEG));
    let demotion = moot.draft(OWNER, folkmoot_protocol::control::Action::Demote { target });
    moot.forge(OWNER, demotion);
    moot.wait(5);
    assert_eq!(moot.fold(YUL).request_key(), parents.request_key());
    moot.command(
        YUL,
        Command::File { filing: reported(&moot, YUL, &["spam"]), text: String::new() },
    );
    moot.wait(60);
    assert_eq!(moot.members[YUL].client.queue().len(), 1);
    moot.restart_with_records(OWNER);
    moot.wait(30);
    assert_eq!(waiting(&mut moot, ANN), ["spam"]);
    assert_eq!(readable_by(&moot, MEG), NOTHING);
}

#[test]
fn what_is_filed_about_staff_is_for_their_seniors_alone() {
    let mut moot = audited(3, true);
    appoint(&mut moot, XAN, Rank::MODERATOR, Permissions::MODERATOR);
    offend(&mut moot, MEG, "by a moderator");
    offend(&mut moot, ANN, "by an admin");
    note(&mut moot, ANN, MEG, "hasty");
    assert_eq!(waiting(&mut moot, OWNER), ["by a moderator", "by an admin"]);
    assert_eq!(readable_by(&moot, ANN), ["by a moderator", "hasty"]);
    assert_eq!(notes(&mut moot, OWNER, MEG), ["hasty"]);
    let (ann, meg) = (moot.key(ANN), moot.key(MEG));
    assert_eq!(refusal(&mut moot, XAN, Folder::Notes(meg)), Refusal::NotPermitted);
    assert_eq!(file(&mut moot, MEG, Filing::Note(ann), "x"), Err(Refusal::Outranked(ann)));

    // Nor does the decision reach the others, though its subject is no longer staff by then.
    demote(&mut moot, MEG);
    decide(&mut moot, ANN, "by a moderator", Ruling::Resolved, "demoted");
    assert_eq!(waiting(&mut moot, OWNER), ["by an admin"]);
    assert_eq!([opened_by(&moot, MEG), opened_by(&moot, XAN)], [[], []]);

    say(&mut moot, OWNER, "by the owner");
    let filing = reported(&moot, YUL, &["by the owner"]);
    assert!(matches!(file(&mut moot, YUL, filing, ""), Err(Refusal::Invalid(_))));
}

#[test]
fn a_remark_on_one_of_the_staff_reaches_only_their_seniors_whoever_a_report_names() {
    for named in [&[][..], &[OWNER, ANN, MEG, XAN]] {
        let mut moot = audited(3, true);
        appoint(&mut moot, XAN, Rank::MODERATOR, Permissions::MODERATOR);
        let (yul, post) = (moot.secret_key(YUL), MessageId([7; _]));
        let kind = Kind::Report { about: moot.key(MEG), post, version: post, proof: None };
        let readers = Vec::from_iter(named.iter().map(|&member| moot.key(member)));
        let forged = Entry { readers: readers.clone(), ..entry(&mut moot, &yul, kind) };
        readers.iter().for_each(|&reader| force_for(&mut moot, &yul, &forged, reader));
        if readers.is_empty() {
            force(&mut moot, &yul, &forged);
        }
        decide(&mut moot, ANN, "", Ruling::Resolved, "watch her");
        let remarks = |moot: &Moot, member| {
            opened_by(moot, member).iter().filter(|entry| entry.text == "watch her").count()
        };
        assert_eq!([OWNER, ANN, MEG, XAN].map(|member| remarks(&moot, member)), [1, 1, 0, 0]);

        // Whoever has the report sees that it is closed, once they are shown it.
        demote(&mut moot, MEG);
        for (member, remark) in [(OWNER, "watch her"), (ANN, "watch her"), (XAN, "")] {
            let case = cases(&mut moot, member).remove(0);
            let shown = Vec::from_iter(case.decisions.iter().map(|it| it.text.as_str()));
            assert_eq!((case.waiting, shown), (false, vec![remark]), "{member}, {named:?}");
        }
    }
}

#[test]
fn someone_who_is_appointed_is_not_shown_and_cannot_close_the_reports_of_their_posts() {
    let mut moot = audited(3, true);
    offend(&mut moot, XAN, "spam");
    appoint(&mut moot, XAN, Rank::MODERATOR, Permissions::MODERATOR);
    assert_eq!([waiting(&mut moot, XAN), waiting(&mut moot, MEG)], [NOTHING; 2]);
    let (xan, on) = (moot.secret_key(XAN), vec![opened_by(&moot, OWNER)[0].id()]);
    let dismissal = entry(&mut moot, &xan, Kind::Decision { ruling: Ruling::Dismissed, on });
    force(&mut moot, &xan, &dismissal);
    assert_eq!(waiting(&mut moot, ANN), ["spam"]);
}

#[test]
fn the_decisions_of_former_staff_stand_unless_they_are_later_or_their_author_is_banned() {
    let mut moot = audited(3, true);
    ["one", "two"].into_iter().for_each(|text| offend(&mut moot, XAN, text));
    decide(&mut moot, MEG, "one", Ruling::Dismissed, "");
    let on = opened_by(&moot, MEG).iter().map(Entry::id).collect();
    demote(&mut moot, MEG);
    moot.wait(90);
    let meg = moot.secret_key(MEG);
    let late = entry(&mut moot, &meg, Kind::Decision { ruling: Ruling::Dismissed, on });
    force(&mut moot, &meg, &late);
    assert_eq!(waiting(&mut moot, ANN), ["two"]);
    moot.ban(ANN, moot.key(MEG));
    assert_eq!(waiting(&mut moot, ANN), ["one", "two"]);
}

#[test]
fn a_note_is_taken_back_by_its_author_or_a_senior() {
    let mut moot = audited(3, true);
    note(&mut moot, MEG, XAN, "by Meg");
    note(&mut moot, ANN, XAN, "by Ann");
    let about = moot.key(XAN);
    let all =
        read(&mut moot, MEG, Folder::Notes(about)).notes(&moot.fold(MEG), moot.key(MEG), about);
    let strike = |place: usize| Filing::Strike { about, note: all[place].id };
    assert_eq!(file(&mut moot, MEG, strike(1), ""), Err(Refusal::Outranked(moot.key(ANN))));
    assert_eq!(notes(&mut moot, ANN, XAN).len(), 2);
    file(&mut moot, ANN, strike(0), "").unwrap();
    assert_eq!(notes(&mut moot, MEG, XAN), ["by Ann"]);
}

#[test]
fn staff_outside_a_private_channel_or_a_role_see_the_one_post_and_not_where() {
    let mut moot = audited(3, true);
    moot.set(ANN, Field::ChannelName(VAULT), Setting::Text(String::new()));
    let members = Vec::from_iter([ANN, XAN, YUL].map(|member| moot.key(member)));
    moot.order(ANN, StaffCommand::AddToChannel { channel: VAULT, members });
    moot.order(ANN, StaffCommand::Rotate(VAULT.scope()));
    moot.set(ANN, Field::ChannelName(VAULT), Setting::Text("vault".into()));
    let crew = role(&mut moot, "crew", false);
    let deck = channel(&mut moot, "deck", crew);
    give(&mut moot, ANN, crew, &[XAN, YUL]);
    for (channel, text) in [(VAULT, "in the vault"), (deck, "on deck")] {
        moot.command(YUL, Command::Follow { channel, since_ms: None });
        moot.wait(5);
        send(&mut moot, XAN, channel, Body::text("not reported"));
        send(&mut moot, XAN, channel, Body::text(text));
        moot.wait(5);
        moot.order(ANN, StaffCommand::Rotate(channel.scope()));
        moot.order(OWNER, StaffCommand::Rotate(Scope::Community));
        report(&mut moot, YUL, text);
    }
    let mut places = |member| {
        Vec::from_iter(cases(&mut moot, member).into_iter().map(|it| it.post.unwrap().place))
    };
    assert_eq!(places(MEG), ["a private channel"; 2]);
    assert_eq!(places(ANN), ["#vault", "#deck"]);
    assert_eq!(readable_by(&moot, MEG), ["in the vault", "on deck"]);
}

#[test]
fn an_heir_reads_the_queue_and_a_thief_neither_buries_a_report_nor_reads_the_next() {
    let mut moot = audited(3, true);
    offend(&mut moot, XAN, "1 before");
    note(&mut moot, MEG, XAN, "2 warned");
    let last_good = last_entry(&moot).unwrap();
    decide(&mut moot, OWNER, "1 before", Ruling::Dismissed, "");
    let heir = outsider(&mut moot);
    let theft = Some(Theft { last_good, bans: Vec::new() });
    let succession = Succession { paper: paper(&moot), heir: moot.key(heir), theft };
    try_to_succeed(&mut moot, heir, succession).unwrap();
    moot.wait(20);
    offend(&mut moot, XAN, "3 after");
    offend(&mut moot, ANN, "4 by an admin");
    assert_eq!(waiting(&mut moot, heir), ["1 before", "3 after", "4 by an admin"]);
    assert_eq!(notes(&mut moot, heir, XAN), ["2 warned"]);
    assert_eq!(readable_by(&moot, OWNER), ["1 before", "2 warned"]);
}

/// The thief demotes Ann, which renews the request key, and then a report and a note are filed under it.
fn assert_filings_outlast_a_theft(
    feeds: bool,
    heir: fn(&mut Moot) -> usize,
    (is_key_late, is_cited): (bool, bool),
) {
    let mut moot = audited(3, feeds);
    let last_good = last_entry(&moot).unwrap();
    if !is_cited {
        // Stewards cite no void rotation that has so large a past.
        let targets = Vec::from_iter((0..10_000).map(|_| PublicKey(crypto::random(&mut moot.rng))));
        moot.order(OWNER, StaffCommand::Ban { targets, purge: false, reason: String::new() });
    }
    demote(&mut moot, ANN);
    assert_eq!(moot.fold(OWNER).renewals().count(), 1);
    offend(&mut moot, XAN, "during the theft");
    note(&mut moot, MEG, XAN, "warned");
    stop(&mut moot, [OWNER, MEG]);
    let heir = heir(&mut moot);
    let (_, renewal) = moot.fold(OWNER).renewals().next().unwrap();
    let piece = moot.address.control.address(Place::Piece(&renewal.piece.0));
    moot.tamper = Box::new(move |it| {
        Vec::from_iter((!(is_key_late && it.cause.reads(piece))).then_some(it.frame))
    });
    let theft = Some(Theft { last_good, bans: Vec::new() });
    let succession = Succession { paper: paper(&moot), heir: moot.key(heir), theft };
    try_to_succeed(&mut moot, heir, succession).unwrap();
    moot.tamper = Box::new(|it| vec![it.frame]);
    moot.wait(90);
    offend(&mut moot, XAN, "afterwards");
    let renewals = moot.fold(heir).renewals().count();
    assert_eq!(moot.fold(heir).undone_renewals().count(), usize::from(!is_cited));
    let laptop = fresh(&mut moot, ANN);
    for reader in [heir, ANN, laptop] {
        assert_eq!(waiting(&mut moot, reader), ["during the theft", "afterwards"], "{reader}");
        assert_eq!(notes(&mut moot, reader, XAN), ["warned"], "{reader}");
    }
    moot.restart_with_records(heir);
    moot.wait(300);
    assert_eq!(moot.fold(heir).renewals().count(), renewals);
}

fn ann_as_a_steward(moot: &mut Moot) -> usize {
    moot.members[ANN].is_steward = true;
    moot.restart_with_records(ANN);
    moot.wait(10);
    ANN
}

#[test]
fn what_was_filed_under_a_thiefs_request_key_reaches_the_staff_whom_he_had_put_out() {
    for feeds in BOTH_KINDS {
        for heir in [outsider, ann_as_a_steward] {
            assert_filings_outlast_a_theft(feeds, heir, (true, true));
        }
    }
}

#[test]
fn so_it_does_if_nobody_cites_his_rotation() {
    for is_key_late in [false, true] {
        assert_filings_outlast_a_theft(true, ann_as_a_steward, (is_key_late, false));
    }
}

#[test]
fn a_report_rings_sleeping_staff_and_no_envelope_names_its_author() {
    let mut town = Town::new(audited(8, true));
    let phone = town.watch(MEG, &[0, 1, 2, 3], &Wants::default());
    stop(&mut town.moot, [MEG]);
    say(&mut town.moot, XAN, "spam");
    let filing = reported(&town.moot, YUL, &["spam"]);
    town.moot.command(YUL, Command::File { filing, text: String::new() });
    town.wait(10);
    assert_eq!(town.titles(phone), ["Someone is waiting for the staff"]);
    let (control, yul) = (&town.moot.address.control, town.moot.key(YUL));
    let hers = [
        yul,
        control.bell_key(yul).unwrap(),
        yul.tweaked(&control.attestation_tweak(yul)).unwrap(),
    ];
    let ringers = town.rings().map(|ring| PublicKey(ring.author.0));
    assert!(
        ringers.chain(envelopes(&town.moot).map(|it| it.pubkey)).all(|key| !hers.contains(&key))
    );
}
