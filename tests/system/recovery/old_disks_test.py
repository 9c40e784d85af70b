"""Machines that come back with an old or an empty disk."""
import unittest

from support.scenarios import Scenario


class OldDisks(Scenario):
    def test_a_machine_catches_up_before_it_counts(self):
        self.holds("old_disks")


if __name__ == "__main__":
    unittest.main(verbosity=2)
