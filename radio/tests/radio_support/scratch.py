"""The steps that many tests of the correlator take."""
import json
import os
import subprocess
import tempfile
import unittest
import warnings
from pathlib import Path

import numpy as np
from astropy.io import fits
from astropy.wcs import WCS, FITSFixedWarning

from support.program import BUILD, PATIENCE_S, PROGRAM, ROOT, Run, attempt, eventually, named, tidelock  # noqa: F401
from radio_support.textbook import Array


def frames_of(voltages):
    return np.clip(np.rint(voltages.view(float)), -127, 127).astype(np.int8).tobytes()


class Scratch(unittest.TestCase):
    """A folder, and a correlator's graph in it."""

    def setUp(self):
        self.folder = Path(self.enterContext(tempfile.TemporaryDirectory()))
        self.graph = self.folder / "graph.toml"
        self.random = np.random.default_rng(5)

    def noise(self, count):
        return 11.3 * (self.random.normal(size=count) + 1j * self.random.normal(size=count))

    def write_sky(self, sources, **more):
        (self.folder / "sky.json").write_text(json.dumps({"sources": sources, **more}))
        return self.folder / "sky.json"

    def design(self, *options):
        self.graph.write_bytes(tidelock("correlator", *options))

    def simulate(self, integrations, output="visibilities"):
        return tidelock("reference", self.graph, "--output", output, "--rounds", Array(self.graph).rounds_for(integrations))

    def start(self, *options):
        cluster = Run(self.graph, self.folder / "cluster", *options)
        self.addCleanup(cluster.close)
        eventually(lambda: (cluster.status() or {}).get("state") in ("running", "done"))
        return cluster

    def correlate(self, signals, rounds):
        """Each input's frames go through a cluster, with flags after them."""
        cluster, array = self.start("--rounds", rounds, "--rate", "max"), Array(self.graph)
        for name, frames in zip(array.names, signals):
            tidelock("feed", "--dir", cluster.dir, name, input=frames.ljust(rounds * 32 * array.channels, b"\x80"))
        self.assertEqual(cluster.finish()[0], 0)
        return tidelock("read", "--dir", cluster.dir, "visibilities")

    def new_set(self):
        return str(self.folder / f"{len(list(self.folder.glob('*.ms')))}.ms")

    def export(self, output, *options):
        """The path of a Measurement Set."""
        path = self.new_set()
        done = attempt("ms", self.graph, "--to", path, *options, input=output)
        self.assertEqual(done.returncode, 0, done.stderr)
        self.said = done.stderr
        return path

    def wsclean(self, path, *options):
        subprocess.run(["wsclean", "-quiet", "-j", "1", "-size", "512", "512", "-niter", "2000", "-mgain", "0.8",
                        "-auto-threshold", "3", "-name", self.folder / "sky", *options, path],
                       check=True, env=os.environ | {"OPENBLAS_NUM_THREADS": "1"})

    def image(self, name):
        """Its pixels, and a function from right ascension and declination to x and y."""
        warnings.simplefilter("ignore", FITSFixedWarning)
        pixels, header = fits.getdata(self.folder / name, header=True)
        return pixels[0, 0].copy(), WCS(header).celestial.world_to_pixel_values
