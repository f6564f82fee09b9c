//! Each kind of read, and what its answer must hold.

use std::collections::BTreeMap;
use std::fs;
use std::thread::sleep;
use std::time::{Duration, Instant};

use serde_json::{Value, json};

use super::device::Device;
use super::said::{Place, Post, Said, WORD};
use crate::harness::DEADLINE;

/// How long a running app may take to hear of what was saved, on a busy machine too.
const DELIVERY: Duration = Duration::from_secs(40);
/// More than a seed says.
const ALL: usize = 1_000;
const PAGE: usize = 30;

#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Read {
    Channel,
    Before,
    Thread,
    Pins,
    Conversations,
    Search,
    Export,
    AppPages,
    AppStoredPage,
    AppThread,
    AppPins,
    AppSearch,
}

impl Read {
    pub const ALL: [Self; 12] = [
        // These come first, since they go by what the device takes itself to have.
        Self::Search,
        Self::Export,
        Self::Pins,
        Self::Thread,
        Self::Before,
        Self::Conversations,
        Self::AppSearch,
        Self::AppStoredPage,
        Self::AppPins,
        Self::AppThread,
        Self::AppPages,
        Self::Channel,
    ];
}

#[derive(Debug, Default)]
pub struct Answer {
    posts: Vec<Value>,
    /// It says that anything may be missing or out of date.
    is_partial: bool,
    /// Or else that something may be in these, as the local API gives them.
    gaps: Vec<Value>,
}

impl Answer {
    fn of_command(printed: Result<Value, Value>) -> Self {
        let (Ok(posts) | Err(posts)) = &printed;
        Self { posts: list(posts), is_partial: printed.is_err(), gaps: Vec::new() }
    }

    fn is_whole(&self) -> bool {
        !self.is_partial
            && self.gaps.iter().all(|gap| gap["firm"] == false)
            && self.posts.iter().all(|post| post["unchecked"] != true)
    }
}

fn list(value: &Value) -> Vec<Value> {
    value.as_array().cloned().unwrap_or_default()
}

/// Waits until `check` has nothing to object to.
#[track_caller]
fn settle<T>(mut check: impl FnMut() -> Result<T, String>) -> T {
    let began = Instant::now();
    loop {
        match check() {
            Ok(found) => return found,
            Err(fault) => assert!(began.elapsed() < DEADLINE, "{fault}"),
        }
        sleep(Duration::from_millis(200));
    }
}

pub struct Judge<'a> {
    pub device: &'a mut Device,
    pub said: &'a Said,
}

