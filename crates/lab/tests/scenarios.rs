//! Whole runs, with real processes.

use std::path::Path;
use std::process::{Command, Stdio};
use std::time::{Duration, Instant};

use rustix::process::{Pid, Signal, kill_process};
use serde_json::Value;

fn lab(scenario: &str, scratch: &Path) -> Command {
    let mut lab = Command::new(env!("CARGO_BIN_EXE_moot-lab"));
    lab.arg("run").arg(Path::new(env!("CARGO_MANIFEST_DIR")).join(scenario)).env("TMPDIR", scratch);
    lab
}

/// Every process of a run has its folder on the command line.
fn processes_in(scratch: &Path) -> Vec<String> {
    let entries = std::fs::read_dir("/proc").unwrap().flatten();
    let commands =
        entries.filter_map(|entry| std::fs::read_to_string(entry.path().join("cmdline")).ok());
    commands.filter(|command| command.contains(scratch.to_str().unwrap())).collect()
}

fn wait_until(what: &str, mut condition: impl FnMut() -> bool) {
    let deadline = Instant::now() + Duration::from_secs(600);
    while !condition() {
        assert!(Instant::now() < deadline, "gave up waiting until {what}");
        std::thread::sleep(Duration::from_millis(50));
    }
}

fn assert_nothing_is_left(scratch: &Path) {
    wait_until("every process has ended", || processes_in(scratch).is_empty());
    assert_eq!(std::fs::read_dir(scratch).unwrap().count(), 0);
}

fn passes(scenario: &str) -> Value {
    let (scratch, report) = (tempfile::tempdir().unwrap(), tempfile::NamedTempFile::new().unwrap());
    let output = lab(scenario, scratch.path()).arg("--report").arg(report.path()).output().unwrap();
    let [stdout, stderr] =
        [output.stdout, output.stderr].map(|text| String::from_utf8(text).unwrap());
    assert!(output.status.success(), "{stdout}{stderr}");
    assert!(stdout.lines().last().unwrap().contains("p99"), "{stdout}");
    assert_nothing_is_left(scratch.path());
    serde_json::from_reader(report).unwrap()
}

#[test]
fn the_village_keeps_every_promise() {
    let report = passes("../../scenarios/village.toml");
    assert!(report["figures"]["messages_per_s"].as_f64().unwrap() > 45.0);
    assert!(report["figures"]["client_memory_max_mb"].as_f64().unwrap() > 0.1);
}

#[test]
fn an_interrupted_run_leaves_nothing_behind() {
    let scratch = tempfile::tempdir().unwrap();
    let mut run =
        lab("../../scenarios/village.toml", scratch.path()).stderr(Stdio::null()).spawn().unwrap();
    wait_until("a liar is running", || {
        processes_in(scratch.path()).iter().any(|command| command.contains("\0front\0"))
    });
    kill_process(Pid::from_child(&run), Signal::INT).unwrap();
    assert_eq!(run.wait().unwrap().code(), Some(2));
    assert_nothing_is_left(scratch.path());
}

#[test]
fn every_kind_of_step_runs() {
    let figures = &passes("../../scenarios/every-step.toml")["figures"];
    for figure in ["catch_up_p99_s", "join_p99_s", "lockout_max_s", "converge_after_heal_s"] {
        assert!(figures[figure].is_number(), "{figure} was not measured");
    }
}
