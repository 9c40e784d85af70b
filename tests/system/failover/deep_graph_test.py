"""Checkpoints and trimming in a graph whose delays add up to more than is retained."""
# Cores: 3
import unittest

from support.scenarios import Scenario


class DeepGraph(Scenario):
    def test_rewinds_and_lost_disks_cost_only_time(self):
        self.holds("deep")


if __name__ == "__main__":
    unittest.main(verbosity=2)
