//! What is sent gets saved, and what is saved is kept and reaches its readers.

use std::cmp::Reverse;

use folkmoot_protocol::control::Action;
use folkmoot_protocol::ids::Scope;
use folkmoot_protocol::message::EpochRef;

use super::Case;
use super::secrecy::removed_before;
use crate::limits::GRACE;
use crate::promise::{Promise, Tally};
use crate::record::Slice;
use crate::recorder::{Fate, Gap, Owed, Spell};
use crate::report::Observed;
use crate::rules::Fold;
use crate::{Time, seconds, short};

pub fn check(
    case: &Case<'_>,
    tally: &mut Tally,
    observed: &mut Observed,
    not_run: &mut Vec<String>,
) {
    sends(case, tally, observed, not_run);
    // A report lists only the first misses. One that lasted to the end may be a loss, and must not be hidden by the late ones.
    let mut gaps = Vec::from_iter(&case.record.gaps);
    gaps.sort_by_key(|gap| match gap.owed {
        Owed::Follower { until: time, .. }
        | Owed::Fetch { asked: time, .. }
        | Owed::Page { asked: time, .. } => Reverse(time),
    });
    gaps.into_iter().for_each(|gap| missed(case, gap, tally, observed));
    holdings(case, tally);
    for witness in case.honest() {
        for &id in &witness.called_saved {
            let acks =
                case.log.number(id).map_or(0, |event| case.provenance(event).acks.count_ones());
            tally.check(Promise::SavedAtThree, acks as usize >= case.stage.majority(), || {
                let (account, event) = (witness.account, id >> 32);
                format!("account {account} called control event {event:08x} saved, which {acks} relays acknowledged")
            });
        }
    }
}

/// Whether the scenario took a message's sender away before it could be expected to have saved it.
fn was_cut_short(case: &Case<'_>, number: u32) -> bool {
    let planned = case.stage.planned(number);
    let presence = case.witness(planned.sender).map(|sender| &sender.presence);
    let stayed = presence.and_then(|presence| presence.at(planned.at)).is_some_and(|spell| {
        matches!(spell.reach, crate::Reach::Connected { .. })
            && spell.during.end >= planned.at + GRACE
    });
    !stayed
        || case.was_removed(
            planned.sender,
            case.scope(planned),
            planned.at..planned.at + GRACE,
            true,
        )
}

/// Whether a message's sender crossed a partition before any reliable relay had acknowledged it, and stayed beyond the reader's
/// reach up to `until`. The brief promises a message only while a relay that acknowledged it is in reach.
fn was_kept_out_of_reach(case: &Case<'_>, number: u32, reader: u32, until: Time) -> bool {
    let Some(kept) = case.sent(number).and_then(|sent| sent.first_kept) else { return false };
    let spells = |account| {
        let all = case.witness(account).map_or(&[][..], |witness| &witness.presence.spells);
        all.iter().filter(move |spell| kept < spell.during.end && spell.during.start < until)
    };
    let side = |spell: &Spell| match spell.reach {
        crate::Reach::Connected { side } => Some(side),
        _ => None,
    };
    let mut readers = spells(reader).map(side);
    let (Some(Some(near @ 1..)), None) = (readers.next(), readers.next()) else { return false };
    let mut senders = spells(case.stage.planned(number).sender).map(side);
    let is_far = |side| side != 0 && side != near;
    was_cut_short(case, number)
        && senders.next().flatten().is_some_and(is_far)
        && senders.flatten().all(is_far)
}

/// Whether a message's sender kept it on its disk, stayed a member, and could reach every relay and send at the end.
fn had_every_chance(case: &Case<'_>, number: u32) -> bool {
    let (planned, end) = (case.stage.planned(number), case.stage.script().end);
    let (settled, scope) = (end - GRACE, case.scope(planned));
    case.witness(planned.sender).is_some_and(|sender| {
        planned.at <= settled
            && sender.presence.kept_disk(planned.at, end)
            && sender.presence.stays_from(settled)
            && case.whole.is_member(scope, case.key(planned.sender))
            && !case.was_removed(planned.sender, scope, planned.at - GRACE..end, true)
            // Exceptions 3 and 5.
            && !case.awaited_whole_log(sender, settled, end)
            && (scope == Scope::Community || sender.trust.between(settled, end).next().is_none())
            && (case.ends_sendable || case.had_steward(settled - GRACE..end))
    })
}

