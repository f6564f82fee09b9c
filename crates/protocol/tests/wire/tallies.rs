//! What a tally's envelope proves, and that cutting one claims nothing that a part does not hold.

use folkmoot_protocol::codec::Codec;
use folkmoot_protocol::limits::{MAX_NOSTR_EVENT_BYTES, MAX_TALLY_IDS};
use folkmoot_protocol::tally::{Read, Source, Tallier, Tally, TallyKey, is_announcement};
use folkmoot_protocol::wire::{KIND, Received, ShortId};
use proptest::prelude::*;

use crate::*;

const START: u64 = 1_800_000_000;

fn tally_key() -> TallyKey {
    TallyKey(Secret([5; 32]))
}

fn tallier() -> Tallier {
    tally_key().tallier(&key(1), &TextKey(Secret([12; 32])).write_key()).unwrap()
}

fn tally(length: u64, ids: Vec<(u64, ShortId)>) -> Tally {
    let (from, until) = (START, START + length);
    let read = vec![Read { source: Source::of("wss://relay.example"), from, until }];
    Tally::new(ChannelId([6; 16]), from..=until, read, ids)
}

fn example() -> Tally {
    tally(59, vec![(START + 5, ShortId([13; 12])), (START + 7, ShortId([14; 12]))])
}

fn received(envelope: &Envelope) -> Received {
    Received::parse(envelope.json()).unwrap()
}

#[test]
fn a_tally_opens_only_under_its_key_and_in_its_signers_envelope() {
    let sealed = received(&tallier().seal(example(), &mut rng()));
    assert_eq!(tally_key().open(&sealed), Ok((key(1).public(), example())));
    assert!(TallyKey(Secret([6; 32])).open(&sealed).is_err());
    let copy = Envelope::new(&key(2), KIND, sealed.created_at, &sealed.addresses, &sealed.content);
    assert!(tally_key().open(&received(&copy)).is_err());
}

#[test]
fn an_announcement_is_neither_a_message_nor_a_tally() {
    let announced = received(&tallier().announce(example(), &control(), START + 999, &mut rng()));
    assert!(is_announcement(&announced.content, &control()));
    assert_eq!(tally_key().open_announcement(&announced), Ok((key(1).public(), example())));
    assert!(tally_key().open(&announced).is_err());
    let message = received(&envelope(&sealing(Body::text("hello"))));
    assert!(!is_announcement(&message.content, &control()));
    assert_eq!(announced.addresses, message.addresses);
}

#[test]
fn a_reader_of_any_second_of_a_span_finds_its_tally() {
    for length in [0, 256, 257, 1 << 14, (1 << 14) + 1, 1 << 20, 1 << 30] {
        let sealed = received(&tallier().seal(tally(length, vec![]), &mut rng()));
        let key = tally_key();
        let mut asked = key.addresses_until(ChannelId([6; 16]), START);
        assert!(
            asked.any(|(tag, until)| sealed.addresses.contains(&tag) && sealed.created_at <= until)
        );
    }
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(24))]

    #[test]
    fn the_parts_of_a_tally_fit_and_each_is_true_by_itself(
        crowds in prop::collection::btree_map(0..12u64, prop_oneof![1..600u32, 2_400..2_600u32], 0..6),
    ) {
        let id = |n: u32| ShortId(std::array::from_fn(|at| n.to_be_bytes()[at % 4]));
        let ids = crowds.iter().flat_map(|(&at, &count)| (0..count).map(move |n| (START + at, id(n))));
        let whole = tally(11, ids.collect());
        let parts = whole.clone().cut();
        prop_assert_eq!(&Vec::from_iter(parts.iter().flat_map(|part| part.ids.clone())), &whole.ids);
        for second in whole.seconds() {
            let count = |tally: &Tally| tally.ids.iter().filter(|id| id.0 == second).count();
            let claims = |part: &&Tally| part.read.iter().any(|read| read.seconds().contains(&second));
            let claimed = Vec::from_iter(parts.iter().filter(claims).map(count));
            prop_assert_eq!(claimed, Vec::from_iter(Some(count(&whole)).filter(|&n| n <= MAX_TALLY_IDS)));
        }
        for part in parts {
            prop_assert_eq!(Tally::from_bytes(&part.to_bytes()), Ok(part.clone()));
            prop_assert!(tallier().seal(part, &mut rng()).frame.len() < MAX_NOSTR_EVENT_BYTES);
        }
    }
}

proptest! {
    #[test]
    fn a_damaged_tally_is_refused_or_canonical(at in 0..80usize, byte: u8) {
        let mut bytes = example().to_bytes();
        let at = at % bytes.len();
        bytes[at] = byte;
        prop_assert!(Tally::from_bytes(&bytes).map_or(true, |tally| tally.to_bytes() == bytes));
    }
}
