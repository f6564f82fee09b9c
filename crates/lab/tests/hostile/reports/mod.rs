//! Reports, appeals and notes. Unless a test says otherwise, Xan writes and Yul reports.

mod appeals;
mod changes;
mod floods;
mod readers;

use std::sync::Arc;

use folkmoot_client::{
    Accepted, Casebook, Command, Event, Filing, Folder, Outcome, Refusal, Reported, StaffCommand,
    Work,
};
use folkmoot_protocol::crypto::{self, SecretKey};
use folkmoot_protocol::ids::{ChannelId, MessageId, PublicKey};
use folkmoot_protocol::limits::{MAX_MESSAGE_BYTES, MAX_REPORT_TEXT_BYTES};
use folkmoot_protocol::message::{Body, Message};
use folkmoot_protocol::publish::Publisher;
use folkmoot_protocol::report::{self, Entry, Kind, Opener, Ruling};
use folkmoot_protocol::wire::{Payload, Place, Received};
use folkmoot_session::present::Describer;
use folkmoot_session::{api, reports};

use crate::direct::{conversation, dm};
use crate::flooder::TICKS_A_SECOND;
use crate::member_roles::{audited, view};
use crate::moot::*;
use crate::moves::stop;
use crate::traffic::BOTH_KINDS;

const NOTHING: [&str; 0] = [];

/// Gives a command, and waits for its task.
pub fn run(moot: &mut Moot, member: usize, command: Command) -> Result<Outcome, Refusal> {
    let (now, from) = (moot.now_for(member), moot.members[member].events.len());
    let accepted = moot.members[member].client.handle_command(now, command)?;
    let ended = (0..300 * TICKS_A_SECOND).find_map(|_| {
        moot.tick();
        moot.members[member].events[from..].iter().find_map(|event| match event {
            Event::Finished { task, result } if accepted == Accepted::Task(*task) => {
                Some(result.clone())
            }
            _ => None,
        })
    });
    ended.expect("the task never ended")
}

fn file(moot: &mut Moot, member: usize, filing: Filing, text: &str) -> Result<Outcome, Refusal> {
    run(moot, member, Command::File { filing, text: text.into() })
}

/// The post or edit with this text, as a member has had it.
fn seen(moot: &Moot, member: usize, wanted: &str) -> Arc<Message> {
    let found = moot.members[member].events.iter().find_map(|event| {
        let Event::Message(arrival) = event else { return None };
        let text = match &arrival.message.content.body {
            Body::Edit { text, .. } => text,
            body => body.post()?.text,
        };
        (text == wanted).then(|| arrival.message.clone())
    });
    found.unwrap_or_else(|| panic!("{member} has not seen {wanted:.20}"))
}

/// `texts` are those of a post and its edits.
pub fn reported(moot: &Moot, member: usize, texts: &[&str]) -> Filing {
    let all = Vec::from_iter(texts.iter().map(|text| seen(moot, member, text)));
    let versions = all.iter().map(|it| (it.id, it.sent_ms / 1000)).collect();
    let (channel, author) = (all[0].content.channel, all[0].content.author);
    Filing::Report(Reported { channel, author, post: all[0].id, versions })
}

pub fn report(moot: &mut Moot, member: usize, text: &str) {
    let outcome = file(moot, member, reported(moot, member, &[text]), "rude");
    assert_eq!(outcome, Ok(Outcome::Filed { is_proven: true }));
}

fn send(moot: &mut Moot, member: usize, channel: ChannelId, body: Body) {
    moot.command(member, Command::Send { channel, body });
    moot.wait(3);
}

pub fn say(moot: &mut Moot, member: usize, text: &str) {
    send(moot, member, moot.general(), Body::text(text));
}

/// Yul reports what `author` says.
fn offend(moot: &mut Moot, author: usize, text: &str) {
    say(moot, author, text);
    report(moot, YUL, text);
}

