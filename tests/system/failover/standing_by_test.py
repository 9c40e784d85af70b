"""A spare machine with a slow network is left out, as `check` says beforehand, until it is needed."""
import unittest

from support.agents import Cluster, eventually, tidelock

MBIT = [1000, 1000, 1000, 300, 1000, 1000, 1000, 1000, 1000, 1000, 1000]
GRAPH = """
name = "spare"
rate = 200
node = [{ name = "dish", stage = "input" }, { name = "sum", stage = "mix", params = { seed = 1 } }]
link = [{ from = "dish", to = "sum", frame = 64 }]
output = [{ name = "out", from = "sum" }]
"""


class StandingBy(unittest.TestCase):
    def test_a_slow_spare_gets_nothing_until_a_feed_lacks_a_tenth_machine(self):
        cluster = Cluster(len(MBIT))
        for name, mbit in zip(cluster.machines, MBIT):
            cluster.commands[name] += ["--network-mbit", str(mbit)]
        graph = cluster.root / "graph.toml"
        graph.write_text(GRAPH)
        foreseen = tidelock("check", graph, "--machines", len(MBIT), "--network-mbit", ",".join(map(str, MBIT)))
        self.assertIn(b"standing by, with no node and no log: m3\n", foreseen)

        self.enterContext(cluster)
        tidelock("submit", graph, *cluster.address, "--machines", len(MBIT), "--synthetic", 1)
        eventually(lambda: cluster.status()["standing_by"] == ["m3"])
        self.assertIn(b"no log of this run: m3\n", tidelock("status", *cluster.address))
        cluster.kill("m7")
        eventually(lambda: "m3" in cluster.status()["inputs"][0]["machines"])
        self.assertEqual(cluster.status()["standing_by"], [])


if __name__ == "__main__":
    unittest.main()
