"""Several bands in one run, boards of several inputs, and spectra that were made already."""
# Bug: 4520
import unittest

import numpy as np
from casacore.tables import table

from radio_support.night import Night, connect, frames_of, radio, tidelock
from radio_support.scratch import attempt

ARRAY = "--inputs", 2, "--polarisations", 2, "--radius", 50, "--bandwidth", 512000, "--channels", 16
FIELD = "--centre=200,-40", "--integration", 64, "--lead", 0.005
BANDS_HZ = 150e6, 151e6, 190e6
ROUNDS, SAMPLES, BLOCK = 600, 256, 32
INPUTS = "ant0_x", "ant0_y", "ant1_x", "ant1_y"


def spectra_of(voltages):
    """Of 16 channels, in rising order, by a polyphase filter of 4 taps."""
    window = np.hanning(64) * np.sinc(np.linspace(-2, 2, 64))
    blocks = voltages.reshape(-1, 16)
    folded = sum(np.roll(blocks, 2 - tap, axis=0) * window[16 * tap:16 * tap + 16] for tap in range(4))
    return np.fft.fftshift(np.fft.fft(folded), axes=1) / np.linalg.norm(window)


class Bands(Night):
    def record(self, name, feeds, *options, orders=""):
        self.design(*ARRAY, *FIELD, *options)
        if not hasattr(self, "night"):
            self.night = self.start("--name", "first", "--rate", "max")
        where = "--dir", self.night.dir
        tidelock("submit", self.graph, *where, "--name", name, "--rate", "max")
        self.dusk = *where, "--run", name
        if orders:
            tidelock("operate", *self.dusk, input=orders.encode())
        for feed, frames in feeds.items():
            tidelock("feed", *self.dusk, feed, input=frames)
        return radio.read(connect(self.night.dir), stop=ROUNDS, run=name)

    def lanes(self):
        """By band and input, with something in common."""
        shared = self.noise((len(BANDS_HZ), 1, ROUNDS * SAMPLES))
        return self.noise((len(BANDS_HZ), len(INPUTS), ROUNDS * SAMPLES)) + shared

    @staticmethod
    def board(lanes):
        return frames_of(np.ascontiguousarray(lanes.reshape(*lanes.shape[:2], -1, BLOCK).transpose(2, 0, 1, 3)))

    def test_each_band_of_any_boards_has_the_bits_of_a_run_of_its_own(self):
        lanes = self.lanes()
        alone = []
        for band, hz in enumerate(BANDS_HZ):
            gains = ["ant1_x 14-15 0.5 30", "ant1_x 0-2 0.5 30", "ant1_x 0 1"][band]
            orders = "correct ant0_y phase=40\n" + "correct ant0 channels=5 gain=0\n" * (band == 2)
            feeds = {name: frames_of(own) for name, own in zip(INPUTS, lanes[band])}
            alone.append(self.record(f"band{band}", feeds, "--frequency", hz, "--control", "--gains",
                                     self.write("gains", gains), orders=orders))
        self.assertTrue(alone[2].flags[1:5, 1, 5].all())
        whole = ("--bands", ",".join(map(str, BANDS_HZ)), "--packet-samples", BLOCK, "--control",
                 "--gains", self.write("gains", "ant1_x 14-18 0.5 30"))
        for name, feeds, options in (
                ("inputs", {name: self.board(lanes[:, [i]]) for i, name in enumerate(INPUTS)}, ("--engines", 3)),
                ("one", {"board0": self.board(lanes)}, ("--board-inputs", 4)),
                ("six", {f"board{i}_band{band}": self.board(lanes[[band], 2 * i:2 * i + 2])
                         for i in range(2) for band in range(3)}, ("--board-inputs", 2, "--board-bands", 1))):
            orders = "correct ant0_y phase=40\ncorrect ant0 channels=37 gain=0\n"
            seen = self.record(name, feeds, *whole, *options, orders=orders)
            self.assertEqual(seen.antennas, ["ant0", "ant1"])
            np.testing.assert_array_equal(seen.frequencies, np.concatenate([each.frequencies for each in alone]))
            np.testing.assert_array_equal(seen.uvw[1:5], alone[0].uvw[1:5])
            for column in "data", "weights":
                expected = np.concatenate([getattr(each, column)[1:5] for each in alone], axis=2)
                np.testing.assert_array_equal(getattr(seen, column)[1:5], expected, name)
        np.testing.assert_array_equal(self.again().data[1:5], seen.data[1:5])
        self.assertEqual(tidelock("orders", *self.dusk).decode().splitlines()[1:], [
            "correct ant0_x channels=37-37 gain=0 phase=0 hz=189888000,189920000", "correct ant0_y phase=40",
            "correct ant0_y channels=37-37 gain=0 phase=0 hz=189888000,189920000",
            "correct ant1_x channels=14-15 gain=0.5 phase=30 hz=150176000,150240000",
            "correct ant1_x channels=16-18 gain=0.5 phase=30 hz=150728000,150824000"])

    def test_a_dump_has_a_file_for_each_input_of_a_board_in_each_band(self):
        lanes = self.lanes()
        lanes[1, 2, 100 * SAMPLES + BLOCK:100 * SAMPLES + 2 * BLOCK] = -128 - 128j  # A lost packet.
        board = np.frombuffer(self.board(lanes), np.int8).reshape(-1, 3, 4, 2 * BLOCK).copy()
        board[100 * SAMPLES // BLOCK + 1, 1, 2] = -128
        shape = "--bands", ",".join(map(str, BANDS_HZ)), "--packet-samples", BLOCK, "--board-inputs", 4
        for name, options in ("voltages", ()), ("spectra", ("--channelised",)):
            self.record(name, {"board0": board.tobytes()}, *shape, *options)
            radio.dump(connect(self.night.dir), self.folder / name, 90, 120, antennas="ant1", run=name)
        self.assertEqual(len(list((self.folder / "voltages").iterdir())), 6)
        self.design(*ARRAY, *FIELD)
        for band, place in np.ndindex(3, 2):
            lane = f"{INPUTS[2 + place]}_band{band}"
            wanted = board[:, band, 2 + place].tobytes()[90 * 2 * SAMPLES:120 * 2 * SAMPLES]
            file = (self.folder / "voltages" / f"{lane}.vdif").read_bytes()
            self.assertTrue(tidelock("vdif", self.graph, "--from", 90, "--trust-rate", input=file) == wanted, lane)
            file = (self.folder / "spectra" / f"{lane}.dada").read_bytes()
            self.assertTrue(file[4096:] == wanted, lane)
            self.assertIn(f"FREQ {(BANDS_HZ[band] - 16000) / 1e6}\nBW 0.512\nTSAMP 31.25\n".encode(), file[:4096])

    def test_a_set_has_a_window_for_each_band_however_the_outputs_divide_them(self):
        options = *ARRAY, *FIELD, "--bands", 3, "--simulate", "--engines", 2
        self.design(*options)
        output = self.simulate(3)
        seen = radio.decode(self.graph, output)
        path = self.export(output, "--flag-edges", 2)
        rows = table(path, ack=False)
        windows = table(f"{path}/DATA_DESCRIPTION", ack=False).getcol("SPECTRAL_WINDOW_ID")
        hz = table(f"{path}/SPECTRAL_WINDOW", ack=False).getcol("CHAN_FREQ")
        np.testing.assert_array_equal(hz.ravel(), 150e6 + 32000 * np.arange(-8, 40))
        for band in range(3):
            own = windows[rows.getcol("DATA_DESC_ID")] == band
            np.testing.assert_array_equal(rows.getcol("DATA")[own].reshape(3, 3, 16, 4),
                                          seen.data[:, :, 16 * band:16 * band + 16])
            np.testing.assert_array_equal(rows.getcol("UVW")[own].reshape(3, 3, 3), seen.uvw)
            np.testing.assert_array_equal(rows.getcol("FLAG")[own][-1, :, 0], [1] * 2 + [0] * 12 + [1] * 2)
        for outputs in 2, 6:
            self.design(*options, "--outputs", outputs)
            parts = [radio.decode(self.graph, self.simulate(3, f"visibilities{i}")) for i in range(outputs)]
            np.testing.assert_array_equal(np.concatenate([part.data for part in parts], axis=2), seen.data)
            np.testing.assert_array_equal(np.concatenate([part.frequencies for part in parts]), seen.frequencies)

    def test_spectra_that_numpy_made_of_a_late_signal_correlate_in_full(self):
        late_s, rate = 1.3e-6, 3e-9
        count = ROUNDS * SAMPLES
        wave = np.fft.fft(self.noise(count))
        late = np.fft.ifft(wave * np.exp(-2j * np.pi * np.fft.fftfreq(count, 1 / 512000) * late_s))
        late *= np.exp(-2j * np.pi * 150e6 * (late_s + rate * np.arange(count) / 512000))
        spectra = [spectra_of(each) for each in (np.fft.ifft(wave), late)]
        spectra[1][64 * 16:65 * 16, 3] = -128 - 128j
        header = "name east_m north_m up_m delay_s rate_s_s"
        layout = self.write("layout", f"{header}\na 0 0 0 0 0\nb 0 0 0 {late_s} {rate}")
        self.design("--layout", layout, "--site=-26,116", "--start", "2027-01-01T00:00", "--dut1", 0, *ARRAY[6:],
                    *FIELD, "--channelised", "--most-delay-loss", 100)  # Within days that rate would cost it all.
        frames = [np.clip(np.rint(each.view(float)), -128, 127).astype(np.int8).tobytes() for each in spectra]
        seen = radio.decode(self.graph, self.correlate(frames, ROUNDS), plain_weights=True)
        coherence = seen.between("a", "b") / np.sqrt(seen.between("a", "a") * seen.between("b", "b"))
        np.testing.assert_allclose(coherence[2:6, 1:], 1, atol=0.015)
        self.assertEqual(seen.weights[1, 1, 3, 0] / seen.weights[1, 1, 4, 0], np.float32(63 / 64))

    def test_simulated_spectra_have_a_sources_flux_in_every_band(self):
        sky = self.write_sky([dict(ra_deg=200, dec_deg=-40, flux=1)])
        self.design(*ARRAY, "--centre=200,-40", "--integration", 1024, "--bands", 2, "--channelised", "--simulate",
                    "--sky", sky)
        products = radio.decode(self.graph, self.simulate(1)).between("ant0", "ant1")[0]
        np.testing.assert_allclose(products, np.tile([1, 0, 0, 1], (32, 1)), atol=0.06)

    def test_what_makes_no_sense_is_refused_by_name(self):
        for options, words in (
                (("--bands", "151e6,150e6"), "rising order"), (("--bands", "150,151"), "in MHz"),
                (("--bands", "150e6,151e6", "--frequency", 150e6), "a count"),
                (("--bands", 3, "--board-bands", 2), "divides the 3 bands"),
                (("--board-inputs", 3), "divides the 4 inputs"), (("--bands", 2, "--beam", "b:200,-40"), "one band"),
                (("--bands", 3, "--engines", 4, "--outputs", 4), "multiple of 3"),
                (("--channelised", "--real"), "--real"), (("--channelised", "--bandwidth", 64e6), "--most-delay-loss")):
            plain = ARRAY[:6] if "--bandwidth" in options else ARRAY[:8]
            done = attempt("correlator", *plain, *ARRAY[8:], *FIELD, *options)
            self.assertEqual(done.returncode, 2, options)
            self.assertIn(words, done.stderr)
        drifting = self.write("layout", "name east_m north_m up_m rate_ps_s\na 0 0 0 0\nb 9 0 0 20\n")
        for days, code in (1, 0), (14, 2):
            done = attempt("correlator", "--layout", drifting, "--site=-26,116", "--start", "2027-01-01T00:00",
                           "--dut1", 0, *ARRAY[6:], "--channelised", "--days", days)
            self.assertEqual((done.returncode, "of its flux" in done.stderr), (code, code == 2), done.stderr)
        self.record("dusk", {"board0": bytes(ROUNDS * 4 * 512)}, "--board-inputs", 4)
        for command, words in ((("feed", *self.dusk, "board0", "--vdif"), "boards"),
                               (("recorrelate", *self.dusk, "--antennas", "ant0"), "--antennas"),
                               (("sky", self.graph, "ant0_x"), "board0")):
            done = attempt(*command, input=b"")
            self.assertEqual(done.returncode, 2, command)
            self.assertIn(words, done.stderr)


if __name__ == "__main__":
    unittest.main()
