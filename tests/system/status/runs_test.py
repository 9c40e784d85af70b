"""The metrics of a cluster with several runs."""
# Cores: 1
import json
import subprocess
import unittest
import urllib.error

from support.watching import WatchedRun, eventually, get


class MetricsOfRuns(unittest.TestCase):
    def setUp(self):
        self.cluster = self.enterContext(WatchedRun())

    def scrape(self, page=None):
        lines = get((page or self.cluster.page) + "/metrics").read().decode().splitlines()
        return {line.split()[0].removeprefix("tidelock_"): float(line.split()[1]) for line in lines if line[0] != "#"}

    def fetch(self, path):
        return eventually(lambda: json.load(get(self.cluster.page + path)))

    def test_every_run_under_way_has_its_figures_and_each_of_its_nodes_is_found_once(self):
        self.cluster.add_runs()
        metrics = eventually(lambda: (found := self.scrape()).get('rounds_total{run="west"}') and found)
        self.assertGreater(metrics['rounds_total{run="chain"}'], metrics['rounds_total{run="west"}'])
        self.assertEqual([metrics[f'runs{{state="{state}"}}'] for state in ("running", "done", "failed")], [2, 1, 0])
        self.assertEqual([name for name in metrics if "dusk" in name], [])
        pages = [machine["page"] for machine in self.cluster.status()["machines"]]
        nodes = [name for page in pages for name in self.scrape(page) if name.startswith("node_rounds_total")]
        self.assertEqual((len(nodes), len(set(nodes))), (8, 8))
        subprocess.run(["promtool", "check", "metrics"], input=get(self.cluster.page + "/metrics").read(), check=True)

    def test_watching_lets_a_run_that_has_ended_close(self):
        def is_closed_although_watched():
            self.scrape()
            self.assertEqual(self.fetch("/status.json?run=dusk")["round"], 77)
            self.assertEqual([run["name"] for run in self.fetch("/runs.json")], ["chain", "dusk", "west"])
            return "dusk" not in self.cluster.open_runs()
        self.cluster.add_runs()
        eventually(is_closed_although_watched)
        self.assertRaisesRegex(urllib.error.HTTPError, "404", get, self.cluster.page + "/status.json?run=noon")

    def test_they_say_when_the_cluster_needs_recovery(self):
        self.assertEqual(self.scrape()["needs_recovery"], 0)
        self.cluster.lose_etcd()
        eventually(lambda: (metrics := self.scrape())["needs_recovery"] and metrics["coordinator_reachable"])
        eventually(lambda: "tidelock recover" in (self.cluster.folder / "run.log").read_text())
        self.cluster.call("recover", "--machines", 3)
        eventually(lambda: not (metrics := self.scrape())["needs_recovery"] and metrics.get('running{run="chain"}'))
        self.assertIsNone(self.cluster.process.poll(), "`run` took the loss of etcd for the end of its run")


if __name__ == "__main__":
    unittest.main()
