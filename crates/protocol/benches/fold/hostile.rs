//! What a hostile admin can make each event cost, by piling them onto one account, field or fork point.

use folkmoot_protocol::authority::Authority;
use folkmoot_protocol::control::{Action, Field, Permissions, Rank};
use folkmoot_protocol::ids::MemberKey;

use crate::cast::*;
use crate::{take_in, timed};

/// Adds the `n`th event of an attack by an admin.
type Attack = fn(&mut Log, Actor, usize);

/// Adds an event that saw nothing but the admin's own grant.
fn fork(log: &mut Log, admin: Actor, action: Action) {
    log.fork(admin, admin.1.as_slice(), action);
}

fn term(to: MemberKey) -> Action {
    grant(to, Rank::MODERATOR, Permissions::MODERATOR)
}

const ATTACKS: [(&str, Attack); 11] = [
    ("forked bans of many", |log, by, n| fork(log, by, ban(&[account(n)]))),
    ("forked rotations", |log, by, _| fork(log, by, rotate(ALL))),
    ("forked grants to many", |log, by, n| fork(log, by, term(account(n)))),
    ("forked edits of one field", |log, by, n| fork(log, by, edit(Field::Name, n as u64))),
    ("forked bans of one", |log, by, _| fork(log, by, ban(&[XAN]))),
    ("forked demotions of one", |log, by, n| {
        fork(log, by, if n == 0 { term(MEG) } else { demote(MEG) })
    }),
    ("forked grants and demotions of one", |log, by, n| {
        fork(log, by, if n % 2 == 0 { term(MEG) } else { demote(MEG) })
    }),
    ("a chain of grants and bans of one", |log, by, n| {
        log.then(by, if n % 2 == 0 { term(MEG) } else { ban(&[MEG]) });
    }),
    ("a chain of grants, demotions and rotations", |log, by, n| {
        log.then(by, [term(account(n / 3)), demote(account(n / 3)), rotate(ALL)][n % 3].clone());
    }),
    ("grants, demotions and a junior's kicks of one", |log, by, n| {
        let junior = Actor(ART, log.events.get(2).map(|grant| grant.id()));
        match n % 3 {
            _ if n == 0 => log.then(by, term(ART)),
            0 => log.then(junior, kick(ALL, &[MEG])),
            1 => log.then(by, term(MEG)),
            _ => log.then(by, demote(MEG)),
        };
    }),
    ("two chains, merged at every step", |log, by, n| {
        let back = |steps: usize| log.events[log.events.len().saturating_sub(steps).max(1)].id();
        let parents = if n % 3 == 2 { vec![back(1), back(2)] } else { vec![back(3)] };
        log.fork(by, &parents, ban(&[account(n)]));
    }),
];

pub fn measure() {
    const SIZES: [usize; 3] = [250, 1_000, 4_000];
    println!(
        "\nhostile: the mean cost of an event, with sendable and both digests, over {SIZES:?} events"
    );
    for (name, attack) in ATTACKS {
        print!("  {name:<44}");
        for size in SIZES {
            let mut log = Log::new();
            let admin = log.appoint(ANN, Rank::ADMIN, Permissions::ADMIN);
            (0..size).for_each(|n| attack(&mut log, admin, n));
            let mut authority = Authority::new(log.community());
            let (_, time) = timed(|| {
                log.events.iter().for_each(|event| take_in(&mut authority, [event.clone()]))
            });
            print!("{:>10.1?}", time / size as u32);
            if time.as_secs() > 10 {
                print!("  (too slow to go on)");
                break;
            }
        }
        println!();
    }
}
