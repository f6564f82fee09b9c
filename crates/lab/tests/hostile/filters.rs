//! Blocked words and domains, limits on repeats and mentions, newcomers' waits, and removing many posts at once.

use std::collections::BTreeSet;

use folkmoot_client::PostMark::{self, *};
use folkmoot_client::{
    Command, ConversationState, Event, Hidden, Progress, Refusal, StaffCommand, Succession, Theft,
};
use folkmoot_protocol::crypto::SecretKey;
use folkmoot_protocol::ids::{ChannelId, MessageId, Scope};
use folkmoot_protocol::message::{Body, Content, KeyRef, Sealing, epoch_ref};
use folkmoot_session::api::{FiltersChange, Id};
use folkmoot_session::audit::{self, Filter, Late};
use folkmoot_session::{filters, staff};

use crate::direct::{conversation, dm, got, state};
use crate::member_roles::{audited, give, refusal, role, say, take, view};
use crate::moot::*;
use crate::moves::{Move, VAULT, stop};
use crate::private_channels::vault;
use crate::refills::{read_afresh, wipe};
use crate::successions::{last_entry, outsider, paper, try_to_succeed};

pub const SCAM: &str = "free coins at https://scam.example/now";

pub fn change(moot: &mut Moot, by: usize, change: FiltersChange) {
    let command = filters::change(&view(moot, by), change, &mut moot.rng).unwrap();
    moot.order(by, command.unwrap());
    moot.wait(2);
}

fn block(moot: &mut Moot, by: usize, word: &str) {
    change(moot, by, FiltersChange { add_words: Some(vec![word.into()]), ..<_>::default() });
}

pub fn block_the_scam(moot: &mut Moot) {
    let add_domains = Some(vec!["scam.example".into()]);
    change(moot, MEG, FiltersChange { add_domains, ..<_>::default() });
}

fn words(moot: &Moot, member: usize) -> Vec<String> {
    filters::describe(&view(moot, member)).words
}

/// Ten more public channels.
pub fn rooms(moot: &mut Moot) -> Vec<ChannelId> {
    let room = |number| {
        let (view, name) = (view(moot, OWNER), format!("room-{number}"));
        let (channel, commands) =
            staff::create_channel(&view, &name, false, &mut moot.rng, |_| Vec::new()).unwrap();
        commands.into_iter().for_each(|command| _ = moot.order(OWNER, command));
        channel
    };
    (0..10).map(room).collect()
}

fn followed_rooms(moot: &mut Moot) -> Vec<ChannelId> {
    let rooms = rooms(moot);
    rooms
        .iter()
        .for_each(|&channel| moot.command(YUL, Command::Follow { channel, since_ms: None }));
    moot.wait(2);
    rooms
}

/// Sends as an altered client does.
pub fn force(
    moot: &mut Moot,
    by: usize,
    channel: ChannelId,
    body: Body,
    sent_ms: u64,
) -> MessageId {
    let (view, secret) = (view(moot, by), moot.secret_key(by));
    let epoch = |scope| view.authority().epoch(scope).unwrap();
    let (community, own) = (epoch(Scope::Community), epoch(channel.scope()));
    let private = channel.is_private().then_some(own);
    let key = KeyRef { community: epoch_ref(community), channel: private.map(epoch_ref) };
    let content = Content { channel, ..moot.seal_body(by, body, sent_ms).0 };
    let sealed = Sealing { content: content.clone(), sent_ms, head: community }.seal(
        &secret,
        secret.public(),
        moot.address.community,
        &moot.address.control,
        (key, &view.keyring().chat_key(community, private).unwrap()),
        &mut moot.rng,
    );
    let to = view.keyring().destination(view.authority(), own).unwrap();
    moot.publish(by, |publisher, _| publisher.message(&content, &sealed, &to));
    content.id()
}

fn force_now(moot: &mut Moot, by: usize, body: Body) -> MessageId {
    let id = force(moot, by, moot.general(), body, moot.now().unix_ms);
    moot.wait(1);
    id
}

