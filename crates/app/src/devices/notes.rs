//! What this device knows of the member's others. It does no I/O.

use std::collections::{BTreeMap, BTreeSet};

use folkmoot_protocol::ids::{ChannelId, CommunityId};
use folkmoot_protocol::invite::Address;
use folkmoot_runtime::devices::Record;
use folkmoot_session::timeline::{Shown, ThreadShown};
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};

use crate::limits::{
    DEVICE_FORGOTTEN_DAYS, MENTIONS_SHOWN, STAFF_LISTED, STRETCHES_SHOWN, THREADS_SHOWN,
};

const NAME: &str = "name";
const SETTING: &str = "setting/";
const COMMUNITY: &str = "community/";
const REQUEST: &str = "request/";
const BACKUP: &str = "backup/";
const DEVICE: &str = "device/";
const THREAD: &str = "thread/";
const MENTIONS: &str = "mentions/";
const DAY_MS: u64 = 86_400_000;

/// The mentions that one device has shown in one community.
#[derive(Serialize, Deserialize)]
struct Mentions {
    /// Up to this Unix millisecond its stretches stand for them.
    after: u64,
    /// Dates and names.
    shown: BTreeSet<(u64, String)>,
}

#[derive(Debug, Clone, Default, PartialEq, Serialize, Deserialize)]
pub struct Notes {
    pub device: String,
    /// The other devices are to count this one no longer.
    #[serde(skip)]
    is_signing_out: bool,
    /// The mark of the folder in which `device` was chosen.
    #[serde(default)]
    folder: Option<String>,
    /// The ids that this home had in other folders, each with the day on which it was first opened after that.
    #[serde(default)]
    originals: BTreeMap<String, u64>,
    /// The home's name when it was last compared with the record's. `moot name` changes it without telling the app.
    pub name: String,
    /// The name, the settings, the communities and the devices.
    pub account: Record,
    /// For each community, the stretches of each channel and the latest threads that each device has shown.
    pub marks: BTreeMap<CommunityId, Record>,
    /// The communities that this device has had. One that is gone from it was removed, and is not brought back unasked.
    held: BTreeSet<CommunityId>,
    /// Those of them that an earlier version has listed as communities while it was asking to join.
    #[serde(default)]
    asked: BTreeSet<CommunityId>,
    /// Those for which it has listed the request that it is making.
    #[serde(default)]
    requested: BTreeSet<CommunityId>,
    /// Those that it has only from the list or a backup, and in which it has not seen her ask or belong.
    #[serde(default)]
    borrowed: BTreeSet<CommunityId>,
    /// Those in which it has told the other devices that it exists.
    #[serde(default)]
    introduced: BTreeSet<CommunityId>,
    /// For each relay, the communities in the list that it was last seen to hold.
    pub listed: BTreeMap<String, BTreeSet<CommunityId>>,
}

impl Notes {
    pub fn new(name: String) -> Self {
        Self { device: new_device(), name, ..Self::default() }
    }

    /// A copy of a home is a device of its own, or each would overwrite and ignore the other's marks.
    pub fn note_folder(&mut self, mark: String, now_ms: u64) {
        if self.folder.replace(mark.clone()).is_some_and(|known| known != mark) {
            self.originals
                .insert(std::mem::replace(&mut self.device, new_device()), now_ms / DAY_MS);
            self.introduced.clear();
        }
    }

    /// Whether this home has lately been copied or moved. Which it was shows only once the original is used on a later day.
    pub fn may_have_a_twin(&self, now_ms: u64) -> bool {
        self.originals
            .values()
            .any(|day| day.saturating_add(DEVICE_FORGOTTEN_DAYS) > now_ms / DAY_MS)
    }

    /// Returns whether the member has changed it since.
    pub fn note_name(&mut self, (name, named_ms): (String, Option<u64>), now_ms: u64) -> bool {
        let is_changed = std::mem::replace(&mut self.name, name.clone()) != name
            && self.account.set(NAME.into(), json!(name), named_ms.unwrap_or(now_ms));
        // It may have been chosen before these notes were begun, or chosen again.
        let mut chosen = Record::default();
        if let Some(named_ms) = named_ms {
            chosen.set(NAME.into(), json!(name), named_ms);
        }
        self.account.merge(&chosen) || is_changed
    }

