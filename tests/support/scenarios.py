"""Runs the checker's scenarios with fixed seeds, at a rate that two busy cores can carry."""
import subprocess
import sys
import unittest

from support.program import PROGRAM, ROOT  # noqa: F401

sys.path.insert(0, str(ROOT / "checker"))

from nemesis import SKIPPED


class Scenario(unittest.TestCase):
    def play(self, name, *options):
        done = subprocess.run([sys.executable, ROOT / "checker/nemesis.py", name, "--seed=1", "--rate=400", *options],
                              stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
        if done.returncode == SKIPPED:
            self.skipTest(done.stdout.strip())
        return done

    def holds(self, name, *options):
        done = self.play(name, *options)
        self.assertEqual(done.returncode, 0, done.stdout)
