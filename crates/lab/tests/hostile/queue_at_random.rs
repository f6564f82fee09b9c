//! A member gives random work on two devices, under kills, outages, copied homes, rollbacks and wrong clocks.
//!
//! The test knows the true order of all that she gave, which no device does. After each episode all heals, and:
//!
//! - each subject has the value of the last work on it that is neither held nor cancelled, so none was lost or done late;
//! - each post is shown once, unless it is held, cancelled or listed as given up, and those of one device keep their order;
//! - held work that is resumed takes effect or is held again, and held work that is cancelled takes none;
//! - a post is held only in a copied home or after a leave;
//! - no post reaches a newcomer who came after it was shown, or an account whose ban was queued ahead of it.
//!
//! `QUEUE_SEEDS=A..B` plays other seeds.

use std::collections::{BTreeMap, BTreeSet};

use folkmoot_client::{
    Command, ConversationState, Event, Membership, Progress, Setting, StaffCommand, Work, WorkId,
};
use folkmoot_protocol::control::{Action, Field};
use folkmoot_protocol::direct::Stance;
use folkmoot_protocol::ids::{MessageId, RoleId, Scope};
use folkmoot_protocol::invite::Invite;
use folkmoot_protocol::message::{Body, Message};
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha20Rng;

use crate::direct::state;
use crate::member_roles::{role, view};
use crate::moot::*;
use crate::old_decisions::ban;
use crate::queued_work::Backup;
use crate::successions::readable_by;
use crate::waited_work::admit_without_history;

const RELAYS: usize = 3;
/// One more follows, with reactions, newcomers and bans.
const EPISODES: usize = 5;
const STEPS: usize = 9;
/// Longer than anyone is taken to wait for her work, so that no two pieces of it overlap.
const STEP_S: u64 = 12;
/// Time to reconnect after the longest backoff, and for stewards to let someone out and back in.
const HEALING_S: u64 = 130;

#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Subject {
    Membership,
    Role,
    Block,
    Description,
    /// The text of her first post.
    Text,
    /// Hers to that post.
    Reaction,
}

/// A yes or no is 1 or 0. Each description and each edit has a number of its own.
type Value = usize;

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
enum Deed {
    Set(Subject, Value),
    Post(usize),
    /// Of this member of the harness. It is given offline.
    Ban(usize),
}

#[derive(Debug)]
struct Given {
    deed: Deed,
    device: usize,
    id: WorkId,
    /// It was cancelled, or replaced by later work before it went.
    is_void: bool,
    was_held: bool,
}

/// What a faulty queue would do, so that the checks can be seen to fail.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
enum Fault {
    GoesThoughOvertaken,
    DropsWhatItHolds,
    LosesItsRecords,
}

struct Play {
    moot: Moot,
    rng: ChaCha20Rng,
    fault: Option<Fault>,
    member: usize,
    devices: [usize; 2],
    is_online: [bool; 2],
    backups: [Option<Backup>; 2],
    role: RoleId,
    invite: Invite,
    first_post: MessageId,
    given: Vec<Given>,
    /// Held work that she has cancelled.
    cancelled: BTreeSet<WorkId>,
    /// Those who came without history, each with the posts that had been shown by then.
    newcomers: Vec<(usize, Vec<String>)>,
    story: Vec<String>,
}

impl Play {
    fn new(seed: u64, fault: Option<Fault>) -> Self {
        let mut rng = ChaCha20Rng::seed_from_u64(seed);
        let mut moot = Moot::on(RELAYS, rng.random());
        let member = *[ANN, XAN].choose(&mut rng).unwrap();
        let (role, invite) = (role(&mut moot, "Blue", true), moot.invite());
        let devices = [member, moot.second_device(member)];
        moot.command(member, Command::Send { channel: moot.general(), body: Body::text("0") });
        let first_post = moot.members[member].client.outbox()[0].0.id();
        moot.wait(STEP_S);
        let (is_online, backups, given, story) = ([true; 2], [None, None], Vec::new(), Vec::new());
        Self {
            moot,
            rng,
            fault,
            member,
            devices,
            is_online,
            backups,
            role,
            invite,
            first_post,
            given,
            cancelled: BTreeSet::new(),
            newcomers: Vec::new(),
            story,
        }
    }