    /// The name that another device has chosen, and when, if the home lacks it.
    pub fn new_name(&self) -> Option<(String, u64)> {
        self.account.get(NAME).filter(|name| *name != self.name).zip(self.account.date_of(NAME))
    }

    /// When the name in the record was chosen, or 0.
    pub fn named_ms(&self) -> u64 {
        self.account.date_of(NAME).unwrap_or(0)
    }

    /// Whether other devices exist that this one has yet to beckon there.
    pub fn is_stranger_in(&self, id: CommunityId, now_ms: u64) -> bool {
        self.other_devices(now_ms) > 0 && !self.introduced.contains(&id)
    }

    pub fn note_introduced(&mut self, id: CommunityId) {
        self.introduced.insert(id);
    }

    pub fn settings(&self) -> BTreeMap<String, String> {
        self.account.under(SETTING).map(|(key, value)| (key.into(), value)).collect()
    }

    pub fn set(&mut self, key: &str, value: Option<String>, now_ms: u64) {
        self.account.set(format!("{SETTING}{key}"), json!(value), now_ms);
    }

    pub fn note_in_use(&mut self, now_ms: u64) {
        self.note_device(&self.device.clone(), now_ms);
    }

    pub fn note_device(&mut self, device: &str, now_ms: u64) {
        let day = if self.is_signing_out && device == self.device { 0 } else { now_ms / DAY_MS };
        self.account.set(format!("{DEVICE}{device}"), json!(day), now_ms);
    }

    pub fn note_signing_out(&mut self, now_ms: u64) {
        self.is_signing_out = true;
        self.note_device(&self.device.clone(), now_ms);
    }

    pub fn other_devices(&self, now_ms: u64) -> usize {
        let is_recent = |day: u64| day.saturating_add(DEVICE_FORGOTTEN_DAYS) > now_ms / DAY_MS;
        let is_other = |id: &str, day| {
            id != self.device && self.originals.get(id).is_none_or(|&left| day > left)
        };
        self.account.under(DEVICE).filter(|&(id, day)| is_other(id, day) && is_recent(day)).count()
    }

    /// Whether some device has seen the member leave since `joined_ms`.
    pub fn was_unlisted_since(&self, id: CommunityId, joined_ms: u64) -> bool {
        let key = format!("{COMMUNITY}{id}");
        self.account.get::<String>(&key).is_none()
            && self.account.date_of(&key).is_some_and(|at| at / 1000 > joined_ms / 1000)
    }

    /// Lists a community that the member is in. Returns whether she is new there, or it has moved.
    pub fn list(&mut self, mut address: Address, now_ms: u64) -> bool {
        let key = format!("{COMMUNITY}{}", address.community);
        let listed = self.account.get::<String>(&key).and_then(|text| text.parse::<Address>().ok());
        address.staff.truncate(STAFF_LISTED);
        self.account.set(key, json!(address.to_string()), now_ms);
        self.borrowed.remove(&address.community);
        // While she was asking, its own relays were not given the list.
        self.asked.remove(&address.community)
            | self.end_requests(address.community, now_ms)
            | listed.is_none_or(|listed| listed.relays != address.relays)
    }

    fn own_request(&self, id: CommunityId) -> String {
        format!("{REQUEST}{id}/{}", self.device)
    }

    /// Lists this device's request to join while it waits at an `address`, and ends it without one. Returns whether that is news.
    ///
    /// Each device has its own entry, so that the end of one request ends no other. It is listed only once, so that she can
    /// remove it on another device.
    pub fn note_request(&mut self, id: CommunityId, address: Option<Address>, now_ms: u64) -> bool {
        let key = self.own_request(id);
        let was_listed = self.asked.remove(&id)
            && self.account.set(format!("{COMMUNITY}{id}"), Value::Null, now_ms);
        let Some(mut address) = address else {
            self.requested.remove(&id);
            return was_listed
                | (self.account.date_of(&key).is_some()
                    && self.account.set(key, Value::Null, now_ms));
        };
        self.borrowed.remove(&id);
        address.staff.truncate(STAFF_LISTED);
        was_listed
            | (self.requested.insert(id)
                && self.account.set(key, json!(address.to_string()), now_ms))
    }

