"""etcd is lost, or put back to a snapshot, and `recover` rebuilds it from the disks."""
# Cores: 1
import signal
import subprocess
import time
import unittest

from support.nights import FRAME, Nights
from support.agents import Cluster, attempt, eventually, tidelock
from support.program import PATIENCE_S, PROGRAM


class Recovery(Nights):
    def restart_without_etcd(self, *machines):
        self.cut_power()
        self.lose_etcd()
        self.power_on(*machines)

    def await_suspension(self):
        eventually(lambda: self.status()["needs_recovery"])

    def recover(self, machines):
        return self.call("recover", "--machines", machines).decode()

    def test_on_a_current_etcd_it_changes_nothing(self):
        self.start(3)
        self.call("submit", self.graph)
        self.feed(0, 500)
        before = self.status()
        self.assertIn("nothing was changed", self.recover(3))
        after = self.status()
        self.assertEqual(*([node["pid"] for node in status["nodes"]] + [status["rewinds"]] for status in (before, after)))
        self.assert_refused(self.attempt("recover", "--machines", 4, "--wait", 1), "4 machines.*3", code=1)

    def test_an_empty_etcd_serves_nothing_until_every_run_is_back_as_it_was(self):
        cluster = self.start(3)
        self.observe("done", 300, seed=1)
        self.observe("deleted", 300, seed=2)
        self.call("delete", "--run", "deleted")
        for seed, name in ((3, "stopped"), (4, "running")):
            self.call("submit", self.graph, "--name", name)
            self.feed(0, 300, seed=seed)
        self.await_saved(300, "--run", "stopped")
        self.call("stop", "--run", "stopped")
        self.restart_without_etcd(*cluster.machines)
        self.await_suspension()
        for command in (["runs"], ["submit", self.graph], ["stop"], ["delete", "--run", "done"], ["drain", "m0"], ["feed", "dish"]):
            self.assert_refused(self.attempt(*command, input=bytes(FRAME)), "tidelock recover", code=1)

        self.assertRegex(self.recover(3), r"\ndone +done.*\nstopped +stopped.*\nrunning +running.*\n$")
        self.assert_refused(self.attempt("feed", "dish", input=bytes(FRAME)), "other bytes")
        self.feed(300, 600, seed=4)
        self.assert_exact(600, seed=4)
        self.assert_exact(300, "--run", "done", seed=1)
        self.assert_exact(300, "--run", "stopped", seed=3)
        self.await_redundancy()

    def test_a_submission_that_waits_out_a_recovery_keeps_the_runs_own_options(self):
        cluster = self.start(3)
        self.call("submit", self.graph, "--retain", 7000)
        self.restart_without_etcd()
        submission = subprocess.Popen([PROGRAM, "submit", self.graph, *cluster.address])
        self.addCleanup(submission.kill)
        self.assertRaises(subprocess.TimeoutExpired, submission.wait, 2)  # It has only the empty etcd to ask.
        submission.send_signal(signal.SIGSTOP)
        self.power_on(*cluster.machines)
        self.recover(3)
        submission.send_signal(signal.SIGCONT)
        self.assertEqual((submission.wait(PATIENCE_S), self.status()["retain"]), (0, 7000))

    def test_a_snapshot_from_before_a_drain_does_not_have_the_moved_rounds_deleted(self):
        cluster = self.start(3)
        self.observe(None, 5000)
        for name in "m3", "m4", "m5":
            cluster.add(name)
        eventually(lambda: len(self.status()["inputs"][0]["machines"]) == 4)  # So many has input among five or more.
        self.await_redundancy()
        self.take_snapshot()
        drained = self.status()["inputs"][0]["machines"]
        for machine in drained:
            self.call("drain", machine)
        others = [name for name in cluster.machines if name not in drained]
        self.restart_without_etcd(*others)
        time.sleep(3)  # For any deleting to be done.
        self.assertEqual([cluster.groups[name].poll() for name in others], [None, None])
        self.await_suspension()
        self.recover(2)
        self.assert_exact(5000)

    def test_a_snapshot_of_a_finished_run_serves_it_although_a_machine_has_restarted_since(self):
        cluster = self.start(3)
        self.observe(None, 1000)
        self.await_redundancy()
        self.take_snapshot()
        cluster.kill(holder := self.status()["outputs"][0]["machines"][0])
        eventually(lambda: f"machine {holder} is down" in self.status()["problems"])
        cluster.start(holder)
        self.await_redundancy()
        self.restart_without_etcd(*cluster.machines)
        time.sleep(3)  # For any agent to give up.
        self.assertEqual([cluster.groups[name].poll() for name in cluster.machines], [None] * 3)
        self.recover(3)
        self.assert_exact(1000)

    def test_a_snapshot_restored_under_live_agents_undoes_no_stop_and_no_deletion(self):
        cluster = self.start(3)
        self.observe("deleted", 300, seed=2)
        self.call("submit", self.graph, "--name", "stopped")
        self.take_snapshot()
        self.feed(0, 500)
        self.await_saved(500)
        self.call("stop")
        self.call("delete", "--run", "deleted")
        self.observe("deleted", 300, seed=3)
        cluster.kill("etcd")
        self.lose_etcd()
        cluster.start("etcd")
        self.await_suspension()
        self.recover(3)
        self.assertEqual(self.states(), {"stopped": "done", "deleted": "done"})
        self.assert_exact(500, "--run", "stopped")
        self.assert_exact(300, "--run", "deleted", seed=3)

    def lose_etcd_and_a_feeds_machines(self):
        """Two machines are drained meanwhile, since on five the feed would have a shard on every one."""
        self.start(5)
        absent, others = ["m0", "m1", "m2"], ["m3", "m4"]
        for machine in others:
            self.call("drain", machine)
        self.call("submit", self.graph)
        self.feed(0, 1000)
        self.assertCountEqual(self.status()["inputs"][0]["machines"], absent)
        self.restart_without_etcd(*others)
        said = self.said = self.recover(2)
        for machine in others:
            self.call("drain", machine, "--undo")
        for machine in absent:
            self.assertIn(f"not heard: machine {machine}", said)
        self.assertIn("feed dish is closed", said)
        return absent

    def test_a_feed_that_absent_machines_may_have_stays_closed_until_they_return(self):
        absent = self.lose_etcd_and_a_feeds_machines()
        self.assertFalse(self.status()["inputs"][0]["open"])
        for machine in absent:
            self.cluster.start(machine)
        self.assert_refused(self.attempt("feed", "dish", input=bytes(FRAME)), "other bytes")
        self.feed(1000, 1500)
        self.assert_exact(1500)
        self.await_redundancy()

    def test_machines_that_return_after_their_feed_was_sealed_without_them_bring_back_every_round(self):
        absent = self.lose_etcd_and_a_feeds_machines()
        end = int(self.call("seal", "dish", "--accept-loss").split()[-1])
        self.assertTrue(self.call("read", "--feed", "dish") == self.frames(end))
        self.assert_refused(self.attempt("submit", self.graph), "takes no more input")
        self.assertFalse(self.status()["inputs"][0]["open"])
        for machine in absent:
            self.cluster.start(machine)
        self.assert_refused(self.attempt("feed", "dish", "--from", 999, input=bytes(FRAME)), "other bytes")
        self.feed(1000, 1500)
        self.await_redundancy()
        self.await_saved(1500)
        self.assert_exact(1500)
        self.assertEqual(self.audited_export("archive", "--rounds", 1500), range(1500))

    def test_the_command_that_it_prints_goes_on_with_the_night_as_a_new_run(self):
        absent = self.lose_etcd_and_a_feeds_machines()
        command = next(line for line in self.said.splitlines() if line.startswith("  tidelock "))
        tidelock(*command.split()[1:])
        eventually(lambda: any("the feeds wait for a third machine" in each for each in self.status()["problems"]))
        self.call("forget", absent[0])
        self.feed(0, 700, seed=2)
        for machine in absent:
            self.cluster.start(machine)
        self.assert_exact(700, "--run", "chain-2", seed=2)
        self.assert_exact(1000, "--run", "chain")

    def test_a_disk_of_another_cluster_is_refused_and_harms_nothing(self):
        for machines_awaited in (2, 9):  # Its run has started, or never has.
            with self.subTest(machines_awaited), Cluster(2) as other:
                self.start(3)
                attempt("submit", self.graph, "--name", "trial", "--machines", machines_awaited, "--wait", 2, *other.address)
                eventually(lambda: list(other.root.glob("m1/plans/*.plan")))
                other.kill("m1")
                self.call("submit", self.graph)
                self.feed(0, 100)
                self.cluster.kill("m1")
                (self.root / "m1").rename(self.root / "aside")
                (other.root / "m1").rename(self.root / "m1")
                files = sorted((self.root / "m1").rglob("*.plan"))
                self.cluster.start("m1")
                self.assertEqual(self.cluster.groups["m1"].wait(60), 1)
                self.assertIn("another cluster", (self.root / "m1.log").read_text())
                self.feed(100, 200)
                self.assertEqual(list(self.states()), ["chain"])
                self.assertEqual(sorted((self.root / "m1").rglob("*.plan")), files)


if __name__ == "__main__":
    unittest.main(warnings="ignore")
