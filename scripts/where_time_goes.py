#!/usr/bin/env python3
"""Usage: where_time_goes.py MOOT_LAB SCENARIO REPORT [ARGS]. Plays it, and prints its waits and what the threads did.

The times of threads are the kernel's own counts over the timed part. Only the wait for the disk is sampled.
"""

import json
import os
import re
import subprocess
import sys
import time
import tomllib
from collections import Counter, defaultdict
from pathlib import Path
from typing import Any, NamedTuple

SAMPLE_EVERY_S = 2
TICKS_PER_S = os.sysconf("SC_CLK_TCK")
# A second counts as slow if its p99 is this many times the median second's.
SLOW_FACTOR = 4
AFTER_A_ROTATION_S = 3


class Thread(NamedTuple):
    kind: str
    user_s: float
    kernel_s: float
    queued_s: float
    is_on_disk: bool


def descendants(pid: str) -> list[str]:
    children = [child for path in Path("/proc", pid, "task").glob("*/children") for child in read(path).split()]
    return children + [each for child in children for each in descendants(child)]


def read(path: Path) -> str:
    """Nothing, if its thread has ended."""
    try:
        return path.read_text()
    except (FileNotFoundError, ProcessLookupError):
        return ""


def sample(lab: int) -> dict[str, Thread]:
    threads = {}
    for pid in descendants(str(lab)):
        program, command = (read(Path("/proc", pid, "cmdline")).split("\0") + [""])[:2]
        role = "member" if command == "worker" else "relay" if program.endswith("moot") else "front"
        for task in Path("/proc", pid, "task").glob("*"):
            stat, schedule = re.match(r"\d+ \((.*)\) (.*)", read(task / "stat")), read(task / "schedstat").split()
            if stat and schedule:
                fields = stat[2].split()
                user_s, kernel_s = (int(ticks) / TICKS_PER_S for ticks in fields[11:13])
                kind = f"{role} {re.sub(r'[(:].*', '', stat[1])}"
                threads[task.name] = Thread(kind, user_s, kernel_s, int(schedule[1]) / 1e9, fields[0] == "D")
    return threads


def machine() -> dict[str, float]:
    ticks = [int(field) / TICKS_PER_S for field in Path("/proc/stat").read_text().split()[1:9]]
    loopback = re.findall(r"lo: *(\d+)", Path("/proc/net/dev").read_text())[0]
    written_kib = re.findall(r"pgpgout (\d+)", Path("/proc/vmstat").read_text())[0]
    return {
        "cores computing": ticks[0] + ticks[1],
        "cores in the kernel": ticks[2] + ticks[5] + ticks[6],
        "cores idle": ticks[3] + ticks[4],
        "cores withheld by the host": ticks[7],
        "MB/s on loopback": int(loopback) / 1e6,
        "MB/s to the disk": int(written_kib) * 1024 / 1e6,
    }


def watch(lab: int, duration_s: float) -> list[str]:
    first, machine_before, began = sample(lab), machine(), time.monotonic()
    last, seen, on_disk = dict(first), Counter[str](), Counter[str]()
    while (took := time.monotonic() - began) < duration_s - SAMPLE_EVERY_S:
        time.sleep(SAMPLE_EVERY_S)
        last |= (now := sample(lab))
        seen.update(thread.kind for thread in now.values())
        on_disk.update(thread.kind for thread in now.values() if thread.is_on_disk)
        seen["samples"] += 1
    lines = [", ".join(f"{(total - machine_before[name]) / took:.1f} {name}" for name, total in machine().items())]
    spent: defaultdict[str, list[float]] = defaultdict(lambda: [0, 0, 0])
    for task, thread in last.items():
        before = first.get(task, Thread(thread.kind, 0, 0, 0, False))
        for index in range(3):
            spent[thread.kind][index] += (thread[1:4][index] - before[1:4][index]) / took
    lines += ["", "| Threads | At a time | Computing | In the kernel | Waiting for a core | For the disk |"]
    lines += ["| --- " * 6 + "|"]
    for kind, cores in sorted(spent.items(), key=lambda item: -sum(item[1])):
        cores.append(on_disk[kind] / seen["samples"])
        if sum(cores) >= 0.05:
            lines.append(f"| {kind} | {seen[kind] / seen['samples']:.0f} | {' | '.join(f'{n:.2f}' for n in cores)} |")
    return lines


def waits(report: dict[str, Any], duration_s: float) -> list[str]:
    lines = ["| Wait, in ms | Half | 90% | 99% | Last |", "| --- " * 5 + "|"]
    for name, phase in report["phases"].items():
        lines.append(
            f"| {name} | {' | '.join(f'{float(it):.0f}' if it != 'infinite' else it for it in phase.values())} |"
        )
    series = report["series"][: int(duration_s)]
    p99 = {it["second"]: float("inf") if it["p99_ms"] == "infinite" else it["p99_ms"] or 0 for it in series}
    usual = sorted(p99.values())[len(p99) // 2]
    rotations = [it["second"] for it in series if it["rotations"]]
    slow = [second for second, figure in p99.items() if figure > SLOW_FACTOR * usual]
    near = [second for second in slow if any(-1 <= second - it <= AFTER_A_ROTATION_S for it in rotations)]
    lines += ["", f"The median second has a p99 of {usual:.0f} ms. {len(slow)} have over {SLOW_FACTOR} times that,"]
    return lines + [f"and {len(near)} of those are at a rotation."]


def main() -> int:
    if len(sys.argv) < 4:
        sys.exit(__doc__)
    lab, scenario, report, *more = sys.argv[1:]
    duration_s = tomllib.loads(Path(scenario).read_text())["duration_s"]
    command = [lab, "run", scenario, "--report", report, *more]
    with subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True) as run:
        for line in run.stdout or ():
            print(line, end="")
            if warm_up := re.search(r"(\d+) s to warm up", line):
                break
        else:
            return run.wait()
        time.sleep(int(warm_up[1]))
        threads = watch(run.pid, duration_s)
        print(run.communicate()[0])
    if run.returncode in (0, 1):
        print(*waits(json.loads(Path(report).read_text()), duration_s), "", *threads, sep="\n")
    return run.returncode


if __name__ == "__main__":
    sys.exit(main())