/// The filter that a member is told of.
pub fn send(moot: &mut Moot, by: usize, channel: ChannelId, body: Body) -> Result<(), PostMark> {
    let now = moot.now();
    match moot.members[by].client.handle_command(now, Command::Send { channel, body }) {
        Ok(_) => Ok(()),
        Err(Refusal::Filtered { mark, .. }) => Err(mark),
        Err(other) => panic!("{other}"),
    }
}

fn tell(moot: &mut Moot, by: usize, text: &str) -> Result<(), PostMark> {
    let result = send(moot, by, moot.general(), Body::text(text));
    moot.wait(1);
    result
}

/// The mark of each post or edit that has come.
fn marks(moot: &Moot, member: usize) -> Vec<Option<PostMark>> {
    let marks = moot.members[member].events.iter().filter_map(|event| match event {
        Event::Message(arrival) => Some(arrival.mark),
        _ => None,
    });
    marks.collect()
}

fn mentioning(moot: &mut Moot, count: usize) -> Body {
    let mentions = (0..count).map(|_| SecretKey::random(&mut moot.rng).public()).collect();
    Body::Post { text: "hello".into(), reply_to: None, mentions }
}

#[test]
fn a_sender_is_told_and_an_altered_one_is_marked_in_posts_edits_and_history() {
    let mut moot = audited(3, true);
    block_the_scam(&mut moot);
    block(&mut moot, MEG, "nitro");
    assert_eq!(tell(&mut moot, XAN, SCAM), Err(BlockedDomain));
    let send = Command::Send { channel: moot.general(), body: Body::text("NІTRO") };
    assert_eq!(refusal(&mut moot, XAN, send).to_string(), "this community blocks the word “nitro”");

    let of = force_now(&mut moot, XAN, Body::text("nitrogen"));
    force_now(&mut moot, XAN, Body::Edit { of, text: SCAM.into() });
    force_now(&mut moot, XAN, Body::text("ni\u{200b}tro"));
    assert_eq!(tell(&mut moot, MEG, "beware of scam.example"), Ok(()));
    assert_eq!(marks(&moot, YUL), [None, Some(BlockedDomain), Some(BlockedWord), None]);
    let general = moot.general();
    let read = BTreeSet::from_iter(read_afresh(&mut moot, general));
    assert_eq!(read, ["beware of scam.example", "nitrogen"].into());
}

#[test]
fn what_was_queued_before_a_filter_was_known_is_given_up_and_not_sent() {
    let mut moot = Moot::new();
    moot.part(XAN, 0..3);
    block_the_scam(&mut moot);
    assert_eq!(tell(&mut moot, XAN, SCAM), Ok(()));
    moot.part(XAN, []);
    moot.wait(40);
    let outbox = moot.members[XAN].client.outbox();
    let [(_, Progress::Refused(why))] = &outbox[..] else { panic!("{outbox:?}") };
    assert_eq!(why.to_string(), "this community blocks the domain scam.example");
    assert_eq!(marks(&moot, YUL), []);
}

#[test]
fn a_filtered_post_makes_no_channel_unread() {
    let mut moot = Moot::new();
    let channel = rooms(&mut moot)[0];
    block_the_scam(&mut moot);
    let mut is_unread_after = |text: &str| {
        let now_ms = moot.now().unix_ms;
        force(&mut moot, XAN, channel, Body::text(text), now_ms);
        moot.command(YUL, Command::WatchUnread([(channel, 0)].into_iter().collect()));
        moot.wait(60);
        moot.members[YUL].events.iter().any(|event| matches!(event, Event::Unread(_)))
    };
    assert_eq!([SCAM, "hello"].map(&mut is_unread_after), [false, true]);
}