    fn queue(&self, device: usize) -> Vec<folkmoot_client::Queued> {
        self.moot.members[device].client.queue()
    }

    fn messages(&self, reader: usize) -> impl Iterator<Item = &Message> {
        let events = self.moot.members[reader].events.iter();
        events.filter_map(|it| if let Event::Message(it) = it { Some(&*it.message) } else { None })
    }

    /// When the edit that a reader shows was written, and its number.
    fn last_edit(&self, reader: usize) -> (u64, Value) {
        let edits = self.messages(reader).filter_map(|it| match &it.content.body {
            Body::Edit { text, .. } => Some((it.content.written_ms, text.parse().unwrap())),
            _ => None,
        });
        edits.max().unwrap_or_default()
    }

    /// The same for a reaction, and whether it is on.
    fn last_reaction(&self, reader: usize) -> (u64, Value) {
        let reactions = self.messages(reader).filter_map(|it| match it.content.body {
            Body::React { on, .. } => Some((it.content.written_ms, on.into())),
            _ => None,
        });
        reactions.max().unwrap_or_default()
    }

    fn is_blocked_on(&self, device: usize) -> bool {
        state(&self.moot, device, YUL) == Some(ConversationState::Blocked)
    }

    /// As others have it.
    fn value(&self, subject: Subject) -> Value {
        let (view, key) = (view(&self.moot, OWNER), self.moot.key(self.member));
        match subject {
            Subject::Membership => view.authority().is_member(Scope::Community, key).into(),
            Subject::Role => view.holds(key, self.role).into(),
            Subject::Block => {
                let is_held = |device| {
                    self.queue(device).iter().any(|it| matches!(it.work, Work::Block { .. }))
                };
                let device = self.devices.into_iter().find(|&it| !is_held(it));
                // If both hold a choice, neither shows what has been published.
                device.map_or(Value::MAX, |it| self.is_blocked_on(it).into())
            }
            Subject::Description => match view.setting(Field::Description) {
                Some(Setting::Text(text)) => text.parse().unwrap(),
                _ => 0,
            },
            Subject::Text => self.last_edit(YUL).1,
            Subject::Reaction => self.last_reaction(YUL).1,
        }
    }

    fn give(&mut self, side: usize, subject: Option<Subject>) {
        let (device, number) = (self.devices[side], self.given.len() + 1);
        let (channel, text, on) = (self.moot.general(), number.to_string(), self.rng.random());
        let (command, value) = match subject {
            None => (Command::Send { channel, body: Body::text(text) }, number),
            Some(Subject::Membership) if on => (Command::Join(self.invite.clone().into()), 1),
            Some(Subject::Membership) => (Command::Leave, 0),
            Some(Subject::Role) => (Command::PickRole { role: self.role, on }, on.into()),
            Some(Subject::Block) => {
                let on = on || !self.is_blocked_on(device);
                let stance = Some(if on { Stance::Blocked } else { Stance::Open });
                (Command::Converse { peer: self.moot.key(YUL), stance }, on.into())
            }
            Some(Subject::Description) => {
                let edit = vec![(Field::Description, Setting::Text(text))];
                (Command::Staff(StaffCommand::Edit(edit)), number)
            }
            Some(Subject::Text) => {
                // As the runtime does, which first asks the relays if it can.
                let (written_ms, _) =
                    self.last_edit(if self.is_online[side] { YUL } else { device });
                self.moot.members[device].client.note_stored_amendment(self.first_post, written_ms);
                let body = Body::Edit { of: self.first_post, text };
                (Command::Amend { channel, body, mentioned: Vec::new() }, number)
            }
            Some(Subject::Reaction) => {
                let (written_ms, _) =
                    self.last_reaction(if self.is_online[side] { YUL } else { device });
                self.moot.members[device].client.note_stored_amendment(self.first_post, written_ms);
                let body = Body::React { to: self.first_post, emoji: "+".into(), on };
                (Command::Send { channel, body }, on.into())
            }
        };
        self.submit(side, command, subject.map_or(Deed::Post(number), |it| Deed::Set(it, value)));
    }

