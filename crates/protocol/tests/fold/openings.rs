//! Openings that lead random histories into corners of the rules which chance alone does not find.

use folkmoot_protocol::control::{Action, Permissions, Rank};
use folkmoot_protocol::ids::MemberKey;

use crate::cast::*;

pub const OPENINGS: [fn(&mut Log); 5] = [
    a_late_shield_spends_a_ban,
    a_voided_ending_restores_a_shield,
    a_voided_unban_revives_an_ending,
    a_voided_rotation_demands_nothing,
    a_weak_rotation_makes_nothing_final,
];

/// ART outranks ANN, who outranks MEG.
fn staff(log: &mut Log) -> [Actor; 3] {
    [(ART, 70), (ANN, 50), (MEG, 30)]
        .map(|(key, rank)| log.appoint(key, Rank(rank), Permissions::all()))
}

fn term(to: MemberKey, rank: u8) -> Action {
    grant(to, Rank(rank), Permissions::all())
}

/// ```text
/// start ─┬─ ann bans xan ── meg grants xan 10
///        └─ art grants xan 50
/// ```
fn a_late_shield_spends_a_ban(log: &mut Log) {
    let ([art, ann, meg], start) = (staff(log), log.last());
    log.then(ann, ban(&[XAN]));
    log.then(meg, term(XAN, 10));
    log.fork(art, &[start], term(XAN, 50));
}

/// ```text
/// xan gets 50 ─┬─ art demotes xan ── ann bans xan ── meg grants xan 10
///              └─ the owner demotes art
/// ```
fn a_voided_ending_restores_a_shield(log: &mut Log) {
    let ([art, ann, meg], start) = (staff(log), log.then(BY_OWNER, term(XAN, 50)));
    log.then(art, demote(XAN));
    log.then(ann, ban(&[XAN]));
    log.then(meg, term(XAN, 10));
    log.fork(BY_OWNER, &[start], demote(ART));
}

/// ```text
/// ann bans xan ─┬─ art unbans xan ── meg grants xan 10
///               └─ the owner demotes art
/// ```
fn a_voided_unban_revives_an_ending(log: &mut Log) {
    let [art, ann, meg] = staff(log);
    let start = log.then(ann, ban(&[XAN]));
    log.then(art, Action::Unban { targets: vec![XAN] });
    log.then(meg, term(XAN, 10));
    log.fork(BY_OWNER, &[start], demote(ART));
}

/// ```text
/// start ─┬─ ann bans xan ── meg rotates
///        └─ art demotes meg ── art rotates
/// ```
fn a_voided_rotation_demands_nothing(log: &mut Log) {
    let ([art, ann, meg], start) = (staff(log), log.last());
    log.then(ann, ban(&[XAN]));
    log.then(meg, rotate(ALL));
    log.fork(art, &[start], demote(MEG));
    log.then(art, rotate(ALL));
}

/// ```text
/// start ─┬─ meg bans xan ── yul, who has ann's rank but may not ban, rotates
///        └─ ann demotes meg
/// ```
fn a_weak_rotation_makes_nothing_final(log: &mut Log) {
    let [_, ann, meg] = staff(log);
    let yul = log.appoint(YUL, Rank(50), Permissions::all() - Permissions::BAN);
    let start = log.last();
    log.then(meg, ban(&[XAN]));
    log.then(yul, rotate(ALL));
    log.fork(ann, &[start], demote(MEG));
}
