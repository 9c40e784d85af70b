"""`reference --threads` gives the bytes of one thread, whatever the delays."""
import random
import subprocess
import tempfile
import unittest
from pathlib import Path

from support.program import PROGRAM


def loop_with_a_feed(delay):
    nodes = ["[[node]]\nname = 'n0'\nstage = 'input'"]
    nodes += [f"[[node]]\nname = 'n{i}'\nstage = 'mix'\nparams.seed = {i}" for i in range(1, 5)]
    links = [f"[[link]]\nfrom = 'n{a}'\nto = 'n{b}'\ndelay = {delay + a}\nbound = 9000"
             for a, b in [(0, 1), (0, 2), (1, 3), (2, 3), (3, 1), (3, 3), (3, 4)]]
    return "\n".join(["name = 'g'", *nodes, *links, "[[output]]\nname = 'out'\nfrom = 'n4'\nframe = 64"])


class Threads(unittest.TestCase):
    def test_they_change_no_byte(self):
        graph = Path(self.enterContext(tempfile.TemporaryDirectory()), "g.toml")
        for delay in (1, 7, 600):
            graph.write_text(loop_with_a_feed(delay))
            command = [PROGRAM, "reference", graph, "--rounds", "2501", "--output", "out", "--synthetic", "3"]
            alone = subprocess.check_output(command)
            self.assertEqual(len(alone), 2501 * 64)
            self.assertEqual(subprocess.check_output([*command, "--threads", "3"]), alone)

    def test_nodes_that_lag_behind_deep_links_change_no_byte_of_any_output(self):
        graph = Path(self.enterContext(tempfile.TemporaryDirectory()), "g.toml")
        draw = random.Random(1)
        for _ in range(20):
            pairs = [(draw.randrange(b), b) for b in range(1, 7)]
            pairs += [(draw.randrange(7), draw.randrange(1, 7)) for _ in range(3)]
            graph.write_text("\n".join([
                "name = 'g'\n[defaults]\nframe = 64\n[[node]]\nname = 'n0'\nstage = 'input'",
                *(f"[[node]]\nname = 'n{i}'\nstage = 'mix'\nparams.seed = {i}" for i in range(1, 7)),
                *(f"[[link]]\nfrom = 'n{a}'\nto = 'n{b}'\ndelay = {draw.choice([50, 600, 1500])}\nbound = 9000"
                  for a, b in sorted({*pairs, *((i, i) for i in range(1, 7))})),
                *(f"[[output]]\nname = '{name}'\nfrom = 'n{draw.randrange(1, 7)}'" for name in "ab")]))
            command = [PROGRAM, "reference", graph, "--rounds", "5000", "--synthetic", "3"]
            a, b = (subprocess.check_output([*command, "--output", name]) for name in "ab")
            in_turn = b"".join(b[at:at + 64] + a[at:at + 64] for at in range(0, 5000 * 64, 64))
            both = subprocess.check_output([*command, "--output", "b", "--output", "a", "--threads", "3"])
            self.assertEqual(both, in_turn)


if __name__ == "__main__":
    unittest.main()
