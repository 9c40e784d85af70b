"""Planting the bugs takes too long for every change, but seeing that each still has its place does not."""
# Cores: 1
import sys
import tempfile
import unittest
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[3] / "sim"))
from plant_bugs import BUGS, misfits  # noqa: E402


class PlantedBugs(unittest.TestCase):
    def test_every_bug_fits_the_code(self):
        self.assertEqual(misfits(), [], "bring these up to date in sim/plant_bugs.py, and see that they are still caught")

    def test_a_bug_whose_text_is_gone_or_ambiguous_is_noticed(self):
        name, (path, right, _) = next(iter(BUGS.items()))
        root = Path(self.enterContext(tempfile.TemporaryDirectory()))
        (file := root / "src" / path).parent.mkdir(parents=True)
        for copies in (0, 1, 2):
            file.write_text(right * copies)
            self.assertEqual(name in misfits(root), copies != 1)


if __name__ == "__main__":
    unittest.main()