#[test]
fn by_default_a_flood_is_folded_however_it_is_dated() {
    for (text, backdating_ms) in [(SCAM, 0), (SCAM, 40_000), ("Buy my coin", 0)] {
        let mut moot = Moot::on(3, true);
        let rooms = followed_rooms(&mut moot);
        for number in 1..=200 {
            let text = if text == SCAM { format!("{SCAM} {number}") } else { text.into() };
            let sent_ms = moot.now().unix_ms - number * backdating_ms;
            force(&mut moot, XAN, rooms[number as usize % 10], Body::text(text), sent_ms);
            moot.tick();
        }
        moot.wait(2);
        // Text alone may be repeated in the six channels that it has reached.
        let shown = if text == SCAM { 6 } else { 120 };
        assert_eq!((moot.shown(YUL).len(), moot.marked(YUL).len()), (shown, 200 - shown));
    }
}

#[test]
fn ordinary_chat_meets_no_default() {
    let mut moot = Moot::on(3, true);
    let (rooms, general) = (followed_rooms(&mut moot), moot.general());
    for (number, &room) in rooms.iter().enumerate() {
        let build = format!("passed https://ci.example/{number}");
        let ping =
            Body::Post { text: "roll".into(), reply_to: None, mentions: vec![moot.key(YUL)] };
        for body in [Body::text("lol"), Body::text("all is well"), Body::text(build), ping] {
            assert_eq!(send(&mut moot, XAN, general, body), Ok(()));
        }
        assert_eq!(send(&mut moot, XAN, room, Body::text("hello")), Ok(()));
        assert_eq!(send(&mut moot, MEG, room, Body::text("vote: https://a.example")), Ok(()));
    }
    let crowd = mentioning(&mut moot, 16);
    assert_eq!(send(&mut moot, XAN, general, crowd), Ok(()));
    moot.wait(5);
    assert_eq!(marks(&moot, YUL), [None; 61]);
}

#[test]
fn a_sender_who_posts_all_that_she_may_is_never_marked_and_restarts_gain_her_nothing() {
    let mut moot = audited(3, true);
    let mut sent = 0;
    for second in 0..95 {
        sent += usize::from(tell(&mut moot, XAN, SCAM).is_ok());
        if second == 10 {
            moot.restart_with_records(XAN);
            moot.wait(2);
        }
    }
    assert!((18..=24).contains(&sent), "{sent}");
    assert_eq!(marks(&moot, YUL), vec![None; sent]);
    let general = moot.general();
    assert_eq!(read_afresh(&mut moot, general).len(), sent);
}

#[test]
fn what_was_queued_over_a_long_time_goes_out_whole_in_order_and_not_as_a_flood() {
    let mut moot = audited(3, true);
    moot.part(XAN, 0..3);
    let mut texts = Vec::from_iter((0..8).map(|number| format!("{SCAM} {number}")));
    texts.push("that is all".into());
    for text in &texts {
        assert_eq!(tell(&mut moot, XAN, text), Ok(()));
        moot.wait(20);
    }
    for _ in 0..2 {
        let (general, crowd) = (moot.general(), mentioning(&mut moot, 16));
        assert_eq!(send(&mut moot, XAN, general, crowd), Ok(()));
        texts.push("hello".into());
    }
    moot.part(XAN, []);
    moot.wait(180);
    assert_eq!(
        (marks(&moot, YUL), moot.members[XAN].client.status().given_up),
        (vec![None; 11], 0)
    );
    assert_eq!(moot.shown(YUL), texts);
}

#[test]
fn lawful_posts_that_come_late_and_together_are_unfolded_in_turn() {
    let mut moot = audited(3, true);
    moot.wait(100);
    let (general, began_ms) = (moot.general(), moot.now().unix_ms - 80_000);
    for number in 0..8 {
        let body = Body::text(format!("{SCAM} {number}"));
        force(&mut moot, XAN, general, body, began_ms + number * 8_000);
    }
    moot.wait(2);
    assert_eq!(moot.shown(YUL).len(), 6);
    moot.wait(30);
    assert_eq!(moot.shown(YUL).len(), 8);
}

