use std::collections::HashMap;

use super::*;
use crate::time::SECOND;

const VILLAGE: &str = include_str!("../../../../scenarios/village.toml");

fn plan(text: &str) -> Plan {
    Plan::new(Scenario::parse(text).unwrap()).unwrap()
}

fn village_with(steps: &str) -> Plan {
    plan(&format!("{VILLAGE}\n{steps}"))
}

fn acts_of(plan: &Plan, step: usize) -> Vec<&Act> {
    plan.acts.iter().filter(|act| act.step == Some(step)).collect()
}

#[test]
fn the_seed_alone_decides_the_plan() {
    let text = |plan: Plan| format!("{:?}", (plan.members, plan.acts, plan.sends));
    assert_eq!(text(plan(VILLAGE)), text(plan(VILLAGE)));
    assert_ne!(text(plan(VILLAGE)), text(plan(&VILLAGE.replace("seed = 1", "seed = 2"))));
}

#[test]
fn tidewater_is_the_load_that_the_design_describes() {
    let plan = plan(include_str!("../../../../scenarios/tidewater.toml"));
    assert_eq!(plan.not_run, [""; 0]);
    let online = || plan.members.iter().filter(|member| member.origin == Origin::Online);
    assert_eq!(
        (online().count(), online().filter(|member| member.active).count()),
        (10_000, 1_000)
    );

    let mut followers = vec![0; plan.channels() as usize];
    online().flat_map(|member| &member.follows).for_each(|&c| followers[c as usize] += 1);
    let sends = &plan.sends[100_000..];
    let deliveries: usize = sends.iter().map(|send| followers[send.channel as usize]).sum();
    assert!((2_990..3_010).contains(&(sends.len() / 400)));
    assert!((570_000..630_000).contains(&(deliveries / 400)), "{}", deliveries / 400);

    let mut each_second = HashMap::new();
    sends.iter().for_each(|s| *each_second.entry((s.member, s.at / SECOND)).or_insert(0) += 1);
    assert_eq!(each_second.values().max(), Some(&10));

    let bans = acts_of(&plan, 2).iter().filter(|act| matches!(act.deed, Deed::Ban(_))).count();
    assert!((3_250..3_350).contains(&bans), "{bans}");
    let unshared = plan.running().filter(|(_, member)| member.unshared).count();
    assert!(unshared * 50 >= plan.running().count());
}

#[test]
fn nobody_sends_while_away_or_after_a_ban() {
    let plan = plan(VILLAGE);
    for act in &plan.acts {
        let away = match act.deed {
            Deed::Disconnect(time) => act.at..act.at + time,
            Deed::Leave | Deed::Removed => act.at..Micros::MAX,
            _ => continue,
        };
        let sends = &plan.sends[500..];
        assert!(!sends.iter().any(|send| send.member == act.member && away.contains(&send.at)));
    }
}

#[test]
fn half_of_a_bursty_second_comes_in_200_ms() {
    let plan = plan(&VILLAGE.replace("poisson", "bursty"));
    for second in plan.sends[500..].chunk_by(|a, b| a.at / SECOND == b.at / SECOND) {
        let half = second.len().div_ceil(2);
        assert!(second.windows(half).any(|burst| burst[half - 1].at - burst[0].at < SECOND / 5));
    }
}

#[test]
fn a_step_takes_so_many_of_those_who_are_fit_for_it() {
    let step = "[[step]]\nat_s = 9\ndo = 'come-online'\nwho = 'offline'\ncount = 200\n";
    let plan = village_with(&step.repeat(2));
    assert_eq!((acts_of(&plan, 1).len(), acts_of(&plan, 2).len()), (200, 95));
    assert_eq!(plan.not_run, ["step 3: too few of those it names were fit for it"]);
}

#[test]
fn work_for_an_actor_who_is_offline_is_not_run() {
    let plan = village_with("[[step]]\nat_s = 9\ndo = 'rotate'\nby = 'owner'");
    assert_eq!(plan.not_run, ["step 2: too few of its actors were online"]);
}

