"""Orders that hold from the first round, and `tidelock orders`."""
import unittest

import numpy as np
from casacore.tables import table

from radio_support.night import BAND, SAMPLES, Night, connect, tidelock
from radio_support.scratch import attempt

ARRAY = "--inputs", 3, "--radius", 0.001, "--integration", 200, "--lead", 0.01
ORDERS = ("correct ant0 gain=0.5 phase=-30\ncorrect ant1 delay=4e-07 rate=1e-10 from=0\n"
          "correct ant2 channels=40-47 gain=2 phase=10\n")


class FirstOrders(Night):
    def test_they_give_the_results_of_the_same_orders_logged_and_are_printed_and_in_the_sets_history(self):
        self.begin(*ARRAY, "--control", orders=ORDERS)
        self.observe(800, self.noise(800 * SAMPLES), antennas=3)
        printed = tidelock("orders", *self.dusk).decode()
        self.assertEqual(printed.partition("\n")[2], ORDERS)
        name = tidelock("recorrelate", *self.dusk, "--no-orders", "--orders", self.write("o", printed)).decode().strip()
        # Its rings are longer by those delays, so its sums begin a few samples sooner.
        np.testing.assert_allclose(self.read(name).data[1:3], self.read("dusk").data[1:3], rtol=0.02)
        self.assertEqual(tidelock("orders", *self.where, "--run", name).decode(), ORDERS)
        self.assertTrue(connect(self.night.dir).audit(run=name))
        tidelock("ms", *self.where, "--run", name, "--to", self.folder / "again.ms")
        history = "".join(table(str(self.folder / "again.ms/HISTORY"), ack=False).getcol("MESSAGE"))
        self.assertIn(ORDERS, history)

    def test_an_operator_replaces_those_of_a_new_run(self):
        self.begin(*ARRAY, "--control", "--orders", self.write("o", "correct all phase=20 gain=0.5\n"),
                   orders="correct ant1 from=400 phase=110\n")
        self.observe(1000, self.noise(1000 * SAMPLES), antennas=3)
        products = self.read("dusk").between("ant1", "ant0").mean(axis=(1, 2))
        np.testing.assert_allclose(products[:3], [0.125, 0.125, 0.125j], atol=0.005)

    def test_when_correlating_again_they_replace_the_nights_but_its_flags_stand(self):
        self.begin(*ARRAY, "--control", orders="correct ant0 phase=90 gain=2\ncorrect ant1 channels=0-127 gain=2\n"
                   "correct ant0 from=400 gain=0\ncorrect ant0 from=600 gain=3\ncorrect ant1 channels=9 gain=0\n"
                   "correct ant2 phase=180\n")
        self.observe(1400, self.noise(1400 * SAMPLES), antennas=3)
        solution = self.write("o", "correct ant0 gain=1 phase=0\ncorrect ant1 channels=0-127 gain=0.5\n")
        for span in (), ("--from", 200):
            seen = self.again("--orders", solution, *span)
            for other, expected in ("ant1", 0.25), ("ant2", -0.5):
                products = seen.between("ant0", other)[-5:, 20:].mean(axis=(1, 2))
                np.testing.assert_allclose(products, expected * np.array([1, 0, 1, 1, 1]), atol=0.02)
            self.assertTrue(seen.flags[-1, 1, 9].all())

    def test_a_faulty_line_is_named(self):
        for line, words in (("scan now idle", "schedule"), ("correct ant0 from=5 gain=2", "from="),
                            ("correct ant7 gain=2", "ant7"), ("correct ant0 delay=0.5", "1 ms")):
            done = attempt("correlator", *BAND, *ARRAY, "--orders", self.write("o", f"correct all gain=1\n{line}\n"))
            self.assertEqual((done.returncode, done.stdout), (2, b""), line)
            self.assertRegex(done.stderr, f"o:2: .*{words}")


if __name__ == "__main__":
    unittest.main()
