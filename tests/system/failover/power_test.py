"""Power cuts that drop unsynced writes, and a disk whose syncs fail."""
import unittest

from support.scenarios import Scenario


class Power(Scenario):
    def test_what_was_acknowledged_or_saved_is_on_two_disks_after_a_power_cut(self):
        self.holds("power")


if __name__ == "__main__":
    unittest.main(verbosity=2)