    fn submit(&mut self, side: usize, command: Command, deed: Deed) {
        let device = self.devices[side];
        let ids = |play: &Self| BTreeSet::from_iter(play.queue(device).iter().map(|it| it.id));
        let (before, now) = (ids(self), self.moot.now_for(device));
        let answer = self.moot.members[device].client.handle_command(now, command);
        let after = ids(self);
        self.story.push(format!("{side} gives {deed:?}: {answer:?}"));
        before.difference(&after).for_each(|&replaced| self.void(replaced));
        // A block that is known to stand makes no work.
        if let Some(&id) = after.difference(&before).next() {
            self.given.push(Given { deed, device, id, is_void: false, was_held: false });
        }
    }

    /// Someone joins without history, and an admin who is offline bans the last who did.
    fn change_company(&mut self, side: usize) {
        if let Some(&(last, _)) = self.newcomers.last()
            && self.member == ANN
            && !self.is_online[side]
        {
            self.submit(side, Command::Staff(ban(self.moot.key(last))), Deed::Ban(last));
            self.give(side, None);
        }
        let shown =
            self.messages(YUL).filter_map(|it| Some(it.content.body.post()?.text.to_owned()));
        let shown = Vec::from_iter(shown);
        self.newcomers.push((admit_without_history(&mut self.moot), shown));
        self.story.push("someone joins".into());
    }

    fn void(&mut self, id: WorkId) {
        self.given.iter_mut().filter(|it| it.id == id).for_each(|it| it.is_void = true);
    }

    fn restart(&mut self, side: usize) {
        let member = &mut self.moot.members[self.devices[side]];
        if self.fault == Some(Fault::LosesItsRecords) {
            member.records.retain(|key, _| !folkmoot_client::is_work(key));
        }
        self.moot.restart_with_records(self.devices[side]);
    }

    fn set_online(&mut self, side: usize, is_online: bool) {
        self.moot.part(self.devices[side], (0..RELAYS).filter(|_| !is_online));
        if !std::mem::replace(&mut self.is_online[side], is_online) && is_online {
            // Otherwise it is offline until its backoff ends.
            self.moot.wait(45);
        }
    }

    fn disturb(&mut self, side: usize) {
        let (device, is_online) = (self.devices[side], self.is_online[side]);
        let what = match self.rng.random_range(0..8) {
            0..=2 => {
                self.set_online(side, !is_online);
                if is_online { "goes offline" } else { "comes back" }
            }
            3 => {
                self.restart(side);
                "is killed"
            }
            4 => {
                let wrong_ms = *[0, 120_000, 3_600_000].choose(&mut self.rng).unwrap();
                let member = &mut self.moot.members[device];
                (member.fast_ms, member.slow_ms) =
                    if self.rng.random() { (wrong_ms, 0) } else { (0, wrong_ms) };
                self.restart(side);
                "gets another clock"
            }
            5 => {
                self.restart(side);
                self.moot.members[device].client.hold_copied_work();
                "is moved to another disk"
            }
            6 if let Some(item) = self.queue(device).choose(&mut self.rng).cloned()
                && !is_online =>
            {
                self.moot.command(device, Command::CancelWork(item.id));
                self.void(item.id);
                "cancels something"
            }
            _ => {
                self.backups[side] = Some(crate::queued_work::back_up(&self.moot, device));
                "is backed up"
            }
        };
        self.story.push(format!("{side} {what}"));
    }

