"""What an astronomer finds in the Measurement Set: the real sky, saturation, polarisation, scans, and its origin."""
# Cores: 1
import hashlib
import re
import unittest

import numpy as np
from casacore.tables import table, taql

from radio_support.scratch import Scratch, attempt, frames_of
from radio_support.textbook import LIGHT_SPEED, Array


class Recorded(Scratch):
    """Voltages from numpy, on a cluster."""

    def test_a_source_that_astropy_places_has_no_phase_on_thirty_kilometres(self):
        (self.folder / "layout").write_text("a 0 0 0\nb 30000 0 -70\nc 0 -30000 -60\n")
        self.design("--layout", self.folder / "layout", "--site=52.9,6.9,900", "--centre", "08:13:36,+48:13:03",
                    "--start", "2031-03-02T18:00:00", "--dut1=-0.7", "--polar-motion", "0.3,0.5", "--integration", 64)
        array, count = Array(self.graph), 3 * 64 * 2048
        spectrum, signals = np.fft.fft(self.noise(count)), []
        for early in array.advances(123.4, 48.2175, np.array([0, count / 40.96e6])):
            signal = np.fft.ifft(spectrum * np.exp(2j * np.pi * np.fft.fftfreq(count, 1 / 40.96e6) * early.mean()))
            signals.append(frames_of(signal * np.exp(2j * np.pi * 150e6 * np.linspace(*early, count))))
        path = self.export(self.correlate(signals, array.rounds_for(2)))

        rows = taql(f"select DATA, UVW, -mscal.uvwj2000() as RIGHT from {path} where ANTENNA1 != ANTENNA2")[3:]
        arcseconds = [np.degrees(np.angle(row["DATA"].mean()) / (2 * np.pi * 150e6) * LIGHT_SPEED / 30000) * 3600 for row in rows]
        off = max(np.linalg.norm(row["UVW"] - row["RIGHT"]) / np.linalg.norm(row["UVW"]) for row in rows)
        print("the source is off by", np.round(arcseconds, 4), f"arcseconds, and UVW by {off:.1e}")
        np.testing.assert_allclose(arcseconds, 0, atol=0.02)
        self.assertLess(off, 1e-4)  # casacore has no UT1 for 2031.
        self.assertEqual(table(path, ack=False).getcolkeyword("UVW", "MEASINFO")["Ref"], "J2000")
        antennas = table(path + "/ANTENNA", ack=False)
        self.assertEqual(antennas.getcolkeyword("POSITION", "MEASINFO")["Ref"], "ITRF")
        np.testing.assert_allclose(antennas.getcell("POSITION", 0), [axis.value for axis in array.site.geocentric], atol=1e-3, rtol=0)

    def test_a_tone_is_right_or_flagged_at_every_strength_and_a_gain_brings_it_back(self):
        (self.folder / "gains").write_text("all 100 0.25\n")
        self.design("--inputs", 2, "--radius", 0, "--integration", 64, "--gains", self.folder / "gains")
        array, count = Array(self.graph), 3 * 64 * 2048
        tones = {20: 3, 30: 5, 40: 6.5, 50: 7.5, 60: 9, 70: 11, 80: 20, 100: 20}
        wave = sum(size * np.exp(2j * np.pi * ((channel - 64) / 128 * np.arange(count) + self.random.random()))
                   for channel, size in tones.items())
        path = self.export(self.correlate([frames_of(wave + self.noise(count)) for _ in range(2)], array.rounds_for(2)))
        row = table(path, ack=False)[4]
        gain = array.window().sum() ** 2
        share = {channel: abs(row["DATA"][channel, 0]) * 512 / (gain * size ** 2) for channel, size in tones.items()}
        share[100] *= 16
        print({channel: (round(share[channel], 3), round(row["WEIGHT_SPECTRUM"][channel, 0], 3)) for channel in tones})
        flagged = set(np.flatnonzero(row["FLAG"]))
        self.assertTrue({60, 70, 80} <= flagged <= {40, 50, 60, 70, 80}, flagged)
        np.testing.assert_allclose([share[channel] for channel in tones if channel not in flagged], 1, atol=0.04)
        self.assertRegex(self.said, r"ant1: \d{4} values were saturated, which flags \d+ channels")