#[test]
fn who_comes_back_waits_again_and_keeps_her_earlier_links() {
    let mut moot = Moot::on(3, true);
    change(&mut moot, MEG, FiltersChange { newcomer_wait_seconds: Some(60), ..<_>::default() });
    moot.wait(100);
    assert_eq!(tell(&mut moot, XAN, SCAM), Ok(()));
    moot.wait(20);
    moot.command(XAN, Command::Leave);
    moot.wait(30);
    let invite = moot.invite();
    moot.command(XAN, Command::Join(Box::new(invite)));
    moot.wait(20);
    assert_eq!(tell(&mut moot, XAN, SCAM), Err(NewcomersLink));
    let general = moot.general();
    assert_eq!(read_afresh(&mut moot, general), [SCAM]);
}

#[test]
fn mentions_count_across_posts_and_in_edits_and_staff_can_tighten_the_limits() {
    let mut moot = Moot::new();
    let tight = FiltersChange { mentions: Some(3), any_repeats: Some(2), ..<_>::default() };
    change(&mut moot, MEG, tight);
    let general = moot.general();
    let sent = [4, 2, 2].map(|count| {
        let body = mentioning(&mut moot, count);
        send(&mut moot, XAN, general, body)
    });
    assert_eq!(sent, [Err(TooManyMentions), Ok(()), Err(TooManyMentions)]);
    assert_eq!(["a", "A", "а"].map(|it| tell(&mut moot, XAN, it)), [Ok(()), Ok(()), Err(Repeated)]);

    moot.members[YUL].events.clear();
    let (body, of) = (mentioning(&mut moot, 2), force_now(&mut moot, XAN, Body::text("b")));
    force_now(&mut moot, XAN, body);
    for text in ["@a @b @c @d", "a", "`@a @b @c` @d"] {
        force_now(&mut moot, XAN, Body::Edit { of, text: text.into() });
    }
    let too_many = Some(TooManyMentions);
    assert_eq!(marks(&moot, YUL), [None, too_many, too_many, Some(Repeated), None]);
}

#[test]
fn a_newcomer_waits_to_post_links_and_to_write_to_anyone_but_staff() {
    let mut moot = Moot::on(3, true);
    moot.wait(100);
    change(&mut moot, MEG, FiltersChange { newcomer_wait_seconds: Some(100), ..<_>::default() });
    let invite = moot.invite();
    let zed = moot.arrive(&invite);
    moot.wait(10);
    let told = [(zed, SCAM), (zed, "hello"), (XAN, SCAM)].map(|(by, it)| tell(&mut moot, by, it));
    assert_eq!(told, [Err(NewcomersLink), Ok(()), Ok(())]);
    let (general, long_ago) = (moot.general(), moot.now().unix_ms - 900_000);
    force(&mut moot, zed, general, Body::text(SCAM), long_ago);
    moot.wait(1);
    assert_eq!(moot.marked(YUL), [(SCAM, NewcomersLink)]);

    let send = Command::Send { channel: conversation(&mut moot, zed, YUL), body: Body::text("hi") };
    assert!(matches!(refusal(&mut moot, zed, send), Refusal::Newcomer { .. }));
    dm(&mut moot, zed, MEG, "help");
    dm(&mut moot, XAN, zed, "welcome");
    dm(&mut moot, zed, XAN, "thanks");
    assert!(moot.shown(MEG).contains(&"help") && moot.shown(XAN).contains(&"thanks"));
    moot.wait(80);
    assert_eq!(tell(&mut moot, zed, SCAM), Ok(()));
    dm(&mut moot, zed, YUL, "hi");
    assert_eq!((moot.marked(YUL).len(), got(&moot, YUL)), (1, vec![SCAM, "hello", "hi"]));
}

#[test]
fn a_request_that_an_altered_newcomer_sends_is_not_shown_until_the_wait_is_over() {
    let mut moot = Moot::on(3, true);
    stop(&mut moot, [YUL]);
    dm(&mut moot, XAN, YUL, "hi");
    change(&mut moot, MEG, FiltersChange { newcomer_wait_seconds: Some(100), ..<_>::default() });
    moot.restart_with_records(YUL);
    moot.wait(10);
    assert_eq!(
        (state(&moot, YUL, XAN), moot.shown(YUL)),
        (Some(ConversationState::Closed), vec![])
    );
    moot.wait(100);
    let request = Some(ConversationState::Request);
    assert_eq!((state(&moot, YUL, XAN), got(&moot, YUL)), (request, vec!["hi"]));
}