fn read_partly(moot: &mut Moot, member: usize, folder: Folder) -> (Casebook, Vec<String>) {
    run(moot, member, Command::ReadReports { folder, since: None }).unwrap();
    let book = moot.members[member].client.casebook();
    let doubts = reports::doubts(&book, folder);
    (book, doubts)
}

fn read(moot: &mut Moot, member: usize, folder: Folder) -> Casebook {
    let (book, doubts) = read_partly(moot, member, folder);
    assert_eq!(doubts, NOTHING);
    book
}

/// Those that a member has, without asking the relays.
fn held_cases(moot: &Moot, member: usize) -> Vec<api::Case> {
    let now = Describer::new(view(moot, member), Arc::default());
    let cases = moot.members[member].client.casebook().cases(now.view.authority(), now.view.me());
    cases.iter().map(|case| reports::describe(&now, case)).collect()
}

fn cases(moot: &mut Moot, member: usize) -> Vec<api::Case> {
    read(moot, member, Folder::Cases);
    held_cases(moot, member)
}

/// What is proven of a post, or what an appeal says.
fn gist(case: &api::Case) -> String {
    let Some(post) = &case.post else { return case.claims[0].text.clone() };
    Vec::from_iter(post.versions.iter().map(|it| it.text.as_str())).join(" / ")
}

pub fn waiting(moot: &mut Moot, member: usize) -> Vec<String> {
    cases(moot, member).iter().filter(|case| case.waiting).map(gist).collect()
}

fn decide(moot: &mut Moot, member: usize, on: &str, ruling: Ruling, text: &str) {
    let cases = cases(moot, member).into_iter().filter(|case| gist(case) == on);
    let cases = cases.map(|case| case.id.0).collect();
    file(moot, member, Filing::Decide { cases, ruling }, text).unwrap();
}

fn note(moot: &mut Moot, member: usize, about: usize, text: &str) {
    file(moot, member, Filing::Note(moot.key(about)), text).unwrap();
}

fn notes(moot: &mut Moot, member: usize, about: usize) -> Vec<String> {
    let (me, about) = (moot.members[member].client.me(), moot.key(about));
    let notes = read(moot, member, Folder::Notes(about)).notes(&moot.fold(member), me, about);
    notes.iter().map(|note| note.entry.text.clone()).collect()
}

/// A device of the member's with nothing on its disk, once it has caught up.
fn fresh(moot: &mut Moot, member: usize) -> usize {
    let device = moot.second_device(member);
    moot.members[device].client.audit_sleeping_parts();
    moot.wait(10);
    device
}

fn envelopes(moot: &Moot) -> impl Iterator<Item = Received> {
    let events = moot.relays.iter().flatten().flat_map(|relay| relay.events());
    events.filter_map(|json| Received::parse(json).ok())
}

/// All on the relays that opens with any key of a member's, as an altered client would try.
fn opened_by(moot: &Moot, member: usize) -> Vec<Entry> {
    let (own, view, mut all) = (moot.secret_key(member), view(moot, member), Vec::new());
    for envelope in envelopes(moot) {
        let Ok(Payload::Entry { sealed, .. }) = moot.address.control.open(&envelope.content) else {
            continue;
        };
        let mut openers = view.keyring().request_keys().map(Opener::from).chain([(&own).into()]);
        let opened =
            openers.find_map(|it| it.open(moot.address.community, envelope.pubkey, &sealed).ok());
        all.extend(opened.filter(|entry| !all.contains(entry)));
    }
    all
}

/// The texts of the posts and notes among those.
fn readable_by(moot: &Moot, member: usize) -> Vec<String> {
    let text = |entry: &Entry| match entry.kind {
        Kind::Note { .. } => Some(entry.text.clone()),
        _ => Some(entry.proof()?.content().body.post()?.text.to_owned()),
    };
    let mut all = Vec::from_iter(opened_by(moot, member).iter().filter_map(text));
    all.sort();
    all
}

fn entry(moot: &mut Moot, author: &SecretKey, kind: Kind) -> Entry {
    let (nonce, at_ms) = (crypto::random(&mut moot.rng), moot.now().unix_ms);
    Entry {
        author: author.public(),
        nonce,
        at_ms,
        readers: Vec::new(),
        text: "forced".into(),
        kind,
    }
}

