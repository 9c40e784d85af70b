"""Machines with far more nodes than cores, where nodes take turns by a scheduler and links borrow their memory."""
import os
import random
import signal
import time
import unittest

from support.agents import Cluster, Graph, Observation, eventually, frozen_unnoticed, longest_gap, named

CORES = sorted(os.sched_getaffinity(0))


def uneven_tree(draw, name, feeds):
    """Paths of unequal length and links of unequal shape, ending in a loop and an output called `name`."""
    tables = []

    def link(writer, reader):
        delay = draw.choice([1, 3, 8, 32])
        tables.append(f'[[link]]\nfrom = "{writer}"\nto = "{reader}"\ndelay = {delay}\n'
                      f"bound = {delay + draw.choice([5, 8, 32])}\nframe = {draw.choice([4096, 4100, 8192])}")

    def node(stage, writers=()):
        mine = f"{name}{len(tables)}"
        tables.append(f'[[node]]\nname = "{mine}"\nstage = "{stage}"\nparams = {{ seed = {len(tables)} }}')
        for writer in writers:
            link(writer, mine)
        return mine

    loose = [node("noise") for _ in range(feeds)]
    while len(loose) > 1:
        fan_in = draw.randint(1, 3)
        loose = loose[fan_in:] + [node("mix", loose[:fan_in])]
    last = node("mix", loose)
    link(last, loose[0])
    return "\n".join([*tables, f'[[output]]\nname = "{name}"\nfrom = "{last}"\n'])


def kill_a_node(cluster, draw):
    """False if the one drawn had ended since status named it."""
    try:
        os.kill(draw.choice([node["pid"] for node in cluster.status()["nodes"] if node["pid"]]), signal.SIGKILL)
    except ProcessLookupError:
        return False
    return True


class CrowdedTest(unittest.TestCase):
    def test_every_byte_is_right_though_nodes_are_killed(self):
        os.sched_setaffinity(0, CORES[-2:])
        draw, rounds = random.Random(1), 12_000
        with Cluster(2) as cluster:
            run = Observation(cluster, Graph('name = "tree"\n' + uneven_tree(draw, "a", 32)), rounds, rate=4000)
            run.reader.wait_for(500)
            self.assertTrue(any(len(os.sched_getaffinity(node["pid"])) == 1 for node in cluster.status()["nodes"]))
            for seen in (2000, 4000, 6000):
                run.reader.wait_for(seen)
                eventually(lambda: kill_a_node(cluster, draw))
            self.assertGreaterEqual(run.finish().status["rewinds"], 1)

    def test_a_frozen_node_does_not_keep_the_only_core_from_another_part_of_the_graph(self):
        """A closer bound on how soon it lets go is a matter for simulated time: see tests/unit/agent/cell/frozen_node_test.cpp."""
        os.sched_setaffinity(0, CORES[-1:])
        draw = random.Random(2)
        graph = Graph('name = "two"\n' + uneven_tree(draw, "a", 12) + uneven_tree(draw, "b", 12))
        for_m0 = graph.path.read_text().replace("[[node]]", '[[node]]\nmachine = "m0"')
        with Cluster(2) as cluster:
            run = Observation(cluster, Graph(for_m0), 10**9)
            other = run.readers[1]
            other.wait_for(200)
            with frozen_unnoticed(named(cluster.status()["nodes"], "a0")["pid"]):
                since, goal = time.monotonic(), other.seen() + 2000  # More than was on its way.
                eventually(lambda: other.seen() > goal)
                self.assertEqual(cluster.status()["rewinds"], 0)  # A rewind would have freed the core too.
                self.assertLess(longest_gap(other.arrivals, since), 6)  # Sooner than a replacement would have.

    def test_status_does_not_blame_nodes_that_are_behind_only_because_their_branch_runs_on_demand(self):
        os.sched_setaffinity(0, CORES[-2:])
        with Cluster(2) as cluster:
            run = Observation(cluster, Graph.generate("chain --hops 30"), 10**9, rate=100)
            run.reader.wait_for(150)
            eventually(lambda: cluster.status()["held_back_by"] is None, patience_s=20)


if __name__ == "__main__":
    unittest.main(warnings="ignore")
