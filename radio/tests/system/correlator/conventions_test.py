"""A Measurement Set means to other people's software what it means to us. The voltages come from numpy."""
# Cores: 1
import subprocess
import unittest

import numpy as np
from casacore.measures import measures
from casacore.quanta import quantity
from casacore.tables import table

from radio_support.scratch import Scratch, attempt, frames_of, tidelock
from radio_support.textbook import LIGHT_SPEED, Array

CHANNELS, INTEGRATION = 16, 512
COUNT = 3 * INTEGRATION * 16 * CHANNELS
BAND = "--channels", CHANNELS, "--integration", INTEGRATION, "--bandwidth", 1e6
SUMMARY = b"""
#include <casacore/casa/Logging/LogIO.h>
#include <casacore/ms/MSOper/MSSummary.h>
#include <casacore/ms/MeasurementSets/MeasurementSet.h>
int main(int, char** words) {
  const casacore::MeasurementSet set(words[1]);
  casacore::LogIO log;
  casacore::MSSummary(set).list(log, true);
}
"""


def second_integration(path):
    rows = table(path, ack=False)
    return rows[len(rows) // 2:]


def matrix_of(path, antennas):
    """By [channel, first antenna, second antenna]."""
    matrix = np.zeros((CHANNELS, antennas, antennas), complex)
    for row in second_integration(path):
        matrix[:, row["ANTENNA2"], row["ANTENNA1"]] = row["DATA"][:, 0].conj()
        matrix[:, row["ANTENNA1"], row["ANTENNA2"]] = row["DATA"][:, 0]
    return matrix


def solve(matrix):
    """The gains g for which V[p, q] is g[p] conj(g[q]): the equation that CASA solves for a calibrator of flux 1."""
    cross, gains = ~np.eye(len(matrix), dtype=bool), np.ones(len(matrix), complex)
    for _ in range(200):
        gains = (gains + (matrix * cross) @ gains / (cross @ abs(gains) ** 2)) / 2
    return gains


class Conventions(Scratch):
    def observe(self, signals):
        return self.export(self.correlate([frames_of(signal) for signal in signals], Array(self.graph).rounds_for(2)))

    def test_the_inverses_of_gains_solved_from_it_bring_the_calibrator_back(self):
        array = "--inputs", 5, "--radius", 0, *BAND
        self.design(*array)
        calibrator, frequencies = np.fft.fft(self.noise(COUNT)), np.fft.fftfreq(COUNT)
        errors = [(0.8, 0, 0), (1.3, 70, 0.2), (1, -120, -0.3), (0.9, 160, 0.1), (1.2, -45, 0.4)]  # Gain, phase and delay.
        path = self.observe([size * (np.fft.ifft(calibrator * np.exp(1j * (np.radians(phase) - 2 * np.pi * frequencies * late))) + self.noise(COUNT))
                             for size, phase, late in errors])
        cross, before = ~np.eye(5, dtype=bool), matrix_of(path, 5)
        self.assertLess(abs(before[:, cross].mean()), 0.15)

        (self.folder / "gains").write_text("".join(f"ant{antenna} {channel} {1 / abs(gain)} {-np.degrees(np.angle(gain))}\n"
                                                   for channel in range(CHANNELS) for antenna, gain in enumerate(solve(before[channel]))))
        self.design(*array, "--gains", self.folder / "gains")
        cluster = "--dir", self.folder / "cluster"
        tidelock("replay", *cluster, "--name", "calibrated", "--graph", self.graph)
        after = matrix_of(self.export(tidelock("read", *cluster, "--run", "calibrated", "visibilities")), 5)
        np.testing.assert_allclose(after[1:, cross].mean(axis=0), 1, atol=0.02)

    def test_moving_the_centre_onto_a_source_as_chgcentre_does_leaves_it_no_phase(self):
        source = 170.04, -49.97
        self.design("--inputs", 4, "--radius", 4000, "--centre", "170,-50", *BAND)
        spectrum = np.fft.fft(self.noise(COUNT))
        path = self.observe([np.fft.ifft(spectrum * np.exp(2j * np.pi * (150e6 + np.fft.fftfreq(COUNT, 1e-6)) * early))
                             for early in Array(self.graph).advances(*source, 1.5 * INTEGRATION * 16 * CHANNELS / 1e6)])
        places = table(path + "/ANTENNA", ack=False).getcol("POSITION")
        waves = table(path + "/SPECTRAL_WINDOW", ack=False).getcell("CHAN_FREQ", 0) / LIGHT_SPEED
        frame = measures()
        frame.do_frame(frame.position("ITRF", *(quantity(x, "m") for x in places[0])))
        frame.do_frame(frame.direction("J2000", *(quantity(angle, "deg") for angle in source)))
        for row in second_integration(path):
            # It takes the new w from the antennas' places, first less second, and turns the data by the change.
            frame.do_frame(frame.epoch("UTC", quantity(row["TIME"], "s")))
            baseline = frame.baseline("ITRF", *(quantity(x + 1e-9, "m") for x in places[row["ANTENNA1"]] - places[row["ANTENNA2"]]))
            w = frame.to_uvw(baseline)["xyz"].get_value()[2]
            moved = row["DATA"][:, 0] * np.exp(-2j * np.pi * (w - row["UVW"][2]) * waves)
            np.testing.assert_allclose(moved[2:-1].mean(), 0.5, atol=0.03)

    def test_a_right_handed_wave_has_positive_stokes_v(self):
        self.design("--inputs", 2, "--radius", 0, "--polarisations", 2, *BAND)
        # The IAU's right hand turns from north to east, so Y does what X did a quarter of a cycle before.
        x = self.noise(COUNT)
        xx, xy, yx, yy = second_integration(self.observe([x, x * np.exp(-0.5j * np.pi)] * 2))[1]["DATA"].mean(axis=0)
        np.testing.assert_allclose((xy - yx) / 2j / ((xx + yy) / 2), 1, atol=0.01)

    def test_casacore_can_summarise_it_and_finds_the_name_and_the_dishes(self):
        program = self.folder / "summary"
        subprocess.run(["g++", "-std=c++17", "-x", "c++", "-", "-o", program, "-lcasa_ms", "-lcasa_tables", "-lcasa_casa"], input=SUMMARY, check=True)

        def summary(*options):
            self.design("--inputs", 2, "--integration", 32, "--simulate", "--site=-30.71,21.44", *options)
            path = self.export(self.simulate(2))
            return subprocess.run([program, path], stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True).stdout
        self.assertRegex(summary(), r"(?s)Observation: MeerKAT.*ant1 +ant1 +1\.0 +m")
        self.assertRegex(self.said, r"so the set says MeerKAT, which is \d km away")
        self.assertRegex(summary("--telescope", "GMRT", "--dish", 45), r"(?s)Observation: GMRT.*ant1 +ant1 +45\.0 +m")
        self.assertNotIn("telescope", self.said)
        self.assertIn("Halvard", summary("--telescope", "Halvard"))
        self.assertIn("casacore knows no telescope Halvard", self.said)
        self.assertEqual(attempt("correlator", "--inputs", 2, "--dish", 0).returncode, 2)


if __name__ == "__main__":
    unittest.main()
