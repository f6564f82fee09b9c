#!/usr/bin/env python3
"""Usage: name_failures.py make --output-sync ... Runs it, and ends by naming each failed test, where it failed and why.

With `--output-sync`, each stage's output comes in one piece, and make's complaint about that stage follows it.
"""

import re
import subprocess
import sys

FAILED_STAGE = re.compile(r"^make(?:\[\d+\])?: \*\*\* \[(?:\S+:\d+: )?(.+?)\] .*\n", re.MULTILINE)
CARGO_SUITE = re.compile(r"^ +(?:Running .*/(\S+)-[0-9a-f]+\)|Doc-tests (\S+))$", re.MULTILINE)
CARGO_FAILURES = re.compile(r"^failures:\n((?: {4}\S.*\n)+)\ntest result: FAILED", re.MULTILINE)
CARGO_CRASH = re.compile(r"^ +process didn't exit successfully: .*(\(signal: .*\))", re.MULTILINE)
PLAYWRIGHT_FAILURES = re.compile(r"^ {2}\d+ (?:failed|interrupted)\n((?: {4}\[.*\n)+)", re.MULTILINE)
# The black box, the checker's self-test, and Node's runner.
ONE_FAILURE = re.compile(r"^FAILED {2}(\S+):|^(\S+) +WRONG: |^ *not ok \d+ - (.+)", re.MULTILINE)
# A test's own account of its failure. The first group is its name.
CARGO_REPORT = re.compile(r"^---- (.+) stdout ----\n((?:(?!---- |failures:$).*\n)*)", re.MULTILINE)
PLAYWRIGHT_REPORT = re.compile(r"^ {2}\d+\) (\[.*?)[ ─]*\n((?:(?: {4}.*)?\n)*)", re.MULTILINE)
PANIC = re.compile(r"panicked at (\S+:\d+):\d+:\n((?:(?!note: |stack backtrace).+\n)*)")
STACK_FRAME = re.compile(r"^ +at (?:.*[ (])?\S*?(tests/\S+:\d+):\d+", re.MULTILINE)
# What Playwright looked for and found, or the first line of a difference.
PLAYWRIGHT_DETAIL = re.compile(r"^ +(?:(?:Locator|Received[\w ]*):|- waiting for |\+ {2,}\S).*", re.MULTILINE)
COLOUR = re.compile(r"\x1b\[[\d;]*m")

ERROR_LENGTH = 240
# The make that runs this adds a line of its own, and all must fit in the last 20.
MOST_LINES = 18


def told(name: str, place: str, error: str) -> str:
    said = ": ".join(part for part in (place, " ".join(error.split())[:ERROR_LENGTH]) if part)
    return f"{name} ({said})" if said else name


def cargo_failure(name: str, report: str) -> str:
    if panic := PANIC.search(report):
        return told(name, panic[1], panic[2])
    return told(name, "", report.strip().rpartition("\n")[2])


def playwright_failure(name: str, report: str) -> str:
    """The first error of a test. The first frame may be a helper's, so the one in the test's own file is preferred."""
    frames: list[str] = STACK_FRAME.findall(report)
    places = [frame for frame in frames if ".spec." in frame] + frames + [""]
    error = report.strip().partition("\n")[0]
    return told(name, places[0], " ".join([error, *PLAYWRIGHT_DETAIL.findall(report)[:2]]))


def failed_tests(output: str) -> list[str]:
    names: list[str] = []
    suites = CARGO_SUITE.split(output)
    for binary, crate, section in zip(suites[1::3], suites[2::3], suites[3::3], strict=True):
        listed = map(str.strip, "".join(CARGO_FAILURES.findall(section)).splitlines())
        reports = dict(CARGO_REPORT.findall(section))
        names += [cargo_failure(f"{binary or crate}::{name}", reports.get(name, "")) for name in listed]
        names += [f"{binary or crate} {signal}" for signal in CARGO_CRASH.findall(section)]
    listed_lines = "".join(PLAYWRIGHT_FAILURES.findall(output)).splitlines()
    reports = dict(PLAYWRIGHT_REPORT.findall(output))
    names += [playwright_failure(name, reports.get(name, "")) for name in (line.strip(" ─") for line in listed_lines)]
    return names + ["".join(groups) for groups in ONE_FAILURE.findall(output)]


def reason(output: str) -> str:
    """For a stage that names no test: its last error, or else its last line."""
    lines = [line.strip() for line in output.splitlines() if line.strip() and not line.startswith("make")]
    errors = [line for line in lines if line.lower().startswith("error")]
    return (errors or lines or ["it printed nothing"])[-1]


def summary(output: str) -> list[str]:
    """A line for each failed test. If those are too many, each stage's last line has the rest."""
    pieces = FAILED_STAGE.split(COLOUR.sub("", output))
    texts = zip(pieces[:-1:2], pieces[1::2], strict=True)
    stages = [(stage, failed_tests(text) or [reason(text)]) for text, stage in texts]
    spare, lines = max(0, MOST_LINES - len(stages)), []
    for stage, tests in stages:
        apart = min(spare, len(tests) - 1)
        spare -= apart
        lines += [f"FAILED {stage}: {line}" for line in [*tests[:apart], "; ".join(tests[apart:])]]
    return lines


def main() -> int:
    output = bytearray()
    with subprocess.Popen(sys.argv[1:], stdout=subprocess.PIPE, stderr=subprocess.STDOUT) as make:
        for line in make.stdout or ():
            sys.stdout.buffer.write(line)
            sys.stdout.buffer.flush()
            output += line
    if make.returncode:
        print("", *summary(output.decode(errors="replace")), sep="\n")
    return make.returncode


if __name__ == "__main__":
    sys.exit(main())
