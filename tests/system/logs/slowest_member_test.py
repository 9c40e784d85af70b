"""A log does not wait for its slowest member. etcd is frozen meanwhile, so it cannot be a failover that helps."""
# Cores: 1
import contextlib
import select
import signal
import subprocess
import sys
import threading
import unittest
from types import SimpleNamespace

from support.nights import FRAME, Nights
from support.agents import ROOT, eventually

sys.path.append(str(ROOT / "checker"))
from sabotage import infiltrate  # noqa: E402

BACKLOG = (64 << 20) // FRAME  # Rounds that a head keeps for a member.


class SlowestMember(Nights):
    def begin(self, machines, rounds=3000):
        """Returns the feed's members, once round 999 is acknowledged to a sender that stays connected."""
        cluster = self.start(machines)
        self.disks = {}
        for name in cluster.machines:
            machine = SimpleNamespace(disk=SimpleNamespace(root=self.root / name), command=cluster.commands[name])
            infiltrate(machine)
            cluster.commands[name], self.disks[name] = machine.command, machine.sabotage
            cluster.kill(name)
            cluster.start(name)
        pids = sorted(cluster.groups[name].pid for name in cluster.machines)
        eventually(lambda: sorted(machine["pid"] for machine in self.status()["machines"]) == pids)
        self.call("submit", self.graph, "--machines", machines, "--rate", "max")
        self.all_frames, self.sent = self.frames(rounds), 0
        self.sender = cluster.spawn("feed", "dish", stdin=subprocess.PIPE, stdout=subprocess.PIPE, bufsize=0)
        self.send(1000)
        self.assertTrue(self.is_acked(1000))
        self.await_redundancy()
        members = self.status()["inputs"][0]["machines"]
        self.assertEqual(len(members), machines)
        return members

    def send(self, end):
        frames, self.sent = self.all_frames[self.sent * FRAME:end * FRAME], end
        threading.Thread(target=self.sender.stdin.write, args=[frames], daemon=True).start()

    def is_acked(self, end, patience_s=60):
        while select.select([self.sender.stdout], [], [], patience_s)[0]:
            if int(self.sender.stdout.readline().split()[1]) >= end:
                return True
        return False

    @contextlib.contextmanager
    def paused(self, name):
        self.cluster.signal(name, signal.SIGSTOP)
        yield
        self.cluster.signal(name, signal.SIGCONT)

    @contextlib.contextmanager
    def hung_disk(self, name):
        self.disks[name].sync_delay_ms = 10**9
        yield
        self.disks[name].sync_delay_ms = 0

    def assert_goes_on_through(self, fault, end=3000):
        with self.paused("etcd"), fault:
            self.send(end)
            self.assertTrue(self.is_acked(end))
        self.assert_exact(end)
        self.await_redundancy()

    def test_a_coded_feed_goes_on_while_a_member_is_paused(self):
        self.assert_goes_on_through(self.paused(self.begin(5)[1]))

    def test_a_coded_feed_goes_on_while_a_members_disk_hangs(self):
        self.assert_goes_on_through(self.hung_disk(self.begin(5)[-1]))

    def test_a_coded_feed_goes_on_while_its_heads_own_disk_hangs(self):
        self.assert_goes_on_through(self.hung_disk(self.begin(5)[0]))

    def test_a_mirror_goes_on_while_its_heads_own_disk_hangs(self):
        self.assert_goes_on_through(self.hung_disk(self.begin(3)[0]))

    def test_a_member_that_falls_too_far_behind_is_left_behind_and_mended_later(self):
        end = BACKLOG + 20000
        self.assert_goes_on_through(self.hung_disk(self.begin(5, end)[1]), end)

    def test_nothing_is_acknowledged_while_two_disks_hang(self):
        members = self.begin(5)
        with self.paused("etcd"), self.hung_disk(members[1]):
            with self.hung_disk(members[2]):
                self.send(3000)
                self.assertFalse(self.is_acked(1001, patience_s=2))
            self.assertTrue(self.is_acked(3000))
        self.assert_exact(3000)


if __name__ == "__main__":
    unittest.main(warnings="ignore")
