"""bench/campaign finds a correlator's trial right, and one of other noise wrong."""
# Cores: 4
import json
import os
import subprocess
import sys
import tempfile
import unittest
from pathlib import Path

from support.program import PROGRAM, ROOT

CAMPAIGN = [sys.executable, ROOT / "bench/campaign"]


class Campaign(unittest.TestCase):
    def test_check_tells_a_right_trial_from_a_wrong_one(self):
        root = Path(self.enterContext(tempfile.TemporaryDirectory()))
        (root / "key").touch(0o600)
        (root / "key").write_bytes(os.urandom(32))
        design = ["--inputs", "2", "--channels", "16", "--integration", "200"]
        (root / "g.toml").write_bytes(subprocess.check_output([PROGRAM, "correlator", *design]))
        trial = [*CAMPAIGN, "trial", root / "g.toml", "--key", root / "key", "--tidelock", PROGRAM, "--rate", "1000",
                 "--seconds", "5", "--hosts", ",".join(["127.0.0.1"] * 4),
                 "--dir", root, "--out", root, "--port", "6100"]
        hosts = [self.enterContext(subprocess.Popen([*trial, "--me", str(me)])) for me in range(4)]
        self.assertEqual([host.wait() for host in hosts], [0] * 4)

        check = [*CAMPAIGN, "check", root / "trial.json", "--tidelock", PROGRAM]
        self.assertIn("all right", subprocess.check_output(check, text=True))
        result = json.loads((root / "trial.json").read_text())
        result["seed"] += 1
        (root / "trial.json").write_text(json.dumps(result))
        wrong = subprocess.run(check, capture_output=True, text=True)
        self.assertEqual((wrong.returncode, "WRONG BYTES" in wrong.stdout), (1, True))


if __name__ == "__main__":
    unittest.main()
