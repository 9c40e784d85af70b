"""A disk whose syncs never return, while its agent goes on reporting."""
import unittest

from support.scenarios import Scenario


class HungDisk(Scenario):
    def test_the_cluster_routes_round_it_and_takes_it_back(self):
        self.holds("hung_disk")


if __name__ == "__main__":
    unittest.main(verbosity=2)
