"""A sender on its head's host hands over its frames in shared memory, and the log is right whatever befalls either."""
import os
import random
import signal
import subprocess
import tempfile
import unittest
from pathlib import Path

from support.program import PATIENCE_S, PROGRAM, Run, eventually, named, tidelock

FRAME, ROUNDS = 4096, 1000  # For each step.
GRAPH = f"""
name = "shared"
node = [{{ name = "dish", stage = "input" }}, {{ name = "sum", stage = "mix", params = {{ seed = 1 }} }}]
link = [{{ from = "dish", to = "sum", frame = {FRAME} }}]
output = [{{ name = "out", from = "sum", frame = 4 }}]
"""
FRAMES = random.Random(1).randbytes(8 * ROUNDS * FRAME)


def regions(pid):
    """The inodes of the memory for bodies that a process has mapped."""
    return {line.split()[4] for line in Path(f"/proc/{pid}/maps").read_text().splitlines() if "tidelock-bodies" in line}


class SharedMemory(unittest.TestCase):
    def setUp(self):
        root = Path(self.enterContext(tempfile.TemporaryDirectory()))
        (root / "graph.toml").write_text(GRAPH)
        self.cluster = Run(root / "graph.toml", root / "cluster", "--machines", 5)
        self.addCleanup(self.cluster.close)
        self.cluster.wait_until(lambda status: True)
        self.sent = 0

    def start_sender(self, first, *prefix):
        self.sender = subprocess.Popen([*prefix, PROGRAM, "feed", "--dir", self.cluster.dir, "dish", f"--from={first}"],
                                       stdin=subprocess.PIPE, stdout=subprocess.DEVNULL)
        self.addCleanup(self.sender.communicate)
        self.addCleanup(self.sender.kill)
        self.sent = first

    def send(self):
        self.sender.stdin.write(FRAMES[self.sent * FRAME:(self.sent + ROUNDS) * FRAME])
        self.sender.stdin.flush()
        self.sent += ROUNDS

    def head_once_all_is_logged(self):
        status = self.cluster.wait_until(lambda now: (dish := now["inputs"][0])["acked"] >= self.sent and dish["open"])
        return named(status["machines"], status["inputs"][0]["machines"][0])["pid"]

    def head_that_shares(self):
        def look():
            head = self.head_once_all_is_logged()
            return regions(head) & regions(self.sender.pid) and head
        return eventually(look, ignoring=OSError)

    def check_log(self):
        self.sender.communicate(timeout=PATIENCE_S)
        self.assertEqual(self.sender.returncode, 0)
        self.head_once_all_is_logged()
        logged = tidelock("read", "--dir", self.cluster.dir, "--feed", "dish", "--to", self.sent)
        self.assertTrue(logged == FRAMES[:self.sent * FRAME])

    def test_a_head_that_is_frozen_or_killed_with_frames_in_hand_costs_none(self):
        self.start_sender(0)
        for fate in (signal.SIGCONT, signal.SIGKILL):
            self.send()
            head = self.head_that_shares()
            os.killpg(head, signal.SIGSTOP)
            self.send()
            if fate == signal.SIGCONT:
                self.assertNotEqual(self.head_that_shares(), head)
            os.killpg(head, fate)
        self.send()
        self.check_log()

    def test_a_sender_that_is_frozen_or_killed_costs_none_and_its_memory_goes_with_it(self):
        self.start_sender(0)
        self.send()
        self.head_that_shares()
        self.send()
        self.sender.send_signal(signal.SIGSTOP)
        acked = self.cluster.wait_until(lambda status: True)["inputs"][0]["acked"]
        self.cluster.wait_for_round(acked - 100)  # The head waits for no frozen sender.
        self.sender.send_signal(signal.SIGCONT)
        head, own = self.head_that_shares(), regions(self.sender.pid)
        os.kill(head, signal.SIGSTOP)
        self.send()
        self.sender.kill()
        self.sender.wait()
        os.kill(head, signal.SIGCONT)
        eventually(lambda: not regions(head) & own)
        self.start_sender(ROUNDS)
        for _ in range(4):
            self.send()
        self.check_log()

    def test_a_sender_of_another_host_shares_nothing(self):
        self.start_sender(0, "env", "TIDELOCK_HOST=elsewhere")
        self.send()
        self.head_once_all_is_logged()
        eventually(lambda: not regions(self.sender.pid))
        self.send()
        self.check_log()

    def test_nor_does_one_that_may_make_no_large_file(self):
        self.start_sender(0, "prlimit", "--fsize=1000000")
        self.send()
        self.check_log()


if __name__ == "__main__":
    unittest.main()
