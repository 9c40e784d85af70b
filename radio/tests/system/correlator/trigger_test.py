"""What a trigger stage can follow, the times of rounds, a trigger's edges, and the astronomers' key."""
# Cores: 2
import json
import unittest
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy as np

from radio_support.night import BAND, SAMPLES, Night, connect, radio, tidelock
from radio_support.scratch import attempt, eventually, frames_of
from tidelock import BadInput, build_plugin

STAGES = """
#include <tidelock/radio/events.hpp>
#include <tidelock/radio/frames.hpp>
using namespace tidelock;

// One byte for each channel: whether any of its values is loud.
struct Loud : Stage {
  explicit Loud(const Setup&) {}
  void step(const Step& step) override {
    const auto values = step.inputs[0].as<std::int8_t>();
    const auto flags = step.ports[0].as<std::int8_t>();
    std::ranges::fill(flags, 0);
    for (std::size_t i = 0; i < values.size(); ++i)
      if (values[i] > 100) flags[i * flags.size() / values.size()] = 127;
  }
};

// Its score is the time of day, and its detail its frame's size.
struct Alarm : Stage {
  explicit Alarm(const Setup& setup) : clock(radio::SampleClock::from(setup)) {}
  void step(const Step& step) override {
    const bool is_loud = std::ranges::max(step.inputs[0].as<std::int8_t>()) > 100;
    const auto of_day = clock.utc(step.round).time_since_epoch() % std::chrono::days(1);
    step.ports[0].as<radio::Event>()[0] = {is_loud * 0.05f, is_loud * 0.2f,
                                           std::chrono::duration<float>(of_day).count(),
                                           static_cast<float>(step.inputs[0].size)};
  }
  radio::SampleClock clock;
};
TIDELOCK_PLUGIN({.name = "loud", .make = make<Loud>},
                {.name = "alarm", .params = {radio::SampleClock::parameter(), lag_parameter()}, .make = make<Alarm>},
                {.name = "second", .params = {radio::SampleClock::parameter(), lag_parameter()}, .make = make<Alarm>})
"""
START = np.datetime64("2027-01-01")


def seconds(times):
    return (times - START) / np.timedelta64(1, "s")


