"""A user's stages go into the correlator by options and from Python. The beamformer is the example."""
# Cores: 1
import shutil
import sys
import unittest

import numpy as np

from radio_support.scratch import BUILD, ROOT, Scratch, attempt, tidelock
from radio_support.textbook import Array

sys.path.insert(0, str(BUILD / "python"))
from tidelock import BadInput, build_plugin, radio  # noqa: E402

BLANKER = """
#include <algorithm>
#include <tidelock/radio/frames.hpp>
#include <tidelock/stage.hpp>
using namespace tidelock;

// Flags one round of the antennas, in one input.
struct Blanker : Stage {
  explicit Blanker(const Setup& setup)
      : round(setup.get("input") == setup.get("which") ? setup.get("round") + setup.get("lag") : -1) {}
  void step(const Step& step) override {
    std::copy_n(step.inputs[0].data, step.inputs[0].size, step.ports[0].data);
    if (step.round == round) std::ranges::fill(step.ports[0].as<radio::Sample>(), radio::kFlagged);
  }
  Round round;
};
TIDELOCK_PLUGIN({.name = "blanker", .params = {{"input"}, {"which"}, {"round"}, lag_parameter()}, .make = make<Blanker>})
"""


class UserStages(Scratch):
    def test_the_beam_has_the_source_at_full_power_and_a_share_of_the_noise(self):
        plugin = build_plugin(shutil.copy(ROOT / "radio/examples/beamformer/beamformer.cpp", self.folder))
        options = dict(inputs=18, polarisations=2, channels=8, engines=2, integration=256, centre=(170, -50), simulate=True,
                       sky=self.write_sky([dict(ra_deg=170, dec_deg=-50, flux=0.3, q=0.1)]), plugins=[plugin])
        graph = radio.correlator(**options, array_stages=[radio.stage("beamformer", 256, weights=[1.0] * 16 + [0, 0])])
        beam = graph.reference("beamformer", 1000, dtype=np.complex64).reshape(1000, 8, 2, 16)[200:, 2:7]
        np.testing.assert_allclose((abs(beam) ** 2).mean(axis=(0, 1, 3)) / 512, np.array([0.4, 0.2]) + 1 / 16, rtol=0.02)
        with self.assertRaisesRegex(BadInput, "give it 256 bytes for each channel"):
            radio.correlator(**options, array_stages=[radio.stage("beamformer", 128)])

    def test_stages_on_either_side_of_the_filter_bank_know_the_antennas_round_and_their_archive_makes_a_set(self):
        (self.folder / "blanker.cpp").write_text(BLANKER)
        plugin = build_plugin(self.folder / "blanker.cpp")
        options = ("--inputs", 3, "--channels", 8, "--integration", 64, "--spare-delay", 0, "--simulate")
        self.design(*options)
        plain = Array(self.graph).read(self.simulate(4), 4)
        self.design(*options, "--control", "--plugin", plugin, "--voltage-stage", "blanker:which=0,round=100",
                    "--spectrum-stage", "blanker:which=1,round=191")
        array = Array(self.graph)
        output = self.correlate([], array.rounds_for(4))
        records = array.read(output, 4)
        np.testing.assert_array_equal(records[[0, 3]], plain[[0, 3]])
        own = array.first == array.second
        np.testing.assert_array_equal(1024 - records["weight"][1:3, 0, own], [[20, 0, 0], [0, 16, 0]])

        tidelock("export", "--dir", self.folder / "cluster", "--to", self.folder / "archive", "--quick")
        plugin.unlink()
        done = attempt("ms", self.folder / "archive/graph.toml", "--to", self.new_set(), input=output)
        self.assertEqual(done.returncode, 0, done.stderr)


if __name__ == "__main__":
    unittest.main()