    fn end_requests(&mut self, id: CommunityId, now_ms: u64) -> bool {
        let prefix = format!("{REQUEST}{id}/");
        let waiting = Vec::from_iter(
            self.account.under::<String>(&prefix).map(|(device, _)| format!("{prefix}{device}")),
        );
        self.requested.remove(&id);
        waiting.iter().for_each(|key| _ = self.account.set(key.clone(), Value::Null, now_ms));
        !waiting.is_empty()
    }

    /// The communities that another device is asking to join.
    pub fn asked_elsewhere(&self) -> BTreeSet<CommunityId> {
        let waiting =
            self.account.under::<String>(REQUEST).filter_map(|(key, _)| key.split_once('/'));
        waiting
            .filter(|(_, device)| *device != self.device)
            .filter_map(|(id, _)| id.parse().ok())
            .collect()
    }

    /// Whether this device has listed a request to join it, waiting or not.
    pub fn has_asked(&self, id: CommunityId) -> bool {
        self.asked.contains(&id) || self.account.date_of(&self.own_request(id)).is_some()
    }

    /// Call it for a community that is opened without the member having chosen it here.
    pub fn borrow(&mut self, id: CommunityId) {
        self.borrowed.insert(id);
    }

    /// Whether this device has it only by hearsay, and the list says that she has since withdrawn from it or removed it.
    pub fn is_stale(&self, id: CommunityId) -> bool {
        self.borrowed.contains(&id)
            && self.was_listed(id)
            && addresses(&self.account).all(|listed| listed.community != id)
    }

    fn was_listed(&self, id: CommunityId) -> bool {
        self.knows_of(id)
            || self.account.under::<Value>(&format!("{REQUEST}{id}/")).next().is_some()
    }

    /// The communities from a backup of which the list says nothing. The device that made it may have yet to list its request.
    pub fn unheard_of(&self) -> Vec<CommunityId> {
        self.borrowed.iter().copied().filter(|&id| !self.was_listed(id)).collect()
    }

    /// Whether this device has listed a request that still waits.
    pub fn is_asking(&self) -> bool {
        !self.requested.is_empty()
    }

    /// Returns whether no backup was known to name this relay.
    pub fn note_backup_relay(&mut self, url: &str, now_ms: u64) -> bool {
        self.account.set(format!("{BACKUP}{url}"), json!(true), now_ms)
    }

    /// Those that any backup names, on whichever device it was saved.
    pub fn backup_relays(&self) -> impl Iterator<Item = String> {
        self.account.under::<bool>(BACKUP).map(|(url, _)| url.into())
    }

    pub fn knows_of(&self, id: CommunityId) -> bool {
        self.account.date_of(&format!("{COMMUNITY}{id}")).is_some()
    }

    pub fn unlist(&mut self, id: CommunityId, now_ms: u64) {
        self.account.set(format!("{COMMUNITY}{id}"), Value::Null, now_ms);
        self.end_requests(id, now_ms);
        self.release(id);
        self.marks.remove(&id);
    }

    /// The relays whose list has a community that the member has left. Each is given once, so none can keep a device coming back.
    pub fn take_outdated(&mut self) -> Vec<String> {
        let current = addresses(&self.account).map(|address| address.community).collect();
        let outdated = self.listed.iter_mut().filter(|(_, ids)| !ids.is_subset(&current));
        let take = |(url, ids): (&String, &mut BTreeSet<_>)| {
            *ids = &*ids & &current;
            url.clone()
        };
        outdated.map(take).collect()
    }

    pub fn release(&mut self, id: CommunityId) {
        for ids in [&mut self.held, &mut self.asked, &mut self.requested, &mut self.borrowed] {
            ids.remove(&id);
        }
    }

    /// Returns whether this device has not had it before.
    pub fn hold(&mut self, id: CommunityId) -> bool {
        self.held.insert(id)
    }

    pub fn has_held(&self, id: CommunityId) -> bool {
        self.held.contains(&id)
    }

    /// Returns whether that is news.
    pub fn note_shown(
        &mut self,
        community: CommunityId,
        channel: ChannelId,
        shown: [u64; 2],
        now_ms: u64,
    ) -> bool {
        let (marks, key) =
            (self.marks.entry(community).or_default(), format!("{}/{channel}", self.device));
        let mut all: Vec<[u64; 2]> = marks.get(&key).unwrap_or_default();
        all.push(shown);
        marks.set(key, json!(joined(all)), now_ms)
    }