/// A report of a post of Xan's that nobody has seen.
fn made_up(moot: &mut Moot) -> Kind {
    let post = MessageId(crypto::random(&mut moot.rng));
    Kind::Report { about: moot.key(XAN), post, version: post, proof: None }
}

/// Gives the relays an entry for all the staff, without the checks of its author's client.
fn force(moot: &mut Moot, author: &SecretKey, entry: &Entry) {
    force_for(moot, author, entry, moot.fold(OWNER).request_key().unwrap());
}

fn force_for(moot: &mut Moot, author: &SecretKey, entry: &Entry, reader: PublicKey) {
    let (key, community) = (report::signer(author, reader).unwrap(), moot.address.community);
    let sealed = entry.seal(author, community, (key.public(), reader), &mut moot.rng).unwrap();
    force_sealed(moot, (&key, reader), sealed);
}

fn force_sealed(moot: &mut Moot, (key, reader): (&SecretKey, PublicKey), sealed: Box<[u8]>) {
    let (place, payload) = (Place::Reports(reader.0), Payload::Entry { epoch: [0; _], sealed });
    moot.publish(OWNER, |by, rng| Publisher { key, ..by }.payload(&payload, &[place], rng));
}

#[test]
fn a_report_proves_a_post_and_its_edit_and_outlasts_their_deletion_and_a_purge() {
    for feeds in BOTH_KINDS {
        let mut moot = audited(8, feeds);
        say(&mut moot, XAN, "a threat");
        let (of, general) = (seen(&moot, YUL, "a threat").id, moot.general());
        send(&mut moot, XAN, general, Body::Edit { of, text: "a kindness".into() });
        let both = reported(&moot, YUL, &["a threat", "a kindness"]);
        assert_eq!(file(&mut moot, YUL, both, " see "), Ok(Outcome::Filed { is_proven: true }));
        send(&mut moot, XAN, general, Body::Delete { of });
        report(&mut moot, ANN, "a threat");
        let targets = vec![moot.key(XAN)];
        moot.order(ANN, StaffCommand::Ban { targets, purge: true, reason: String::new() });

        let laptop = fresh(&mut moot, MEG);
        let [case] = &cases(&mut moot, laptop)[..] else { panic!("not one case") };
        assert_eq!(
            (gist(case), case.about.person.key.0),
            ("a threat / a kindness".into(), moot.key(XAN))
        );
        let claims = Vec::from_iter(case.claims.iter().map(|it| (it.by.key.0, it.text.as_str())));
        assert_eq!(claims, [(moot.key(YUL), "see"), (moot.key(ANN), "rude")]);
        let post = case.post.as_ref().unwrap();
        assert_eq!((&*post.place, post.removed, post.unproven), ("#general", true, false));
    }
}

#[test]
fn the_longest_post_fits_beside_the_longest_reason() {
    let mut moot = audited(3, false);
    let (text, reason) = ("x".repeat(MAX_MESSAGE_BYTES), "y".repeat(MAX_REPORT_TEXT_BYTES));
    say(&mut moot, XAN, &text);
    let filing = reported(&moot, YUL, &[&text]);
    assert!(matches!(
        file(&mut moot, YUL, filing.clone(), &format!("{reason}y")),
        Err(Refusal::Invalid(_))
    ));
    file(&mut moot, YUL, filing, &reason).unwrap();
    assert_eq!(waiting(&mut moot, MEG), [text]);
}