impl Judge<'_> {
    /// `about` is the number of a post in `place`.
    pub fn read(&mut self, read: Read, place: Place, about: Option<usize>) -> Answer {
        let began = Instant::now();
        loop {
            let Some(answer) = self.ask(read, place, about) else { return Answer::default() };
            // The earlier program's faults are wanted only for what they leave on its disk.
            if self.device.awaits_upgrade() {
                return answer;
            }
            let Err(fault) = self.check(&answer, |it| self.is_owed(read, place, about, it)) else {
                return answer;
            };
            // A command catches up first. The app answers at once, and news may be on its way to it.
            let may_be_late = read >= Read::AppPages && began.elapsed() < DELIVERY;
            assert!(may_be_late, "{read:?} of {place:?}: {fault}. Gaps: {}", json!(answer.gaps));
            sleep(Duration::from_millis(200));
        }
    }

    fn root(&self, about: Option<usize>) -> Option<usize> {
        about.map(|about| self.said.posts[about].thread.unwrap_or(about))
    }

    fn is_owed(&self, read: Read, place: Place, about: Option<usize>, number: usize) -> bool {
        let post = &self.said.posts[number];
        match read {
            Read::Channel | Read::AppPages | Read::AppStoredPage => post.place == place,
            Read::Before => post.place == place && Some(number) < about,
            Read::Thread | Read::AppThread => self.root(Some(number)) == self.root(about),
            Read::Pins | Read::AppPins => post.place == place && post.is_pinned,
            Read::Search | Read::AppSearch => true,
            Read::Export => post.place != Place::Direct,
            Read::Conversations => false,
        }
    }

    /// Nothing if there is no such read of that place.
    fn ask(&mut self, read: Read, place: Place, about: Option<usize>) -> Option<Answer> {
        let (name, channel) = (self.said.name(place), self.said.channel(place));
        let in_a_channel = (place != Place::Direct).then_some(());
        let root = in_a_channel.and(self.root(about)).map(|root| &self.said.posts[root].id);
        let link = about.map(|about| self.said.posts[about].link());
        let device = &mut *self.device;
        let page = json!({ "channel": channel, "anchor": "newest", "limit": ALL, "fetch": false });
        Some(match read {
            Read::Channel => Answer::of_command(device.ask(["read", &name])),
            Read::Before => Answer::of_command(device.ask(["read", &name, "--before", &link?])),
            Read::Thread => Answer::of_command(device.ask(["thread", &in_a_channel.and(link)?])),
            Read::Pins => Answer::of_command(device.ask(["pins", in_a_channel.and(Some(&name))?])),
            Read::Search => Answer::of_command(device.ask(["search", WORD, "--all", "-n1000"])),
            Read::Conversations => {
                let Answer { posts: all, is_partial, .. } = Answer::of_command(device.ask(["dms"]));
                assert!(is_partial || all.iter().any(|it| it["state"] == "open"), "{all:?}");
                Answer { is_partial, ..Answer::default() }
            }
            Read::Export => self.export(),
            Read::AppPages => self.pages(page),
            Read::AppThread => self.pages(json!({ "channel": channel, "thread": root? })),
            Read::AppStoredPage => {
                let page = device.call("posts", page);
                Answer { posts: list(&page["posts"]), is_partial: false, gaps: list(&page["gaps"]) }
            }
            Read::AppPins => {
                let pins =
                    device.call("pins", in_a_channel.map(|_| json!({ "channel": channel }))?);
                let (posts, is_partial) = (list(&pins["posts"]), pins["missing"] != 0);
                Answer { posts, is_partial, gaps: Vec::new() }
            }
            Read::AppSearch => {
                let gaps = list(&device.call("unsearched", json!({ "fetch": false })));
                let posts = list(&device.call("search", json!({ "text": WORD, "limit": ALL })));
                Answer { posts, is_partial: false, gaps }
            }
        })
    }

    fn export(&self) -> Answer {
        let folder = tempfile::tempdir().unwrap();
        let exported = self.device.ask(["export-history", folder.path().to_str().unwrap()]);
        let read = |path: &str| fs::read_to_string(folder.path().join(path)).unwrap();
        let channels = list(&read("index.json").parse::<Value>().unwrap()["channels"]);
        let lines = String::from_iter(channels.iter().map(|it| read(it["path"].as_str().unwrap())));
        let posts = lines.lines().map(|line| line.parse().unwrap()).collect();
        Answer { posts, is_partial: exported.is_err(), gaps: Vec::new() }
    }

    /// Scrolls back to the start.
    fn pages(&mut self, mut call: Value) -> Answer {
        (call["anchor"], call["limit"], call["fetch"]) =
            (json!("newest"), json!(PAGE), json!(true));
        let mut answer = Answer::default();
        loop {
            let page = self.device.call("posts", call.clone());
            answer.posts.splice(..0, list(&page["posts"]));
            answer.is_partial = page["partial"] == true;
            if answer.is_partial || page["more"] == false {
                return answer;
            }
            let oldest = &page["posts"][0];
            call["anchor"] = json!({ "before": { "at": oldest["at"], "id": oldest["id"] } });
        }
    }

    fn check(&self, answer: &Answer, is_owed: impl Fn(usize) -> bool) -> Result<(), String> {
        for (number, post) in self.said.posts.iter().enumerate().filter(|_| !answer.is_partial) {
            let mut copies = answer.posts.iter().filter(|given| given["id"] == post.id);
            let fault = match copies.next().filter(|given| given["deleted"] != true) {
                _ if copies.next().is_some() => "is there twice",
                None if post.is_shown() && is_owed(number) && !self.is_in_a_gap(answer, post) => {
                    "is missing"
                }
                None => continue,
                Some(given) if given["unchecked"] == true => continue,
                Some(_) if !post.is_shown() => "is shown, though it was deleted or purged",
                // No date can be trusted to be from before a lockdown, so what plain members have done waits for its end.
                Some(_) if self.said.is_locked_down => continue,
                Some(given) if given["text"] != post.text => {
                    return Err(format!("{:?} is given as {}", post.text, given["text"]));
                }
                Some(_) if !answer.is_whole() => continue,
                Some(given) if post.has_reaction == list(&given["reactions"]).is_empty() => {
                    "has the wrong reactions"
                }
                Some(_) => continue,
            };
            return Err(format!("{:?} {fault}", post.text));
        }
        Ok(())
    }

    fn is_in_a_gap(&self, answer: &Answer, post: &Post) -> bool {
        let channel = self.said.channel(post.place);
        let mut gaps =
            answer.gaps.iter().filter(|it| it["firm"] == true && it["channel"] == channel);
        gaps.any(|gap| {
            let (from, until) = (gap["from"].as_u64().unwrap(), gap["until"].as_u64());
            from <= *post.sent_ms.end() && *post.sent_ms.start() <= until.unwrap_or(u64::MAX)
        })
    }

    /// With no read, the app must come to count every mention that stands.
    pub fn awaits_unread_marks(&mut self) {
        let standing = self.said.posts.iter().filter(|post| post.is_shown());
        let mentions = standing.filter(|post| post.text.starts_with('@')).count();
        let hall = self.said.channel(Place::Hall);
        settle(|| {
            let mark = self.device.unread(&hall).unwrap_or(json!({ "mentions": 0 }));
            (mark["mentions"] == mentions).then_some(()).ok_or(format!("{mark} is not {mentions}"))
        });
    }

    /// Requires every read to become whole. Gives what reading, searching and exporting show.
    pub fn reads_all_whole(&mut self) -> BTreeMap<(Read, Place), Vec<Value>> {
        let mut shown = BTreeMap::new();
        for read in Read::ALL {
            let is_of_one = !matches!(read, Read::Search | Read::Export | Read::Conversations);
            if read == Read::AppSearch {
                Place::ALL.iter().for_each(|&place| self.device.follow(&self.said.channel(place)));
            }
            for &place in if is_of_one { &Place::READ[..] } else { &[Place::General] } {
                let is_fit = |it: &Post| it.place == place && it.is_shown() && !it.is_filler();
                let posts = &self.said.posts;
                let reply = posts.iter().rposition(|post| is_fit(post) && post.thread.is_some());
                let about = reply.or(posts.iter().rposition(is_fit));
                let posts = settle(|| {
                    if read == Read::AppSearch {
                        self.device.call("unsearched", json!({ "fetch": true }));
                    }
                    let answer = self.read(read, place, about);
                    let fault = format!("{read:?} of {place:?} lacks {}", json!(answer.gaps));
                    answer.is_whole().then_some(answer.posts).ok_or(fault)
                });
                if matches!(read, Read::Channel | Read::Search | Read::Export) {
                    let seen = |it: &Value| json!([it["id"], it["text"], it["reactions"]]);
                    shown.insert((read, place), posts.iter().map(seen).collect());
                }
            }
        }
        shown
    }
}