#[test]
fn sides_reach_their_own_relays_until_the_load_stops() {
    let plan = village_with(
        "[[step]]
        at_s = 9
        do = 'partition'
        sides = [{ relays = [0, 1], who = 'owner' }, { relays = [2], who = 'everyone-else' }]
        [[step]]
        at_s = 12
        do = 'move-side'
        who = 'owner'
        side = 1",
    );
    let reach =
        |p: &Partition, member| (0..8).filter(|&r| p.reaches(member, r)).collect::<Vec<_>>();
    let [split, moved, healed] = &plan.partitions[..] else { panic!("{:?}", plan.partitions) };
    assert_eq!((reach(split, 0), reach(split, 7), reach(moved, 0)), (vec![0, 1], vec![2], vec![2]));
    assert_eq!((healed.at, reach(healed, 0).len()), (plan.duration(), 8));
}

#[test]
fn a_name_that_means_nothing_is_an_error() {
    let scenario = Scenario::parse(&VILLAGE.replace("who = \"raiders\"", "who = \"riders\""));
    let error = Plan::new(scenario.unwrap()).unwrap_err();
    assert_eq!(format!("{error:#}"), "in step 1: there is no group or pool named riders");
}

#[test]
fn an_insider_who_is_offline_comes_online_to_attack() {
    let plan =
        village_with("[[insider]]\nwho = 'offline-moderators'\nbehaviour = 'race-rotations'");
    for &insider in &plan.insiders[0].who {
        let starts = |act: &Act| act.member == insider && act.deed == Deed::Start(State::Kept);
        assert!(plan.members[insider as usize].runs && plan.acts.iter().any(starts));
    }
}

#[test]
fn every_fault_scenario_can_be_arranged() {
    let folder = concat!(env!("CARGO_MANIFEST_DIR"), "/../../scenarios/faults");
    for file in std::fs::read_dir(folder).unwrap() {
        let path = file.unwrap().path();
        let plan = Plan::new(Scenario::load(&path, None).unwrap()).unwrap();
        assert_eq!(plan.not_run, [""; 0], "{}", path.display());
    }
}

#[test]
fn those_who_share_nothing_cover_every_step_on_every_class_of_line() {
    let plan = plan(include_str!("../../../../scenarios/old-harbour.toml"));
    assert_eq!(plan.not_run, [""; 0]);
    let by_class = |members: Vec<MemberNo>| {
        let members = std::collections::BTreeSet::from_iter(members);
        let members = Vec::from_iter(members.iter().map(|&it| &plan.members[it as usize]));
        [0, 1, 2].map(|class| {
            let of_class = members.iter().filter(|member| member.class == class);
            (of_class.clone().filter(|member| member.unshared).count(), of_class.count())
        })
    };
    let senders = plan.sends.iter().filter(|send| send.step() == Some(5)).map(|send| send.member);
    let subjects = (1..6).map(|step| {
        let acts = acts_of(&plan, step).into_iter().filter(|act| !matches!(act.deed, Deed::Ban(_)));
        acts.map(|act| act.member).collect()
    });
    for (unshared, all) in subjects.chain([senders.collect()]).flat_map(by_class) {
        assert!(all > 0 && unshared >= all.min(8), "{unshared} of {all}");
    }
    assert!(acts_of(&plan, 0).iter().all(|act| plan.members[act.member as usize].unshared));
    let unshared = plan.running().filter(|(_, member)| member.unshared).count();
    assert!(unshared * 20 < plan.running().count(), "{unshared} are too many to be cheap");
}

#[test]
fn the_timed_members_can_have_workers_to_themselves() {
    let plan = plan(include_str!("../../../../scenarios/tidewater.toml"));
    let of = |workers| plan.members_of(workers, 5, Apart::Timed(2));
    let is_timed = |&number: &MemberNo| {
        let member = &plan.members[number as usize];
        member.unshared || member.stewards
    };
    let (timed, crowd) = (of(&[0, 1]), of(&[2, 3, 4]));
    assert!(timed.iter().all(is_timed) && !crowd.iter().any(is_timed));
    assert_eq!(timed.len() + crowd.len(), plan.running().count());
}
