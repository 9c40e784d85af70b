"""`make check` keeps going after a failure, fails in the end, and can run again only what failed."""
# Cores: 1
import shutil
import subprocess
import tempfile
import unittest
from pathlib import Path

ROOT = Path(__file__).resolve().parents[3]
# The real Makefile, except that building only notes that it happened, and fails if it is told to.
STAND_INS = """
include real.mk
BUILDS = build-program build-unit build-asan build-live build-tsan build-fuzz
$(BUILDS) lint-text lint-c++ run-seeds run-unit run-asan run-tsan run-fuzz run-live:
\techo $@ >> ran && test ! -e break-$@
"""
TESTS = """
add_test(good sh -c "echo good >> ../ran")
add_test([[odd (name), "quoted"]] sh -c "echo odd >> ../ran; echo it went wrong; test ! -e ../break-odd")
add_test(skipped sh -c "echo skipped >> ../ran; exit 77")
set_tests_properties(skipped PROPERTIES SKIP_RETURN_CODE 77)
"""
SLOW_TEST = """
add_test(slow sh -c "sleep 2; echo slow >> ../ran")
"""


class Stages(unittest.TestCase):
    def setUp(self):
        self.root = Path(self.enterContext(tempfile.TemporaryDirectory()))
        for folder in ("build", "build-asan", "build-tsan", "build-fuzz"):
            (self.root / folder).mkdir()
            (self.root / folder / "build.ninja").touch()
        shutil.copytree(ROOT / "tools", self.root / "tools")
        (self.root / "tools/install-packages").write_text("#!/bin/sh\n")
        shutil.copy(ROOT / "Makefile", self.root / "real.mk")
        (self.root / "Makefile").write_text(STAND_INS)
        (self.root / "build/CTestTestfile.cmake").write_text(TESTS)

    def check(self, *words):
        (self.root / "ran").write_text("")
        done = subprocess.run([self.root / "tools/check.py", "2", *words], env={"PATH": "/usr/bin:/bin"}, text=True,
                              capture_output=True)
        return done.returncode, set((self.root / "ran").read_text().split()), done.stdout + done.stderr

    def test_a_failure_hides_no_other_and_only_what_failed_is_run_again(self):
        faults = [self.root / name for name in ("break-odd", "break-build-asan")]
        for fault in faults:
            fault.touch()
        code, ran, said = self.check()
        self.assertEqual(code, 1, said)
        self.assertLessEqual({"good", "odd", "run-unit", "run-tsan", "run-fuzz", "lint-c++", "lint-text"}, ran)
        self.assertNotIn("run-asan", ran)
        self.assertIn("it went wrong", said)
        self.assertRegex(said, r"(?s)run-scripts .* 3  FAILED\n    odd \(name\).*\nrun-asan +[0. ]+NOT RUN")

        for fault in faults:
            fault.unlink()
        again = {"build-program", "odd", "build-asan", "run-asan", "build-live", "run-live"}
        self.assertEqual(self.check("failed")[:2], (0, again))
        self.assertEqual(self.check("failed")[:2], (0, set()))

    def test_nothing_is_compiled_while_the_scripts_run(self):
        (self.root / "build/CTestTestfile.cmake").write_text(SLOW_TEST)
        code, _, said = self.check()
        self.assertEqual(code, 0, said)
        order = (self.root / "ran").read_text().split()
        self.assertEqual(set(order[:order.index("slow")]) - {"lint-text"}, {"build-program"})

    def test_one_stage_is_run_with_what_it_needs(self):
        self.assertEqual(self.check("run-unit")[:2], (0, {"build-program", "build-unit", "run-unit"}))
        code, ran, said = self.check("run-units")
        self.assertEqual((code, ran), (1, set()))
        self.assertIn("no stage is called run-units", said)


if __name__ == "__main__":
    unittest.main()
