"""Cuts between some machines only, lost packets and resets, made with nftables."""
import unittest

from support.scenarios import Scenario


class BadNetwork(Scenario):
    def test_partial_cuts_lost_packets_and_resets_cost_only_time(self):
        self.holds("bad_network")


if __name__ == "__main__":
    unittest.main(verbosity=2)