class Trigger(Night):
    def test_bursts_are_merged_cut_to_the_logs_and_dumped_by_whoever_may_pin(self):
        plugin = build_plugin(self.write("stages.cpp", "#include <algorithm>" + STAGES))
        self.begin("--inputs", 2, "--radius", 0.001, "--integration", 200, "--engines", 2, "--plugin", plugin,
                   "--array-stage", "loud:1", "--trigger", "alarm", "--trigger", "second@loud")
        cluster = connect(self.night.dir)
        keeper = radio.trigger(cluster, "alarm", self.folder / "kept", antennas="ant1")
        signal = self.noise(1200 * SAMPLES)
        for at in 20, 500, 600, 1000:
            signal[at * SAMPLES + 800:at * SAMPLES + 1300] += 10
        for antenna in "ant0", "ant1":
            tidelock("feed", *self.dusk, antenna, input=frames_of(signal))
        self.night.wait_for_round(1200)
        for output, size in ("alarm", 128 * 2 * 32), ("second", 128):
            events = cluster.read(output, stop=1200, dtype=np.float32)
            rounds = np.flatnonzero(events[:, 0])
            times_s = seconds(radio.utc(self.graph, output, rounds))
            np.testing.assert_allclose(events[rounds, 2], times_s, atol=1e-6)
            self.assertEqual(events[rounds[0], 3], size)
            for at in 20, 500, 600, 1000:  # The middle of the tone is in one of those rounds.
                self.assertTrue(((times_s <= at / 1000 + 0.0005) & (at / 1000 + 0.0005 < times_s + 0.001)).any())
        seen = radio.read(cluster)
        first_slice = int(np.argmax(seconds(radio.utc(cluster, "visibilities", range(1200))) > -0.001))
        np.testing.assert_allclose(seconds(radio.utc(cluster, "visibilities", [first_slice, first_slice + 399])),
                                   seconds(seen.times[:2]) - 0.1, atol=1e-8)
        for start, first in (first_slice, 0), (first_slice + 1, 1):
            self.assertEqual(radio.read(cluster, start=start).times[0], seen.times[first])
        self.assertEqual(seconds(radio.utc(cluster, "ant0", 1500)), 1.5)
        self.assertRaisesRegex(BadInput, "no output or feed", radio.utc, cluster, "alarms", 0)
        self.assertRaisesRegex(BadInput, "whole numbers", radio.utc, cluster, "alarm", -1)

        access = self.night.leave_cluster_idle()
        eventually(lambda: cluster.status(run=keeper)["state"] == "done")
        self.assertFalse(cluster.status()["pins"])
        kept = sorted((self.folder / "kept").glob("*/alarm-*"))
        spans = [json.loads((dump / "events.json").read_text())["dumped"] for dump in kept]
        np.testing.assert_allclose(spans, [[0, 222], [449, 802], [949, 1200]], atol=2)
        self.assertEqual({file.name for file in kept[0].iterdir()}, {"events.json", "ant1.vdif"})

        key = self.write("astronomers.key", tidelock("key", "astronomers", self.night.dir / "key").decode())
        theirs = *access[:3], key
        printed = tidelock("trigger", *theirs, "alarm", "--to", self.folder / "own", "--here", "--keep-pins")
        self.assertEqual([Path(path, "ant1.vdif").read_bytes() for path in printed.decode().split()],
                         [(dump / "ant1.vdif").read_bytes() for dump in kept])
        with self.subTest("another trigger leaves kept pins"):
            tidelock("trigger", *access, "alarm", "--to", self.folder / "own", "--here")
            self.assertEqual(len(cluster.status()["pins"]), 3)
        with self.subTest("other antennas get dumps of their own"):
            printed = tidelock("trigger", *access, "alarm", "--to", self.folder / "kept", "--here",
                               "--antennas", "ant0")
            self.assertEqual([Path(path, "ant0.vdif").exists() for path in printed.decode().split()], [True] * 3)
        tidelock("pin", *theirs, "--from", 5, "--to", 9, "--name", "mine")
        tidelock("dump", self.folder / "dump", *theirs, "--from", 10, "--to", 20)
        tidelock("read", *theirs, "alarm", "--to", 10)
        pins = cluster.status()["pins"]
        self.assertEqual(len(pins), 5)
        for command in (("unpin", "mine"), ("pin", "--from", 6, "--to", 7, "--name", "mine"), ("stop",),
                        ("delete", "--run", keeper), ("submit", self.graph, "--name", "theirs"),
                        ("replay", "--name", "theirs"), ("audit",), ("trigger", "alarm", "--to", self.folder / "more"),
                        ("export", self.folder / "spans", "--follow"),
                        ("dump", self.folder / "more", "--from", 10, "--to", 20, "--unpin")):
            done = attempt(*command, *theirs)
            self.assertEqual(done.returncode, 2, (command, done.stderr))
            self.assertRegex(done.stderr, "this key|already has a pin")
        self.assertEqual((cluster.status()["pins"], len(cluster.runs())), (pins, 2))
        reader = self.write("reader.key", tidelock("key", "read-only", self.night.dir / "key").decode())
        self.assertIn("read-only", attempt("pin", *access[:3], reader, "--from", 1, "--to", 2).stderr)

        done = attempt("correlator", *BAND, "--inputs", 2, "--plugin", plugin, "--trigger", "alarm@vela")
        self.assertEqual(done.returncode, 2)
        self.assertIn("no --beam or --array-stage 'vela'", done.stderr)

    def test_the_astronomers_key_leaves_room_for_other_pins(self):
        self.begin("--inputs", 2)
        access = self.night.leave_cluster_idle()
        key = self.write("astronomers.key", tidelock("key", "astronomers", self.night.dir / "key").decode())

        def pin(name, key=key):
            return attempt("pin", *access[:3], key, "--from", 0, "--to", 9, "--name", f"pin{name}")

        with ThreadPoolExecutor(3) as pool:
            refusals = [done.stderr for done in pool.map(pin, range(502)) if done.returncode != 0]
        self.assertEqual(len(refusals), 2)
        self.assertIn("this key", refusals[0])
        self.assertEqual(pin(0).returncode, 0)  # It is there already.
        self.assertEqual(pin("operators", access[3]).returncode, 0)


if __name__ == "__main__":
    unittest.main()
