"""How `run` starts, ends and resumes, and what works once it is over."""
# Cores: 1
import fcntl
import json
import os
import signal
import subprocess
import unittest
from pathlib import Path

from support.cli import CHAIN, PATIENCE_S, PROGRAM, Case, attempt, eventually, named, tidelock


def processes():
    """The parent and the name of each process that is alive."""
    found = {}
    for stat in Path("/proc").glob("[0-9]*/stat"):
        try:
            name, _, rest = stat.read_text().partition("(")[2].rpartition(") ")
        except OSError:
            continue
        if rest and rest[0] != "Z":
            found[int(stat.parent.name)] = (int(rest.split()[1]), name)
    return found


def descendants(root):
    everyone, family = processes(), {root: ""}
    while young := {pid: name for pid, (parent, name) in everyone.items() if parent in family and pid not in family}:
        family |= young
    del family[root]
    return family


class Lifecycle(Case):
    def setUp(self):
        super().setUp()
        self.chain = self.graph(CHAIN)

    def assert_exact(self, output, rounds):
        self.assertTrue(output == tidelock("reference", self.chain, "--output", "out", "--rounds", rounds, "--synthetic", 1))

    def busy_run(self):
        """A run, and its processes. Their shared memory has no name, so it cannot outlive them."""
        run = self.start(self.chain, "--synthetic", 1)
        run.wait_for_round(100)
        family = descendants(run.process.pid)
        self.assertGreaterEqual(len(family), 1 + 3 + 2 + 1)  # etcd, agents, nodes and a feeder.
        shared = [line for pid in family for line in Path(f"/proc/{pid}/maps").read_text().splitlines() if " rw-s " in line]
        self.assertTrue(shared and all("/memfd:" in line for line in shared), shared)
        return run, family.keys()

    def test_ctrl_c_leaves_nothing_behind(self):
        run, family = self.busy_run()
        run.process.send_signal(signal.SIGINT)
        self.assertEqual(run.process.wait(PATIENCE_S), 0)
        self.assertEqual(family & processes().keys(), set())

    def test_stop_leaves_nothing_behind(self):
        run, family = self.busy_run()
        tidelock("stop", "--dir", run.dir)
        self.assertEqual(family & processes().keys(), set())
        self.assertTrue(run.status()["stopped"])
        self.assertEqual(run.finish()[0], 0)

    def test_the_last_status_is_there_as_soon_as_the_folder_is_free(self):
        run, _ = self.busy_run()
        self.addCleanup(os.close, folder := os.open(run.dir, os.O_RDONLY))
        run.process.send_signal(signal.SIGINT)
        fcntl.flock(folder, fcntl.LOCK_SH)
        self.assertTrue((run.dir / "status").exists())

    def test_a_killed_run_leaves_nothing_behind(self):
        run, family = self.busy_run()
        run.process.kill()
        eventually(lambda: not family & processes().keys())

    def test_an_unfinished_run_is_resumed_and_only_with_its_own_graph(self):
        run = self.start(self.chain, "--synthetic", 1, "--rounds", 10**9)
        first = run.wait_until(lambda status: status["checkpoint"] > 0)
        run.process.send_signal(signal.SIGINT)
        self.assertEqual(run.finish()[0], 1)
        saved = len(tidelock("read", "--dir", run.dir, "out")) // 64
        self.assertGreaterEqual(saved, first["outputs"][0]["saved"])

        other = self.graph(CHAIN.replace("seed = 1", "seed = 2"), "other.toml")
        self.assert_one_line(attempt("run", other, "--dir", run.dir, "--synthetic", 1), 2, "another graph")
        last = json.loads(tidelock("run", self.chain, "--dir", run.dir, "--synthetic", 1, "--rounds", saved + 500, "--json"))
        self.assertEqual((last["state"], last["run"]), ("done", first["run"]))
        self.assert_exact(tidelock("read", "--dir", run.dir, "out"), saved + 500)

    def test_a_killed_agent_and_etcd_are_started_again(self):
        run, family = self.busy_run()
        agent = named(run.status()["machines"], "m1")["pid"]
        etcd = next(pid for pid, name in descendants(run.process.pid).items() if name == "etcd")
        for pid in (agent, etcd):
            os.kill(pid, signal.SIGKILL)
        status = run.wait_until(lambda status: all(each["up"] and each["pid"] != agent for each in status["machines"]))
        saved = status["outputs"][0]["saved"] + 500
        run.wait_for_round(saved)
        self.assert_exact(tidelock("read", "--dir", run.dir, "out", "--to", saved), saved)

    def test_status_and_read_work_once_the_run_is_done(self):
        folder = self.scratch / "cluster"
        last = json.loads(tidelock("run", self.chain, "--dir", folder, "--synthetic", 1, "--rounds", 300, "--json"))
        self.assertEqual((last["state"], last["outputs"][0]["saved"]), ("done", 300))
        self.assertEqual(json.loads(tidelock("status", "--dir", folder, "--json")), last)
        whole = tidelock("read", "--dir", folder, "out", "--follow")
        self.assert_exact(whole, 300)
        self.assertEqual(tidelock("read", "--dir", folder, "out", "--from", 10, "--to", 20), whole[640:1280])

    def test_a_slow_follower_reads_on_across_the_end_of_the_run(self):
        rounds = 60_000  # More than its pipe holds.
        run = self.start(self.chain, "--rate", "max", "--rounds", rounds)
        run.wait_until(lambda status: True)
        with subprocess.Popen([PROGRAM, "read", "--dir", run.dir, "out", "--follow"], stdout=subprocess.PIPE) as follower:
            start = follower.stdout.read(64)
            frames = bytes(range(64)) * rounds
            attempt("feed", "--dir", run.dir, "dish", input=frames)
            self.assertEqual(run.finish()[0], 0)
            followed = start + follower.stdout.read()
        self.assertEqual((follower.returncode, len(followed)), (0, 64 * rounds))
        self.assertTrue(followed == tidelock("read", "--dir", run.dir, "out"))


if __name__ == "__main__":
    unittest.main()
