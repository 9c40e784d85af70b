"""The example of a stage in Python finds a pulse through a kill, and the pulse can be dumped and audited."""
# Cores: 2
import os
import shutil
import signal
import unittest

import numpy as np

from radio_support.night import BAND, SAMPLES, Night, connect, tidelock
from radio_support.scratch import ROOT, named
from radio_support.textbook import voltages
from tidelock import build_plugin

ROUNDS, AT_S, DM = 2000, 1.2, 10


def late_s(hz):
    return 4.148808e15 * DM * (hz ** -2 - 151.024e6 ** -2)


class PulseFinder(Night):
    def test_its_pulse_is_in_the_dump_and_audits_as_identical_after_a_kill(self):
        plugin = build_plugin(shutil.copy(ROOT / "radio/examples/pulse_finder/pulse_finder.py", self.folder))
        self.design(*BAND, "--inputs", 4, "--centre=200,-40", "--integration", 200, "--plugin", plugin,
                    "--array-stage", f"pulse_finder:4:dm={DM}")
        sky = self.write_sky([], pulses=[dict(ra_deg=200, dec_deg=-40, flux=0.02, at_s=AT_S, dm=DM)])
        run = self.start("--rate", "max", "--checkpoint-every", 256)
        where = "--dir", run.dir
        feeds = [tidelock("sky", self.graph, f"ant{i}", "--sky", sky, "--until", ROUNDS) for i in range(4)]
        for first, end in (0, 1250), (1250, ROUNDS):  # It is killed with half of the pulse in its state.
            for i, frames in enumerate(feeds):
                tidelock("feed", *where, f"ant{i}", "--from", first, input=frames[first * 4096:end * 4096])
            status = run.wait_for_round(end)
            if first == 0:
                os.kill(named(status["nodes"], "pulse_finder0")["pid"], signal.SIGKILL)
        output = tidelock("read", *where, "pulse_finder", "--to", ROUNDS)
        sigmas = np.frombuffer(output, np.float32).reshape(ROUNDS, -1)[:, 0]
        self.assertGreater(sigmas.max(), 10)
        lag = 4 * 32  # The links' delays.
        found = sigmas.argmax() - lag
        self.assertAlmostEqual(found / 1000, AT_S + late_s(148.976e6), delta=0.002)
        self.assertLess(np.delete(sigmas, range(found + lag - 5, found + lag + 5)).max(), 6)

        first = found - 150
        tidelock("dump", self.folder / "pulse", *where, "--from", first, "--to", found + 50, "--antennas", "ant0")
        (file,) = (self.folder / "pulse").glob("ant0*")
        wave = voltages(tidelock("vdif", self.graph, "--from", first, "--trust-rate", input=file.read_bytes()))
        late = (first * SAMPLES + np.arange(len(wave))) / 2.048e6 - AT_S + 4.148808e15 * DM / 151.024e6 ** 2
        dechirped = np.fft.fft(wave * np.exp(-2j * np.pi * (2 * np.sqrt(4.148808e15 * DM * late) - 150e6 * late)))
        self.assertGreater(abs(dechirped).max(), 10 * abs(dechirped).std())
        self.assertTrue(connect(run.dir).audit(plugins=[plugin]))


if __name__ == "__main__":
    unittest.main()
