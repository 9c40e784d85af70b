"""A state so large that a copy of its process saves it, and that it crosses the network in many chunks."""
import os
import signal
import unittest

from support.cli import CHAIN, Case, named, tidelock

PAGES = 12_000


class LargeState(Case):
    def test_it_is_restored_after_its_process_and_its_machine_die_and_old_checkpoints_go(self):
        graph = self.graph(CHAIN.replace("seed = 1", f"seed = 1, pages = {PAGES}"))
        run = self.start(graph, "--synthetic", 1, "--rate", 10_000)

        def next_checkpoint():
            """One that holds a page that has changed since now."""
            now = run.wait_until(lambda status: True)["outputs"][0]["saved"]
            return run.wait_until(lambda status: status["checkpoint"] > now)

        os.kill(named(next_checkpoint()["nodes"], "sum")["pid"], signal.SIGKILL)
        next_checkpoint()
        run.kill_machine_of("sum")
        for _ in range(4):
            status = next_checkpoint()
        self.assertGreaterEqual(named(status["nodes"], "sum")["restarts"], 2)

        rounds = status["checkpoint"] + PAGES  # Every page has been used again.
        self.assertTrue(tidelock("read", "--dir", run.dir, "out", "--follow", "--to", rounds) ==
                        tidelock("reference", graph, "--output", "out", "--rounds", rounds, "--synthetic", 1))
        tidelock("stop", "--dir", run.dir)
        for machine in status["machines"]:
            files = (run.dir / machine["name"]).glob("runs/*/checkpoints/*")
            self.assertLess(sum(file.stat().st_size for file in files), 4 * PAGES * 4096)


if __name__ == "__main__":
    unittest.main()
