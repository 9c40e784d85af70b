"""The example of a stage in Python finds pulses through kills, and the cluster dumps them."""
# Cores: 2
import json
import os
import shutil
import signal
import unittest

import numpy as np

from radio_support.night import BAND, SAMPLES, Night, connect, radio, tidelock
from radio_support.scratch import ROOT, attempt, eventually, named
from radio_support.textbook import voltages
from tidelock import build_plugin

EXAMPLE = ROOT / "radio/examples/pulse_finder/pulse_finder.py"
ROUNDS, TIMES_S, DM = 2400, (0.5, 1.2, 1.9), 10
START = np.datetime64("2027-01-01")


def late_s(hz):
    return 4.148808e15 * DM * (hz ** -2 - 151.024e6 ** -2)


class PulseFinder(Night):
    def test_its_pulses_are_in_the_dumps_and_audit_as_identical_after_kills(self):
        self.assertLess(len(EXAMPLE.read_text().splitlines()), 50)
        plugin = build_plugin(shutil.copy(EXAMPLE, self.folder))
        self.design(*BAND, "--inputs", 4, "--centre=200,-40", "--integration", 200, "--plugin", plugin,
                    "--beam", "field:200,-40", "--trigger", f"pulse_finder@field:dm={DM},sigmas=6")
        sky = self.write_sky([], pulses=[dict(ra_deg=200, dec_deg=-40, flux=0.02, at_s=at, dm=DM) for at in TIMES_S])
        run = self.start("--rate", "max", "--checkpoint-every", 256, "--machines", 4)
        cluster, where, bursts = connect(run.dir), ("--dir", run.dir), self.folder / "it's {run}"
        keeper = radio.trigger(cluster, "pulse_finder", bursts, keep_pins=True)
        self.assertEqual(cluster.status()["name"], "correlator")
        feeds = [tidelock("sky", self.graph, f"ant{i}", "--sky", sky, "--until", ROUNDS) for i in range(4)]

        def feed(first, end):
            for i, frames in enumerate(feeds):
                tidelock("feed", *where, f"ant{i}", "--from", first, input=frames[first * 4096:end * 4096])
            return run.wait_for_round(end)

        def dumps():
            return sorted(bursts.glob("*/pulse_finder-*"))

        status = feed(0, 1400)  # The stage is killed with half of the second pulse in its state.
        eventually(dumps)
        os.kill(named(status["nodes"], "pulse_finder")["pid"], signal.SIGKILL)
        status = cluster.status(run=keeper)
        os.killpg(named(status["machines"], status["inputs"][0]["machines"][0])["pid"], signal.SIGKILL)
        feed(1400, ROUNDS)
        eventually(lambda: len(dumps()) >= len(TIMES_S))

        sigmas = cluster.read("pulse_finder", stop=ROUNDS, dtype=np.float32)[:, 2].copy()  # 0 unless they are over 6.
        for at_s, dump in zip(TIMES_S, dumps(), strict=True):
            noted = json.loads((dump / "events.json").read_text())
            best = max(noted["events"], key=lambda event: event["score"])
            self.assertGreater(sigmas[best["round"]], 10)
            sigmas[best["round"] - 5:best["round"] + 5] = 0
            self.assertEqual(np.datetime64(best["utc"]), radio.utc(cluster, "pulse_finder", best["round"]))
            found_s = (np.datetime64(best["utc"]) - START) / np.timedelta64(1, "s")
            self.assertAlmostEqual(found_s, at_s + late_s(148.976e6), delta=0.0015)
            first, end = noted["dumped"]
            for i, frames in enumerate(feeds):
                file = (dump / f"ant{i}.vdif").read_bytes()
                dumped = tidelock("vdif", self.graph, "--from", first, "--trust-rate", input=file)
                self.assertTrue(dumped == frames[first * 4096:end * 4096])
            wave = voltages(dumped)
            late = (first * SAMPLES + np.arange(len(wave))) / 2.048e6 - at_s + 4.148808e15 * DM / 151.024e6 ** 2
            dechirped = np.fft.fft(wave * np.exp(-2j * np.pi * (2 * np.sqrt(4.148808e15 * DM * late) - 150e6 * late)))
            self.assertGreater(abs(dechirped).max(), 10 * abs(dechirped).std())
            self.assertTrue(cluster.audit(first, best["round"] + 1, plugins=[plugin]))
        self.assertLess(sigmas.max(), 6)
        self.assertEqual(len(cluster.status()["pins"]), len(TIMES_S))
        self.assertTrue(cluster.audit(plugins=[plugin]))
        for output, words in ("field", "has no events"), ("finder", "pulse_finder"):
            done = attempt("trigger", *where, output, "--to", bursts)
            self.assertEqual(done.returncode, 2)
            self.assertIn(words, done.stderr)


if __name__ == "__main__":
    unittest.main()
