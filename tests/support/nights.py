"""A cluster of real agents, a small graph whose right bytes are known, and what operators do to the two."""
import json
import os
import shutil
import subprocess
import unittest

from support.agents import Cluster, attempt, eventually, tidelock

FRAME = 256
GRAPH = f"""
name = "chain"
rate = 2000
defaults = {{ frame = {FRAME} }}
node = [{{ name = "dish", stage = "input" }}, {{ name = "sum", stage = "mix", params = {{ seed = 1 }} }}]
link = [{{ from = "dish", to = "sum" }}]
output = [{{ name = "out", from = "sum" }}]
"""


class Nights(unittest.TestCase):
    """A run's input is the noise of a seed, so runs with other seeds cannot pass for each other."""

    def start(self, machines):
        self.cluster = self.enterContext(Cluster(machines))
        self.root = self.cluster.root
        self.graph = self.root / "graph.toml"
        self.graph.write_text(GRAPH)
        (self.root / "tapped.toml").write_text(GRAPH.replace('{ name = "out", from = "sum" }', '{ name = "out", from = "dish" }'))
        return self.cluster

    def attempt(self, *arguments, **options):
        return attempt(*arguments, *self.cluster.address, **options)

    def call(self, *arguments, **options):
        return tidelock(*arguments, *self.cluster.address, **options)

    def status(self, *options):
        return json.loads(self.call("status", "--json", *options))

    def states(self):
        return {run["name"]: run["state"] for run in json.loads(self.call("runs", "--json"))}

    def reference(self, rounds, seed=1, graph="graph.toml"):
        return tidelock("reference", self.root / graph, "--output", "out", "--rounds", rounds, "--synthetic", seed)

    def frames(self, rounds, seed=1):
        return self.reference(rounds, seed, "tapped.toml")

    def feed(self, first, end, *options, seed=1):
        said = self.call("feed", "dish", "--from", first, *options, input=self.frames(end, seed)[first * FRAME:])
        self.assertEqual(said.splitlines()[-1], b"acked %d" % end)

    def observe(self, name, rounds, seed=1):
        """A whole run. With no name it has the graph's."""
        self.call("submit", self.graph, *(["--name", name] if name else []), "--rounds", rounds, "--rate", "max")
        self.feed(0, rounds, seed=seed)
        eventually(lambda: self.status()["state"] == "done")

    def feed_until_trimmed(self, rounds, first, begin=0):
        """Input is trimmed only up to a checkpoint, and once its writer has shown that it has heard of the acknowledgement."""
        # A graph that is behind its schedule may race through all its input between two checkpoints. So it is led to one.
        for end in range(first, rounds - 1, 20):
            self.feed(begin, end)
            self.await_saved(begin := end)
            status = self.status()
            # Input is kept back to the last multiple of the stride from which the output's oldest round can be made.
            stride, depth = status["checkpoint_every"], sum(link["delay"] for link in status["links"])
            if status["inputs"][0]["first"] >= first or status["checkpoint"] >= first + -first % stride + depth:
                break
        self.feed(begin, rounds - 1)
        self.feed(rounds - 1, rounds)
        self.await_saved(rounds)
        eventually(lambda: self.status()["inputs"][0]["first"] >= first)

    def await_saved(self, rounds, *options):
        eventually(lambda: self.status(*options)["outputs"][0]["saved"] >= rounds)

    def await_redundancy(self):
        eventually(lambda: not self.status()["problems"])

    def await_closed(self, name):
        eventually(lambda: name not in (run["name"] for run in self.status()["open_runs"]))

    def assert_exact(self, rounds, *options, seed=1):
        """Both the feed and the output."""
        self.assertTrue(self.call("read", "--feed", "dish", "--to", rounds, *options) == self.frames(rounds, seed))
        self.assertTrue(self.call("read", "out", "--follow", "--to", rounds, *options) == self.reference(rounds, seed))

    def assert_refused(self, done, reason, code=2):
        self.assertEqual(done.returncode, code, (done.args, done.stderr))
        self.assertRegex(done.stderr, reason)

    def audited_export(self, name, *options):
        """The rounds that the archive has."""
        self.call("export", "--to", self.root / name, *options)
        self.assertEqual(tidelock("audit", self.root / name), b"identical\n")
        manifest = json.loads((self.root / name / "manifest.json").read_text())
        return range(manifest["checkpoints"][0]["cuts"][0], manifest["rounds"])

    def destroy(self, machine):
        self.cluster.kill(machine)
        shutil.rmtree(self.root / machine)

    def cut_power(self):
        for name in [*self.cluster.groups]:
            self.cluster.kill(name)

    def power_on(self, *machines):
        for name in ("etcd", *machines):
            self.cluster.start(name)

    def take_snapshot(self):
        self.etcdctl("--endpoints", self.cluster.etcd, "snapshot", "save", self.root / "snapshot")

    def lose_etcd(self):
        """While it is down. It gets the snapshot in place of its data, if one was taken."""
        shutil.rmtree(self.root / "etcd")
        if (self.root / "snapshot").exists():
            self.etcdctl("snapshot", "restore", self.root / "snapshot", "--data-dir", self.root / "etcd")

    @staticmethod
    def etcdctl(*arguments):
        subprocess.run(["etcdctl", *arguments], check=True, capture_output=True, env=os.environ | {"ETCDCTL_API": "3"})
