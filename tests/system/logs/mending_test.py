"""What has been acknowledged keeps its redundancy while its run has ended, or its feed is closed."""
# Cores: 1
import subprocess
import unittest

from support.nights import FRAME, Nights
from support.agents import eventually


class Mending(Nights):
    def stop_a_trimmed_run(self):
        """From now on, nothing can be computed without a checkpoint."""
        self.call("submit", self.graph, "--retain", 2000)
        self.feed_until_trimmed(5000, first=1)
        self.call("stop")

    def assert_exports_and_resumes(self, *run):
        self.assertGreater(len(self.audited_export("archive", *run)), 1000)
        self.call("submit", self.graph, "--retain", 2000)
        self.feed(5000, 6000)
        expected = self.reference(6000)[5000 * FRAME:]
        self.assertTrue(self.call("read", "out", "--follow", "--from", 5000, "--to", 6000) == expected)

    def test_a_drain_takes_the_checkpoints_of_a_stopped_run_along(self):
        cluster = self.start(3)
        self.stop_a_trimmed_run()
        for machine in cluster.machines:
            self.call("drain", machine)
            self.destroy(machine)
            cluster.start(machine)
            self.call("drain", machine, "--undo")
            self.await_redundancy()
        self.assert_exports_and_resumes()

    def test_every_disk_can_be_lost_in_turn_under_a_run_that_has_been_closed(self):
        cluster = self.start(3)
        self.stop_a_trimmed_run()
        self.observe("later", 100, seed=2)
        self.await_closed("chain")
        for machine in cluster.machines:
            self.destroy(machine)
            eventually(lambda: f"machine {machine} is down" in self.status()["problems"])
            cluster.start(machine)
            self.await_redundancy()
        self.await_closed("chain")
        self.assert_exports_and_resumes("--run", "chain")

    def test_damage_to_a_round_that_was_never_acknowledged_does_not_keep_a_feed_closed(self):
        def flip_a_bit(frame):
            for path in (self.root / head).rglob("*"):
                if path.is_file() and (at := path.read_bytes().find(frame)) >= 0:
                    with path.open("r+b") as file:
                        file.seek(at)
                        return file.write(bytes([frame[0] ^ 1]))
        cluster = self.start(2)
        self.call("submit", self.graph)
        self.feed(0, 1000)
        self.await_saved(1000)
        head, follower = self.status()["inputs"][0]["machines"]
        cluster.kill(follower)
        frames = self.frames(2000)
        feed = cluster.spawn("feed", "dish", "--from", 1000, stdin=subprocess.PIPE, stdout=subprocess.PIPE)
        feed.stdin.write(frames[1000 * FRAME:])
        feed.stdin.flush()
        eventually(lambda: flip_a_bit(frames[1500 * FRAME:][:FRAME]), ignoring=FileNotFoundError)
        feed.kill()
        self.assertEqual(feed.stdout.read(), b"")
        cluster.add("m2")
        cluster.add("m3")
        self.feed(1000, 2000)
        self.assert_exact(2000)

    def mend_a_closed_feed(self, machines, left):
        """`left` of its holders return from a power cut, which is just enough to read it. Then the first is destroyed."""
        def is_redundant():
            feed = self.status()["inputs"][0]
            return feed["acked"] == 2000 and not feed["one_copy"] and not feed["no_copy"]

        def size_of_feed(machine):
            return sum(path.stat().st_size for path in (self.root / machine).glob("runs/*/logs/0-*"))
        cluster = self.start(machines)
        self.call("submit", self.graph, "--machines", machines)
        self.feed(0, 2000)
        self.await_saved(2000)
        holders = self.status()["inputs"][0]["machines"]
        head, gone = holders[0], holders[left:]
        eventually(lambda: len({size_of_feed(machine) for machine in holders}) == 1)
        self.cut_power()
        self.power_on(*(name for name in cluster.machines if name not in gone))
        cluster.add("new")
        eventually(lambda: {f"machine {name} is down" for name in gone} <= {*self.status()["problems"]} and is_redundant())
        self.assertFalse(self.status()["inputs"][0]["open"])
        self.destroy(head)
        self.assertIn(b"goes on from round 2000", self.call("seal", "dish", "--accept-loss"))
        self.assert_exact(2000)

    def test_a_closed_feed_gets_another_copy_while_it_waits(self):
        self.mend_a_closed_feed(machines=4, left=1)

    def test_a_closed_coded_feed_gets_another_shard_while_it_waits(self):
        self.mend_a_closed_feed(machines=5, left=2)


if __name__ == "__main__":
    unittest.main(warnings="ignore")
