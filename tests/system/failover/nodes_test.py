"""Killed and frozen nodes, under real clients."""
import unittest

from support.scenarios import Scenario


class Nodes(Scenario):
    def test_killed_and_frozen_nodes_rejoin_and_no_other_process_restarts(self):
        self.holds("nodes")


if __name__ == "__main__":
    unittest.main(verbosity=2)
