"""Feeds that the cluster supplies by itself, from the commands that the graph names; and senders that draw heads."""
import os
import signal
import subprocess
import sys
import unittest
from pathlib import Path

from support.nights import FRAME, GRAPH, Nights
from support.agents import eventually, program

# Each frame has its round and the process that made it.
GENERATOR = f"""
import itertools, os, struct, sys
for round_ in itertools.count(int(sys.argv[1])):
    sys.stdout.buffer.write(struct.pack("<QQ", round_, os.getpid()).ljust({FRAME}))
"""


def is_alive(pid):
    try:
        return Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()[0] != "Z"
    except OSError:
        return False


class Sources(Nights):
    def submit(self, command, *options):
        (self.root / "generator.py").write_text(GENERATOR)
        command = command.replace("GENERATOR", f"{sys.executable} {self.root / 'generator.py'}")
        self.graph.write_text(GRAPH.replace('stage = "input"', f"stage = \"input\", source = '''{command}'''"))
        self.call("submit", self.graph, "--machines", len(self.cluster.machines), *options)

    def dish(self):
        return self.status()["inputs"][0]

    def await_more(self):
        self.await_saved(self.dish()["acked"] + 500)

    def makers(self):
        """The processes whose frames are in the log, in order."""
        words = memoryview(self.call("read", "--feed", "dish")).cast("Q")
        self.assertEqual(list(words[::FRAME // 8]), list(range(len(words) * 8 // FRAME)))
        pids = list(words[1::FRAME // 8])
        return [pid for pid, before in zip(pids, [0, *pids]) if pid != before]

    def test_a_generator_goes_on_from_the_logs_end_when_it_or_its_machine_is_killed_or_frozen(self):
        self.start(5)
        self.submit("GENERATOR {from} | cat")
        self.await_more()
        os.kill(self.makers()[-1], signal.SIGKILL)
        eventually(lambda: len(self.makers()) == 2)
        self.cluster.kill(killed := self.dish()["machines"][0])
        eventually(lambda: len(self.makers()) >= 3)
        self.cluster.start(killed)
        self.await_redundancy()
        frozen, sleeper = self.dish()["machines"][0], self.makers()[-1]
        self.cluster.signal(frozen, signal.SIGSTOP)
        eventually(lambda: self.makers()[-1] != sleeper)
        self.cluster.signal(frozen, signal.SIGCONT)
        eventually(lambda: not is_alive(sleeper))
        self.await_more()
        self.call("stop")
        makers = self.makers()
        self.assertEqual(len(makers), len(set(makers)))
        eventually(lambda: not any(map(is_alive, makers)))
        self.assertRegex(self.call("audit", "--run", "chain"), b"^identical")

    def test_all_that_a_command_has_started_dies_with_the_agent(self):
        self.start(3)
        self.submit(f"sleep 600 & echo $! > {self.root}/pid; GENERATOR {{from}}")
        self.await_more()
        pid = int((self.root / "pid").read_text())
        self.assertTrue(is_alive(pid))
        self.cluster.groups[self.dish()["machines"][0]].kill()
        eventually(lambda: not is_alive(pid))

    def test_a_command_that_is_not_told_its_round_is_taken_to_begin_at_round_0(self):
        self.start(3)
        (self.root / "frames").write_bytes(self.frames(300))
        self.submit(f"cat {self.root}/frames", "--rounds", 900)
        eventually(lambda: any("exited with code 0" in problem for problem in self.status()["problems"]))
        self.assertEqual(self.dish()["acked"], 300)
        (self.root / "all").write_bytes(self.frames(900))
        (self.root / "all").replace(self.root / "frames")
        self.assert_exact_once_done(900)

    def assert_exact_once_done(self, rounds):
        eventually(lambda: self.status()["state"] == "done")
        self.assert_exact(rounds)
        self.await_redundancy()

    def test_status_says_why_a_command_fails_and_a_resumption_may_change_it(self):
        self.start(3)
        self.submit("echo no signal from {node} in {run} >&2; exit 3", "--rounds", 500)
        eventually(lambda: any("code 3, and last said: no signal from dish in chain" in problem
                               for problem in self.status()["problems"]))
        self.submit(f"tidelock reference {self.root}/tapped.toml --output out --rounds 500 --synthetic 1 | tidelock feed",
                    "--rounds", 500)
        self.assert_exact_once_done(500)

    def test_one_that_supplies_nothing_is_quoted_and_one_that_is_frozen_is_replaced(self):
        self.start(3)
        self.submit("echo waiting for packets >&2; sleep 600")
        eventually(lambda: any("has supplied nothing, and last said: waiting for packets" in problem
                               for problem in self.status()["problems"]))
        os.kill(pid := self.dish()["source_pid"], signal.SIGSTOP)
        eventually(lambda: self.dish()["source_pid"] not in (0, pid))

    def test_a_source_that_has_escaped_from_its_agent_is_fenced(self):
        self.start(3)
        self.submit(f'printf %s "$TIDELOCK_SOURCE" > {self.root}/new; mv {self.root}/new {self.root}/job; sleep 600')
        self.await_redundancy()
        eventually(lambda: (self.root / "job").exists())
        # No descendant escapes, but one that a service starts for it would.
        sender = f"while head -c {FRAME} /dev/zero; do sleep 0.01; done | {program.PROGRAM} feed 2> {self.root}/said"
        escaped = self.enterContext(subprocess.Popen(["sh", "-c", sender], start_new_session=True,
                                                     env=os.environ | {"TIDELOCK_SOURCE": (self.root / "job").read_text()}))
        self.addCleanup(lambda: escaped.poll() is None and os.killpg(escaped.pid, signal.SIGKILL))
        eventually(lambda: self.dish()["acked"] > 10)
        self.submit("GENERATOR {from}")
        eventually(lambda: "has started another source" in (self.root / "said").read_text())
        self.await_more()

    def test_a_daemon_that_a_command_has_started_dies_with_it(self):
        self.start(3)
        self.submit(f"(env -i setsid sleep 600 & echo $! >> {self.root}/pids); GENERATOR {{from}}")
        self.await_more()
        pid = int((self.root / "pids").read_text().split()[-1])
        self.assertTrue(is_alive(pid))
        os.kill(self.dish()["source_pid"], signal.SIGKILL)
        eventually(lambda: not is_alive(pid))

    def test_nothing_that_runs_it_again_starts_the_command(self):
        self.start(3)
        mark = self.root / "started"
        self.submit(f"touch {mark}; GENERATOR {{from}}", "--rounds", 500)
        eventually(lambda: self.status()["state"] == "done")
        mark.unlink()
        self.assertRegex(self.call("audit", "--run", "chain"), b"^identical")
        self.call("replay", "--run", "chain", "--name", "again", "--graph", self.graph)
        self.audited_export("archive")
        self.call("import", self.root / "archive", "--name", "imported")
        self.call("submit", self.root / "archive/graph.toml", "--name", "copy", "--rounds", 100)
        self.feed(0, 100)
        self.assert_exact_once_done(100)
        self.assertFalse(mark.exists())


class Senders(Nights):
    def test_feed_draws_the_head_to_its_own_host(self):
        self.start(2)
        self.cluster.commands["m0"] = ["env", "TIDELOCK_HOST=hut", *self.cluster.commands["m0"]]
        self.call("submit", self.graph)
        self.cluster.add("hut0")
        sender = self.enterContext(subprocess.Popen([program.PROGRAM, "feed", "dish", *self.cluster.address], stdin=subprocess.PIPE,
                                                    stdout=subprocess.DEVNULL, env=os.environ | {"TIDELOCK_HOST": "hut"}))
        self.addCleanup(sender.kill)
        eventually(lambda: self.status()["inputs"][0]["machines"][0] == "hut0")
        sender.communicate(self.frames(500))
        self.assert_exact(500)


if __name__ == "__main__":
    unittest.main()
