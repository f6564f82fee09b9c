#!/usr/bin/env python3
"""Plays plots or seeds in parallel, and ends with the line "N passed, N failed".

With no plots and no seeds named, it plays every plot whose fault is fixed.
"""

import argparse
import os
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import plots

HERE = Path(__file__).parent
CORES_PER_RUN = 2  # A run has about 25 processes, which mostly wait.
LINES_SHOWN = 25  # Of the output of a run that failed.


def seeds(text):
    """Parses "7", "0..30" (which leaves 30 out, as `moot-lab simulate` does) or a list of those with commas."""
    found = []
    for part in text.split(","):
        first, _, end = part.partition("..")
        found += range(int(first), int(end) if end else int(first) + 1)
    if not found:
        raise ValueError("the range is empty")
    return found


def play(args, name, script, *arguments):
    """Runs one script. Its output is always kept, and its record only if it fails."""
    log, record, began = args.reports / f"{name}.log", args.reports / f"{name}.jsonl", time.monotonic()
    command = [sys.executable, HERE / script, "--moot", args.moot, "--record", record, *arguments]
    with log.open("w") as output:
        passed = subprocess.run(command, stdout=output, stderr=subprocess.STDOUT).returncode == 0
    if passed:
        record.unlink()
        print(f"passed  {name} ({time.monotonic() - began:.0f} s)\n", end="", flush=True)
    else:
        ending = "".join(f"\n    {line}" for line in log.read_text().splitlines()[-LINES_SHOWN:])
        print(f"FAILED  {name}: see {log} and {record}{ending}\n", end="", flush=True)
    return passed


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    option = parser.add_argument
    option("--moot", required=True, help="the `moot` program")
    option("--reports", required=True, type=Path, help="a folder for the output, and for the records of failures")
    option("--seeds", type=seeds, default=[], help="play random faults with these seeds, such as 0..30 or 4,9")
    option("--repeat", type=int, default=1, help="play each this many times")
    option("--at-once", type=int, default=max(2, len(os.sched_getaffinity(0)) // CORES_PER_RUN))
    option("plots", nargs="*", metavar="PLOT")
    args = parser.parse_args()
    args.reports.mkdir(parents=True, exist_ok=True)

    names = args.plots or ([] if args.seeds else [plot.__name__ for plot in plots.FIXED])
    runs = [(name, "plots.py", name) for name in names]
    runs += [(f"seed-{seed}", "run.py", "--seed", str(seed)) for seed in args.seeds]
    if args.repeat > 1:
        runs = [(f"{name}-{turn}", *rest) for turn in range(args.repeat) for name, *rest in runs]
    with ThreadPoolExecutor(args.at_once) as pool:
        results = list(pool.map(lambda run: play(args, *run), runs))
    if not args.plots and not args.seeds:
        print("known faults, not played:", ", ".join(plot.__name__ for plot in plots.KNOWN_FAULTS))
    print(f"{results.count(True)} passed, {results.count(False)} failed")
    return int(not all(results))


if __name__ == "__main__":
    sys.exit(main())