    /// Nothing is queued at this point, so the backup can only bring old work back.
    fn restore(&mut self, side: usize) {
        let (device, is_noticed) = (self.devices[side], self.rng.random());
        let Some(Backup { log, records }) = self.backups[side].take() else { return };
        (self.moot.members[device].log, self.moot.members[device].records) = (log, records);
        self.restart(side);
        if is_noticed {
            self.moot.members[device].client.hold_copied_work();
        }
        self.story.push(format!("{side} is rolled back, noticed: {is_noticed}"));
        self.moot.wait(HEALING_S);
    }

    fn heal(&mut self) {
        self.story.push("all heals".into());
        let first = self.rng.random_range(0..2);
        [first, 1 - first].into_iter().for_each(|side| self.set_online(side, true));
        self.moot.wait(HEALING_S);
        for device in self.devices {
            for item in self.queue(device) {
                match self.fault {
                    Some(Fault::GoesThoughOvertaken) => {
                        self.try_command(device, Command::ResumeWork(item.id))
                    }
                    Some(Fault::DropsWhatItHolds) => {
                        self.try_command(device, Command::CancelWork(item.id))
                    }
                    _ => continue,
                };
                self.moot.wait(HEALING_S);
            }
        }
    }

    fn try_command(&mut self, device: usize, command: Command) -> bool {
        let now = self.moot.now_for(device);
        self.moot.members[device].client.handle_command(now, command).is_ok()
    }

    fn held(&self) -> Result<BTreeMap<WorkId, usize>, String> {
        let items = self
            .devices
            .into_iter()
            .flat_map(|it| self.queue(it).into_iter().map(move |item| (it, item)));
        let is_post =
            |id| self.given.iter().any(|it| it.id == id && matches!(it.deed, Deed::Post(_)));
        let held = items.map(|(device, item)| match item.held {
            Some(ref why)
                if is_post(item.id) && !why.contains("copied") && !why.contains("left") =>
            {
                Err(format!("{item:?} was not overtaken"))
            }
            Some(_) => Ok((item.id, device)),
            None => Err(format!("{item:?} is stuck")),
        });
        held.collect()
    }

    fn expect(&self, values: &BTreeMap<Subject, Value>) -> Result<(), String> {
        let wrong = values
            .iter()
            .find(|&(&subject, &value)| ![value, Value::MAX].contains(&self.value(subject)));
        wrong.map_or(Ok(()), |(&it, value)| {
            Err(format!("{it:?} is {}, not {value}", self.value(it)))
        })
    }

    /// Whether the device has said so, in its events from the one numbered `from` on.
    fn was_given_up(&self, device: usize, work: WorkId, from: usize) -> bool {
        self.moot.members[device].events[from..].iter().any(|event| {
            matches!(event, Event::Outbox { id, progress: Progress::Refused(_) | Progress::Unconfirmed(_), .. } if work == (*id).into())
        })
    }

    fn check_posts(&self, held: &BTreeMap<WorkId, usize>) -> Result<(), String> {
        let mut last_ms = BTreeMap::new();
        for given in &self.given {
            let Deed::Post(number) = given.deed else { continue };
            let copies = || {
                self.messages(YUL).filter(|it| it.content.body == Body::text(number.to_string()))
            };
            let times = BTreeSet::from_iter(copies().map(|it| it.id)).len();
            let was_given_up = self.was_given_up(given.device, given.id, 0);
            let is_excused = given.is_void || was_given_up || held.contains_key(&given.id);
            if times > 1 || times == 0 && !is_excused {
                return Err(format!("post {number} is shown {times} times"));
            }
            if let Some(first_ms) = copies().map(|it| it.sent_ms).min().filter(|_| !given.was_held)
                && last_ms.insert(given.device, first_ms) > Some(first_ms)
            {
                return Err(format!("post {number} has overtaken an earlier one"));
            }
        }
        Ok(())
    }

