use folkmoot_protocol::ids::PublicKey;

use super::*;

const ALL: RangeInclusive<u64> = 0..=999;
const ANN: PublicKey = PublicKey([1; 32]);

/// Relays are letters.
fn list(seconds: RangeInclusive<u64>, relays: &str, handover: Option<Handover>) -> Listing {
    Listing {
        seconds,
        relays: relays.chars().map(|it| Listed::new(it.to_string(), handover)).collect(),
    }
}

fn on(relays: &str) -> Evidence {
    let lists = vec![list(0..=u64::MAX, relays, None)];
    Evidence { lists, ..Evidence::default() }.with(relays, State::Answered, 0)
}

/// From a, b and c to x, y and z.
fn moved_at(at: u64) -> Evidence {
    let lists =
        vec![list(0..=at, "abc", Some(Handover { to: 1, at })), list(at..=999, "xyz", None)];
    Evidence { lists, ..on("xyz") }.with("abc", State::Gone(at), 0)
}

impl Evidence {
    fn with(mut self, relays: &str, state: State, began: u64) -> Self {
        let relay = Relay { state, began, says_began: began, ..Relay::default() };
        self.relays.extend(relays.chars().map(|url| (url.to_string(), relay)));
        self
    }

    fn tallied(mut self, relays: &str, seconds: RangeInclusive<u64>, missing: &[u64]) -> Self {
        let read = relays.chars().map(|url| (url.to_string(), seconds.clone())).collect();
        let (read_after_loss, missing) = (Vec::new(), missing.to_vec());
        let tally = Checked { signer: ANN, shows_loss: None, read, read_after_loss, missing };
        self.tallies.push(Checked { shows_loss: tally.lacking(), ..tally });
        self
    }

    fn short(&self) -> Vec<(RangeInclusive<u64>, &'static str)> {
        let firm = judge(self, &ALL).into_gaps().into_iter().filter(Gap::is_firm);
        let name = |cause| match cause {
            Cause::Unread { .. } => "unread",
            Cause::Lost { .. } => "lost",
            Cause::Missing { .. } => "missing",
            other => panic!("{other:?}"),
        };
        firm.map(|gap| (gap.seconds(), name(gap.cause))).collect()
    }
}

#[test]
fn silent_relays_matter_once_they_could_have_saved_a_message() {
    assert!(judge(&on("abcdefgh").with("ab", State::Silent, 0), &ALL).is_whole());
    assert_eq!(on("abcdefgh").with("abc", State::Silent, 0).short(), [(ALL, "unread")]);
}

#[test]
fn a_replaced_minority_only_warns_unless_another_relay_is_silent() {
    let replaced = on("abcdefgh").with("abcd", State::Answered, 100);
    let Verdict::Whole(Whole { warnings }) = judge(&replaced, &ALL) else { panic!() };
    assert!(matches!(&Vec::from_iter(warnings)[..], [Gap { cause: Cause::Replaced { .. }, .. }]));
    assert_eq!(replaced.clone().with("h", State::Silent, 0).short(), [(0..=102, "unread")]);
    assert_eq!(replaced.with("e", State::Answered, 50).short(), [(0..=52, "lost")]);
}

#[test]
fn a_tally_accounts_for_replaced_stores_but_where_its_ids_are_missing() {
    let replaced = on("abc").with("abc", State::Answered, 100);
    assert_eq!(replaced.clone().tallied("ab", 0..=79, &[]).short(), [(80..=102, "lost")]);
    let lacking = replaced.tallied("abc", 0..=200, &[10, 20]);
    assert_eq!(lacking.short(), [(10..=20, "lost"), (10..=20, "missing")]);
}

#[test]
fn only_staff_can_show_that_a_message_is_missing_from_relays_that_have_all_answered() {
    let mut rolled_back = on("abc").tallied("abc", 0..=200, &[10]);
    assert_eq!(rolled_back.short(), [(10..=10, "missing")]);
    rolled_back.tallies[0].shows_loss = None;
    assert_eq!(rolled_back.short(), []);
}

