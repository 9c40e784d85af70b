"""Losing etcd's leader, and all of etcd, under real clients."""
import unittest

from support.scenarios import Scenario


class Etcd(Scenario):
    def test_a_healthy_graph_runs_on_without_etcd(self):
        self.holds("etcd")


if __name__ == "__main__":
    unittest.main(verbosity=2)
