//! `moot-lab replay`: signs, encodes and folds written histories of control events, and prints the outcomes.
//!
//! `docs/reference/protocol.md` gives the format. Keys and ids are fixed by the history alone.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::io::{BufRead, Write};
use std::sync::Arc;

use anyhow::{Context, Result, bail, ensure};
use folkmoot_protocol::authority::{Authority, InsertError, Verdict};
use folkmoot_protocol::codec::Codec;
use folkmoot_protocol::control::{Action, Admission, Draft, Permissions, Rank, Unverified};
use folkmoot_protocol::crypto::{self, Secret, SecretKey};
use folkmoot_protocol::ids::{CommunityId, EventId, MemberKey, Scope};
use folkmoot_protocol::keys::{Header, Tail};
use folkmoot_protocol::limits::MAX_PARENTS;
use folkmoot_protocol::recovery::Paper;
use serde::{Deserialize, Serialize};

const OWNER: &str = "owner";
const RECOVERY: &str = "recovery";
const SALT: [u8; 16] = [0; 16];
const ANY: (usize, usize) = (0, 1);
const GENESIS: &str = "genesis";

#[derive(Debug, Clone, Deserialize)]
pub struct History {
    /// In signing order.
    pub steps: Vec<Step>,
    /// Step ids in arrival order. Some may repeat or be missing. By default every step arrives, in signing order.
    pub deliver: Option<Vec<String>>,
}

#[derive(Debug, Clone, Deserialize)]
pub struct Step {
    pub id: String,
    by: String,
    under: Option<String>,
    #[serde(rename = "do")]
    verb: Verb,
    target: Option<String>,
    rank: Option<u64>,
    number: Option<u64>,
    #[serde(default)]
    bans: Vec<String>,
    #[serde(default)]
    saw: Vec<String>,
}

#[derive(Debug, Clone, Copy, Deserialize)]
#[serde(rename_all = "lowercase")]
enum Verb {
    Grant,
    Demote,
    Admit,
    Kick,
    Ban,
    Unban,
    Rotate,
    Resign,
    Merge,
    Succeed,
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize)]
pub struct Outcome {
    pub owner: String,
    pub counts: BTreeSet<String>,
    pub members: BTreeSet<String>,
    pub banned: BTreeSet<String>,
    /// Of terms that a grant began, so not the owner's.
    pub ranks: BTreeMap<String, Rank>,
    pub epoch: String,
    pub sendable: bool,
}

/// Answers each line of `input` with one line of `output`: an [`Outcome`], or `{"error": ...}`.
pub fn run(input: impl BufRead, mut output: impl Write) -> Result<()> {
    let mut failed = 0;
    for line in input.lines() {
        let line = line?;
        if line.trim().is_empty() {
            continue;
        }
        match serde_json::from_str(&line)
            .context("not a history")
            .and_then(|history| replay(&history))
        {
            Ok(outcome) => serde_json::to_writer(&mut output, &outcome)?,
            Err(error) => {
                failed += 1;
                serde_json::to_writer(
                    &mut output,
                    &BTreeMap::from([("error", format!("{error:#}"))]),
                )?;
            }
        }
        writeln!(output)?;
        output.flush()?;
    }
    ensure!(failed == 0, "{failed} of the histories could not be replayed");
    Ok(())
}

pub fn replay(history: &History) -> Result<Outcome> {
    let mut script = Script::new(history)?;
    for step in &history.steps {
        script.add(step).with_context(|| format!("step {:?}", step.id))?;
    }
    let in_signing_order = || history.steps.iter().map(|step| step.id.clone()).collect();
    let authority = script.deliver(&history.deliver.clone().unwrap_or_else(in_signing_order))?;

    let name = |key| script.names[&key].clone();
    let id = |step: &&Step| script.id(&step.id).ok();
    let counts =
        |step: &&Step| id(step).and_then(|id| authority.verdict(id)).is_some_and(Verdict::counts);
    let epoch = history.steps.iter().find(|step| id(step) == authority.epoch(Scope::Community));
    let rank = |(key, _)| Some((key, authority.terms(key).first()?.rank));
    let staff = authority.staff().into_iter().filter_map(rank);
    Ok(Outcome {
        owner: name(authority.owner().context("the genesis was not placed")?),
        counts: history.steps.iter().filter(counts).map(|step| step.id.clone()).collect(),
        members: authority.members(Scope::Community).map(name).collect(),
        banned: authority.banned().map(name).collect(),
        ranks: staff.map(|(key, rank)| (name(key), rank)).collect(),
        epoch: epoch.map_or(GENESIS, |step| &step.id).to_owned(),
        sendable: authority.sendable(Scope::Community).is_ok(),
    })
}

/// A history, signed and encoded.
#[derive(Default)]
struct Script {
    community: Option<CommunityId>,
    names: HashMap<MemberKey, String>,
    /// Each step's events: its own, after any merges that it needed to cite all that it saw.
    steps: HashMap<String, Vec<EventId>>,
    encoded: HashMap<EventId, Vec<u8>>,
    /// The names of the successions, by number.
    rivals: HashMap<u64, BTreeSet<String>>,
}

impl Script {
    fn new(history: &History) -> Result<Self> {
        let mut script = Self::default();
        for step in history.steps.iter().filter(|step| matches!(step.verb, Verb::Succeed)) {
            script.rivals.entry(step.number.unwrap_or(0)).or_default().insert(step.id.clone());
        }
        let request_key = script.key(OWNER).public();
        let recovery = Paper::from_seed(&[0; 32]).recovery(&script.key(OWNER), &SALT);
        let header = Header { tail: Some(Tail::Recovery(recovery)), ..Header::default() };
        let action = Action::Genesis { salt: SALT, request_key, keys: header.to_bytes().into() };
        let genesis = script.sign(OWNER, None, Vec::new(), action, ANY)?;
        script.community = Some(CommunityId(genesis.0));
        script.steps.insert(GENESIS.to_owned(), vec![genesis]);
        Ok(script)
    }