fn sends(case: &Case<'_>, tally: &mut Tally, observed: &mut Observed, not_run: &mut Vec<String>) {
    let script = case.stage.script();
    let mut unpressed = 0;
    for (number, planned) in (0..).zip(&script.messages).filter(|(_, planned)| planned.at >= 0) {
        let Some(sent) = case.sent(number) else {
            unpressed += usize::from(planned.timed && !was_cut_short(case, number));
            continue;
        };
        if let Fate::Saved { .. } = sent.fate {
            observed.messages += 1;
            tally.count(Promise::SendsComplete, 1);
            continue;
        }
        if had_every_chance(case, number) {
            tally.check(Promise::SendsComplete, false, || {
                let (sender, at) = (planned.sender, seconds(planned.at));
                match &sent.fate {
                    Fate::Refused(why) => {
                        format!("account {sender} was refused message {number} of {at} s: {why}")
                    }
                    _ => format!("account {sender} never saved message {number} of {at} s"),
                }
            });
        }
    }
    if unpressed > 0 {
        not_run.push(format!("{unpressed} messages whose senders were connected were never sent"));
    }
}

/// All of a gap, or its part in the newest messages. One that waited to be sent is as new as its sealing.
fn owed(case: &Case<'_>, gap: &Gap) -> Vec<u32> {
    let Owed::Fetch { asked, newest: Some(count), .. } = gap.owed else {
        return gap.positions.clone().collect();
    };
    let (stage, end) = (case.stage, asked + GRACE);
    let age = |position: u32| {
        let number = stage.timeline(gap.channel)[position as usize];
        let sealed = case.sent(number).and_then(|sent| sent.sealed).filter(|&sealed| sealed < end);
        Reverse((sealed.unwrap_or(stage.planned(number).at), position))
    };
    let mut newest: Vec<_> = stage.positions_in(gap.channel, Time::MIN..end).map(age).collect();
    if count < newest.len() {
        newest.select_nth_unstable(count);
        newest.truncate(count);
    }
    let positions = newest.into_iter().map(|Reverse((_, position))| position);
    positions.filter(|position| gap.positions.contains(position)).collect()
}

fn missed(case: &Case<'_>, gap: &Gap, tally: &mut Tally, observed: &mut Observed) {
    let (stage, reader) = (case.stage, gap.reader);
    let script = stage.script();
    let mut latencies =
        observed.latencies.entry(Slice::of(stage, reader)).or_default().adder(stage);
    for position in owed(case, gap) {
        let number = stage.timeline(gap.channel)[position as usize];
        let planned = stage.planned(number);
        let (saved, secured) = match case.sent(number).map(|sent| &sent.fate) {
            _ if planned.at < 0 => (true, Some(Time::MIN)),
            Some(Fate::Saved { secured }) => (true, secured.map(|delay| planned.at + delay)),
            _ => (false, None),
        };
        let removed_by = |time| {
            case.was_removed(planned.sender, case.scope(planned), planned.at..time, false)
                || case.was_removed(reader, case.scope(planned), planned.at - GRACE..time, true)
        };
        if is_excused_by_a_checkpoint(case, gap, number, secured) {
            continue;
        }
        let (promise, deadline, until) = match gap.owed {
            Owed::Fetch { asked, .. } => (Promise::Retrievable, asked, asked + GRACE),
            Owed::Page { before, .. }
                if case.sent(number).and_then(|sent| sent.sealed).unwrap_or(planned.at)
                    >= before =>
            {
                continue;
            }
            Owed::Page { asked, .. } => (Promise::Retrievable, asked - GRACE, asked + GRACE),
            Owed::Follower { until, .. }
                if secured.is_some() && was_kept_out_of_reach(case, number, reader, until) =>
            {
                continue;
            }
            Owed::Follower { until, timed } => {
                // If the scenario took the sender away and then the reader, no client could have delivered it.
                let too_late = !saved || secured.is_some_and(|secured| secured > until);
                if timed
                    && !removed_by(planned.at + GRACE)
                    && !(too_late && was_cut_short(case, number))
                {
                    latencies(planned, None);
                }
                (Promise::Delivery, until - GRACE, until)
            }
        };
        // If only unreliable relays acknowledged it, it was for its sender to get it to the others by the end.
        let is_owed = match secured {
            Some(secured) => secured <= deadline,
            None => saved && until >= script.end && had_every_chance(case, number),
        };
        // History must still bring what its author had saved well before being removed.
        let is_history = || {
            let scope = case.scope(planned);
            let is_early = |secured: Time| {
                let during = planned.at - GRACE..secured.max(planned.at) + GRACE;
                !case.was_removed(planned.sender, scope, during, true)
            };
            matches!(gap.owed, Owed::Fetch { unverified_too: true, .. })
                && secured.is_some_and(is_early)
                && !case.was_removed(reader, scope, planned.at - GRACE..until, true)
                && !was_purged(case, planned.sender)
        };
        if is_owed
            && (!removed_by(until) || is_history())
            && !was_still_locked_out(case, reader, number)
        {
            tally.violate(promise, || {
                let (sender, channel, at) = (planned.sender, gap.channel, seconds(planned.at));
                let what = what_was_wrong(case, gap, until.min(script.end));
                format!(
                    "{what} message {number}, which account {sender} sent to channel {channel} at {at} s"
                )
            });
        }
    }
}

