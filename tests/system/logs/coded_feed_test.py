"""On five machines or more, no disk has a feed's frames, and any two may be lost at once."""
import re
import signal
import subprocess
import unittest

from support.nights import FRAME, Nights
from support.agents import eventually, named


class CodedFeed(Nights):
    def submit(self, machines, *options, name="chain"):
        self.call("submit", self.graph, "--name", name, "--machines", machines, *options)

    def holders(self):
        return self.status()["inputs"][0]["machines"]

    def assert_coded_over(self, machines):
        self.assertCountEqual(self.holders(), machines)
        for machine in machines:
            eventually(lambda: any((self.root / machine).glob(f"runs/*/logs/*.*of{len(machines) - 3}.log")))

    def destroy_in_mid_feed(self, machines, first, end):
        """The sender dies with them, so nothing that it was told is safe can be sent again. Returns how much that is."""
        (self.root / "frames").write_bytes(self.frames(end)[first * FRAME:])
        with open(self.root / "frames") as frames:
            feed = self.cluster.spawn("feed", "dish", "--from", first, stdin=frames, stdout=subprocess.PIPE)
        said = [next(line for line in feed.stdout if int(line.split()[1]) > first)]
        for machine in machines:
            self.cluster.signal(machine, signal.SIGSTOP)
        feed.kill()
        for machine in machines:
            self.destroy(machine)
        return int([*said, *feed.stdout][-1].split()[1])

    def await_rebuilding_without(self, machines):
        def is_rebuilt(status):
            expected = [f"machine {machine} is down" for machine in machines]
            if len(status["machines"]) - len(machines) == 2:
                expected += [f"{log} has two copies of its three, since only two machines are up"
                             for log in ("feed dish", "output out")]
                expected.append("the feeds wait for a third machine")
            return sorted(re.sub(r", since among five .*", "", each) for each in status["problems"]) == sorted(expected)
        eventually(lambda: is_rebuilt(self.status()))

    def outlive_every_disk(self, machines):
        cluster = self.start(machines)
        self.submit(machines, "--rate", "max")
        self.feed(0, 1000)
        self.assert_coded_over(cluster.machines)
        original, gone, end = [*cluster.machines], [], 1000
        while left := [machine for machine in original if machine not in gone]:
            head = self.holders()[0]
            victims = [head, next(machine for machine in left + self.holders() if machine != head)]
            acked = self.destroy_in_mid_feed(victims, end, end := end + 50000)
            gone += victims
            self.await_rebuilding_without(gone)
            self.assertTrue(self.call("read", "--feed", "dish", "--to", acked) == self.frames(acked))
            for _ in victims:
                cluster.add(f"m{len(cluster.machines)}")
            eventually(lambda: len(self.holders()) == machines)
            self.feed(acked - 1, end)
            self.await_rebuilding_without(gone)
        self.assert_exact(end)

    def test_five_machines_can_be_destroyed_two_at_a_time_with_the_head_among_them(self):
        self.outlive_every_disk(5)

    def test_six_machines_can_be_destroyed_two_at_a_time_with_the_head_among_them(self):
        self.outlive_every_disk(6)

    def test_two_machines_that_come_back_empty_at_once_are_filled_again(self):
        cluster = self.start(6)
        self.submit(6, "--rate", "max")
        self.feed(0, 1000)
        self.assert_coded_over(cluster.machines)
        holders, end = self.holders(), 1000
        for victims in (holders[:2], holders[2:4], holders[4:]):
            acked = self.destroy_in_mid_feed(victims, end, end := end + 50000)
            for machine in victims:
                cluster.start(machine)
            self.feed(acked - 1, end)
            eventually(lambda: len(self.holders()) == 6)
            self.await_redundancy()
        self.assert_exact(end)

    def test_what_is_left_of_five_machines_is_rebuilt_until_two_hold_it_all(self):
        cluster = self.start(5)
        self.submit(5, "--rate", "max")
        self.feed(0, 2000)
        self.assert_coded_over(cluster.machines)
        holders = self.holders()
        for first, end in ((0, 2), (2, 3)):
            for machine in holders[first:end]:
                self.destroy(machine)
            self.await_rebuilding_without(holders[:end])
        self.assert_exact(2000)
        self.destroy(holders[3])
        self.assertTrue(self.call("read", "--feed", "dish", "--to", 2000) == self.frames(2000))

    def test_six_machines_that_lose_two_and_get_no_others_can_still_lose_two_more(self):
        cluster = self.start(6)
        self.submit(6, "--rate", "max", "--rounds", 2000)
        self.feed(0, 2000)
        self.assert_coded_over(cluster.machines)
        eventually(lambda: self.status()["state"] == "done")
        gone = []
        for _ in range(2):
            victims = [machine for machine in self.holders() if machine not in gone][:2]
            for machine in victims:
                cluster.signal(machine, signal.SIGSTOP)
            for machine in victims:
                self.destroy(machine)
            self.await_rebuilding_without(gone := gone + victims)
        self.assert_exact(2000)

    def test_a_trimmed_run_goes_on_without_a_nodes_machine_and_the_next_that_has_its_checkpoints(self):
        self.start(5)
        self.submit(5, "--retain", 2000)
        self.feed_until_trimmed(5000, first=1)
        status = self.status()
        names = [machine["name"] for machine in status["machines"]]
        home = names.index(named(status["nodes"], "sum")["machine"])
        acked = self.destroy_in_mid_feed([names[home], names[(home + 1) % 5]], 5000, 5500)
        self.feed(acked - 1, 6000)
        expected = self.reference(6000)[5000 * FRAME:]
        self.assertTrue(self.call("read", "out", "--follow", "--from", 5000, "--to", 6000) == expected)

    def lose_etcd_and(self, destroyed, first=lambda: None):
        """With a run that is done, and one under way."""
        cluster = self.start(6)
        self.submit(6, "--rounds", 1000, name="done")
        self.feed(0, 1000, seed=2)
        self.assert_coded_over(cluster.machines)
        eventually(lambda: self.status()["state"] == "done")
        self.submit(6)
        self.feed(0, 1000)
        self.assert_coded_over(cluster.machines)
        first()
        holders = self.holders()
        self.cut_power()
        self.lose_etcd()
        self.power_on(*holders[destroyed:])
        self.call("recover", "--machines", 6 - destroyed)
        return holders[:destroyed]

    def assert_recovered(self):
        self.assert_refused(self.attempt("feed", "dish", "--from", 999, input=bytes(FRAME)), "other bytes")
        self.feed(1000, 2000)
        self.assert_exact(2000)
        self.assert_exact(1000, "--run", "done", seed=2)

    def test_it_is_recovered_from_the_disks_when_etcd_is_lost(self):
        self.lose_etcd_and(destroyed=0)
        self.assert_recovered()
        self.await_redundancy()

    def test_it_is_recovered_when_etcd_and_its_head_are_lost(self):
        [head] = self.lose_etcd_and(destroyed=1)
        # The others have restarted, so their disks may be old, and the head's may be the only one that knows better.
        self.assertFalse(self.status()["end_is_proven"])
        self.assertIn(head, " ".join(self.status()["problems"]))
        self.call("forget", head)
        self.assert_recovered()

    def test_output_that_was_saved_is_read_in_place_after_etcd_and_two_machines_are_lost(self):
        for machine in self.lose_etcd_and(destroyed=2, first=lambda: (self.assert_exact(1000), self.await_redundancy())):
            self.call("forget", machine)
        self.assert_exact(1000)

    def test_it_is_read_in_full_but_takes_no_input_once_two_machines_that_were_lost_with_etcd_are_forgotten(self):
        gone = self.lose_etcd_and(destroyed=2,
                                  first=lambda: (self.assert_exact(1000), self.await_redundancy(), self.feed(1000, 2000)))
        self.assertFalse(self.status()["inputs"][0]["open"])
        for machine in gone:
            self.call("forget", machine)
        self.assertTrue(self.call("read", "--feed", "dish") == self.frames(2000))
        self.assert_exact(1000, "--run", "done", seed=2)
        self.assert_refused(self.attempt("submit", self.graph), "takes no more input")
        self.assertFalse(self.status()["inputs"][0]["open"])
        # The power may have gone before the second half of the output was computed. A replay gives the rest.
        eventually(lambda: self.status()["outputs"][0]["saved"] >= 1000)
        saved = self.status()["outputs"][0]["saved"]
        self.assertTrue(self.call("read", "out", "--to", saved) == self.reference(saved))
        self.call("replay", "--to", 2000, "--name", "again")
        self.assertTrue(self.call("read", "out", "--run", "again") == self.reference(2000, 1))


if __name__ == "__main__":
    unittest.main(warnings="ignore")