    fn key(&mut self, name: &str) -> SecretKey {
        let key = match name {
            RECOVERY => Paper::from_seed(&[0; 32]).key(&SALT),
            _ => SecretKey::from_seed(&Secret(crypto::hash(
                "folkmoot/replay/key",
                &[name.as_bytes()],
            ))),
        };
        self.names.insert(key.public(), name.to_owned());
        key
    }

    fn events(&self, step: &str) -> Result<&Vec<EventId>> {
        self.steps.get(step).with_context(|| format!("{step:?} is not an earlier step"))
    }

    fn id(&self, step: &str) -> Result<EventId> {
        self.events(step).map(|events| events[events.len() - 1])
    }

    /// Dates the event so that its id falls in that one of so many equal ranges.
    fn sign(
        &mut self,
        by: &str,
        under: Option<EventId>,
        mut parents: Vec<EventId>,
        action: Action,
        (place, places): (usize, usize),
    ) -> Result<EventId> {
        parents.sort();
        parents.dedup();
        // No verdict reads the time. Counting it up keeps steps with the same contents apart.
        let at = self.encoded.len() as u64;
        let (key, mut draft) =
            (self.key(by), Draft { community: self.community, under, parents, at, action });
        let event = loop {
            let event = draft.clone().sign(&key)?;
            let start = usize::from(u16::from_be_bytes([event.id().0[0], event.id().0[1]]));
            if (start * places) >> 16 == place {
                break event;
            }
            draft.at += 1 << 32;
        };
        self.encoded.insert(event.id(), event.to_bytes());
        Ok(event.id())
    }

    fn action(&mut self, step: &Step) -> Result<Action> {
        let scope = Scope::Community;
        let target =
            step.target.as_ref().map(|name| self.key(name).public()).context("it has no target");
        Ok(match step.verb {
            Verb::Grant => Action::Grant {
                to: target?,
                // Every rank from the owner's upwards is equally out of reach.
                rank: Rank(step.rank.context("it has no rank")?.try_into().unwrap_or(u8::MAX)),
                permissions: Permissions::all(),
                role: None,
                request_key: Box::default(),
            },
            Verb::Demote => Action::Demote { target: target? },
            Verb::Admit => {
                let members = vec![Admission::new(target?, None)];
                Action::Admit { scope, invite: None, members, names: None }
            }
            Verb::Kick => Action::Kick { scope, targets: vec![target?], left: false, reason: None },
            Verb::Ban => Action::Ban { targets: vec![target?], purge: false, reason: None },
            Verb::Unban => Action::Unban { targets: vec![target?] },
            Verb::Rotate => Action::Rotate { scope, keys: Box::default() },
            Verb::Succeed => {
                let (number, heir) = (step.number.context("it has no number")?, target?);
                let bans =
                    BTreeSet::from_iter(step.bans.iter().map(|name| self.key(name).public()));
                let bans = bans.into_iter().filter(|&key| key != heir).collect();
                Action::Succeed {
                    number,
                    heir,
                    bans,
                    request_key: Box::default(),
                    format: Default::default(),
                }
            }
            Verb::Resign => Action::Resign,
            Verb::Merge => Action::Merge { packed: false },
        })
    }

    fn add(&mut self, step: &Step) -> Result<()> {
        ensure!(!self.steps.contains_key(&step.id), "its id is taken");
        // A later or unknown step cannot be in this one's past, and neither can an id that no event has.
        let under = step.under.as_ref().map(|grant| self.id(grant).unwrap_or(EventId([0; 32])));
        let mut parents = step.saw.iter().map(|seen| self.id(seen)).collect::<Result<Vec<_>>>()?;
        if parents.is_empty() {
            parents.push(self.id(GENESIS)?);
        }
        let mut events = Vec::new();
        while parents.len() > MAX_PARENTS {
            let merged = parents.drain(..MAX_PARENTS).collect();
            let merge = self.sign(&step.by, under, merged, Action::Merge { packed: false }, ANY)?;
            parents.push(merge);
            events.push(merge);
        }
        let action = self.action(step)?;
        let (under, place) = match action {
            // Of two with one number the lower id wins, so their ids must sort as their names do.
            Action::Succeed { number, .. } => {
                let rivals = &self.rivals[&number];
                (None, (rivals.iter().take_while(|name| **name != step.id).count(), rivals.len()))
            }
            _ => (under, ANY),
        };
        events.push(self.sign(&step.by, under, parents, action, place)?);
        self.steps.insert(step.id.clone(), events);
        Ok(())
    }

    fn deliver(&self, steps: &[String]) -> Result<Authority> {
        let mut arrivals = vec![self.id(GENESIS)?];
        for step in steps {
            arrivals.extend(self.events(step).context("cannot deliver")?);
        }
        let mut authority = Authority::new(CommunityId(arrivals[0].0));
        let delivered: BTreeSet<_> = arrivals.iter().copied().collect();
        // As a client does, fetch again what the fold had no room for until something cited it.
        let mut rounds = 0..delivered.len();
        while !arrivals.is_empty() && rounds.next().is_some() {
            for id in arrivals {
                let event =
                    Unverified::from_bytes(&self.encoded[&id])?.verify(authority.community())?;
                match authority.insert(Arc::new(event)) {
                    Ok(_) | Err(InsertError::TooManyVoid) => {}
                    Err(error) => bail!(error),
                }
            }
            arrivals = authority.waiting_for().filter(|id| delivered.contains(id)).collect();
        }
        Ok(authority)
    }
}
