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

failures:
    bans::hold
    moves::end

test result: FAILED. 1 passed; 2 failed
     Running tests/home.rs (target/debug/deps/home-4e5f)
  process didn't exit successfully: `target/debug/deps/home-4e5f` (signal: 6, SIGABRT: process abort signal)
"""
PLAYWRIGHT = """\
  1 failed
    [app] › tests/roles.spec.ts:9:1 › a role opens a channel ──────
  30 passed (2m)
"""
FAILING = {
    "rust": (CARGO, "hostile::bans::hold; hostile::moves::end; home (signal: 6, SIGABRT: process abort signal)"),
    "site": (PLAYWRIGHT, "[app] › tests/roles.spec.ts:9:1 › a role opens a channel"),
    "blackbox": ("FAILED  disk/full: see a.log\n    why\npassed  app/join (3 s)\n", "disk/full"),
    "checker": ("secrecy__late      WRONG: let it pass\n", "secrecy__late"),
    "node": ("ok 1 - reads\nnot ok 2 - counts events\n", "counts events"),
    "lint": ("error: unused variable\n  --> lib.rs\n", "error: unused variable"),
}


class NameFailures(unittest.TestCase):
    def play(self, stages: list[str]) -> subprocess.CompletedProcess[str]:
        with tempfile.TemporaryDirectory() as folder:
            rules = "passing:\n\t@seq 100\n"
            for stage, (output, _) in FAILING.items():
                Path(folder, f"{stage}.txt").write_text(output)
                rules += f"{stage}:\n\t@cat {stage}.txt; false\n"
            Path(folder, "Makefile").write_text(rules)
            script = Path(__file__).with_name("name_failures.py")
            make = ["make", "--jobs", "2", "--output-sync", "--keep-going", *stages]
            return subprocess.run([sys.executable, script, *make], cwd=folder, capture_output=True, text=True)

    def test_the_last_lines_name_each_failed_test_and_its_stage(self) -> None:
        run = self.play([*FAILING, "passing"])
        expected = [f"FAILED {stage}: {names}" for stage, (_, names) in FAILING.items()]
        self.assertEqual(run.returncode, 2)
        self.assertCountEqual(run.stdout.splitlines()[-len(FAILING) :], expected)

    def test_a_run_that_passes_says_nothing_more(self) -> None:
        run = self.play(["passing"])
        self.assertEqual(run.returncode, 0)
        self.assertNotIn("FAILED", run.stdout)


if __name__ == "__main__":
    unittest.main()