    fn check_readers(&self) -> Result<(), String> {
        for (newcomer, earlier) in &self.newcomers {
            let mut secret = earlier.clone();
            let is_its_ban =
                |it: &&Given| it.deed == Deed::Ban(*newcomer) && !it.is_void && !it.was_held;
            for ban in self.given.iter().filter(is_its_ban) {
                let later = self.given.iter().skip_while(|it| it.id != ban.id);
                secret.extend(later.filter_map(|it| match it.deed {
                    Deed::Post(number) if it.device == ban.device => Some(number.to_string()),
                    _ => None,
                }));
            }
            if let Some(post) =
                readable_by(&self.moot, *newcomer).iter().find(|it| secret.contains(it))
            {
                return Err(format!("member {newcomer} reads post {post}"));
            }
        }
        Ok(())
    }

    /// Each description is signed at most once, unless the member has asked for it again.
    fn check_signatures(&self) -> Result<(), String> {
        let is_description = |action: &Action| matches!(action, Action::Edit { edits } if edits[0].field == Field::Description);
        let signed =
            self.moot.fold(OWNER).events().filter(|it| is_description(it.action())).count();
        let given = self
            .given
            .iter()
            .filter(|it| matches!(it.deed, Deed::Set(Subject::Description, _)) && !it.is_void)
            .count();
        if signed > given {
            Err(format!("{given} descriptions were signed {signed} times"))
        } else {
            Ok(())
        }
    }

    /// Resumes or cancels each held item in turn.
    fn settle(&mut self, values: &mut BTreeMap<Subject, Value>) -> Result<(), String> {
        while let Some((id, device)) = self.held()?.pop_first() {
            let deed = self.given.iter_mut().rfind(|it| it.id == id).map(|given| {
                given.was_held = true;
                given.deed
            });
            let (before, values_before) = (self.held()?, values.clone());
            let is_unjudged = self.queue(device).iter().any(|it| {
                it.id == id && it.held.as_ref().is_some_and(|why| why.contains("copied"))
            });
            let is_unjudged = is_unjudged
                || matches!(deed, Some(Deed::Set(Subject::Text | Subject::Reaction, _)));
            let told = self.moot.members[device].events.len();
            let resumes = self.rng.random()
                && deed.is_some()
                && self.try_command(device, Command::ResumeWork(id));
            self.story.push(format!("{deed:?} was held, and is resumed: {resumes}"));
            match deed.filter(|_| resumes) {
                Some(deed @ Deed::Set(subject, value)) => {
                    values.insert(subject, value);
                    self.given.push(Given { deed, device, id, is_void: false, was_held: true });
                }
                Some(Deed::Post(_) | Deed::Ban(_)) => {}
                None => {
                    self.moot.command(device, Command::CancelWork(id));
                    self.cancelled.insert(id);
                    // A backup may have brought it back after it was done.
                    self.given
                        .iter_mut()
                        .filter(|it| it.id == id && matches!(it.deed, Deed::Post(_)))
                        .for_each(|it| it.is_void = true);
                }
            }
            self.moot.wait(if values.contains_key(&Subject::Membership) {
                HEALING_S
            } else {
                2 * STEP_S
            });
            // Resuming an edit or a reaction cancels the held ones before it.
            let left = self.held()?;
            self.cancelled.extend(before.keys().filter(|it| **it != id && !left.contains_key(it)));
            // An edit, a reaction, and what was held only as a copy, is judged again once it is resumed.
            let again = self.held()?.into_keys().find(|it| *it == id || !before.contains_key(it));
            if let Some(again) = again.filter(|_| resumes && is_unjudged) {
                self.given.iter_mut().filter(|it| it.id == id).for_each(|it| it.id = again);
                *values = values_before;
            } else if self.cancelled.contains(&id) && self.was_given_up(device, id, told) {
                // A backup brought it back, and a message that was once cancelled is never sent.
                *values = values_before;
            }
            self.expect(values)?;
        }
        self.check_posts(&BTreeMap::new())?;
        self.check_readers()?;
        self.check_signatures()
    }

