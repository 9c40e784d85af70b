"""One recording serves two subarrays, a beam and a guest that crashes, while a machine is lost for good."""
import json
import shutil
import subprocess
import sys
import unittest

import numpy as np

from radio_support.scratch import BUILD, Scratch, attempt, eventually, named, tidelock
from support.agents import Cluster

sys.path.insert(0, str(BUILD / "python"))
from tidelock import build_plugin, connect, radio  # noqa: E402

CRASHER = """
#include <algorithm>
#include <cstdlib>
#include <tidelock/stage.hpp>
using namespace tidelock;

struct Crasher : Stage {
  explicit Crasher(const Setup&) {}
  void step(const Step& step) override {
    if (step.round == 700) std::abort();
    std::copy_n(step.inputs[0].data, step.inputs[0].size, step.ports[0].data);
  }
};
TIDELOCK_PLUGIN({.name = "crasher", .make = make<Crasher>})
"""
FRAME, RATE, INTEGRATION, INTEGRATIONS, ROUNDS, FLUX = 512, 500, 200, 12, 3200, 0.5
BAND = ["--site=-26.7,116.7", "--start=2027-01-01T00:00", "--dut1=0",
        "--channels", 16, "--bandwidth", 256 * RATE, "--integration", INTEGRATION, "--centre=170,-50"]
ANTENNAS = range(5)
END = f"2027-01-01T00:00:0{INTEGRATIONS * INTEGRATION / RATE}"


class SharedNight(Scratch):
    def call(self, *words, **options):
        return tidelock(*words, *self.cluster.address, **options)

    def status(self, run):
        return json.loads(self.call("status", "--json", "--run", run))

    def submit(self, name, antennas, *options):
        layout, graph = self.folder / f"{name}.txt", self.folder / f"{name}.toml"
        layout.write_text("".join(f"ant{i} {7 * i} {3 * i * i} 0\n" for i in antennas))
        graph.write_bytes(tidelock("correlator", "--layout", layout, *BAND, *options))
        how = ["--machines", 4] if "--record" in options else ["--feeds-of", "sky", "--to", END]
        self.call("submit", graph, "--name", name, *how)
        return graph

    def feed(self, first, end):
        senders = [self.cluster.spawn("feed", f"ant{i}", "--run", "sky", "--from", first,
                                      stdin=subprocess.PIPE, stdout=subprocess.DEVNULL) for i in ANTENNAS]
        for sender, frames in zip(senders, self.voltages):
            sender.communicate(frames[first * FRAME:end * FRAME])
            self.assertEqual(sender.returncode, 0)

    def holders(self, frame):
        """The runs whose logs have it, on any machine."""
        return {log.parts[-3] for log in self.cluster.root.glob("m*/runs/*/logs/*.log") if frame in log.read_bytes()}

    def test_input_is_stored_once_and_every_product_audits_as_identical(self):
        (self.folder / "crasher.cpp").write_text(CRASHER)
        plugin = build_plugin(self.folder / "crasher.cpp")
        self.cluster = self.enterContext(Cluster(4))
        recording = self.submit("sky", ANTENNAS, "--record")
        self.submit("west", [0, 1, 2, 3])
        self.submit("east", [2, 3, 4])
        self.submit("pulsar", ANTENNAS, "--beam", "source:170,-50")
        self.submit("faulty", [0, 4], "--plugin", plugin, "--voltage-stage", "crasher")
        products = "west", "east", "pulsar"
        sky = self.write_sky([dict(ra_deg=170, dec_deg=-50, flux=FLUX)])
        self.voltages = [tidelock("sky", recording, f"ant{i}", "--sky", sky, "--until", ROUNDS) for i in ANTENNAS]

        self.feed(0, ROUNDS // 2)
        eventually(lambda: self.status("faulty")["state"] == "failed")
        self.assertRegex(self.status("faulty")["failure"], "crashed 3 times in round 700")
        eventually(lambda: all(self.status(run)["outputs"][0]["saved"] > 800 for run in products))
        eventually(lambda: not self.status("sky")["problems"])
        victim = named(self.status("sky")["inputs"], "ant2")["machines"][0]
        self.cluster.kill(victim)
        shutil.rmtree(self.cluster.root / victim)
        self.feed(ROUNDS // 2, ROUNDS)
        eventually(lambda: all(self.status(run)["state"] == "done" for run in products))

        for run in products:
            self.assertRegex(self.call("audit", "--run", run), b"^identical")
        for i in ANTENNAS:
            self.assertTrue(self.call("read", "--feed", f"ant{i}", "--run", "sky") == self.voltages[i])
        for round in 100, ROUNDS - 1000:
            frame = self.voltages[2][round * FRAME:(round + 1) * FRAME]
            holders = eventually(lambda: self.holders(frame), ignoring=FileNotFoundError)
            self.assertEqual(holders, {self.status("sky")["run"]})

        client = connect(etcd=self.cluster.etcd, key=self.cluster.root / "key")
        west, east = (radio.read(client, run=run).between("ant2", "ant3") for run in ("west", "east"))
        self.assertEqual(len(west), INTEGRATIONS)
        np.testing.assert_array_equal(west, east)
        np.testing.assert_allclose(west[1:, 2:-2].mean(axis=(1, 2)), FLUX, atol=0.05)
        filterbank = self.call("beam", "source", "--run", "pulsar", "--from", INTEGRATION)
        powers = np.frombuffer(filterbank.partition(b"HEADER_END")[2], "<f4").reshape(-1, 16)
        self.assertAlmostEqual(powers[:, 2:-2].mean(), 1 + len(ANTENNAS) * FLUX, delta=0.1)

        self.call("submit", self.folder / "pulsar.toml", "--name", "late", "--feeds-of", "sky",
                  "--from", 2 * INTEGRATION, "--to", END)
        at = "--etcd", self.cluster.etcd, "--key", self.cluster.root / "key"
        for words, reason in ((("beam", "source", "--run", "late", "--from", 0), "starts at round"),
                              (("ms", "--run", "late", "--from", 0, "--to", self.folder / "a.ms"), "starts at round"),
                              (("ms", "--run", "sky", "--to", self.folder / "a.ms"), "is a recording")):
            done = attempt(*words, *at)
            self.assertEqual(done.returncode, 2, done.stderr)
            self.assertIn(reason, done.stderr)


if __name__ == "__main__":
    unittest.main()
