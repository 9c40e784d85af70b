"""Runs in a folder, whether or not its cluster is running."""
# Cores: 1
import json
import shutil
import signal
import subprocess
import unittest

from support.cli import CHAIN, PATIENCE_S, PROGRAM, Case, attempt, eventually, tidelock

FRAME = 64


class RunsInAFolder(Case):
    def setUp(self):
        super().setUp()
        self.chain, self.dir = self.graph(CHAIN), self.scratch / "cluster"

    def call(self, *arguments, **options):
        return tidelock(*arguments, "--dir", self.dir, **options)

    def attempt(self, *arguments, **options):
        return attempt(*arguments, "--dir", self.dir, **options)

    def observe(self, name, seed, rounds=300):
        self.call("run", self.chain, "--name", name, "--synthetic", seed, "--rounds", rounds)

    def status(self, run):
        return json.loads(self.call("status", "--run", run, "--json"))

    def states(self):
        return {run["name"]: run["state"] for run in json.loads(self.call("runs", "--json"))}

    def reference(self, seed, rounds=300):
        return tidelock("reference", self.chain, "--output", "out", "--rounds", rounds, "--synthetic", seed)

    def test_each_is_listed_read_exported_and_deleted_by_its_name(self):
        self.observe("dusk", 1)
        self.observe("dawn", 2)
        self.assertEqual(list(self.states().items()), [("dusk", "done"), ("dawn", "done")])
        self.assertTrue(self.call("read", "out") == self.reference(2))
        self.assertTrue(self.call("read", "out", "--run", "dusk") == self.reference(1))
        self.assertEqual(self.status("dusk")["name"], "dusk")
        self.call("export", "--run", "dusk", "--to", self.scratch / "archive")
        self.assertTrue(self.call("read", "--feed", "dish", "--run", "dusk", "--to", 300)
                        == (self.scratch / "archive/inputs/dish/000000000000000.frames").read_bytes())
        self.assert_one_line(self.attempt("seal", "dish", "--run", "dusk", "--accept-loss"), 2, "needs no sealing")
        for command in (["status"], ["stop"], ["delete"], ["read", "out"], ["seal", "dish"], ["export", "--to", self.scratch / "no"]):
            self.assert_one_line(self.attempt(*command, "--run", "noon"), 2, "no run named noon")

        self.call("delete", "--run", "dawn")
        self.assertEqual(self.states(), {"dusk": "done"})
        self.assertTrue(self.call("read", "out") == self.reference(1))
        self.observe("dawn", 3)
        self.assertTrue(self.call("read", "out") == self.reference(3))

    def test_one_that_was_submitted_to_a_running_folder_has_a_status_afterwards(self):
        run = self.start(self.chain)
        run.wait_until(lambda status: True)
        self.call("submit", self.chain, "--name", "guest", "--synthetic", 2, "--rounds", 300)
        self.assertTrue(self.call("read", "out", "--follow") == self.reference(2))
        eventually(lambda: self.states() == {"chain": "running", "guest": "done"})
        self.call("stop", "--run", "chain")
        self.assertEqual(run.finish()[0], 0)
        status = self.status("guest")
        self.assertEqual((status["state"], status["outputs"][0]["saved"]), ("done", 300))

    def test_one_that_was_interrupted_can_be_stopped_and_then_deleted(self):
        run = self.start(self.chain, "--synthetic", 1, "--rounds", 10**9)
        run.wait_for_round(100)
        run.process.send_signal(signal.SIGINT)
        run.finish()
        self.assert_one_line(self.attempt("delete", "--run", "chain"), 2, "under way")
        self.assert_one_line(self.attempt("submit", self.chain, "--wait", 1), 1, "is not running; `tidelock run` starts it")
        self.call("stop")
        self.assertTrue(self.status("chain")["stopped"])
        self.call("delete", "--run", "chain")
        self.assertEqual(self.states(), {})

    def test_a_follower_waits_out_a_crash_of_the_whole_cluster(self):
        options = "--synthetic", 1, "--rounds", 10_000
        run = self.start(self.chain, *options)
        run.wait_until(lambda status: True)
        with (self.scratch / "out").open("wb") as out:
            follower = self.enterContext(subprocess.Popen([PROGRAM, "read", "--dir", self.dir, "out", "--follow", "--to", "10000"],
                                                          stdout=out, stderr=subprocess.PIPE, text=True))
        self.addCleanup(follower.kill)
        eventually((self.scratch / "out").read_bytes)
        run.process.kill()
        self.assertIn("has not ended; waiting", follower.stderr.readline())
        self.call("run", self.chain, *options)
        self.assertEqual(follower.wait(PATIENCE_S), 0)
        self.assertTrue((self.scratch / "out").read_bytes() == self.reference(1, 10_000))

    def test_run_goes_on_from_the_disks_when_the_folders_etcd_is_lost(self):
        old, new = (bytes([byte]) * 1000 * FRAME for byte in (1, 2))
        run = self.start(self.chain)
        run.wait_until(lambda status: True)
        self.call("feed", "dish", input=old)
        self.call("stop")
        shutil.rmtree(self.dir / "etcd")
        self.start(self.chain).wait_until(lambda status: status["state"] == "running")
        self.assert_one_line(self.attempt("feed", "dish", input=new), 2, "other bytes")
        self.call("feed", "dish", "--from", 1000, input=new)
        live = self.call("read", "out", "--follow", "--to", 2000)
        self.call("stop")
        self.assertTrue(self.call("read", "out", "--to", 2000) == live)
        self.assertTrue(self.call("read", "--feed", "dish") == old + new)

    def test_recover_and_delete_work_on_a_stopped_folder_whose_etcd_is_lost(self):
        self.observe("dusk", 1)
        self.observe("dawn", 2)
        self.assertIn(b"nothing was changed", self.call("recover", "--machines", 3))
        shutil.rmtree(self.dir / "etcd")
        self.assertRegex(self.call("recover", "--machines", 3), rb"\ndusk +done.*\ndawn +done.*\n$")
        shutil.rmtree(self.dir / "etcd")
        self.call("delete", "--run", "dawn")
        self.assertEqual(self.states(), {"dusk": "done"})
        self.observe("dusk", 1, rounds=600)
        self.assertTrue(self.call("read", "out") == self.reference(1, 600))


if __name__ == "__main__":
    unittest.main()
