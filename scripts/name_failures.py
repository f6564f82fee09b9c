#!/usr/bin/env python3
"""Usage: name_failures.py make --output-sync ... Runs it, and ends with a line for each failed stage, naming its tests.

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


def failed_tests(output: str) -> list[str]:
    names: list[str] = []
    suites = CARGO_SUITE.split(output)
    for binary, crate, section in zip(suites[1::3], suites[2::3], suites[3::3], strict=True):
        listed = "".join(CARGO_FAILURES.findall(section)).splitlines()
        names += [f"{binary or crate}::{name.strip()}" for name in listed]
        names += [f"{binary or crate} {signal}" for signal in CARGO_CRASH.findall(section)]
    names += [line.strip(" ─") for line in "".join(PLAYWRIGHT_FAILURES.findall(output)).splitlines()]
    return names + ["".join(groups) for groups in ONE_FAILURE.findall(output)]


def reason(output: str) -> str:
    """For a stage that names no test: its last error, or else its last line."""
    lines = [line.strip() for line in output.splitlines() if line.strip() and not line.startswith("make")]
    errors = [line for line in lines if line.lower().startswith("error")]
    return (errors or lines or ["it printed nothing"])[-1]


def summary(output: str) -> list[str]:
    pieces = FAILED_STAGE.split(output)
    stages = zip(pieces[:-1:2], pieces[1::2], strict=True)
    return [f"FAILED {stage}: {'; '.join(failed_tests(text)) or reason(text)}" for text, stage in stages]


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