    /// Call it before [`Self::note_shown`], with the mentions in that stretch. Returns whether any is news.
    pub fn note_mentions(
        &mut self,
        community: CommunityId,
        shown: Vec<(u64, String)>,
        now_ms: u64,
    ) -> bool {
        let (marks, key) =
            (self.marks.entry(community).or_default(), format!("{MENTIONS}{}", self.device));
        let mut all = marks.get(&key).unwrap_or_else(|| {
            let earlier =
                marks.under::<Vec<[u64; 2]>>(&self.device).flat_map(|(_, stretches)| stretches);
            Mentions {
                after: earlier.map(|[_, until]| until).max().unwrap_or(0),
                shown: BTreeSet::new(),
            }
        });
        all.shown.extend(shown);
        while all.shown.len() > MENTIONS_SHOWN
            && let Some((date, _)) = all.shown.pop_first()
        {
            all.after = all.after.max(date);
        }
        marks.set(key, json!(all), now_ms)
    }

    /// Takes the place of the thread that was shown longest ago, since a record never loses a key. Returns whether it is news.
    pub fn note_thread_shown(
        &mut self,
        community: CommunityId,
        mut shown: ThreadShown,
        now_ms: u64,
    ) -> bool {
        let marks = self.marks.entry(community).or_default();
        let keys = (0..THREADS_SHOWN).map(|place| format!("{THREAD}{}/{place}", self.device));
        let same =
            |key: &str| marks.get::<ThreadShown>(key).filter(|earlier| earlier.root == shown.root);
        let key = keys
            .min_by_key(|key| (same(key).is_none(), marks.date_of(key)))
            .expect("there are places");
        if let Some(earlier) = same(&key) {
            (shown.from, shown.until) =
                (shown.from.min(earlier.from), shown.until.max(earlier.until));
        }
        marks.set(key, json!(shown), now_ms)
    }

    pub fn shown_elsewhere(&self, community: CommunityId) -> Shown {
        let mut shown = Shown::default();
        let Some(marks) = self.marks.get(&community) else { return shown };
        let named = BTreeMap::from_iter(marks.under::<Mentions>(MENTIONS));
        let elsewhere = named.iter().filter(|(device, _)| **device != self.device);
        shown.mentions =
            elsewhere.flat_map(|(_, it)| it.shown.iter().map(|(_, name)| name.clone())).collect();
        for (key, stretches) in marks.under::<Vec<[u64; 2]>>("") {
            let Some((device, channel)) = key.split_once('/') else { continue };
            if let Some(channel) = channel.parse().ok().filter(|_| device != self.device) {
                let after = named.get(device).map_or(u64::MAX, |named| named.after);
                let unnamed = stretches.iter().map(|&[from, until]| [from, until.min(after)]);
                shown.mentions_in.entry(channel).or_default().extend(unnamed);
                shown.channels.entry(channel).or_default().extend(stretches);
            }
        }
        let threads = marks.under(THREAD).filter(|(key, _)| !key.starts_with(&self.device));
        shown.threads = threads.map(|(_, thread)| thread).collect();
        shown
    }
}

pub fn new_device() -> String {
    format!("{:08x}", rand::random::<u32>())
}

/// One for each community that she is in or is asking to join.
pub fn addresses(account: &Record) -> impl Iterator<Item = Address> {
    let all = account.under::<String>(COMMUNITY).chain(account.under(REQUEST));
    let mut seen = BTreeSet::new();
    all.filter_map(|(_, text)| text.parse::<Address>().ok())
        .filter(move |it| seen.insert(it.community))
}

/// Makes one of those that overlap, and of the oldest if there are still too many.
fn joined(mut stretches: Vec<[u64; 2]>) -> Vec<[u64; 2]> {
    stretches.sort_unstable();
    stretches.dedup_by(|[from, until], [_, earlier_end]| {
        let overlaps = *from <= earlier_end.saturating_add(1);
        if overlaps {
            *earlier_end = *until.max(earlier_end);
        }
        overlaps
    });
    while stretches.len() > STRETCHES_SHOWN {
        stretches[1][0] = stretches[0][0];
        stretches.remove(0);
    }
    stretches
}

#[cfg(test)]
mod tests {
    use folkmoot_protocol::ids::MessageId;

    use super::*;

