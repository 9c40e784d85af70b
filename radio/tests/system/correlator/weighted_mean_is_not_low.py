#!/usr/bin/python3
"""The weighted mean of very short integrations is their plain mean, since `ms` and Python refuse them unless they
are told to take no weight from the samples."""
# Bug: 1393
import sys

import numpy as np

from radio_support.night import SAMPLES, Night, connect, radio
from radio_support.scratch import attempt

ROUNDS = 400
night = Night()
night.setUp()
try:
    night.begin("--inputs", 2, "--radius", 0.01, "--integration", 8, "--gains", night.write("gains", "all 0-127 0.25"))
    night.observe(ROUNDS, night.noise(ROUNDS * SAMPLES) / 2)
    night.night.wait_for_round(ROUNDS + 90)
    night.assertRaisesRegex(Exception, "plain_weights=True", night.read, "dusk")
    done = attempt("ms", *night.dusk, "--to", night.new_set())
    night.assertEqual((done.returncode, "--plain-weights" in done.stderr), (2, True))
    night.assertEqual(attempt("ms", *night.dusk, "--to", night.new_set(), "--plain-weights").returncode, 0)
    seen = radio.read(connect(night.night.dir), run="dusk", plain_weights=True)
finally:
    night.doCleanups()
flux, weights = seen.data[1:, 1, :, 0].real, seen.weights[1:, 1, :, 0]
ratio = np.average(flux, weights=weights) / flux.mean()
print(f"the flux is {ratio:.3f} of the true one")
sys.exit(int(abs(ratio - 1) > 0.005))