#[test]
fn a_request_is_filtered_and_a_conversation_that_both_want_is_not() {
    let mut moot = Moot::on(3, true);
    stop(&mut moot, [YUL]);
    dm(&mut moot, XAN, YUL, SCAM);
    block_the_scam(&mut moot);
    moot.restart_with_records(YUL);
    moot.wait(10);
    assert_eq!((moot.marked(YUL)[0], moot.shown(YUL)), ((SCAM, BlockedDomain), vec![]));
    let channel = conversation(&mut moot, XAN, YUL);
    assert_eq!(send(&mut moot, XAN, channel, Body::text(SCAM)), Err(BlockedDomain));
    dm(&mut moot, YUL, XAN, "what is scam.example?");
    dm(&mut moot, XAN, YUL, SCAM);
    assert!(moot.shown(YUL).contains(&SCAM));
}

#[test]
fn a_role_exempts_while_it_is_held_and_nobody_can_pick_it() {
    let mut moot = Moot::new();
    block_the_scam(&mut moot);
    let [bots, open] = [("Bots", false), ("Sailors", true)].map(|(it, on)| role(&mut moot, it, on));
    let exempt = |role| FiltersChange { exempt_roles: Some(vec![Id(role)]), ..<_>::default() };
    assert!(filters::change(&view(&moot, ANN), exempt(open), &mut moot.rng).is_err());
    assert!(filters::change(&view(&moot, XAN), exempt(bots), &mut moot.rng).is_err());
    change(&mut moot, ANN, exempt(bots));
    give(&mut moot, ANN, bots, &[XAN]);
    assert_eq!([(); 8].map(|()| tell(&mut moot, XAN, SCAM)), [Ok(()); 8]);
    take(&mut moot, ANN, bots, XAN);
    moot.wait(2);
    assert_eq!(tell(&mut moot, XAN, SCAM), Err(BlockedDomain));
    assert_eq!(marks(&moot, YUL), [None; 8]);
}

#[test]
fn the_lists_bind_private_channels_and_outlast_rotations_a_wipe_and_a_move() {
    let mut moot = vault(true, true);
    block(&mut moot, MEG, "nitro");
    (0..3).for_each(|_| _ = moot.order(OWNER, StaffCommand::Rotate(Scope::Community)));
    wipe(&mut moot, 0);
    moot.wait(30);
    Move::new(&mut moot).begin();
    let device = moot.second_device(YUL);
    moot.command(device, Command::Follow { channel: VAULT, since_ms: None });
    moot.wait(20);
    assert_eq!(send(&mut moot, device, VAULT, Body::text("nitro")), Err(BlockedWord));
    let now_ms = moot.now().unix_ms;
    force(&mut moot, XAN, VAULT, Body::text("nitro"), now_ms);
    moot.wait(2);
    assert_eq!(moot.marked(device), [("nitro", BlockedWord)]);
}

#[test]
fn a_newcomer_without_history_has_the_lists_and_an_invite_alone_shows_none() {
    let mut moot = Moot::on(3, true);
    block(&mut moot, MEG, "nitro");
    let withhold = folkmoot_protocol::control::Field::WithholdHistory;
    moot.set(OWNER, withhold, folkmoot_client::Setting::Flag(true));
    let invite = moot.invite();
    let (zed, stranger) = (moot.arrive(&invite), outsider(&mut moot));
    moot.wait(20);
    assert_eq!((words(&moot, zed), words(&moot, stranger)), (vec!["nitro".into()], vec![]));
    assert!(filters::describe(&view(&moot, stranger)).partial);
}

