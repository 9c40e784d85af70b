"""Partitions, made with network namespaces and nftables."""
import unittest

from support.scenarios import Scenario


class Partitions(Scenario):
    def test_the_graph_goes_on_without_a_machine_that_is_cut_off(self):
        self.holds("partitions")


if __name__ == "__main__":
    unittest.main(verbosity=2)
