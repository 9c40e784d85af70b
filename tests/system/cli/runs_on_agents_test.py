"""A cluster keeps many runs, and every command can name one."""
# Cores: 1
import json
import os
import signal
import subprocess
import unittest
from concurrent.futures import ThreadPoolExecutor

from support.nights import FRAME, Nights
from support.agents import attempt, eventually, named, tidelock


class Runs(Nights):
    def setUp(self):
        self.start(3)

    def bytes_on_disks(self):
        counted = subprocess.run(["du", "-sc", "-B1", *(self.root / name for name in self.cluster.machines)], capture_output=True)
        return int(counted.stdout.split()[-2])

    def test_two_go_at_once_and_each_fails_and_stops_alone(self):
        for seed, name in enumerate(("east", "west")):
            self.call("submit", self.graph, "--name", name)
            self.feed(0, 500, seed=seed)
        self.assertIn(b"run east is running", self.call("status"))
        self.await_saved(500, "--run", "east")
        rewinds = self.status("--run", "west")["rewinds"]
        os.kill(named(self.status("--run", "east")["nodes"], "sum")["pid"], signal.SIGKILL)
        eventually(lambda: named(self.status("--run", "east")["nodes"], "sum")["restarts"])
        self.call("rebalance", "--run", "east")
        self.feed(500, 1000, "--run", "east", seed=0)
        self.assert_exact(1000, "--run", "east", seed=0)
        self.assertEqual(self.status("--run", "west")["rewinds"], rewinds)

        self.assert_refused(self.attempt("delete", "--run", "east"), "under way")
        self.call("stop", "--run", "east")
        self.assertEqual(self.states(), {"east": "done", "west": "running"})
        self.assert_refused(self.attempt("rebalance", "--run", "east"), "not running")
        self.feed(500, 1000, seed=1)
        self.assert_exact(1000, seed=1)

    def test_a_command_keeps_to_the_run_that_it_began_with(self):
        self.call("submit", self.graph, "--name", "dusk", "--rounds", 1000)
        self.feed(0, 500)
        follower = self.cluster.spawn("read", "out", "--follow", stdout=subprocess.PIPE)
        start = follower.stdout.read(FRAME)
        self.observe("dawn", 200, seed=2)
        self.feed(500, 1000, "--run", "dusk")
        self.assertTrue(start + follower.stdout.read() == self.call("read", "out", "--run", "dusk"))
        self.assertEqual(follower.wait(), 0)
        self.assert_exact(1000, "--run", "dusk")

    def test_a_run_that_has_been_closed_answers_every_command(self):
        names = [f"night{seed}" for seed in range(6)]
        for seed, name in enumerate([*names, "last"]):
            self.observe(name, 300, seed)

        def closed(seed):
            self.await_closed(names[seed])
            return "--run", names[seed]
        self.assert_exact(300, *closed(0), seed=0)
        self.assertEqual(self.audited_export("archive", *closed(1)), range(300))
        self.assertTrue((self.root / "archive/inputs/dish/000000000000000.frames").read_bytes() == self.frames(300, 1))
        self.assert_refused(self.attempt("seal", "dish", "--accept-loss", *closed(2)), "needs no sealing")
        self.assert_refused(self.attempt("trace", *closed(2)), "night2 has ended", code=1)
        watcher = self.cluster.spawn("status", "--watch", "--json", *closed(3), stdout=subprocess.PIPE)
        for status in (json.loads(watcher.stdout.readline()) for _ in range(2)):
            self.assertEqual((status["name"], status["state"], status["round"]), ("night3", "done", 300))
        self.feed(300, 400, *closed(4), seed=4)
        self.assertTrue(self.call("read", "--feed", "dish", "--run", "night4") == self.frames(400, 4))
        self.call("stop", *closed(5))
        self.assertEqual(self.status()["name"], "last")
        self.assertEqual(list(self.states().items()), [(name, "done") for name in [*names, "last"]])

    def test_a_name_that_no_run_has_is_refused_by_every_command(self):
        self.call("submit", self.graph)
        commands = (["status"], ["status", "--watch"], ["stop"], ["delete"], ["read", "out"], ["read", "out", "--follow"],
                    ["feed", "dish"], ["trace"], ["seal", "dish"], ["rebalance"], ["export", "--to", self.root / "archive"])
        with ThreadPoolExecutor(len(commands)) as pool:  # Some wait a few seconds, in case it is being submitted.
            for done in pool.map(lambda command: self.attempt(*command, "--run", "dusk", input=bytes(FRAME)), commands):
                self.assert_refused(done, "no run named dusk")
        self.assert_refused(self.attempt("delete"), "--run is required")
        self.assert_refused(self.attempt("delete", "--run", ""), "--run")
        self.assertEqual(self.states(), {"chain": "running"})

    def test_deleting_frees_the_room_and_the_name_even_on_a_machine_that_was_away(self):
        self.observe("dusk", 300, seed=2)
        self.observe("dawn", 20_000)
        self.assertGreaterEqual(named(json.loads(self.call("runs", "--json")), "dawn")["bytes"], 2 * 20_000 * FRAME)
        self.assertGreater(self.bytes_on_disks(), 2 * 20_000 * FRAME)
        self.cluster.kill(away := self.status()["inputs"][0]["machines"][0])
        self.call("delete", "--run", "dawn")
        self.cluster.start(away)
        eventually(lambda: self.bytes_on_disks() < 20_000 * FRAME / 2)
        self.assertEqual(self.states(), {"dusk": "done"})
        self.assert_refused(self.attempt("read", "out", "--run", "dawn"), "no run named dawn")
        self.assert_exact(300, seed=2)
        self.observe("dawn", 300, seed=3)
        self.assert_exact(300, "--run", "dawn", seed=3)

    def test_the_read_only_key_lists_and_reads_old_runs_and_changes_none(self):
        self.observe("dusk", 300)
        self.observe("dawn", 300, seed=2)
        (self.root / "readers.key").write_bytes(tidelock("key", "read-only", self.root / "key"))
        reader = "--etcd", self.cluster.etcd, "--key", self.root / "readers.key"
        self.assertRegex(tidelock("runs", *reader), rb"dusk +done.*\ndawn +done")
        self.await_closed("dusk")
        self.assertTrue(tidelock("read", "--feed", "dish", "--run", "dusk", *reader) == self.frames(300))
        for command in (["delete"], ["stop"], ["submit", self.graph], ["feed", "dish", "--from", 300], ["recover", "--machines", 3]):
            self.assert_refused(attempt(*command, "--run", "dusk", *reader, input=bytes(FRAME)), "read-only")
        self.assertEqual(self.states(), {"dusk": "done", "dawn": "done"})
        self.assertEqual(self.status("--run", "dusk")["inputs"][0]["acked"], 300)


if __name__ == "__main__":
    unittest.main(warnings="ignore")
