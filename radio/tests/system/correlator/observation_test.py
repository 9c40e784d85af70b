"""A night in miniature, on a real cluster: VDIF with holes, a dead antenna, corrections and a killed machine."""
# Cores: 1
import struct
import subprocess
import tempfile
import unittest
from pathlib import Path

import numpy as np

from radio_support.scratch import PROGRAM, Run, attempt, tidelock
from radio_support.textbook import Array

RATE = 1_024_000  # Real samples a second: 1,000 rounds of 1,024.
ROUND = 1024
VDIF_SAMPLES = 4000
INTEGRATIONS = 5


def vdif(codes, lost=(), invalid=()):
    """Two-bit samples in thread 1, from the start of 2027, with something else in thread 0."""
    payloads = (codes.reshape(-1, 4) << [0, 2, 4, 6]).sum(axis=1).astype(np.uint8).reshape(-1, VDIF_SAMPLES // 4)
    frames = []
    for n, payload in enumerate(payloads):
        seconds, number = divmod(n, RATE // VDIF_SAMPLES)
        for thread, data in ((0, ~payload), (1, payload)) if n not in lost else ():
            words = ((n in invalid) << 31 | seconds, 54 << 24 | number, (32 + len(data)) // 8, 1 << 26 | thread << 16)
            frames.append(struct.pack("<4I16x", *words) + data.tobytes())
    return b"".join(frames)


class Observation(unittest.TestCase):
    def feed(self, antenna, stream, *options):
        return attempt("feed", "--dir", self.dir, antenna, "--vdif", "--thread", 1, *options, input=stream)

    def order(self, line, answer):
        print(line, file=self.operator.stdin, flush=True)
        self.assertEqual(self.operator.stdout.readline(), answer + "\n")

    def setUp(self):
        folder = Path(self.enterContext(tempfile.TemporaryDirectory()))
        self.dir, graph, orders = folder / "cluster", folder / "graph.toml", folder / "orders"
        graph.write_bytes(tidelock("correlator", "--inputs", 3, "--real", "--bandwidth", RATE // 2, "--channels", 32,
                                   "--centre", "170,-50", "--radius", 3000, "--integration", 400, "--spare-delay", 50,
                                   "--control", "--lead", 0.2))
        orders.write_text("correct ant1 from=250 gain=1.5 phase=40\n")
        self.array = Array(graph)
        self.rounds = self.array.rounds_for(INTEGRATIONS)
        self.cluster = Run(graph, self.dir, "--rounds", self.rounds, "--rate", "max")
        self.addCleanup(self.cluster.close)
        self.cluster.wait_until(lambda status: status["state"] == "running")
        self.operator = self.enterContext(subprocess.Popen([PROGRAM, "operate", "--dir", self.dir, "--orders", orders],
                                                           stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True))
        self.addCleanup(self.operator.kill)
        self.assertEqual(self.operator.stdout.readline(), "ant1 is corrected from round 250\n")

    def test_the_output_is_what_the_textbook_makes_of_the_same_night(self):
        random = np.random.default_rng(1)
        count = (self.rounds * ROUND // VDIF_SAMPLES + 1) * VDIF_SAMPLES
        codes = np.digitize(0.5 * random.normal(size=count) + random.normal(size=(3, count)), [-1.1, 0, 1.1])
        streams = [vdif(codes[0], lost=(7, 8, 300), invalid=(20, 400)), vdif(codes[1]), vdif(codes[2])]

        for antenna, until in ((0, 1000), (1, 1000), (2, 600)):
            self.assertEqual(self.feed(f"ant{antenna}", streams[antenna], "--until", until).returncode, 0)
        self.cluster.wait_until(lambda status: [feed["acked"] for feed in status["inputs"][1:]] == [1000, 1000, 600])
        self.order("nonsense\nmissing ant2", "ant2 is missing from round 600")
        self.order("correct all from=1300 delay=7.3e-6 rate=1e-9", "all is corrected from round 1300")
        self.cluster.wait_for_round(1000)
        self.cluster.kill_machine_of("filter_ant1")
        self.order("correct ant0 from=1500 delay=-2e-6", "ant0 is corrected from round 1500")
        self.order("back ant2 from=1100", "ant2 is back from round 1100: feed it with --from 1100")

        damaged = self.feed("ant0", streams[0][:5 * 1032] + bytes(64))
        self.assertEqual(damaged.returncode, 2)
        self.assertIn("byte offset 5160", damaged.stderr)
        for antenna, first in ((0, 0), (1, 1000), (2, 1100)):
            fed = self.feed(f"ant{antenna}", streams[antenna], "--from", first, "--until", self.rounds)
            self.assertEqual(fed.returncode, 0, fed.stderr)
        self.assertEqual((self.cluster.finish()[0], self.operator.wait()), (0, 2))  # It has refused an order.

        signals = 16.0 * codes - 24
        for frame in (7, 8, 300, 20, 400):
            signals[0, frame * VDIF_SAMPLES:(frame + 1) * VDIF_SAMPLES] = np.nan
        signals[2, 600 * ROUND:1100 * ROUND] = np.nan

        def correction(antenna, r):
            gain = 1.5 * np.exp(1j * np.radians(40)) if antenna == 1 and r >= 250 else 1
            if antenna == 0 and r >= 1500:
                return gain, -2e-6 + 1e-9 * (r - 1500) / 1000
            return gain, 7.3e-6 + 1e-9 * (r - 1300) / 1000 if r >= 1300 else 0

        records = self.array.read(tidelock("read", "--dir", self.dir, "visibilities"), INTEGRATIONS)
        self.array.assert_agrees(records, *self.array.correlate(signals, INTEGRATIONS, correction))

        # The flags and the corrections are input, so a re-run repeats them with no operator.
        tidelock("export", "--dir", self.dir, "--to", self.dir.with_name("archive"))
        self.assertIn(b"identical", tidelock("audit", self.dir.with_name("archive")))


if __name__ == "__main__":
    unittest.main()
