//! NIP-01's subscriptions over a list of envelopes. Like strfry, it stores an event at once and pushes it on a tick.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use folkmoot_feeds::Envelope;
use negentropy::{Id, Negentropy, NegentropyStorageVector};
use serde_json::{Value, json};

pub const PAGE: usize = 20;

/// Gives the frames that answer a message of NIP-77, from the name of its comparison.
pub type Lie = Box<dyn FnMut(&str) -> Vec<Value>>;

/// strfry takes this many bytes of values in one field of a filter.
const FIELD_BYTES: usize = 65_535;

/// What real relays do when they are so configured.
#[derive(Default)]
pub struct Habits {
    /// It gives at most so many events for a filter.
    pub page: Option<usize>,
    /// Otherwise it states [`PAGE`], whatever it gives.
    pub states_no_limit: bool,
    /// Its `EOSE` says whether there are more (NIP-67).
    pub hints: bool,
    /// One subscription more gets its stored events, its `EOSE`, and then only a notice.
    pub subscriptions: Option<usize>,
    /// It refuses a filter that names this kind.
    pub barred_kind: Option<u16>,
}

#[derive(Default)]
pub struct StockRelay {
    /// It offers NIP-77.
    pub negentropy: bool,
    pub lie: Option<Lie>,
    pub habits: Habits,
    /// How many `REQ`s it has had.
    pub requests: usize,
    /// Of the frames that it has been sent, events aside.
    pub bytes_asked: usize,
    comparisons: BTreeMap<(usize, String), NegentropyStorageVector>,
    events: Vec<Value>,
    pushed: usize,
    /// By client and name: the filters, and how many events were stored when it began.
    subscriptions: BTreeMap<(usize, String), (Vec<Value>, usize)>,
}

fn matches(filter: &Value, event: &Value) -> bool {
    let allows =
        |name: &str, value: &Value| filter[name].as_array().is_none_or(|list| list.contains(value));
    let tagged = |name: &str| {
        let mut tags = event["tags"].as_array().unwrap().iter().filter(|tag| tag[0] == name[1..]);
        filter[name].is_null() || tags.any(|tag| allows(name, &tag[1]))
    };
    let dates =
        filter["since"].as_u64().unwrap_or(0)..=filter["until"].as_u64().unwrap_or(u64::MAX);
    dates.contains(&event["created_at"].as_u64().unwrap())
        && allows("ids", &event["id"])
        && allows("authors", &event["pubkey"])
        && ["#z", "#w", "#y"].into_iter().all(tagged)
}

impl StockRelay {
    pub fn store(&mut self, envelope: &Envelope) {
        self.events.push(serde_json::from_str(&envelope.to_json().unwrap()).unwrap());
    }

    pub fn disconnect(&mut self, client: usize) {
        self.subscriptions.retain(|(of, _), _| *of != client);
    }

    pub fn handle(&mut self, client: usize, frame: &Value) -> Vec<String> {
        let (name, filters) = (frame[1].as_str().unwrap(), &frame.as_array().unwrap()[2..]);
        self.bytes_asked += frame.to_string().len();
        if frame[0].as_str().unwrap().starts_with("NEG-") {
            return self.compare(client, frame).iter().map(Value::to_string).collect();
        } else if frame[0] == "CLOSE" {
            self.subscriptions.remove(&(client, name.into()));
            return Vec::new();
        }
        self.requests += 1;
        self.subscribe(client, name, filters).iter().map(Value::to_string).collect()
    }

    fn refuses(&self, filter: &Value) -> bool {
        let values = |name: &str| filter[name].as_array().into_iter().flatten();
        values("#z").map(|tag| tag.as_str().unwrap().len()).sum::<usize>() > FIELD_BYTES
            || values("kinds").any(|kind| self.habits.barred_kind.is_some_and(|it| kind == it))
    }

    fn subscribe(&mut self, client: usize, name: &str, filters: &[Value]) -> Vec<Value> {
        if filters.iter().any(|filter| self.refuses(filter)) {
            return vec![json!(["CLOSED", name, "ERROR: bad req"])];
        }
        let (mut frames, mut hint) = (Vec::new(), "finish");
        for filter in filters {
            let mut found = Vec::from_iter(self.events.iter().filter(|each| matches(filter, each)));
            found.sort_by_key(|each| (Reverse(each["created_at"].as_u64()), each["id"].as_str()));
            let limit = filter["limit"].as_u64().unwrap() as usize;
            let most = limit.min(self.habits.page.unwrap_or(PAGE));
            hint = if found.len() > most { "more" } else { hint };
            frames.extend(found.into_iter().take(most).map(|event| json!(["EVENT", name, event])));
        }
        // As nostr-rs-relay does, it ends only what it has looked for.
        if filters.iter().any(|filter| filter["limit"] != 0) {
            let hints = self.habits.hints;
            frames.push(if hints { json!(["EOSE", name, [hint]]) } else { json!(["EOSE", name]) });
        }
        if self.habits.subscriptions.is_some_and(|most| self.subscriptions.len() >= most) {
            frames.push(json!(["NOTICE", "ERROR: too many concurrent REQs"]));
        } else {
            self.subscriptions.insert((client, name.into()), (filters.to_vec(), self.events.len()));
        }
        frames
    }

    fn compare(&mut self, client: usize, frame: &Value) -> Vec<Value> {
        assert!(self.negentropy, "NIP-77 was not offered");
        let name = frame[1].as_str().unwrap();
        let (key, unhex) =
            ((client, name.into()), |text: &Value| hex::decode(text.as_str().unwrap()));
        if frame[0] == "NEG-CLOSE" {
            self.comparisons.remove(&key);
            return Vec::new();
        } else if let Some(lie) = &mut self.lie {
            return lie(name);
        } else if frame[0] == "NEG-OPEN" {
            let mut set = NegentropyStorageVector::new();
            for event in self.events.iter().filter(|event| matches(&frame[2], event)) {
                let id = Id::from_slice(&unhex(&event["id"]).unwrap()).unwrap();
                set.insert(event["created_at"].as_u64().unwrap(), id).unwrap();
            }
            set.seal().unwrap();
            self.comparisons.insert(key.clone(), set);
        }
        let message = unhex(frame.as_array().unwrap().last().unwrap()).unwrap();
        let answer = Negentropy::borrowed(&self.comparisons[&key], 0).unwrap().reconcile(&message);
        vec![json!(["NEG-MSG", name, hex::encode(answer.unwrap())])]
    }

    /// Whether anyone is subscribed to new envelopes.
    pub fn is_subscribed(&self) -> bool {
        self.subscriptions.values().any(|(filters, _)| filters[0]["limit"] == 0)
    }

    /// The frames for each client.
    pub fn tick(&mut self) -> Vec<(usize, String)> {
        let pushed = std::mem::replace(&mut self.pushed, self.events.len());
        let mut frames = Vec::new();
        for ((client, name), (filters, began)) in &self.subscriptions {
            let is_wanted = |event: &&Value| filters.iter().any(|filter| matches(filter, event));
            let new = self.events[pushed.max(*began)..].iter().filter(is_wanted);
            frames.extend(new.map(|event| (*client, json!(["EVENT", name, event]).to_string())));
        }
        frames
    }
}
