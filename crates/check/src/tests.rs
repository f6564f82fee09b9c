//! The checker's reading of the rules against the clients' fold, and the breaches that only a wrong fold can commit.
//! The other promises are broken on purpose in the lab's `tests/doctored`, on the tapes of real clients.

use std::sync::Arc;

use folkmoot_protocol::authority::Authority;
use folkmoot_protocol::codec::Codec;
use folkmoot_protocol::control::{
    Action, Admission, ControlEvent, Draft, Edit, Field, Permissions, Rank, Value,
};
use folkmoot_protocol::crypto::{Secret, SecretKey};
use folkmoot_protocol::ids::{ChannelId, MemberKey, Scope};
use folkmoot_protocol::invite::Address;
use folkmoot_protocol::keys::{Header, Tail};
use folkmoot_protocol::recovery::Paper;
use folkmoot_protocol::wire::{ControlKey, Payload};
use rand::seq::{IndexedRandom, SliceRandom};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::belief::{Belief, State};
use crate::record::Witness;
use crate::recorder::Publication;
use crate::*;

const ACCOUNTS: u8 = 6;

fn key(account: u8) -> SecretKey {
    SecretKey::from_seed(&Secret([account; 32]))
}

fn random_action(rng: &mut ChaCha8Rng, keys: &[SecretKey]) -> Action {
    let target: MemberKey = keys.choose(rng).unwrap().public();
    let scope = if rng.random_bool(0.75) {
        Scope::Community
    } else {
        Scope::Channel(ChannelId([0x80; 16]))
    };
    match rng.random_range(0..14) {
        0..4 => {
            let lacking =
                Permissions::from_bits_truncate(rng.random::<u32>() & rng.random::<u32>());
            let permissions = if rng.random_bool(0.7) { Permissions::all() } else { !lacking };
            let rank = Rank([10, 30, 50][rng.random_range(0..3)]);
            Action::Grant { to: target, rank, permissions, role: None, request_key: [].into() }
        }
        4 => Action::Demote { target },
        5..7 => Action::Admit {
            scope,
            invite: None,
            members: vec![Admission::new(target, None)],
            names: None,
        },
        7 => Action::Kick { scope, targets: vec![target], left: false, reason: None },
        8 => {
            let targets =
                std::collections::BTreeSet::from([target, keys.choose(rng).unwrap().public()]);
            Action::Ban { targets: targets.into_iter().collect(), purge: false, reason: None }
        }
        9 => Action::Unban { targets: vec![target] },
        10 => {
            let field = [Field::Lockdown, Field::Relays, Field::Name][rng.random_range(0..3)];
            Action::Edit { edits: vec![Edit { field, value: Value::Number(rng.random()) }] }
        }
        _ => Action::Rotate { scope, keys: [].into() },
    }
}

fn random_succession(rng: &mut ChaCha8Rng, keys: &[SecretKey]) -> Action {
    let count = rng.random_range(1..4);
    let mut bans = Vec::from_iter(keys.choose_multiple(rng, count).map(SecretKey::public));
    let heir = bans.pop().unwrap();
    bans.sort();
    Action::Succeed {
        number: rng.random_range(1..4),
        heir,
        bans,
        request_key: [].into(),
        format: Default::default(),
    }
}

fn random_history(seed: u64) -> Vec<Arc<ControlEvent>> {
    history_with(seed, None)
}

/// Much of it is concurrent, backdated or void. It has successions if it has a recovery key.
fn history_with(seed: u64, recovery: Option<Paper>) -> Vec<Arc<ControlEvent>> {
    let rng = &mut ChaCha8Rng::seed_from_u64(seed);
    let keys: Vec<SecretKey> = (0..ACCOUNTS).map(key).collect();
    let salt = [0; 16];
    let header = recovery.as_ref().map_or(Vec::new(), |paper| {
        let tail = Some(Tail::Recovery(paper.recovery(&keys[0], &salt)));
        Header { tail, ..Header::default() }.to_bytes()
    });
    let recovery = recovery.map(|paper| paper.key(&salt));
    let action = Action::Genesis { salt, request_key: keys[0].public(), keys: header.into() };
    let genesis = Draft { community: None, under: None, parents: Vec::new(), at: seed, action };
    let mut events = vec![Arc::new(genesis.sign(&keys[0]).unwrap())];
    for at in 0..40 {
        let grants = events[1..].iter().filter_map(|event| {
            let to = event.appointee()?;
            Some((keys.iter().find(|key| key.public() == to)?, event.id()))
        });
        let term = grants.collect::<Vec<_>>().choose(rng).copied().filter(|_| rng.random_bool(0.7));
        let (signer, under) =
            term.map_or((&keys[0], None), |(holder, grant)| (holder, Some(grant)));
        let recent = &events[events.len().saturating_sub(rng.random_range(1..8))..];
        let mut parents: Vec<_> = recent.choose_multiple(rng, 2).map(|event| event.id()).collect();
        parents.sort();
        let draft = Draft {
            community: Some(events[0].community()),
            under,
            parents,
            at,
            action: random_action(rng, &keys),
        };
        let event = match &recovery {
            Some(recovery) if rng.random_bool(0.12) => {
                let action = random_succession(rng, &keys);
                let signer = if rng.random_bool(0.85) { recovery } else { signer };
                Draft { under: None, action, ..draft }.sign(signer)
            }
            _ => draft.sign(signer),
        };
        events.push(Arc::new(event.unwrap()));
    }
    events
}