#[test]
fn nobody_is_shown_as_the_author_of_what_they_did_not_sign() {
    let mut moot = audited(3, true);
    offend(&mut moot, XAN, "true");
    let (real, yul) = (opened_by(&moot, MEG).remove(0), moot.secret_key(YUL));
    let Kind::Report { about, post, version, proof } = real.kind.clone() else { panic!() };
    let bytes = folkmoot_protocol::codec::Codec::to_bytes(proof.as_ref().unwrap());
    let at = bytes.windows(4).position(|word| word == b"true").unwrap();
    let altered = [&bytes[..at], b"lies", &bytes[at + 4..]].concat();
    let altered: Box<folkmoot_protocol::message::Proof> =
        folkmoot_protocol::codec::Codec::from_bytes(&altered).unwrap();
    let id = altered.content().id();
    for kind in [
        Kind::Report { about, post: id, version: id, proof: Some(altered) },
        Kind::Report { about: moot.key(ANN), post, version, proof: proof.clone() },
        Kind::Report { about, post: id, version, proof },
    ] {
        let forged = entry(&mut moot, &yul, kind);
        force(&mut moot, &yul, &forged);
    }
    // In another's name, by a stranger, with false readers, and a decision by a member.
    let (stranger, kind) = (SecretKey::random(&mut moot.rng), made_up(&mut moot));
    let framed = Entry { author: moot.key(ANN), ..entry(&mut moot, &yul, kind.clone()) };
    force(&mut moot, &yul, &framed);
    let strangers = entry(&mut moot, &stranger, kind);
    force(&mut moot, &stranger, &strangers);
    let kind = made_up(&mut moot);
    let undismissable = Entry { readers: vec![moot.key(OWNER)], ..entry(&mut moot, &yul, kind) };
    force(&mut moot, &yul, &undismissable);
    let dismissal =
        entry(&mut moot, &yul, Kind::Decision { ruling: Ruling::Dismissed, on: vec![real.id()] });
    force(&mut moot, &yul, &dismissal);
    moot.wait(1);
    assert_eq!(waiting(&mut moot, OWNER), ["true"]);
    assert_eq!(cases(&mut moot, OWNER)[0].claims.len(), 1);
}

#[test]
fn a_post_that_no_relay_has_is_reported_as_unproven_and_with_no_text() {
    let mut moot = audited(3, true);
    let (channel, author, post) = (moot.general(), moot.key(XAN), MessageId([7; _]));
    let filing =
        Filing::Report(Reported { channel, author, post, versions: vec![(post, moot.unix_s())] });
    assert_eq!(
        file(&mut moot, YUL, filing, "he wrote this"),
        Ok(Outcome::Filed { is_proven: false })
    );
    let post = cases(&mut moot, MEG).remove(0).post.unwrap();
    assert!(post.unproven && post.versions.is_empty());
}

#[test]
fn a_direct_message_is_proven_whatever_date_its_envelope_has_and_the_rest_stay_shut() {
    let mut moot = audited(3, true);
    ["hello", "a threat"].into_iter().for_each(|text| dm(&mut moot, XAN, YUL, text));
    let Filing::Report(mut filed) = reported(&moot, YUL, &["a threat"]) else { panic!() };
    assert_eq!(filed.channel, conversation(&mut moot, YUL, XAN));
    filed.versions[0].1 -= 3_600;
    assert_eq!(
        file(&mut moot, YUL, Filing::Report(filed), ""),
        Ok(Outcome::Filed { is_proven: true })
    );
    let post = cases(&mut moot, MEG).remove(0).post.unwrap();
    assert_eq!((&*post.place, post.channel), ("a direct message", None));
    assert_eq!(readable_by(&moot, OWNER), ["a threat"]);
}

#[test]
fn staff_share_one_queue_and_hear_of_each_others_decisions_unasked() {
    for feeds in BOTH_KINDS {
        let mut moot = audited(8, feeds);
        assert_eq!([waiting(&mut moot, ANN), waiting(&mut moot, MEG)], [NOTHING; 2]);
        offend(&mut moot, XAN, "spam");
        moot.wait(5);
        assert!(held_cases(&moot, ANN)[0].waiting);
        decide(&mut moot, MEG, "spam", Ruling::Dismissed, "harmless");
        moot.wait(5);
        let case = held_cases(&moot, ANN).remove(0);
        let decided = (case.waiting, case.decisions[0].by.key.0, &*case.decisions[0].text);
        assert_eq!(decided, (false, moot.key(MEG), "harmless"));

        // A slow clock loses to no decision that it has seen, and a new report opens the case again.
        moot.members[ANN].slow_ms = 1_500;
        decide(&mut moot, ANN, "spam", Ruling::Reopened, "");
        assert_eq!(waiting(&mut moot, MEG), ["spam"]);
        decide(&mut moot, MEG, "spam", Ruling::Resolved, "");
        assert_eq!(waiting(&mut moot, OWNER), NOTHING);
        report(&mut moot, ANN, "spam");
        assert_eq!(waiting(&mut moot, OWNER), ["spam"]);
    }
}

