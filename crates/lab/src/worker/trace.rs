//! `--trace`: what passed between one member and the relays, as the simulator prints it.

use std::fs::File;
use std::io::{BufWriter, Write};

use super::Worker;
use crate::plan::MemberNo;
use crate::simulate::{Entry, Tape};

pub type Trace = (MemberNo, Vec<Entry>);

/// Of each member, from the start of the timed part.
pub const MOST_ENTRIES: usize = 20_000;

/// A longer line is cut.
const LINE_CHARS: usize = 1_500;

pub fn save(worker: &Worker, traces: Vec<Trace>) -> std::io::Result<()> {
    let (plan, script) = (&worker.run.plan, worker.stage.script().clone());
    let mut tape = Tape { script, entries: Vec::new(), holdings: Vec::new() };
    for (number, entries) in traces {
        let class = &plan.scenario.network.classes[plan.members[number as usize].class].name;
        let name = format!("trace-{number}-{class}.txt");
        let mut file = BufWriter::new(File::create(worker.run.args.out.join(name))?);
        tape.entries = entries;
        tape.trace(true).try_for_each(|line| writeln!(file, "{line:.LINE_CHARS$}"))?;
        file.flush()?;
    }
    Ok(())
}