#[test]
fn retired_relays_are_accounted_for_while_those_that_were_given_the_copy_are() {
    assert_eq!(moved_at(100).short(), []);
    assert_eq!(moved_at(100).with("xy", State::Silent, 0).short(), [(ALL, "unread")]);
    let replaced = moved_at(100).with("xy", State::Answered, 200);
    assert_eq!(replaced.short(), [(0..=202, "lost")]);
    assert_eq!(replaced.tallied("x", 0..=300, &[]).short(), []);
}

#[test]
fn a_move_does_not_end_an_earlier_loss() {
    assert_eq!(moved_at(100).with("ab", State::Gone(100), 50).short(), [(0..=52, "lost")]);
}

#[test]
fn an_acceptance_excuses_no_later_loss() {
    for (given_at, is_whole) in [(99, false), (100, true)] {
        let mut evidence = on("a").with("a", State::Answered, 100).tallied("a", 0..=50, &[5]);
        evidence
            .accepted
            .push(Accepted { seconds: 0..=200, heirs: Handover { to: 0, at: given_at } });
        assert_eq!(evidence.short().len(), if is_whole { 0 } else { 3 });
    }
}

#[test]
fn nothing_is_lost_from_before_the_channel() {
    let evidence = Evidence { since: 110, ..on("a").with("a", State::Answered, 100) };
    assert_eq!(evidence.tallied("a", 0..=50, &[5]).short(), []);
}

#[test]
fn a_long_chain_of_moves_is_judged_at_once() {
    let mut evidence = moved_at(0);
    let step = |at: u64| list(at..=at, "abc", Some(Handover { to: at as usize + 1, at }));
    evidence.lists = (0..200).map(step).chain([list(200..=999, "xyz", None)]).collect();
    assert_eq!(evidence.short(), []);
}

#[test]
fn an_acceptance_lasts_while_the_relays_of_that_moment_are_accounted_for() {
    let accepted = |mut evidence: Evidence| {
        evidence.accepted.push(Accepted { seconds: 0..=110, heirs: Handover { to: 0, at: 110 } });
        evidence
    };
    assert_eq!(accepted(moved_at(200).with("abc", State::Gone(200), 100)).short(), []);
    let wiped = accepted(on("abc").with("abc", State::Answered, 100));
    let wiped = wiped.with("a", State::Answered, 200).tallied("bc", 103..=999, &[]);
    assert_eq!(wiped.short(), []);

    let mut again = wiped.with("b", State::Answered, 300);
    assert_eq!(again.short(), [(0..=102, "lost")]);
    again.tallies[0].read_after_loss = ["b", "c"].map(|url| (url.into(), 0..=102)).into();
    assert_eq!(again.short(), []);
    again.accepted.clear();
    assert_eq!(again.short(), [(0..=102, "lost")]);
}

#[test]
fn a_backup_answers_for_its_time_but_not_for_what_its_original_had_lost() {
    let mut restored = on("a");
    let relay = Relay { began: 300, restored_before: 200, wiped: 100, ..restored.relay("a") };
    restored.relays.insert("a".into(), relay);
    assert_eq!(restored.short(), [(0..=102, "lost"), (200..=302, "lost")]);
}

#[test]
fn a_store_that_began_while_its_relay_was_off_the_list_has_lost_nothing() {
    let lists = vec![
        list(0..=130, "a", Some(Handover { to: 1, at: 110 })),
        list(85..=230, "b", Some(Handover { to: 2, at: 210 })),
        list(185..=999, "a", None),
    ];
    let mut back = Evidence { lists, ..on("a") }.with("a", State::Answered, 197);
    back = back.with("b", State::Gone(210), 0);
    back.lists[2].relays[0].since = 200;
    assert_eq!(back.short(), []);
    assert_eq!(back.with("a", State::Answered, 201).short(), [(185..=203, "lost")]);
}
