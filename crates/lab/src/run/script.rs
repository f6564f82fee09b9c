//! Tells the checker what the plan intends.

use folkmoot_check::{Account, Overload, Planned, Script};

use super::Run;
use crate::plan::{ChannelNo, Deed, Mishap, NEXT_ROTATOR, Plan, Send, channel_id, member_name};
use crate::scenario::{Quorum, RelayBehaviour, Relays, Scenario, Verb};
use crate::time::micros;
use crate::victims;

/// `busiest` has, for each `busiest-honest` fault that has been settled, its number and the relay that it befell.
pub fn script(run: &Run, busiest: &[(usize, usize)]) -> Script {
    let (plan, scenario) = (&*run.plan, &run.plan.scenario);
    let mut messages: Vec<_> = plan.sends.iter().map(|send| planned(plan, send)).collect();
    for (message, &unix_ms) in messages.iter_mut().zip(&run.past.message_times) {
        message.at = (unix_ms as i64 - run.args.start as i64) * 1000;
        (message.side, message.timed) = (0, false);
    }
    let heals = plan.partitions.iter().filter(|partition| partition.relays.is_empty());
    let windows = &scenario.pass.latency_windows;
    Script {
        seed: scenario.seed,
        address: run.past.address().clone(),
        start_unix_ms: run.args.start,
        duration: plan.duration(),
        end: plan.end(),
        accounts: accounts(run),
        channels: (0..plan.channels() as ChannelNo).map(channel_id).collect(),
        classes: scenario.network.classes.iter().map(|class| class.name.clone()).collect(),
        messages,
        latency_windows: windows.iter().map(|&(from, to)| micros(from)..micros(to)).collect(),
        overload: overload(scenario),
        heals: heals.map(|heal| heal.at).collect(),
        send_quorum: match scenario.population.send_quorum {
            Some(Quorum::Relays(relays)) => Some(relays),
            Some(Quorum::Majority) | None => None,
        },
        unreliable_relays: unreliable_relays(plan, busiest),
        lying_vouchers: Vec::from_iter(run.past.liar.map(|liar| run.past.members[liar as usize])),
    }
}

fn overload(scenario: &Scenario) -> Option<Overload> {
    let overload = scenario.pass.overload.as_ref()?;
    let limits = [scenario.relay_limits.egress_mbit, scenario.network.relay_line_mbit];
    let mbit = limits.into_iter().flatten().reduce(f64::min);
    Some(Overload {
        during: micros(overload.from_s)..micros(overload.to_s),
        recovered_p99_ms: overload.recovered_p99_ms,
        line_bytes_per_s: mbit.map(|mbit| scenario.population.relays as f64 * mbit * 1e6 / 8.0),
    })
}

fn planned(plan: &Plan, send: &Send) -> Planned {
    let &Send { at, member, channel, bytes, connected, .. } = send;
    let partition = plan.partitions.iter().rposition(|partition| partition.at <= at);
    let (side, quorate) = plan.side(partition, member);
    let excused = plan.insiders.iter().any(|insider| {
        let among = |members: &[_]| members.binary_search(&member).is_ok();
        among(&insider.who) || insider.during.contains(&at) && among(&insider.victims)
    });
    let stranded = plan.is_stranded(member, at);
    let timed = connected && quorate && !stranded && !excused && !plan.waits(send.step());
    let on_return = send.step().is_some_and(|it| plan.scenario.steps[it].verb == Verb::ComeOnline);
    Planned { at, sender: member, channel, bytes, side, timed, on_return }
}

fn accounts(run: &Run) -> Vec<Account> {
    let plan = &run.plan;
    let mut removable = vec![false; plan.members.len()];
    let mut any_steward = false;
    for act in &plan.acts {
        let losers = match &act.deed {
            Deed::Removed | Deed::Leave => &[act.member],
            Deed::SetRank(target, _) => &[*target],
            _ => continue,
        };
        match losers {
            [NEXT_ROTATOR] => any_steward = true,
            [member] => removable[*member as usize] = true,
        }
    }
    for &victim in plan.insiders.iter().flat_map(|insider| &insider.victims) {
        removable[victim as usize] = true;
    }
    let members = (0..).zip(&plan.members).zip(&run.past.members);
    let account = |((number, member), &key): ((_, &crate::plan::Member), _)| Account {
        key,
        name: member_name(number),
        class: member.class as u8,
        independent: member.unshared,
        passive: !member.active,
        insider: plan.is_insider(number),
        removable: removable[number as usize] || any_steward && member.stewards,
    };
    members.map(account).collect()
}

fn unreliable_relays(plan: &Plan, busiest: &[(usize, usize)]) -> Vec<usize> {
    let mut relays: Vec<_> = plan.troubles.relays(Mishap::Destroyed).collect();
    for (index, fault) in plan.scenario.relay_faults.iter().enumerate() {
        // These lose nothing that was acknowledged.
        use RelayBehaviour::*;
        if matches!(
            fault.behaviour,
            PowerLoss
                | DiskFull
                | Pause
                | Reorder
                | Replay
                | CorruptFirst
                | RepeatAcks
                | Collude
                | InventIds
                | PassOn
                | Impersonate
        ) {
            continue;
        }
        match fault.relays {
            Relays::Numbered(_) => relays.extend(victims::candidates(&plan.scenario, fault)),
            Relays::BusiestHonest => {
                relays.extend(busiest.iter().filter(|chosen| chosen.0 == index).map(|c| c.1));
            }
        }
    }
    relays.sort_unstable();
    relays.dedup();
    relays
}
