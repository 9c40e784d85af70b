"""Orders that hold from the first round, and `tidelock orders`."""
# Bug: 3003
# Bug: 4602
# Bug: 4603
# Bug: 4627
import re
import signal
import unittest

import numpy as np
from casacore.tables import table

from radio_support.night import BAND, SAMPLES, Night, connect, tidelock
from radio_support.scratch import attempt
from tidelock import radio

ARRAY = "--inputs", 3, "--radius", 0.001, "--integration", 200, "--lead", 0.01
ORDERS = ("correct ant0 gain=0.5 phase=-30\ncorrect ant1 delay=4e-07 rate=1e-10 epoch=2027-01-01T00:00:00\n"
          "correct ant2 channels=40-47 gain=2 phase=10 hz=149608000,149736000\n")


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

    def history(self, name, *options):
        tidelock("ms", *self.where, "--to", self.folder / f"{name}.ms", *options)
        return "".join(table(str(self.folder / f"{name}.ms/HISTORY"), ack=False).getcol("MESSAGE"))

    def test_a_sets_history_has_what_was_in_force_and_each_order_since(self):
        later = "correct ant1 from=450 phase=110\ncorrect ant1 from=650 phase=5\ncorrect all from=700 gain=2\n"
        self.design(*BAND, *ARRAY, "--control", "--orders", self.write("o", "correct ant2 gain=0.5\n"))
        self.night = self.start("--name", "dusk", "--rate", "max", "--checkpoint-every", 256)
        self.where = self.dusk = "--dir", self.night.dir
        tidelock("operate", *self.dusk, input=(later + "correct ant0 from=5000 gain=3\n").encode())
        self.observe(1400, self.noise(1400 * SAMPLES), antennas=3)
        whole = f"# In force at round 0\ncorrect ant2 gain=0.5\n# Since then\n{later}"
        self.assertTrue(self.history("whole").endswith(whole))
        self.assertTrue(self.history("late", "--from", 800).endswith(
            "# In force at round 600\ncorrect ant1 phase=110\ncorrect ant2 gain=0.5\n# Since then\n"
            + later.partition("\n")[2]))
        tidelock("replay", *self.where, "--name", "again", "--orders", self.write("o", "correct ant0 phase=1\n"))
        self.assertRegex(self.history("again", "--run", "again"), f"(?s)ant0 phase=1\n.*--orders gave\n{later}$")

    def test_those_in_force_are_printed_for_a_replay_and_when_the_cluster_has_stopped(self):
        self.design(*BAND, *ARRAY, "--control")
        self.night = self.start("--name", "dusk", "--rate", "max", "--checkpoint-every", 256)
        self.where = self.dusk = "--dir", self.night.dir
        tidelock("operate", *self.dusk, input=b"correct ant1 from=450 phase=110\ncorrect ant1 from=650 phase=5\n")
        self.observe(1400, self.noise(1400 * SAMPLES), antennas=3)
        tidelock("replay", *self.where, "--name", "early", "--to", 600)
        tidelock("replay", *self.where, "--run", "dusk", "--name", "late", "--from", 800, "--to", 1400,
                 "--orders", self.write("o", "correct ant0 phase=1\n"))
        cluster = connect(self.night.dir)
        wanted = {"dusk": ["correct ant1 phase=5"], "early": ["correct ant1 phase=110"],
                  "late": ["correct ant0 phase=1", "correct ant1 phase=5"]}

        def in_force():
            return {run: re.findall("(?m)^correct.*", radio.orders(cluster, run=run)) for run in wanted}

        self.assertEqual(in_force(), wanted)
        done = attempt("submit", self.graph, *self.where, "--name", "heir", "--feeds-of", "dusk", "--after", "late")
        self.assertEqual((done.returncode, "late is a replay" in done.stderr), (2, True), done.stderr)
        self.night.process.send_signal(signal.SIGINT)
        self.night.finish()
        self.assertEqual(in_force(), wanted)

    def test_submit_and_replay_take_them_as_correlator_does(self):
        orders = self.write("o", ORDERS.replace("delay=4e-07 rate=1e-10 epoch=2027-01-01T00:00:00", "phase=12.5"))
        self.begin(*ARRAY, "--orders", orders)
        self.observe(800, self.noise(800 * SAMPLES), antennas=3)
        wanted = self.read("dusk").data[:2]
        self.design(*BAND, *ARRAY)
        cluster = connect(self.night.dir)
        for _ in range(2):  # The same command resumes it.
            cluster.submit(self.graph, name="guest", feeds_of="dusk", rounds=800, orders=orders)
            cluster.wait(run="guest")
        cluster.submit(self.graph, name="plain", feeds_of="dusk", rounds=800)
        cluster.wait(run="plain")
        cluster.replay("again", orders=orders, run="plain")
        self.assertFalse(np.array_equal(self.read("plain").data, wanted))
        for name in "guest", "again":
            np.testing.assert_array_equal(self.read(name).data, wanted)
            self.assertTrue(cluster.audit(run=name))
        tidelock("replay", *self.dusk, "--name", "late", "--orders", self.write("o", ORDERS))
        self.assertEqual(tidelock("orders", *self.where, "--run", "late").decode(),
                         ORDERS.replace("ant1 delay", "ant1 phase=12.5 delay"))
        tidelock("export", self.folder / "archive", *self.where, "--run", "guest")
        tidelock("audit", self.folder / "archive")
        done = attempt("submit", self.graph, *self.where, "--name", "far", "--orders",
                       self.write("o", "correct ant0 delay=9e-4\n"))
        self.assertEqual(done.returncode, 2)
        self.assertRegex(done.stderr, "o:1: .*--spare-delay")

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

    def test_inherited_orders_never_replace_them(self):
        self.begin(*ARRAY, "--control", orders="correct ant0 phase=30\n")
        self.observe(1400, self.noise(1400 * SAMPLES), antennas=3)
        orders = "--orders", self.write("o", "correct ant0 phase=77\n")
        guest = "submit", self.graph, *self.where, "--name", "guest", "--feeds-of", "dusk", "--from", 600, *orders
        done = attempt(*guest, "--after", "dusk")
        self.assertEqual(done.returncode, 2)
        self.assertRegex(done.stderr, "--orders.*--after dusk")
        tidelock(*guest, "--after", "none")
        tidelock("replay", *self.dusk, "--name", "again", "--from", 600, *orders)
        self.assertRegex(tidelock("orders", *self.where, "--run", "guest").decode(), "correct ant0 phase=77\n$")
        product = self.read("again").between("ant0", "ant1")[-1].mean()
        self.assertAlmostEqual(np.angle(product, deg=True), 77, delta=1)
        # `switch` takes such a graph, and inherits in the same way.
        heir = "submit", self.graph, *self.where, "--name", "heir", "--feeds-of", "dusk", "--after", "dusk"
        self.design(*BAND, *ARRAY, "--control", *orders)
        done = attempt(*heir, "--from", 600)
        self.assertEqual(done.returncode, 2)
        self.assertIn("new gain, phase or delay for ant0", done.stderr)
        others = self.write("o", "correct ant0 gain=2\ncorrect ant1 phase=7\n")
        self.design(*BAND, *ARRAY, "--control", "--orders", others)
        tidelock(*heir, "--from", 600)
        self.assertRegex(tidelock("orders", *self.where, "--run", "heir").decode(),
                         "correct ant0 gain=2 phase=30\ncorrect ant1 phase=7\n$")

    def test_the_next_run_does_not_drop_them(self):
        self.begin(*ARRAY)
        self.observe(800, self.noise(800 * SAMPLES), antennas=3)
        orders = "--orders", self.write("o", "correct ant0 gain=2 phase=90\ncorrect ant1 channels=10-20 gain=0\n")
        self.design(*BAND, *ARRAY, "--control")
        guest = "submit", self.graph, *self.where, "--feeds-of", "dusk"
        tidelock(*guest, "--name", "core", *orders)
        heir = *guest, "--name", "wide", "--from", 600, "--after", "core"
        for words in (heir, heir[:-2], ("switch", *self.where, "--at", "now", "--next", "core", "wide", self.graph),
                      ("replay", *self.where, "--run", "core", "--name", "wide", "--graph", self.graph)):
            done = attempt(*words)
            self.assertEqual(done.returncode, 2)
            self.assertRegex(done.stderr, "began with a gain for ant0.*correlator --orders")
        tidelock("operate", *self.where, "--run", "core", "--now", "logs", input=b"correct ant0 phase=30\n")
        copy = self.write("copy.toml", 'node = [{ name = "ant0", stage = "input", frame = 4096 }]\n'
                                       'output = [{ name = "copy", from = "ant0", frame = 4096 }]\n')
        tidelock("submit", copy, *guest[2:], "--name", "no-correlator", "--from", 300)
        self.design(*BAND, *ARRAY, *orders)
        for words, remedy in ((heir[:-2], "--after core"),
                              (("replay", *self.where, "--run", "core", "--name", "wide", "--graph", self.graph),
                               "--control")):
            done = attempt(*words)
            self.assertEqual(done.returncode, 2)
            self.assertRegex(done.stderr, f"has had orders.*{remedy}")
        self.design(*BAND, *ARRAY, "--control", *orders)
        tidelock(*heir)
        self.assertRegex(tidelock("orders", *self.where, "--run", "wide").decode(),
                         "correct ant0 gain=2 phase=30\n"
                         "correct ant1 channels=10-20 gain=0 phase=0 hz=149128000,149304000\n$")

    def test_a_faulty_line_is_named(self):
        for line, words in (("scan now idle", "schedule"), ("correct ant0 from=5 gain=2", "from="),
                            ("correct ant7 gain=2", "ant7"), ("correct ant0 delay=0.5", "1 ms")):
            done = attempt("correlator", *BAND, *ARRAY, "--orders", self.write("o", f"correct all gain=1\n{line}\n"))
            self.assertEqual((done.returncode, done.stdout), (2, b""), line)
            self.assertRegex(done.stderr, f"o:2: .*{words}")


if __name__ == "__main__":
    unittest.main()
