"""Machines that take in the nodes of others keep their own running."""
# Cores: 3
import os
import signal
import unittest

from support.agents import Cluster, Graph, Observation, eventually

RATE = 200


def ring(machines):
    """Two nodes on each machine, all in one cycle. Its deep links give long histories, and patience on a busy host."""
    names = [f"n{i}" for i in range(2 * machines)]
    text = 'name = "ring"\ndefaults = { frame = 16, delay = 1024, bound = 2048 }\n'
    for i, name in enumerate(names):
        text += f'[[node]]\nname = "{name}"\nstage = "mix"\nparams = {{ seed = {i} }}\nmachine = "m{i // 2}"\n'
        text += f'[[link]]\nfrom = "{names[i - 1]}"\nto = "{name}"\n'
    text += '[[node]]\nname = "dish"\nstage = "noise"\nparams = { seed = 1 }\nmachine = "m0"\n'
    return Graph(text + f'[[link]]\nfrom = "dish"\nto = "n0"\n[[output]]\nname = "out"\nfrom = "{names[-1]}"\n')


class SoundNodes(unittest.TestCase):
    def strike(self, cluster, run, names, fault):
        """Only the nodes with those names may start again."""
        before = cluster.status()
        fault()
        eventually(lambda: (now := cluster.status())["rewinds"] > before["rewinds"]
                   and not any("recovering" in problem for problem in now["problems"]))
        run.reader.wait_for(run.reader.seen() + 2 * RATE)
        after = cluster.status()
        redone = {old["name"] for old, new in zip(before["nodes"], after["nodes"]) if new["redone"] > old["redone"]}
        self.assertLessEqual(redone, names)
        return redone

    def test_none_goes_back_through_a_loss_a_lodgers_death_and_a_drain(self):
        with Cluster(5) as cluster:
            run = Observation(cluster, ring(5), 10**9, rate=RATE)
            run.reader.wait_for(3 * RATE)

            def nodes_on(machine):
                return {node["name"] for node in cluster.status()["nodes"] if node["machine"] == machine}

            orphans = nodes_on("m1")
            redone = self.strike(cluster, run, orphans, lambda: cluster.kill("m1"))
            lodger = next(node for node in cluster.status()["nodes"] if node["name"] in orphans)
            redone |= self.strike(cluster, run, orphans, lambda: os.kill(lodger["pid"], signal.SIGKILL))
            leaving = nodes_on("m3")
            redone |= self.strike(cluster, run, leaving, lambda: cluster.call("drain", "m3"))
            redone |= self.strike(cluster, run, leaving, lambda: cluster.call("drain", "m3", "--undo"))
            self.assertTrue(redone)
            cluster.call("stop")
            run.reader.join(60)
            run.reader.rounds = run.reader.seen()
            run.reader.check()


if __name__ == "__main__":
    unittest.main(warnings="ignore")
