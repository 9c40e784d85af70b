"""A result is whole and right, or its command says what is missing."""
# Bug: 1240
# Bug: 1242
# Bug: 1244
# Bug: 1266
# Bug: 1384
# Bug: 1385
# Bug: 1387
# Cores: 1
import json
import subprocess
import re
import unittest
import urllib.error
import urllib.request

import numpy as np
from casacore.tables import table

from radio_support.night import BAND, SAMPLES, Night, filterbank, tone
from radio_support.scratch import PATIENCE_S, PROGRAM, attempt, eventually, frames_of, tidelock

PAIR = "--inputs", 2, "--radius", 0.01


def fetch(address):
    try:
        return json.load(urllib.request.urlopen(address))
    except urllib.error.HTTPError:
        return None


class NothingIsLeftOut(Night):
    def spawn(self, *words, **options):
        process = self.enterContext(subprocess.Popen([PROGRAM, *map(str, words)], text=True, **options))
        self.addCleanup(process.kill)
        return process

    def sets(self, pattern):
        return {path.name: table(str(path), ack=False).nrows() // 3 for path in sorted(self.folder.glob(pattern))}

    def test_sets_and_the_spectrum_have_every_sub_band(self):
        self.begin(*PAIR, "--integration", 200, "--engines", 3, "--outputs", 3)
        writer = self.spawn("ms", *self.dusk, "--follow", "--to", "night-{scan}.ms", cwd=self.folder)
        address = self.spawn("spectrum", *self.dusk, stderr=subprocess.PIPE).stderr.readline().split()[-1]
        self.observe(800, 2 * tone(120, 128, 800))
        spectrum = eventually(lambda: fetch(address + "/array.json"))["spectrum"]
        self.assertEqual((len(spectrum), np.argmax(spectrum)), (128, 120))
        for output in range(3):
            tidelock("read", *self.dusk, f"visibilities{output}", "--follow", "--to", 890)
        tidelock("stop", *self.dusk)
        self.assertEqual(writer.wait(PATIENCE_S), 0)
        self.assertEqual(self.sets("night*"), {f"night-1-visibilities{output}.ms": 3 for output in range(3)})
        hz = [table(f"{self.folder}/{name}/SPECTRAL_WINDOW", ack=False)[0]["CHAN_FREQ"] for name in self.sets("night*")]
        np.testing.assert_array_equal(np.concatenate(hz), 150e6 + 16e3 * np.arange(-64, 64))
        tidelock("ms", *self.dusk, "--output", "visibilities1", "--to", self.folder / "one.ms")
        self.assertEqual(self.sets("one*"), {"one.ms": 3})

    def test_only_a_whole_scan_gets_its_final_name(self):
        plan = self.write("plan", "+0 cal 160 -40 calibrator\n+0.4 target 170 -50\n+1.2 idle\n")
        self.begin(*PAIR, "--integration", 200, "--schedule", plan)
        self.observe(1010)
        done = attempt("ms", *self.dusk, "--to", self.folder / "early-{scan}.ms")
        self.assertEqual((done.returncode, self.sets("early*")), (0, {"early-1.ms": 2, "early-2.ms.partial": 2}))
        first = int(done.stderr.split("--from ")[1].split()[0])
        self.observe(500, first=1010)
        for name, start in ("again", first), ("late", first + 1):
            tidelock("ms", *self.dusk, "--from", start, "--to", self.folder / (name + "-{scan}.ms"))
        self.assertEqual(self.sets("again*") | self.sets("late*"), {"again-2.ms": 4, "late-2.ms.partial": 3})
        early = "ms", *self.dusk, "--to", self.folder / "early-{scan}.ms"
        self.assertEqual(attempt(*early, "--flag-edges", 8).returncode, 2)
        tidelock(*early, "--from", first + 1)
        self.assertEqual(list(self.sets("early-2.ms.partial*").values()), [3, 2])
        tidelock(*early)
        self.assertEqual(self.sets("early*.ms") | self.sets("early*.partial"), {"early-1.ms": 2, "early-2.ms": 4})

    def test_a_beam_says_where_it_was_saturated_and_makes_no_value_up(self):
        self.begin(*PAIR, "--integration", 200, "--centre=170,-50", "--beam", "b:170,-50",
                   "--gains", self.write("gains", "all 10 0\n"))
        burst = 20 * tone(80, 128, 400)
        burst[:300 * SAMPLES] = burst[300 * SAMPLES + 256:] = 0
        self.observe(400, burst)
        beam = "beam", *self.dusk, "b", "--follow", "--from", 100, "--to"
        self.assertEqual(set(filterbank(tidelock(*beam, 290))[1][:, 10]), {0})
        self.assertEqual(set(filterbank(tidelock(*beam, 290, "--fill-flagged"))[1][:, 10]), {1})
        for options, code, sample in ((), 1, 200), (("--average", 10), 1, 20), (("--allow-saturated",), 0, 200):
            done = attempt(*beam, 390, *options)
            self.assertEqual(done.returncode, code)
            self.assertRegex(done.stderr, f"saturated.* samples {sample} to {sample}, from 150.256 to 150.256 MHz")
        done = attempt("beam", *self.dusk, "b", "--from", 310, "--to", 900)
        self.assertEqual(done.returncode, 1)
        self.assertIn("the file ends with the antennas' round", done.stderr)

    def test_a_far_beam_follows_its_fringe_within_a_cell(self):
        sky = self.write_sky([dict(ra_deg=173, dec_deg=-50, flux=0.5)])
        for engines in 1, 16:
            self.design("--simulate", "--sky", sky, "--inputs", 4, "--radius", 30e3, "--frequency", 30e9,
                        "--bandwidth", 1e4, "--channels", 4, "--integration", 8, "--centre=0,-89.9",
                        "--engines", engines, "--beam", "b:0,-89.9")
            # Further than `correlator` would write it, for a fringe that turns a long way.
            self.graph.write_text(re.sub(r"reach = .*", "", self.graph.read_text().replace("  0, -89.9,", "173, -50")))
            cluster = "--dir", self.folder / str(engines)
            tidelock("run", self.graph, *cluster, "--rounds", 1500, "--rate", "max")
            file = tidelock("beam", *cluster, "b", "--from", 100, "--to", 1300)
            powers = np.frombuffer(file[file.index(b"HEADER_END") + 10:], np.float32).reshape(-1, 4)
            self.assertAlmostEqual(powers[:, 1].mean(), 1 + 4 * 0.5, delta=0.1)

    def test_a_dump_that_is_fed_back_has_the_same_bytes(self):
        self.design(*BAND, *PAIR, "--record")
        where = "--dir", self.start("--name", "sky").dir
        sent = bytearray(frames_of(self.noise(20 * SAMPLES)))
        for at, count in (4096, 1), (9001, 1), (10000, 2), (20002, 4), (30006, 700), (40960, 8192):
            sent[at:at + count] = b"\x80" * count
        tidelock("feed", *where, "ant0", input=bytes(sent))
        tidelock("dump", self.folder / "burst", *where, "--from", 0, "--to", 20, "--antennas", "ant0")
        tidelock("submit", self.graph, *where, "--name", "back")
        tidelock("feed", *where, "--run", "back", "ant0", "--vdif",
                 input=(self.folder / "burst/ant0.vdif").read_bytes())
        self.assertTrue(tidelock("read", *where, "--run", "back", "--feed", "ant0", "--follow", "--to", 20) == sent)


if __name__ == "__main__":
    unittest.main()
