"""A replay with a new centre is phased to it, though the run's scan was ordered live."""
# Cores: 1
import unittest

import numpy as np
from casacore.tables import table

from radio_support.scratch import Scratch, tidelock

ARRAY = "--inputs 3 --site=-30.7,21.4 --frequency 1.4e9 --bandwidth 64000 --channels 8 --integration 64".split()
ROUNDS = 2000
PLANNED, ORDERED, SOURCE = (200, -40), (210, -45), (210.5, -45.3)


class NewCentre(Scratch):
    def design_for(self, centre, *options):
        self.design(*ARRAY, "--control", "--centre={},{}".format(*centre), *options)

    def replay(self, source, name, first):
        """Its one field, and the flux at the middle of that."""
        tidelock("replay", *self.cluster, "--run", source, "--name", name, "--graph", self.graph,
                 "--from", first, "--to", ROUNDS)
        path = self.export(tidelock("read", *self.cluster, "--run", name, "visibilities", "--from", 1600))
        (field,) = np.degrees(table(path + "/FIELD", ack=False).getcol("PHASE_DIR"))[:, 0]
        flux = table(path, ack=False).query("ANTENNA1 != ANTENNA2").getcol("DATA")[:, 2:-2].mean()
        return tuple(field.round(6)), abs(flux - 0.5) < 0.04

    def test_it_holds_from_any_round_and_in_a_replay_of_the_replay(self):
        self.design_for(PLANNED)
        sky = self.write_sky([dict(ra_deg=SOURCE[0], dec_deg=SOURCE[1], flux=0.5)])
        run = self.start("--name", "dusk", "--rate", "max", "--checkpoint-every", 500)
        self.cluster = "--dir", run.dir
        tidelock("operate", *self.cluster, input="scan now grb {} {}\n".format(*ORDERED).encode())
        for name in "ant0", "ant1", "ant2":
            frames = tidelock("sky", self.graph, name, "--sky", sky, "--until", 2 * ROUNDS)
            tidelock("feed", *self.cluster, name, input=frames)
        run.wait_for_round(2 * ROUNDS)

        self.design_for(PLANNED, "--taps", 8)
        self.assertEqual(self.replay("dusk", "same", 0), (ORDERED, False))
        self.design_for(SOURCE)
        self.assertEqual(self.replay("dusk", "whole", 0), (SOURCE, True))
        self.assertEqual(self.replay("dusk", "span", 1300), (SOURCE, True))
        self.assertIn(b"identical", tidelock("audit", *self.cluster, "--run", "whole"))
        self.assertEqual(self.replay("whole", "repeated", 0), (SOURCE, True))
        self.design_for(SOURCE, "--taps", 8)
        self.assertEqual(self.replay("whole", "again", 0), (SOURCE, True))
        self.assertEqual(self.replay("whole", "again-span", 1300), (SOURCE, True))


if __name__ == "__main__":
    unittest.main()