    fn episode(&mut self, has_newcomers: bool) -> Result<(), String> {
        use Subject::*;
        // A leave takes the member's roles and rank with it, so it shares an episode only with posts.
        let subjects = match (self.member, self.rng.random_ratio(1, 3)) {
            _ if has_newcomers => vec![Reaction],
            (XAN, true) => vec![Membership],
            (XAN, false) => {
                Vec::from_iter([Role, Block, Text].choose_multiple(&mut self.rng, 2).copied())
            }
            _ => Vec::from_iter(
                [Role, Block, Text, Description].choose_multiple(&mut self.rng, 2).copied(),
            ),
        };
        let mut values = BTreeMap::from_iter(subjects.iter().map(|&it| (it, self.value(it))));
        let first = self.given.len();
        let side = self.rng.random_range(0..2);
        self.set_online(side, false);
        self.story.push(format!("an episode begins with {side} offline, and {values:?}"));
        for _ in 0..STEPS {
            let side = self.rng.random_range(0..2);
            match self.rng.random_range(0..10) {
                0 | 1 if has_newcomers => self.change_company(side),
                0..=4 => {
                    let subject = subjects.choose(&mut self.rng).copied();
                    self.give(side, subject)
                }
                5 => self.give(side, None),
                _ => self.disturb(side),
            }
            self.moot.wait(STEP_S);
        }
        self.heal();
        let held = self.held()?;
        for given in
            self.given[first..].iter().filter(|it| !it.is_void && !held.contains_key(&it.id))
        {
            if let Deed::Set(subject, value) = given.deed {
                values.insert(subject, value);
            }
        }
        self.expect(&values)?;
        self.given.iter_mut().for_each(|it| it.was_held |= held.contains_key(&it.id));
        self.check_posts(&held)?;
        self.settle(&mut values)?;
        if has_newcomers {
            self.change_company(0);
        }
        for side in 0..2 {
            self.restore(side);
            self.expect(&values)?;
            self.settle(&mut values)?;
        }
        if self.moot.members[self.member].client.status().membership
            != folkmoot_client::Membership::Member
        {
            self.moot.command(self.member, Command::Join(self.invite.clone().into()));
            self.moot.wait(HEALING_S);
            self.expect(&BTreeMap::from([(Membership, 1)]))?;
        }
        Ok(())
    }
}

fn play(seed: u64, fault: Option<Fault>) -> Result<(), String> {
    let mut play = Play::new(seed, fault);
    let played = (0..=EPISODES).try_for_each(|number| play.episode(number == EPISODES));
    let is_in = |&device: &usize| {
        play.moot.members[device].client.status().membership == Membership::Member
    };
    let agreed =
        || play.devices.iter().all(is_in).then_some(()).ok_or("a device thinks she is out".into());
    played
        .and_then(|()| agreed())
        .map_err(|why| format!("seed {seed}: {why}\n{}", play.story.join("\n")))
}

/// Plays every fourth seed, so that four tests share them.
fn play_seeds(share: usize) {
    let seeds = std::env::var("QUEUE_SEEDS").unwrap_or("0..20".into());
    let (from, until) = seeds.split_once("..").expect("QUEUE_SEEDS is A..B");
    let seeds = (from.parse().unwrap()..until.parse().unwrap()).skip(share).step_by(4);
    let failures = Vec::from_iter(seeds.filter_map(|seed| play(seed, None).err()));
    assert!(failures.is_empty(), "{}", failures.join("\n\n"));
}

#[test]
fn nothing_is_lost_doubled_reordered_or_done_late_0() {
    play_seeds(0)
}

#[test]
fn nothing_is_lost_doubled_reordered_or_done_late_1() {
    play_seeds(1)
}

#[test]
fn nothing_is_lost_doubled_reordered_or_done_late_2() {
    play_seeds(2)
}

#[test]
fn nothing_is_lost_doubled_reordered_or_done_late_3() {
    play_seeds(3)
}

#[test]
fn a_faulty_queue_is_caught() {
    for fault in [Fault::GoesThoughOvertaken, Fault::DropsWhatItHolds, Fault::LosesItsRecords] {
        assert!((0..8).any(|seed| play(seed, Some(fault)).is_err()), "{fault:?}");
    }
}