#[test]
fn a_report_that_is_given_offline_goes_after_a_restart_unless_it_is_cancelled() {
    let mut moot = audited(3, true);
    ["one", "two"].into_iter().for_each(|text| say(&mut moot, XAN, text));
    moot.part(YUL, 0..3);
    moot.wait(5);
    for text in ["one", "two"] {
        moot.command(
            YUL,
            Command::File { filing: reported(&moot, YUL, &[text]), text: String::new() },
        );
    }
    moot.command(YUL, Command::Leave);
    let queue = moot.members[YUL].client.queue();
    assert!(matches!(queue[1].work, Work::File(_)));
    moot.command(YUL, Command::CancelWork(queue[1].id));
    moot.wait(1);
    stop(&mut moot, [YUL]);
    moot.order(OWNER, StaffCommand::Demote(moot.key(MEG)));
    moot.wait(600);
    moot.part(YUL, []);
    moot.restart_with_records(YUL);
    moot.members[YUL].client.audit_sleeping_parts();
    moot.wait(60);
    assert_eq!(moot.members[YUL].client.status().membership, folkmoot_client::Membership::Left);
    assert_eq!(waiting(&mut moot, ANN), ["one"]);
    assert_eq!(readable_by(&moot, MEG), NOTHING);
}

#[test]
fn a_device_reads_each_report_once_and_forgets_only_closed_cases_after_thirty_days() {
    let mut moot = audited(3, true);
    ["open", "closed"].into_iter().for_each(|text| offend(&mut moot, XAN, text));
    decide(&mut moot, MEG, "closed", Ruling::Dismissed, "");
    moot.pass_days(31);
    [OWNER, MEG].into_iter().for_each(|member| moot.restart_with_records(member));
    moot.wait(20);
    assert_eq!(Vec::from_iter(cases(&mut moot, MEG).iter().map(gist)), ["open"]);
    moot.restart_with_records(MEG);
    assert_eq!(waiting(&mut moot, MEG), ["open"]);
    assert_eq!(moot.members[MEG].client.casebook().count(), 1);

    let laptop = fresh(&mut moot, MEG);
    assert_eq!(waiting(&mut moot, laptop), NOTHING);
    assert!(moot.members[laptop].client.casebook().since > Some(moot.unix_s() - 31 * 24 * 3600));
    for device in [laptop, MEG] {
        run(&mut moot, device, Command::ReadReports { folder: Folder::Cases, since: Some(0) })
            .unwrap();
        assert_eq!(Vec::from_iter(held_cases(&moot, device).iter().map(gist)), ["open", "closed"]);
    }
}

#[test]
fn a_bystander_and_staff_who_watch_an_empty_queue_pay_nothing() {
    let idle_bytes = |is_used: bool| {
        let mut moot = audited(3, true);
        say(&mut moot, XAN, "spam");
        let began = moot.unix_s();
        if is_used {
            report(&mut moot, ANN, "spam");
            decide(&mut moot, MEG, "spam", Ruling::Dismissed, "");
        }
        moot.wait(began + 60 - moot.unix_s());
        let before = moot.members[MEG].received_bytes;
        moot.wait(600);
        [moot.members[YUL].received_bytes, moot.members[MEG].received_bytes - before]
    };
    for (with, without) in idle_bytes(true).into_iter().zip(idle_bytes(false)) {
        assert!(with <= without + without / 50, "{with} bytes against {without}");
    }
}