/// What a client believes after each event.
fn beliefs(events: &[Arc<ControlEvent>]) -> Vec<Belief> {
    let mut authority = Authority::new(events[0].community());
    let believe = |event: &Arc<ControlEvent>| {
        authority.insert(event.clone()).unwrap();
        Belief::of(0, 0, &authority, &[])
    };
    events.iter().map(believe).collect()
}

/// Judges clients that saw `events` published, and held these beliefs.
fn judged(events: &[Arc<ControlEvent>], clients: Vec<Vec<Belief>>) -> Report {
    let account = |number| Account {
        key: key(number).public(),
        name: String::new(),
        class: 0,
        independent: true,
        passive: false,
        insider: false,
        removable: false,
    };
    let (community, control, owner) =
        (events[0].community(), ControlKey(Secret([0; 32])), key(0).public());
    let stage = Stage::new(Script {
        seed: 0,
        address: Address {
            community,
            control,
            owner,
            staff: Vec::new(),
            epoch: None,
            relays: Vec::new(),
        },
        start_unix_ms: 0,
        duration: SECOND,
        end: SECOND,
        accounts: (0..ACCOUNTS).map(account).collect(),
        channels: Vec::new(),
        classes: Vec::new(),
        messages: Vec::new(),
        latency_windows: Vec::new(),
        overload: None,
        heals: Vec::new(),
        send_quorum: None,
        unreliable_relays: Vec::new(),
        lying_vouchers: Vec::new(),
    });
    let publish = |event: &Arc<ControlEvent>| {
        let payload = Payload::Control(Box::new((***event).clone())).to_bytes();
        Publication { payload, addresses: Vec::new(), by: 0, at: 0, acks: 0, saved: None }
    };
    let witnesses = (0..).zip(clients).map(|(account, beliefs)| Witness {
        account,
        beliefs,
        ..Witness::default()
    });
    let record = Record {
        publications: events.iter().map(publish).collect(),
        witnesses: witnesses.collect(),
        ..Record::default()
    };
    judge(Evidence {
        stage: &stage,
        records: vec![Record::from_bytes(&record.to_bytes()).unwrap()],
        archive: Archive::new(&stage),
        identity: &|account| key(account as u8),
        measured: Measured::default(),
        not_run: Vec::new(),
        shared_state: String::new(),
        machine: serde_json::Value::Null,
        machines: None,
    })
}

fn broken(report: &Report) -> Vec<Promise> {
    report.broken().map(|(promise, _)| promise).collect()
}

#[test]
fn the_fold_follows_the_rules_on_random_histories() {
    for seed in 0..500 {
        let events = random_history(seed);
        let report = judged(&events, vec![beliefs(&events)]);
        assert_eq!(report.promises[&Promise::Authority].checked, events.len() as u64);
        assert!(report.passed(), "seed {seed}:\n{report}");
    }
}

#[test]
fn the_fold_follows_the_rules_through_successions_in_any_order_of_arrival() {
    for seed in 0..500 {
        let events = history_with(seed, Some(Paper::from_seed(&[0; 32])));
        let mut shuffled = events.clone();
        shuffled.shuffle(&mut ChaCha8Rng::seed_from_u64(seed));
        let report = judged(&events, vec![beliefs(&events), beliefs(&shuffled)]);
        assert_eq!(report.promises[&Promise::Authority].checked, 2 * events.len() as u64);
        assert!(report.passed(), "seed {seed}:\n{report}");
    }
}

#[test]
fn clients_that_differ_in_any_part_of_their_state_are_caught() {
    let events = random_history(0);
    let right = beliefs(&events).pop().unwrap();
    let changes: [fn(&mut State); 5] = [
        |state| state.roster ^= 1,
        |state| state.ranks ^= 1,
        |state| state.banlist ^= 1,
        |state| state.epoch = None,
        |state| state.sendable ^= true,
    ];
    for change in changes {
        let mut wrong = right.clone();
        change(&mut wrong.state);
        let report = judged(&events, vec![vec![right.clone()], vec![wrong]]);
        assert_eq!(broken(&report), [Promise::SameState, Promise::Authority]);
    }
}

#[test]
fn clients_that_all_obey_a_ban_by_a_plain_member_are_caught() {
    let mut events = random_history(0);
    events.truncate(1);
    let ban = |by: u8| {
        let action = Action::Ban { targets: vec![key(2).public()], purge: false, reason: None };
        let draft = Draft {
            community: Some(events[0].community()),
            under: None,
            parents: vec![events[0].id()],
            at: 0,
            action,
        };
        vec![events[0].clone(), Arc::new(draft.sign(&key(by)).unwrap())]
    };
    let mut obedient = beliefs(&ban(1)).pop().unwrap();
    obedient.state.banlist = beliefs(&ban(0))[1].state.banlist;
    assert_eq!(broken(&judged(&ban(1), vec![vec![obedient]; 2])), [Promise::Authority]);
}

#[test]
fn a_limit_is_met_only_by_a_figure_that_the_run_produced() {
    let judge = |limits: &str| {
        let mut report = judged(&random_history(0)[..1], Vec::new());
        report.figures.insert("adoption_max_s", Figure(f64::INFINITY));
        report.apply_limits(&serde_json::from_str(limits).unwrap());
        report.passed()
    };
    assert!(judge(r#"{"epochs_max": 1}"#));
    assert!(!judge(r#"{"epochs_max": -1}"#));
    assert!(!judge(r#"{"adoption_max_s": 1e300}"#));
    assert!(!judge(r#"{"join_p99_s": 5}"#));
    assert!(!judge(r#"{"epochs_max": {"no such class": 1}}"#));
}
