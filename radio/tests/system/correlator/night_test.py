"""Nobody is awake: the cluster keeps the control feed going, and flags an antenna only if it is the antenna's fault."""
import os
import re
import signal
import subprocess
import unittest

import numpy as np
from casacore.tables import table, taql

from radio_support.scratch import PROGRAM, Scratch, attempt, named, tidelock
from radio_support.textbook import Array

RATE = 500
FRAME = 512


class Night(Scratch):
    def begin(self, *options):
        self.sky = self.write_sky([dict(ra_deg=170, dec_deg=-50, flux=0.5)])
        self.design("--inputs", 4, "--channels", 16, "--bandwidth", 256 * RATE, "--integration", 200, "--centre", "170,-50",
                    "--spare-delay", 0, *options)
        self.cluster = self.start()
        self.antennas = [self.switch_on(f"ant{index}") for index in range(4)]

    def switch_on(self, antenna):
        sky = self.spawn("sky", self.graph, antenna, "--sky", self.sky, "--rate", RATE, stdout=subprocess.PIPE)
        return self.spawn("feed", "--dir", self.cluster.dir, antenna, stdin=sky.stdout, stdout=subprocess.DEVNULL)

    def spawn(self, *words, **options):
        process = self.enterContext(subprocess.Popen([PROGRAM, *map(str, words)], **options))
        self.addCleanup(process.kill)
        return process

    def saved(self):
        return self.cluster.wait_until(lambda status: True)["outputs"][0]["saved"]

    def flagged_rounds(self, antenna):
        frames = np.frombuffer(tidelock("read", "--dir", self.cluster.dir, "--feed", antenna), np.int8).reshape(-1, FRAME)
        return np.flatnonzero((frames == -128).all(axis=1))

    def test_the_run_goes_on_with_no_operator_through_a_lost_machine_and_keeps_the_orders_given(self):
        self.begin("--control")
        self.cluster.wait_for_round(1000)
        said = tidelock("operate", "--dir", self.cluster.dir, input=b"scan now away 100 -80 calibrator\n").decode()
        changed = int(re.fullmatch(r"the scan is away from round (\d+)\n", said)[1])
        self.cluster.kill_machine_of("control")
        self.cluster.wait_for_round(max(changed, self.saved()) + 1500)

        path = self.export(tidelock("read", "--dir", self.cluster.dir, "visibilities"))
        rows = taql(f"select from {path} where ANTENNA1 = 0 and ANTENNA2 = 3")
        scans, fringes = rows.getcol("SCAN_NUMBER"), rows.getcol("DATA")[:, 2:-2, 0].mean(axis=1)
        self.assertEqual(list(scans), [1] * (changed // 200) + [2] * (len(scans) - changed // 200))
        self.assertEqual(list(abs(fringes - 0.5) < 0.05), list(scans == 1))
        self.assertEqual(table(path + "/FIELD", ack=False).getcol("NAME"), ["centre", "away"])

    def test_a_silent_antenna_is_flagged_and_taken_back_and_an_audit_agrees(self):
        self.begin("--flag-silent", 2)
        self.cluster.wait_for_round(500)
        self.antennas[2].kill()
        self.cluster.wait_for_round(self.saved() + 4 * RATE)

        # As a receiver does, it flags what it has missed. It loses if the attendant logs its first round before it.
        for _ in range(20):
            inputs = self.cluster.wait_until(lambda status: True)["inputs"]
            first, back = named(inputs, "ant2")["acked"], named(inputs, "ant0")["acked"] + RATE
            frames = b"\x80" * FRAME * (back - first) + tidelock("sky", self.graph, "ant2", "--from", back, "--until", back + 2000)
            if attempt("feed", "--dir", self.cluster.dir, "ant2", "--from", first, input=frames).returncode == 0:
                break
        self.cluster.wait_for_round(back + 1500)
        flagged = self.flagged_rounds("ant2")
        flagged = flagged[flagged < back + 2000]
        np.testing.assert_array_equal(flagged, np.arange(flagged[0], back))

        tidelock("export", "--dir", self.cluster.dir, "--to", self.folder / "archive", "--rounds", back + 1500, "--quick")
        self.assertIn(b"identical", tidelock("audit", self.folder / "archive"))

    def test_no_antenna_is_flagged_because_machines_were_frozen(self):
        self.begin("--flag-silent", 2)
        status = self.cluster.wait_for_round(500)
        for frozen in (status["machines"][:1], status["machines"][1:], status["machines"]):
            for machine in frozen:
                os.killpg(machine["pid"], signal.SIGSTOP)
            with self.assertRaises(subprocess.TimeoutExpired):
                self.antennas[0].wait(4)
            for machine in frozen:
                os.killpg(machine["pid"], signal.SIGCONT)
            self.cluster.wait_for_round(self.saved() + 2 * RATE)
        self.assertEqual([len(self.flagged_rounds(name)) for name in Array(self.graph).names], [0] * 4)
        self.assertEqual([antenna.poll() for antenna in self.antennas], [None] * 4)


if __name__ == "__main__":
    unittest.main()