    #[test]
    fn only_what_another_device_has_shown_counts_as_shown_elsewhere() {
        let (community, channel) = (CommunityId([1; 32]), ChannelId(Default::default()));
        let (mut laptop, mut phone) = (Notes::new("Ada".into()), Notes::new("Ada".into()));
        for shown in [[10, 20], [50, 60], [15, 30]] {
            assert!(laptop.note_shown(community, channel, shown, 1));
        }
        assert!(!laptop.note_shown(community, channel, [12, 14], 2));
        phone.marks = laptop.marks.clone();
        assert_eq!(phone.shown_elsewhere(community).channels[&channel], [[10, 30], [50, 60]]);
        assert_eq!(laptop.shown_elsewhere(community), Shown::default());
    }

    #[test]
    fn the_threads_that_were_shown_last_are_passed_on() {
        let (community, channel) = (CommunityId([1; 32]), ChannelId(Default::default()));
        let thread =
            |n: u8, until| ThreadShown { channel, root: MessageId([n; _]), from: 0, until };
        let (mut laptop, mut phone) = (Notes::new("Ada".into()), Notes::new("Ada".into()));
        for n in 1..100 {
            laptop.note_thread_shown(community, thread(n, 5), n.into());
            laptop.note_thread_shown(community, thread(0, n.into()), n.into());
        }
        assert!(!laptop.note_thread_shown(community, thread(0, 50), 100));
        phone.marks = laptop.marks.clone();
        let shown = phone.shown_elsewhere(community).threads;
        assert_eq!(shown.len(), THREADS_SHOWN);
        assert!(shown.contains(&thread(0, 99)) && shown.contains(&thread(99, 5)));
        assert_eq!(laptop.shown_elsewhere(community), Shown::default());
    }

    #[test]
    fn the_end_of_one_request_ends_no_other() {
        let key = folkmoot_runtime::Identity::generate();
        let setup = folkmoot_client::Setup {
            identity: key.key().clone(),
            name: "o".into(),
            seed: [0; 32],
            steward: false,
        };
        let now =
            folkmoot_runtime::driver::Clock::now(&folkmoot_runtime::driver::SystemClock::default());
        let address = folkmoot_client::Client::found(now, setup, "C", vec!["ws://relay".into()])
            .unwrap()
            .address();
        let id = address.community;
        let [mut laptop, mut phone, mut tablet] = [(); 3].map(|()| Notes::new("Ada".into()));
        tablet.borrow(id);
        assert!(
            laptop.note_request(id, Some(address.clone()), 1)
                && phone.note_request(id, Some(address), 2)
        );
        assert!(laptop.note_request(id, None, 3));
        [&laptop, &phone].iter().for_each(|device| _ = tablet.account.merge(&device.account));
        assert!(tablet.asked_elsewhere().contains(&id) && !tablet.is_stale(id));
        assert!(phone.note_request(id, None, 4));
        tablet.account.merge(&phone.account);
        assert!(tablet.asked_elsewhere().is_empty() && tablet.is_stale(id) && !phone.is_stale(id));
    }

    #[test]
    fn the_oldest_stretches_become_one_when_there_are_too_many() {
        let stretches = Vec::from_iter((0..6).map(|n| [n * 10, n * 10 + 1]));
        assert_eq!(joined(stretches), [[0, 21], [30, 31], [40, 41], [50, 51]]);
    }

    #[test]
    fn a_name_follows_the_member_only_once_they_have_changed_it() {
        let (mut laptop, mut phone) = (Notes::new("Ada".into()), Notes::new("ada".into()));
        assert!(!phone.note_name(("ada".into(), None), 1));
        assert!(laptop.note_name(("Adelaide".into(), Some(2)), 2));
        phone.account.merge(&laptop.account);
        assert_eq!(phone.new_name(), Some(("Adelaide".into(), 2)));
        assert!(!phone.note_name(("Adelaide".into(), Some(2)), 3));
        assert_eq!(phone.new_name(), None);
    }

    #[test]
    fn a_name_that_the_app_notices_late_does_not_overrule_a_newer_one() {
        let (mut laptop, mut phone) = (Notes::new("Ada".into()), Notes::new("Ada".into()));
        phone.note_name(("Newer".into(), Some(20)), 20);
        laptop.note_name(("Older".into(), Some(10)), 30);
        laptop.account.merge(&phone.account);
        assert_eq!(laptop.new_name(), Some(("Newer".into(), 20)));
    }
}
