#!/usr/bin/env python3
"""Plays plots, stories or seeds in parallel, and ends with the line "N passed, N failed".

With nothing named, it plays every plot and story that belongs to `make test`. Those that show an open bug are
expected to fail. A story is named as TOPIC/NAME, and TOPIC/ names all the stories of a topic.
"""

import argparse
import os
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import NamedTuple

import plots

HERE = Path(__file__).parent
CORES_PER_RUN = 2  # A run has about 25 processes, which mostly wait.
LINES_SHOWN = 25  # Of the output of a run that failed.
HELD, BROKEN = 0, 1  # Exit codes. Any other means that the run could not be played, which is always a failure.
STANDINGS = ("fixed", "open", "by-hand", "on-trial")  # README.md explains them.


class Run(NamedTuple):
    name: str
    script: str
    arguments: list[str]
    standing: str = "fixed"

    def keeps_a_record(self):
        return not self.script.startswith(("stories/app/", "stories/relay/", "stories/stored/"))


def catalogue():
    """Every plot and story, by name."""
    runs = [Run(plot.__name__, "plots.py", [plot.__name__]) for plot in plots.FIXED]
    runs += [Run(plot.__name__, "plots.py", [plot.__name__], "open") for plot in plots.KNOWN_FAULTS]
    for listing in sorted(HERE.glob("stories/*/list.txt")):
        topic = listing.parent.name
        for line in listing.read_text().splitlines():
            if words := line.partition("#")[0].split():
                if len(words) != 2 or words[0] not in STANDINGS:
                    sys.exit(f"{listing}: expected one of {STANDINGS} and a name, but found: {line}")
                standing, name = words
                runs.append(Run(f"{topic}/{name}", f"stories/{topic}/play.py", [name], standing))
    return {run.name: run for run in runs}


def seeds(text):
    """Parses "7", "0..30" (which leaves 30 out, as `moot-lab simulate` does) or a list of those with commas."""
    found = []
    for part in text.split(","):
        first, _, end = part.partition("..")
        found += range(int(first), int(end) if end else int(first) + 1)
    if not found:
        raise ValueError("the range is empty")
    return found


def play(args, run):
    """Plays one run, and says whether it ended as expected. Its output is always kept, and its record only if it fails."""
    stem, began = run.name.replace("/", "-"), time.monotonic()
    log, record = args.reports / f"{stem}.log", args.reports / f"{stem}.jsonl"
    command = [sys.executable, HERE / run.script, "--moot", args.moot, *run.arguments]
    command += ["--record", record] * run.keeps_a_record() + ["--control"] * args.control
    with log.open("w") as output:
        code = subprocess.run(command, stdout=output, stderr=subprocess.STDOUT).returncode
    if run.standing == "open" and not args.control:
        verdict = {HELD: "HELD, THOUGH LISTED AS AN OPEN BUG ", BROKEN: "failed as expected "}.get(code)
    else:
        verdict = "passed " if code == HELD else None
    if verdict:
        record.unlink(missing_ok=True)
        print(f"{verdict} {run.name} ({time.monotonic() - began:.0f} s)\n", end="", flush=True)
    else:
        kept = f"{log} and {record}" if record.exists() else log
        ending = "".join(f"\n    {line}" for line in log.read_text().splitlines()[-LINES_SHOWN:])
        print(f"FAILED  {run.name}: see {kept}{ending}\n", end="", flush=True)
    return bool(verdict)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    option = parser.add_argument
    option("--moot", required=True, help="the `moot` program")
    option("--reports", required=True, type=Path, help="a folder for the output, and for the records of failures")
    option("--seeds", type=seeds, default=[], help="play random faults with these seeds, such as 0..30 or 4,9")
    option("--repeat", type=int, default=1, help="play each this many times")
    option("--at-once", type=int, default=max(2, len(os.sched_getaffinity(0)) // CORES_PER_RUN))
    option("--control", action="store_true", help="play the named stories without their trigger; all must then hold")
    option("names", nargs="*", metavar="NAME")
    args = parser.parse_args()
    args.reports.mkdir(parents=True, exist_ok=True)

    known, whole_suite = catalogue(), not args.names and not args.seeds
    runs = [run for run in known.values() if whole_suite and run.standing in ("fixed", "open")]
    for name in args.names:
        named = [run for run in known.values() if run.name == name or name.endswith("/") and run.name.startswith(name)]
        runs += named or parser.error(f"there is no plot or story called {name}")
    runs += [Run(f"seed-{seed}", "run.py", ["--seed", str(seed)]) for seed in args.seeds]
    if args.repeat > 1:
        runs = [run._replace(name=f"{run.name}-{turn}") for turn in range(args.repeat) for run in runs]
    with ThreadPoolExecutor(args.at_once) as pool:
        results = list(pool.map(lambda run: play(args, run), runs))
    if whole_suite and (rest := [run.name for run in known.values() if run not in runs]):
        print("played only when named:", ", ".join(rest))
    print(f"{results.count(True)} passed, {results.count(False)} failed")
    return int(not all(results))


if __name__ == "__main__":
    sys.exit(main())
