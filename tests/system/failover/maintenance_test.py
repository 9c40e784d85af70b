"""Draining, adding and forgetting machines while a graph runs."""
# Cores: 3
import shutil
import unittest

from support.agents import Cluster, Observation, Reader, attempt, eventually, small_graph

RATE = 500
ENDLESS = 10**9


def workers(status):
    logs = status["inputs"] + status["outputs"]
    return {node["machine"] for node in status["nodes"]} | {name for log in logs for name in log["machines"]}


def check_every_byte(cluster, run):
    """Ends the run a little later. Then checks what the followers got on the way, and what can be read now."""
    run.reader.wait_for(cluster.status()["outputs"][0]["saved"] + RATE)
    cluster.call("stop")
    for follower in run.readers:
        follower.join(60)
        follower.rounds = follower.seen()
        follower.check()
        Reader(cluster, follower.graph, follower.output, follower.rounds).check()


class Maintenance(unittest.TestCase):
    def test_every_first_machine_can_be_drained_and_destroyed_without_losing_a_round(self):
        with Cluster(3) as cluster:
            run = Observation(cluster, small_graph(), ENDLESS, rate=RATE, antennas=True)
            run.reader.wait_for(RATE)
            cluster.add("m3")
            cluster.add("m4")
            for name in sorted(("m0", "m1", "m2"), key=cluster.status()["coordinator"].__ne__):
                cluster.call("drain", name)
                status = cluster.status()
                self.assertNotIn(name, workers(status) | {status["coordinator"]})
                self.assertEqual([log["one_copy"] for log in status["inputs"] + status["outputs"] if log["one_copy"]], [])
                cluster.kill(name)
                shutil.rmtree(cluster.root / name)
            eventually(lambda: not cluster.status()["problems"])
            check_every_byte(cluster, run)

    def test_work_returns_after_undo_and_reaches_a_new_machine_after_rebalance(self):
        with Cluster(3) as cluster:
            run = Observation(cluster, small_graph(), ENDLESS, "--retain", 300 * RATE, rate=RATE)
            busy = cluster.status()["nodes"][0]["machine"]
            cluster.call("drain", busy)
            cluster.call("drain", busy, "--undo")
            eventually(lambda: cluster.status()["nodes"][0]["machine"] == busy)
            cluster.add("m3")
            self.assertNotIn("m3", {node["machine"] for node in cluster.status()["nodes"]})
            cluster.call("rebalance")
            eventually(lambda: "m3" in {node["machine"] for node in cluster.status()["nodes"]})
            check_every_byte(cluster, run)

    def test_a_machine_that_can_be_switched_off_takes_no_work_until_it_is_put_back(self):
        with Cluster(3) as cluster:
            run = Observation(cluster, small_graph(), ENDLESS, rate=RATE)
            cluster.call("drain", "m0")
            cluster.kill("m1")
            eventually(lambda: any("drain m0 --undo" in problem for problem in cluster.status()["problems"]))
            self.assertNotIn("m0", workers(cluster.status()))
            cluster.call("drain", "m0", "--undo")
            eventually(lambda: workers(cluster.status()) == {"m0", "m2"})
            check_every_byte(cluster, run)

    def test_a_drained_machine_that_has_restarted_works_when_another_dies(self):
        with Cluster(3) as cluster:
            run = Observation(cluster, small_graph(), ENDLESS, rate=RATE)
            cluster.call("drain", "m0")
            cluster.kill("m0")
            cluster.start("m0")
            cluster.kill("m1")
            eventually(lambda: workers(cluster.status()) == {"m0", "m2"})
            check_every_byte(cluster, run)

    def test_only_a_dead_machine_is_forgotten_and_only_until_it_returns(self):
        with Cluster(3) as cluster:
            self.assertIn("is up", attempt("forget", "m2", *cluster.address).stderr)
            cluster.kill("m2")
            eventually(lambda: cluster.status()["problems"] == ["machine m2 is down"])
            cluster.call("forget", "m2")
            status = cluster.status()
            self.assertEqual((len(status["machines"]), status["problems"]), (2, []))
            cluster.start("m2")
            eventually(lambda: len(cluster.status()["machines"]) == 3)

    def test_a_drain_that_cannot_work_is_refused(self):
        with Cluster(2) as cluster:
            for name, reason in (("m0", "add one first"), ("m11", "m1")):
                result = attempt("drain", name, *cluster.address)
                self.assertEqual(result.returncode, 2)
                self.assertIn(reason, result.stderr)


if __name__ == "__main__":
    unittest.main(warnings="ignore")
