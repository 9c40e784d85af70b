"""The README's "Five minutes": its commands are taken from it, and run by a shell."""
import hashlib
import os
import re
import signal
import subprocess
import tempfile
import unittest
import urllib.request
from array import array
from pathlib import Path

from support.scenarios import PROGRAM, ROOT

from oracle import Pool, digests, right_digests
from shapes import Graph

ROUNDS = 30000
SECTION = (ROOT / "README.md").read_text().split("## Five minutes")[1].split("\n## ")[0]
START, FIRST_TIME, SECOND_TIME = (block.splitlines() for block in re.findall(r"```sh\n(.*?)```", SECTION, re.S)[:3])

STAND_INS = "make() { :; }\n"  # The build is done.


class FiveMinutes(unittest.TestCase):
    def setUp(self):
        self.scratch = Path(self.enterContext(tempfile.TemporaryDirectory()))
        (self.scratch / "examples").symlink_to(ROOT / "examples")
        (self.scratch / "build").symlink_to(PROGRAM.parent.resolve())

    def terminal(self, lines, **options):
        script = STAND_INS + "\n".join(lines)
        shell = subprocess.Popen(["bash", "-eo", "pipefail", "-c", script.replace("/tmp/", f"{self.scratch}/")],
                                 cwd=self.scratch, stdin=subprocess.DEVNULL, text=True, process_group=0, **options)
        self.enterContext(shell)
        self.addCleanup(lambda: shell.poll() is None and os.killpg(shell.pid, signal.SIGKILL))
        return shell

    def observe(self, first_terminal, second_terminal):
        """Returns the hash that is printed last."""
        cluster = self.terminal(first_terminal, stderr=subprocess.PIPE)
        address = next(found[0] for line in cluster.stderr if (found := re.search(r"http://\S+", line)))
        with urllib.request.build_opener(urllib.request.ProxyHandler({})).open(address) as page:
            self.assertIn(b"<html", page.read().lower())
        clients = self.terminal(second_terminal, stdout=subprocess.PIPE)
        *_, acked, printed = clients.communicate(timeout=250)[0].splitlines()
        self.assertEqual((clients.returncode, acked), (0, f"acked {ROUNDS}"))
        self.output = subprocess.check_output([PROGRAM, "read", "--dir", self.folder(first_terminal), "out",
                                               f"--to={ROUNDS}"])
        self.assertEqual(printed.split()[0], hashlib.sha256(self.output).hexdigest())
        os.killpg(cluster.pid, signal.SIGINT)
        cluster.communicate(timeout=60)
        return printed

    def folder(self, lines):
        return self.scratch / re.search(r"--dir /tmp/(\w+)", lines[-1])[1]

    def test_the_hash_is_right_and_the_same_both_times(self):
        first = self.observe(START, FIRST_TIME)
        self.assertEqual(self.observe(SECOND_TIME[:1], SECOND_TIME[1:]), first)
        graph = Graph((ROOT / "examples/first.toml").read_text())
        (self.scratch / "pool").symlink_to("frames.bin")
        pool, offsets = Pool(self.scratch, graph), {"dish": array("I", range(0, ROUNDS * 4096, 4096))}
        self.assertTrue(digests(self.output, 4096) == right_digests(graph, pool, offsets, ROUNDS)["out"])


if __name__ == "__main__":
    unittest.main(verbosity=2)
