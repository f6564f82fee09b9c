//! `[shortage]`: for a while, all the processes of a run have to make do with half of its cores.
//!
//! Only the affinity of the run's own threads changes, so nothing else on the machine is touched.

use std::path::Path;

use rustix::process::Pid;
use rustix::thread::{CpuSet, sched_getaffinity, sched_setaffinity};

use crate::scenario::Shortage;
use crate::tally::Tally;
use crate::time::{RunClock, micros};

/// Takes the cores from this process's descendants, and returns once they have them back.
pub async fn play(shortage: &Shortage, clock: RunClock, out: &Path) -> anyhow::Result<()> {
    let (cores, root) = (cores_of(&sched_getaffinity(None)?), std::process::id());
    clock.sleep_until(micros(shortage.from_s)).await;
    let taken = Taken::from(&cores, &threads_below(root));
    clock.sleep_until(micros(shortage.to_s)).await;
    taken.give_back(&threads_below(root));
    let tally = Tally { shortage: taken.threads, ..Tally::default() };
    tally.save(out, "shortage")
}

/// What the threads could use before.
#[derive(Debug, Default)]
struct Taken {
    /// Each halved set of cores, with the whole one. A thread that starts meanwhile inherits a halved one.
    sets: Vec<(CpuSet, CpuSet)>,
    threads: u64,
}

impl Taken {
    fn from(cores: &[usize], threads: &[Pid]) -> Self {
        let mut taken = Self::default();
        // A thread may end at any moment, and then both calls fail.
        for &thread in threads {
            let Ok(whole) = sched_getaffinity(Some(thread)) else { continue };
            let half = halve(&whole, cores);
            if half != whole && sched_setaffinity(Some(thread), &half).is_ok() {
                taken.sets.extend((!taken.sets.contains(&(half, whole))).then_some((half, whole)));
                taken.threads += 1;
            }
        }
        taken
    }

    fn give_back(&self, threads: &[Pid]) {
        for &thread in threads {
            let present = sched_getaffinity(Some(thread)).ok();
            if let Some((_, whole)) = self.sets.iter().find(|(half, _)| Some(*half) == present) {
                let _has_ended = sched_setaffinity(Some(thread), whole);
            }
        }
    }
}

fn cores_of(set: &CpuSet) -> Vec<usize> {
    (0..CpuSet::MAX_CPU).filter(|&core| set.is_set(core)).collect()
}

/// Moves the last two of every four `cores` onto the first two. So the members who are kept to a corner lose their half as
/// well, and two hardware threads of one core stay or go together, however they are numbered.
fn halve(set: &CpuSet, cores: &[usize]) -> CpuSet {
    let mut half = CpuSet::new();
    let places = (0..cores.len()).filter(|&place| set.is_set(cores[place]));
    places.for_each(|place| half.set(cores[place & !2]));
    half
}

/// The threads of a process's children, and of theirs.
fn threads_below(process: u32) -> Vec<Pid> {
    let children = threads_of(process).into_iter().flat_map(|thread| {
        let list = std::fs::read_to_string(format!("/proc/{process}/task/{thread}/children"));
        Vec::from_iter(list.unwrap_or_default().split_whitespace().flat_map(str::parse::<u32>))
    });
    let below = |child| {
        let own = threads_of(child).into_iter().filter_map(Pid::from_raw);
        own.chain(threads_below(child))
    };
    children.flat_map(below).collect()
}

/// None if it has ended.
fn threads_of(process: u32) -> Vec<i32> {
    let tasks = std::fs::read_dir(format!("/proc/{process}/task")).into_iter().flatten().flatten();
    tasks.filter_map(|task| task.file_name().to_str()?.parse().ok()).collect()
}

#[cfg(test)]
mod tests {
    use std::io::{BufRead, BufReader};
    use std::process::{Command, Stdio};

    use super::*;

    fn halved(set: std::ops::Range<usize>, cores: std::ops::Range<usize>) -> Vec<usize> {
        let mut whole = CpuSet::new();
        set.for_each(|core| whole.set(core));
        cores_of(&halve(&whole, &Vec::from_iter(cores)))
    }

    #[test]
    fn half_of_the_cores_go_and_a_corner_always_keeps_some() {
        assert_eq!(halved(4..16, 4..16), [4, 5, 8, 9, 12, 13]);
        assert_eq!(halved(24..32, 0..32), [24, 25, 28, 29]);
        assert_eq!(halved(6..8, 0..8), [4, 5]);
    }

    #[test]
    fn only_descendants_lose_cores_and_they_get_them_back() {
        let mut shell = Command::new("sh");
        // Its child says when it is there, and ends with its input.
        shell.args(["-c", "(echo; cat); true"]).stdin(Stdio::piped()).stdout(Stdio::piped());
        let mut shell = shell.spawn().unwrap();
        BufReader::new(shell.stdout.as_mut().unwrap()).read_line(&mut String::new()).unwrap();
        let whole = sched_getaffinity(None).unwrap();
        let (cores, threads) = (cores_of(&whole), threads_below(shell.id()));
        let allowed = |thread| sched_getaffinity(Some(thread)).unwrap();

        let taken = Taken::from(&cores, &threads);
        assert_eq!(allowed(threads[0]), halve(&whole, &cores));
        assert_eq!(allowed(Pid::from_child(&shell)), whole);
        taken.give_back(&threads_below(shell.id()));
        assert_eq!(allowed(threads[0]), whole);
        shell.wait().unwrap();
    }
}
