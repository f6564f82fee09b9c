"""Runs stages that fail in each tool's way under a real make."""

import subprocess
import sys
import tempfile
import unittest
from pathlib import Path

CARGO = """\
     Running unittests src/lib.rs (target/debug/deps/folkmoot_pool-0a1b)
test result: ok. 3 passed
     Running tests/hostile/main.rs (target/debug/deps/hostile-2c3d)
failures:

---- bans::hold stdout ----
    an indented line of its output

thread 'bans::hold' (77) panicked at crates/lab/tests/hostile/bans.rs:12:5:
assertion `left == right` failed
  left: 1
 right: 2
note: run with `RUST_BACKTRACE=1` environment variable to display a backtrace

---- moves::end stdout ----
Error: the relay has gone

failures:
    bans::hold
    moves::end

test result: FAILED. 1 passed; 2 failed
     Running tests/home.rs (target/debug/deps/home-4e5f)
  process didn't exit successfully: `target/debug/deps/home-4e5f` (signal: 6, SIGABRT: process abort signal)
"""
PLAYWRIGHT = """\
  1) [app] › tests/roles.spec.ts:9:1 › a role opens a channel ───

    Error: \x1b[2mexpect(locator).toBeHidden()\x1b[22m failed

    Locator:  getByRole('dialog')
    Expected: hidden
    Received: visible

        at Member.submit (/src/web/tests/world.ts:70:31)
        at /src/web/tests/roles.spec.ts:14:3

  2) [app] › tests/files.spec.ts:5:1 › files are saved ──────────

    Test timeout of 300000ms exceeded.

  2 failed
    [app] › tests/roles.spec.ts:9:1 › a role opens a channel ──────
    [app] › tests/files.spec.ts:5:1 › files are saved ─────────────
  30 passed (2m)
"""
FAILING = {
    "rust": (
        CARGO,
        [
            "hostile::bans::hold (crates/lab/tests/hostile/bans.rs:12: assertion `left == right` failed left: 1 right: 2)",
            "hostile::moves::end (Error: the relay has gone)",
            "home (signal: 6, SIGABRT: process abort signal)",
        ],
    ),
    "site": (
        PLAYWRIGHT,
        [
            "[app] › tests/roles.spec.ts:9:1 › a role opens a channel (tests/roles.spec.ts:14: "
            "Error: expect(locator).toBeHidden() failed Locator: getByRole('dialog') Received: visible)",
            "[app] › tests/files.spec.ts:5:1 › files are saved (Test timeout of 300000ms exceeded.)",
        ],
    ),
    "blackbox": ("FAILED  disk/full: see a.log\n    why\npassed  app/join (3 s)\n", ["disk/full"]),
    "checker": ("secrecy__late      WRONG: let it pass\n", ["secrecy__late"]),
    "node": ("ok 1 - reads\nnot ok 2 - counts events\n", ["counts events"]),
    "lint": ("error: unused variable\n  --> lib.rs\n", ["error: unused variable"]),
}
MANY = [f"test-{number}." for number in range(50)]


class NameFailures(unittest.TestCase):
    def play(self, stages: list[str]) -> subprocess.CompletedProcess[str]:
        with tempfile.TemporaryDirectory() as folder:
            rules = f"passing:\n\t@seq 100\nmany:\n\t@printf 'not ok 1 - %s\\n' {' '.join(MANY)}; false\n"
            for stage, (output, _) in FAILING.items():
                Path(folder, f"{stage}.txt").write_text(output)
                rules += f"{stage}:\n\t@cat {stage}.txt; false\n"
            Path(folder, "Makefile").write_text(rules)
            script = Path(__file__).with_name("name_failures.py")
            make = ["make", "--jobs", "2", "--output-sync", "--keep-going", *stages]
            return subprocess.run([sys.executable, script, *make], cwd=folder, capture_output=True, text=True)

    def test_the_last_lines_name_each_failed_test_and_its_stage(self) -> None:
        run = self.play([*FAILING, "passing"])
        expected = [f"FAILED {stage}: {test}" for stage, (_, tests) in FAILING.items() for test in tests]
        self.assertEqual(run.returncode, 2)
        self.assertCountEqual(run.stdout.splitlines()[-len(expected) :], expected)

    def test_any_number_of_failures_fits_in_twenty_lines(self) -> None:
        last = "\n".join(self.play(["many", *FAILING]).stdout.splitlines()[-19:])
        for test in MANY + [test for _, tests in FAILING.values() for test in tests]:
            self.assertIn(test, last)

    def test_a_run_that_passes_says_nothing_more(self) -> None:
        run = self.play(["passing"])
        self.assertEqual(run.returncode, 0)
        self.assertNotIn("FAILED", run.stdout)


if __name__ == "__main__":
    unittest.main()