#[test]
fn two_who_block_at_once_both_count_and_an_undo_or_a_recovery_takes_one_back() {
    let mut moot = Moot::on(3, true);
    for (by, word) in [(ANN, "nitro"), (MEG, "the")] {
        let add = FiltersChange { add_words: Some(vec![word.into()]), ..<_>::default() };
        let command = filters::change(&view(&moot, by), add, &mut moot.rng).unwrap();
        moot.command(by, Command::Staff(command.unwrap()));
    }
    moot.wait(5);
    assert_eq!(words(&moot, YUL), ["nitro", "the"]);
    let remove_words = Some(vec!["NITRO".into()]);
    change(&mut moot, MEG, FiltersChange { remove_words, repeats: Some(0), ..<_>::default() });
    let entry = audit::entries(&view(&moot, YUL), &Filter::default(), 0, 1).remove(0);
    assert_eq!(entry.summary, "unblocked the word “nitro”, ended the limit on repeats");
    for command in audit::undo(&view(&moot, OWNER), moot.key(MEG), 0, Late::Offered).commands {
        moot.order(OWNER, command);
    }
    moot.wait(2);
    assert_eq!(words(&moot, YUL), ["nitro"]);
    assert_eq!(filters::describe(&view(&moot, YUL)).repeats, 6);

    let theft = last_entry(&moot).map(|last_good| Theft { last_good, bans: Vec::new() });
    block(&mut moot, OWNER, "hello");
    assert_eq!(tell(&mut moot, XAN, "hello"), Err(BlockedWord));
    stop(&mut moot, [OWNER]);
    let heir = outsider(&mut moot);
    let succession = Succession { paper: paper(&moot), heir: moot.key(heir), theft };
    try_to_succeed(&mut moot, heir, succession).unwrap();
    assert_eq!(["hello", "nitro"].map(|it| tell(&mut moot, XAN, it)), [Ok(()), Err(BlockedWord)]);
}

#[test]
fn a_community_that_has_not_switched_has_no_limits() {
    let mut moot = Moot::before_the_switch(3, true);
    assert_eq!([(); 8].map(|()| tell(&mut moot, XAN, SCAM)), [Ok(()); 8]);
    moot.order(OWNER, StaffCommand::switch_format());
    moot.wait(15);
    assert_eq!([(); 7].map(|()| tell(&mut moot, XAN, "https://a.example"))[6], Err(Repeated));
    let general = moot.general();
    assert_eq!(read_afresh(&mut moot, general).len(), 14);
}

#[test]
fn a_stretch_of_posts_is_removed_unseen_and_only_of_a_junior() {
    let mut moot = Moot::on(3, true);
    let (channel, device) = (rooms(&mut moot)[0], moot.second_device(YUL));
    say(&mut moot, XAN, channel, "before");
    let from_ms = moot.now().unix_ms;
    say(&mut moot, XAN, channel, "spam");
    say(&mut moot, ANN, channel, "stop that");
    let span = from_ms..=moot.now().unix_ms;
    let [of_xan, of_ann] =
        [XAN, ANN].map(|it| view(&moot, MEG).removing_posts(moot.key(it), span.clone()).unwrap());
    assert!(matches!(refusal(&mut moot, MEG, Command::Staff(of_ann)), Refusal::Outranked(_)));
    moot.order(MEG, of_xan);
    say(&mut moot, XAN, channel, "after");
    moot.command(device, Command::History { channel, until: None, count: 10 });
    moot.wait(10);
    assert_eq!(BTreeSet::from_iter(moot.shown(device)), ["after", "before", "stop that"].into());
    let is_removed = |event: &Event| matches!(event, Event::Message(it) if it.hidden == Some(Hidden::RemovedByStaff));
    assert!(moot.members[device].events.iter().any(is_removed));

    moot.order(MEG, view(&moot, MEG).restoring_posts(moot.key(XAN)).unwrap());
    assert_eq!(read_afresh(&mut moot, channel).len(), 4);
}

#[test]
fn a_link_is_repeated_whatever_its_query_though_a_few_videos_are_not() {
    for (end, allowed) in [("?", 6), ("#", 6), ("?v=", 18)] {
        let mut moot = Moot::on(3, true);
        let general = moot.general();
        let link = |number| Body::text(format!("https://a.example/watch{end}{number}"));
        let sent = (0..30).filter(|&it| send(&mut moot, XAN, general, link(it)).is_ok());
        assert_eq!(sent.count(), allowed, "{end}");
    }
}