class Simulated(Scratch):
    def test_wsclean_finds_each_stokes_parameter_within_two_percent(self):
        stokes = dict(flux=0.5, q=0.2, u=-0.3, v=0.15)
        self.design("--inputs", 10, "--polarisations", 2, "--channels", 32, "--integration", 2048, "--centre", "170,-50",
                    "--simulate", "--sky", self.write_sky([dict(ra_deg=170.3, dec_deg=-49.9, **stokes)]))
        self.wsclean(self.export(self.simulate(2), "--flag-edges", 4), "-pol", "IQUV", "-scale", "0.25amin")
        # With one source the dirty peak is its flux. CLEAN smears its components, and so lowers the peak.
        intensity, pixel_of = self.image("sky-I-dirty.fits")
        y, x = np.unravel_index(intensity.argmax(), intensity.shape)
        self.assertLess(np.hypot(*np.subtract((x, y), pixel_of(170.3, -49.9))), 1)
        found = [self.image(f"sky-{name}-dirty.fits")[0][y, x] for name in "IQUV"]
        print("I, Q, U, V:", found)
        np.testing.assert_allclose(found, list(stokes.values()), rtol=0.02)

    def test_a_phase_on_one_feed_shows_only_in_that_feeds_products(self):
        (self.folder / "gains").write_text("ant0_y 0-3 1 90\n")
        self.design("--inputs", 2, "--polarisations", 2, "--channels", 4, "--integration", 4096, "--centre", "170,-50", "--gains",
                    self.folder / "gains", "--simulate", "--sky", self.write_sky([dict(ra_deg=170, dec_deg=-50, flux=1, u=0.5)]))
        rows = table(self.export(self.simulate(1)), ack=False)
        np.testing.assert_allclose(rows.getcol("DATA")[:, 2], [[2, -0.5j, 0.5j, 2], [1, 0.5, 0.5j, 1j], [2, 0.5, 0.5, 2]], atol=0.04)
        self.assertEqual(table(rows.name() + "/ANTENNA", ack=False).getcol("NAME"), ["ant0", "ant1"])

    def test_a_schedule_gives_fields_and_scans_each_phased_to_its_own_centre(self):
        (self.folder / "schedule").write_text("+0 cal 10 -60 calibrator\n+0.025 A 170 -50\n+0.05 idle\n"
                                              "+0.075 B 250 -70  # the second target\n+0.125 cal 10 -60 calibrator\n")
        sources = [dict(ra_deg=ra, dec_deg=dec, flux=flux) for ra, dec, flux in ((10, -60, 0.8), (170, -50, 0.4), (250, -70, 0.2))]
        self.design("--inputs", 3, "--site=-60,0", "--integration", 512, "--schedule", self.folder / "schedule", "--simulate",
                    "--ignore-notes",
                    "--sky", self.write_sky(sources, beam_deg=5))
        path = self.export(self.simulate(6))
        rows = taql(f"select *, -mscal.uvwj2000() as RIGHT from {path} where ANTENNA1 = 0 and ANTENNA2 = 2")
        self.assertEqual(list(rows.getcol("SCAN_NUMBER")), [1, 2, 3, 3, 4])
        self.assertEqual(list(rows.getcol("FIELD_ID")), [0, 1, 2, 2, 0])
        self.assertEqual(table(path + "/FIELD", ack=False).getcol("NAME"), ["cal", "A", "B"])
        modes = table(path + "/STATE", ack=False).getcol("OBS_MODE")
        self.assertEqual(["CALIBRATE" in modes[state] for state in rows.getcol("STATE_ID")], [True, False, False, False, True])
        np.testing.assert_allclose(rows.getcol("DATA")[:, 16:-16, 0].mean(axis=1), [0.8, 0.4, 0.2, 0.2, 0.8], atol=0.01)
        np.testing.assert_allclose(rows.getcol("UVW"), rows.getcol("RIGHT"), atol=0.005)

    def test_a_stream_says_which_rounds_it_has_and_whose(self):
        self.design("--inputs", 3, "--integration", 32, "--simulate")
        array, output = Array(self.graph), self.simulate(4)
        whole = table(self.export(output), ack=False)
        first = array.rounds_for(1) + 5
        tail = output[first * array.frame_bytes:]
        part = table(self.export(tail, "--run", "dusk"), ack=False)
        for column in ("TIME", "DATA", "UVW"):
            np.testing.assert_array_equal(part.getcol(column), whole.getcol(column)[12:])
        self.assertEqual([part.getkeyword("TIDELOCK_" + key) for key in ("RUN", "FROM", "TO", "SHA256")],
                         ["dusk", str(first), str(array.rounds_for(4)), hashlib.sha256(tail).hexdigest()])

        def refusal(stream, *options):
            done = attempt("ms", self.graph, "--to", self.new_set(), *options, input=stream)
            self.assertEqual(done.returncode, 2)
            return done.stderr
        self.assertIn(f"begins with round {first}", refusal(tail, "--from", 0))
        self.assertIn("no frame of visibilities", refusal(tail[4:]))
        self.assertIn("with no gap", refusal(output[:array.frame_bytes] + tail))
        self.design("--inputs", 3, "--integration", 32, "--simulate", "--frequency", "151e6")
        self.assertIn("another graph", refusal(output))

    def test_each_sub_band_makes_a_set_of_its_own_channels(self):
        options = ("--inputs", 3, "--channels", 16, "--integration", 32, "--engines", 5, "--simulate")
        self.design(*options)
        whole = table(self.export(self.simulate(2), "--flag-edges", 2), ack=False)
        self.design(*options, "--outputs", 2)
        parts = [table(self.export(self.simulate(2, f"visibilities{part}"), "--flag-edges", 2), ack=False) for part in (0, 1)]
        for column in ("DATA", "FLAG"):
            np.testing.assert_array_equal(np.concatenate([part.getcol(column) for part in parts], axis=1), whole.getcol(column))
        whole, *parts = [table(each.name() + "/SPECTRAL_WINDOW", ack=False).getcell("CHAN_FREQ", 0) for each in (whole, *parts)]
        np.testing.assert_array_equal(np.concatenate(parts), whole)

    def test_settings_that_make_no_sense_are_refused(self):
        for options, remedy in (("--frequency 150", "150e6"), ("--frequency 150 --real", "150e6"), ("--bandwidth 40.96", "40.96e6"),
                                ("--frequency 10e6", "below 0 Hz"), ("--centre 10,70", "never rises"),
                                ("--site 116.7,-26.7", "latitude"), ("--centre=-40,200", "declination"), ("--dut1 300", "seconds"),
                                ("--dut1 37", "--dut1")):
            done = attempt("correlator", "--inputs", 2, *options.split())
            self.assertEqual((done.returncode, done.stdout), (2, b""), options)
            self.assertIn(remedy, done.stderr)
        self.assertIn("below the horizon", attempt("correlator", "--inputs", 2, "--centre", "30,20").stderr)

    def test_check_refuses_a_link_that_was_made_longer(self):
        self.design("--inputs", 2)
        self.graph.write_text(re.sub(r'(from = "filter_ant1"\n)', r"\1delay = 33\n", self.graph.read_text()))
        done = attempt("check", self.graph)
        self.assertEqual(done.returncode, 2)
        self.assertRegex(done.stderr, r"graph.toml:\d+: .*add 1 to the delay from 'filter_ant0'")


if __name__ == "__main__":
    unittest.main()