fn what_was_wrong(case: &Case<'_>, gap: &Gap, until: Time) -> String {
    let (reader, until) = (gap.reader, seconds(until));
    let verdict = match gap.owed {
        Owed::Page { asked, .. } => {
            return format!("at {} s account {reader} called a page whole without", seconds(asked));
        }
        Owed::Fetch { asked, .. } => {
            let mut partial = case.witness(reader).into_iter().flat_map(|it| &it.partial_pages);
            match partial.any(|&(at, channel)| channel == gap.channel && at >= asked) {
                true => " (who had called a page partial)",
                false => " (who had called no page partial)",
            }
        }
        Owed::Follower { .. } => "",
    };
    format!("by {until} s account {reader}{verdict} had not shown")
}

/// Exceptions 1 and 5. What matters is how the reader stood when the message came, or while she fetched it.
fn is_excused_by_a_checkpoint(
    case: &Case<'_>,
    gap: &Gap,
    number: u32,
    secured: Option<Time>,
) -> bool {
    let planned = case.stage.planned(number);
    let sealed = case.sent(number).and_then(|sent| sent.sealed).unwrap_or(planned.at);
    let (from, to) = match gap.owed {
        Owed::Fetch { asked, .. } | Owed::Page { asked, .. } => (asked, asked + GRACE),
        Owed::Follower { .. } => (planned.at, secured.unwrap_or(sealed).max(planned.at) + GRACE),
    };
    case.witness(planned.sender).is_some_and(|sender| sender.trust.was_misled(sealed, sealed))
        || case.witness(gap.reader).is_some_and(|reader| {
            reader.trust.was_misled(from, to) || case.is_beyond_checkpoint(reader, number, from, to)
        })
}

/// Whether any ban asked for an account's posts to be hidden, even one that turned out void.
fn was_purged(case: &Case<'_>, account: u32) -> bool {
    let purges = |&event: &usize| matches!(case.log.action(event), Action::Ban { purge: true, .. });
    case.log.naming(case.key(account)).iter().any(purges)
}

/// Whether a message was sealed under a key that `secrecy` denies to a reader who has been readmitted, before a steward
/// had had the time to replace that key, either unasked or at the reader's request.
fn was_still_locked_out(case: &Case<'_>, reader: u32, number: u32) -> bool {
    // Spares a fold for each miss by a reader who was never removed, of which an overloaded run has millions.
    let key = case.key(reader);
    let scopes = case
        .stage
        .script()
        .channels
        .get(case.stage.planned(number).channel as usize)
        .map(|channel| channel.scope());
    let mut scopes = scopes.into_iter().chain([Scope::Community]);
    if !scopes.any(|scope| case.whole.removals(scope, key).next().is_some()) {
        return false;
    }
    let Some((community, channel)) = case.sent(number).and_then(|sent| sent.key) else {
        return false;
    };
    let at = case.stage.planned(number).at;
    let spell = case.witness(reader).and_then(|reader| reader.presence.at(at - GRACE));
    let could_ask = spell.is_some_and(|spell| spell.is_whole() && spell.during.end >= at);
    let denied = |epoch| {
        removed_before(case, epoch).contains(&case.key(reader))
            && !steward_had_time(case, reader, epoch, at)
    };
    !(could_ask && case.had_steward(at - GRACE..at))
        && [community].into_iter().chain(channel).any(denied)
}

/// Whether the reader was readmitted after `epoch`, and a steward then had the time to replace it before `at`.
fn steward_had_time(case: &Case<'_>, reader: u32, epoch: EpochRef, at: Time) -> bool {
    let (Case { log, whole, .. }, reader) = (case, case.key(reader));
    let Some(epoch) = log.number(short(&epoch)) else { return false };
    let Some(scope) = log.rotated(epoch) else { return false };
    whole.admissions(scope, reader).any(|admission| {
        let Some(saved) = case.firmly_saved(admission) else { return false };
        saved + GRACE <= at
            && (case.had_steward(saved..saved + GRACE) || case.had_steward(at - GRACE..at))
            && !log.in_past(admission, epoch)
            && Fold::new(log, log.closure([admission])).is_member(scope, reader)
    })
}

/// A reliable relay still has every message that it acknowledged.
fn holdings(case: &Case<'_>, tally: &mut Tally) {
    for (&relay, holdings) in
        case.archive.holdings.iter().filter(|(relay, _)| case.stage.is_reliable(**relay))
    {
        for (number, sent) in &case.record.sent {
            for (envelope, _) in sent.envelopes.iter().filter(|(_, acks)| acks >> relay & 1 == 1) {
                tally.check(Promise::Retrievable, holdings.0.contains(&short(envelope)), || {
                    format!("relay {relay} acknowledged message {number}, and lost it")
                });
            }
        }
    }
}
