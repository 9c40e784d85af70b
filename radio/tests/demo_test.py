"""`tidelock demo` leaves what it promises."""
import json
import subprocess
import tempfile
import unittest
from pathlib import Path

from support import PROGRAM


class Demo(unittest.TestCase):
    def test_it_survives_a_lost_machine_and_leaves_a_picture_and_an_identical_audit(self):
        folder = Path(self.enterContext(tempfile.TemporaryDirectory()))
        done = subprocess.run([PROGRAM, "demo", "--dir", folder], capture_output=True, text=True)
        self.assertEqual(done.returncode, 0, done.stderr + (folder / "demo.log").read_text()[-2000:])
        self.assertRegex(done.stderr, r"[1-9]\d* of \d+ nodes were restarted")
        self.assertIn("identical", done.stdout)
        self.assertTrue((folder / "sky.png").read_bytes().startswith(b"\x89PNG"))
        self.assertTrue((folder / "sky.ms/ANTENNA").is_dir())
        self.assertEqual(len(json.loads((folder / "sky.json").read_text())["sources"]), 5)
        self.assertEqual(subprocess.run([PROGRAM, "demo", "--dir", folder], capture_output=True).returncode, 2)


if __name__ == "__main__":
    unittest.main()
