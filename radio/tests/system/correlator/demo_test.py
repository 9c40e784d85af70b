"""`tidelock demo` leaves what it promises."""
import subprocess
import unittest

import numpy as np
from casacore.tables import table, taql

from radio_support.scratch import PROGRAM, Scratch


class Demo(Scratch):
    def test_a_night_with_a_dead_antenna_and_a_lost_machine_leaves_two_pictures_and_an_identical_audit(self):
        done = subprocess.run([PROGRAM, "demo", "--dir", self.folder], capture_output=True, text=True)
        self.assertEqual(done.returncode, 0, done.stderr + (self.folder / "demo.log").read_text()[-2000:])
        self.assertRegex(done.stderr, r"[1-9]\d* of \d+ nodes were restarted")
        self.assertIn("identical", done.stdout)
        self.assertEqual(table(f"{self.folder}/night.ms/FIELD", ack=False).getcol("NAME"), ["calibrator", "cross", "crown"])
        weights = taql(f"select WEIGHT from {self.folder}/night.ms where ANTENNA1 = 5 and ANTENNA2 = 5").getcol("WEIGHT")[:, 0]
        self.assertTrue(weights[:6].any() and not weights[7:13].any() and weights[15:].any(), weights)
        for target in ("cross", "crown"):
            self.assertTrue((self.folder / f"{target}.png").read_bytes().startswith(b"\x89PNG"))
            np.testing.assert_allclose(self.image(f"{target}-image.fits")[0].max(), 0.3, rtol=0.1)
        self.assertEqual(subprocess.run([PROGRAM, "demo", "--dir", self.folder], capture_output=True).returncode, 2)


if __name__ == "__main__":
    unittest.main()
