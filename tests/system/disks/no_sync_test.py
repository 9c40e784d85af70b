"""The checker's power cuts are real: they catch agents whose syncs do nothing."""
import subprocess
import tempfile
import unittest
from pathlib import Path

from support.scenarios import PROGRAM, Scenario


class NoSync(Scenario):
    def test_acknowledging_without_a_sync_is_caught(self):
        scratch = Path(self.enterContext(tempfile.TemporaryDirectory()))
        subprocess.run(["gcc", "-shared", "-fPIC", "-o", scratch / "no_sync.so", Path(__file__).with_name("no_sync.c")],
                       check=True)
        (scratch / "tidelock").write_text(f'#!/bin/sh\nLD_PRELOAD="{scratch}/no_sync.so" exec "{PROGRAM}" "$@"\n')
        (scratch / "tidelock").chmod(0o755)
        done = self.play("one_power_cut", f"--program={scratch}/tidelock", f"--record={scratch}/record")
        self.assertIn("BROKEN copies", done.stdout)


if __name__ == "__main__":
    unittest.main(verbosity=2)
