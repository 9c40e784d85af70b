"""Beams track their places, and a dispersed pulse is in the filterbank file at its time and dispersion measure."""
# Cores: 2
import io
import struct
import unittest

import numpy as np

from radio_support.scratch import Scratch, attempt, frames_of, tidelock

FORMATS = dict.fromkeys("telescope_id machine_id data_type barycentric nchans nifs nbits".split(), "<i")
FORMATS |= dict.fromkeys("src_raj src_dej tstart tsamp fch1 foff".split(), "<d")
START_MJD = 61406


def read_filterbank(file):
    """By the SIGPROC manual: the header, and the samples by time and channel."""
    def take(form):
        return struct.unpack(form, stream.read(struct.calcsize(form)))[0]

    def text():
        return stream.read(take("<i")).decode()
    stream, header = io.BytesIO(file), {}
    assert text() == "HEADER_START"
    while (key := text()) != "HEADER_END":
        header[key] = text() if key == "source_name" else take(FORMATS[key])
    return header, np.frombuffer(stream.read(), "<f4").reshape(-1, header["nchans"])


def search(header, powers):
    """The strongest pulse: its height, its dispersion measure, and when it was in the first channel."""
    mhz = header["fch1"] + header["foff"] * np.arange(header["nchans"])
    found = []
    for measure in np.arange(0, 8, 0.05):
        shifts = np.rint(4148.808 * measure * (mhz ** -2 - mhz[0] ** -2) / header["tsamp"]).astype(int)
        series = sum(np.roll(channel, -shift) for channel, shift in zip(powers.T, shifts)) / len(mhz)
        seconds = (header["tstart"] - START_MJD) * 86400 + (series.argmax() + 0.5) * header["tsamp"]
        found.append((series.max() - np.median(series), measure, seconds))
    return max(found)


class Beams(Scratch):
    def observe(self, sky, options, rounds):
        self.design("--simulate", "--sky", sky, "--centre=170,-50", *options.split())
        self.cluster = "--dir", self.folder / f"cluster{len(list(self.folder.iterdir()))}"
        tidelock("run", self.graph, *self.cluster, "--rounds", rounds, "--rate", "max")

    def beam(self, *words):
        return read_filterbank(tidelock("beam", *self.cluster, *words))

    def test_a_pulse_is_found_in_its_beam_and_not_in_another(self):
        sky = self.write_sky([], pulses=[dict(ra_deg=170.5, dec_deg=-49.8, flux=0.002, at_s=0.05, dm=3.7)])
        self.observe(sky, "--inputs 8 --frequency 400e6 --channels 512 --frame 4096 --engines 3 "
                          "--beam on:11:22:00,-49:48:00 --beam off:169.4,-50.3", 2500)
        header, powers = self.beam("on")
        self.assertEqual([header[key] for key in ("source_name", "src_raj", "src_dej", "tsamp", "fch1", "foff")],
                         ["on", 112200, -494800, 50e-6, 420.4, -0.08])
        height, measure, seconds = search(header, powers)
        self.assertAlmostEqual(measure, 3.7)
        self.assertAlmostEqual(seconds, 0.05 + 4148.808 * 3.7 * (420.4 ** -2 - 420.48 ** -2), delta=50e-6)
        self.assertLess(search(*self.beam("off"))[0], height / 3)

        later, fewer = self.beam("on", "--from", "2027-01-01T00:00:00.02", "--to", 2000, "--average", 4)
        self.assertAlmostEqual((later["tstart"] - header["tstart"]) * 86400, 0.02, delta=2e-6)
        np.testing.assert_allclose(fewer, powers[400:2000].reshape(400, 4, -1).mean(axis=1), rtol=1e-5)
        self.assertIn(b"identical", tidelock("audit", *self.cluster))
        self.assertEqual(attempt("beam", *self.cluster, "visibilities").returncode, 2)

    def test_it_holds_its_source_as_the_earth_turns_and_the_scans_change(self):
        # Rounds of 0.1 s: in these five minutes the source drifts through more than a whole fringe.
        (self.folder / "night").write_text("+0 one 170 -50\n+150 two 173 -48\n")
        self.design("--simulate", "--sky", self.write_sky([dict(ra_deg=171, dec_deg=-49, flux=0.25)]), "--inputs", 4,
                    "--polarisations", 2, "--frequency", 5e9, "--bandwidth", 20480, "--integration", 8,
                    "--schedule", self.folder / "night", "--beam", "source:171,-49")
        self.cluster = "--dir", self.folder / "cluster"
        tidelock("run", self.graph, *self.cluster, "--rounds", 3200, "--rate", "max")
        _, powers = self.beam("source", "--average", 100)
        self.assertEqual(len(powers), 30)
        np.testing.assert_allclose(powers[:, 20:-20].mean(axis=1), 1 + 4 * 0.25, rtol=0.02)

    def test_its_bits_do_not_depend_on_the_engines(self):
        sky, files = self.write_sky([dict(ra_deg=171, dec_deg=-49, flux=0.25)]), []
        for engines in 1, 8:
            self.observe(sky, f"--inputs 3 --channels 16 --frame 128 --beam b:171,-49 --engines {engines}", 600)
            files.append(tidelock("beam", *self.cluster, "b", "--to", 400))
        self.assertEqual(*files)

    def test_bad_beams_are_refused_and_so_is_a_far_one(self):
        for beams, code, words in ((["170,-50"], 2, "NAME:RA,DEC"), (["11:22:00,-50"], 2, "NAME:RA,DEC"),
                                   (["a b:170,-50"], 2, "letters"), (["a:170,-50"] * 2, 2, "is taken"),
                                   (["a:170,-95"], 2, "-95"), (["a:170,10"], 2, "could lose")):
            done = attempt("correlator", "--inputs", 4, "--centre=170,-50", *(f"--beam={beam}" for beam in beams))
            self.assertEqual(done.returncode, code, beams)
            self.assertIn(words, done.stderr)

    def test_a_beam_is_flagged_while_a_planned_or_an_ordered_scan_is_too_far(self):
        (self.folder / "night").write_text("+0 near 170 -50\n+0.2 far 170 10\n+0.4 near 170 -50\n")
        options = ("--inputs", 4, "--radius", 30e3, "--bandwidth", 256000, "--channels", 16, "--integration", 200,
                   "--schedule", self.folder / "night", "--control", "--beam", "b:170,-50", "--beam", "c:170,10")
        self.assertRegex(attempt("correlator", *options).stderr, "'far' is over .* flagged meanwhile: b\n")
        self.design(*options)
        cluster = self.start("--rate", "max")
        where = "--dir", cluster.dir
        said = attempt("operate", *where, input=b"scan +0.6 other 100 -20\n")
        self.assertRegex(f"{said.stdout}{said.stderr}", "flagged meanwhile: b, c")
        for antenna in range(4):
            tidelock("feed", *where, f"ant{antenna}", input=frames_of(self.noise(900 * 256)))
        for name, is_there in ("b", [True, False, True, False]), ("c", [False, True, False, False]):
            file = tidelock("beam", *where, name, "--follow", "--to", 800)
            powers = np.frombuffer(file[file.index(b"HEADER_END") + 10:], np.float32).reshape(4, 200, 16)[:, 20:180]
            self.assertEqual([bool(each.all()) for each in powers], is_there)
            self.assertEqual([bool(each.any()) for each in powers], is_there)


if __name__ == "__main__":
    unittest.main()
