"""A trigger keeps what it has seen from retention, however long the dump takes."""
# Cores: 2
import contextlib
import json
import os
import signal
import tempfile
import unittest
from pathlib import Path

from radio_support.night import Night, connect, radio, tidelock
from radio_support.scratch import eventually, named
from tidelock import BadInput, build_plugin

STAGES = """
#include <stdexcept>
#include <tidelock/radio/events.hpp>
using namespace tidelock;

template <int kBeforeMs, int kAfterMs, Round... kRounds>
struct Alarm : Stage {
  explicit Alarm(const Setup&) {}
  void step(const Step& step) override {
    if (step.round == 7000) throw std::runtime_error("it breaks");
    const bool is_due = ((step.round == kRounds) || ...);
    step.ports[0].as<radio::Event>()[0] = {is_due * kBeforeMs / 1e3f, is_due * kAfterMs / 1e3f, 1, 2};
  }
};
TIDELOCK_PLUGIN(
    {.name = "brief", .params = {radio::SampleClock::parameter(), lag_parameter()},
     .make = make<Alarm<50, 100, 500, 2500>>},
    {.name = "last", .params = {radio::SampleClock::parameter(), lag_parameter()},
     .make = make<Alarm<50, 1000, 6500>>},
    {.name = "twice", .params = {radio::SampleClock::parameter(), lag_parameter()},
     .make = make<Alarm<800, 1000, 1200, 4000>>},
    {.name = "long", .params = {radio::SampleClock::parameter(), lag_parameter()},
     .make = make<Alarm<2000, 3000, 2500>>})
"""
FRAME, RETAIN = 4096, 400  # A round lasts 1 ms.
LAG = 128  # The outputs are so many rounds ahead of the feeds.


class Retention(Night):
    @classmethod
    def setUpClass(cls):
        source = Path(cls.enterClassContext(tempfile.TemporaryDirectory()), "stages.cpp")
        source.write_text(STAGES)
        cls.plugin = build_plugin(source)

    def watch(self, stage, rate="max"):
        self.design("--bandwidth", "2.048e6", "--frame", FRAME, "--inputs", 2, "--radius", 0.001, "--integration", 96,
                    "--plugin", self.plugin, "--trigger", stage)
        self.night = self.start("--name", "dusk", "--rate", rate, "--retain", RETAIN, "--checkpoint-every", 96)
        self.cluster, self.bursts, self.fed = connect(self.night.dir), self.folder / "bursts", 0
        self.sky = self.random.integers(-30, 30, 8000 * FRAME, dtype="int8").tobytes()
        self.keeper = radio.trigger(self.cluster, stage, self.bursts)

    def feed_up_to(self, end, run="dusk"):
        for antenna in "ant0", "ant1":
            tidelock("feed", "--dir", self.night.dir, "--run", run, antenna, "--from", self.fed,
                     input=self.sky[self.fed * FRAME:end * FRAME])
        self.fed = end

    def await_trimming_of(self, round_):
        eventually(lambda: all(log["first"] > round_ for log in self.cluster.status()["outputs"]))

    def await_pin_of(self, event):
        eventually(lambda: any(f"-{event}-" in pin["name"] for pin in self.cluster.status()["pins"]))

    def await_problem(self, words):
        eventually(lambda: words in str(self.cluster.status(run=self.keeper)["problems"]))

    def kill_the_trigger(self):
        def kill():
            with contextlib.suppress(ProcessLookupError):  # Status may name one that has just ended.
                if pid := named(self.cluster.status(run=self.keeper)["inputs"], "dumped")["source_pid"]:
                    os.kill(pid, signal.SIGKILL)
                    return True
        eventually(kill)

    def dumps(self, count):
        """What each says of itself, once all are written and no pin is left."""
        eventually(lambda: len(list(self.bursts.glob("*/*-*/events.json"))) == count)
        eventually(lambda: not self.cluster.status()["pins"])
        noted = []
        for path in sorted(self.bursts.glob("*/*-*/events.json")):
            noted.append(json.loads(path.read_text()))
            first, end = noted[-1]["dumped"]
            frames = tidelock("vdif", self.graph, "--from", first, "--trust-rate",
                              input=path.with_name("ant1.vdif").read_bytes())
            self.assertTrue(frames == self.sky[first * FRAME:end * FRAME])
        return noted

    def test_bursts_outlast_a_folder_that_cannot_be_written_and_the_trigger_that_saw_them(self):
        self.watch("brief")
        (obstacle := next(self.bursts.iterdir()) / ".unfinished").touch()
        for event in 500, 2500:
            self.feed_up_to(event)
            self.await_pin_of(event)
            self.feed_up_to(event + 1800)
            self.await_trimming_of(event + 800)
        self.await_problem("cannot dump brief-000000000500")
        away = obstacle.parent.rename(self.folder / "unmounted")
        self.kill_the_trigger()
        self.await_problem("must be shared and mounted")
        (away / obstacle.name).unlink()
        away.rename(obstacle.parent)
        for event, noted in zip((500, 2500), self.dumps(2), strict=True):
            self.assertEqual(([each["round"] for each in noted["events"]], noted["dumped"]), ([event], noted["wanted"]))
        eventually(lambda: "cannot dump" not in str(self.cluster.status(run=self.keeper)["problems"]))

    def test_an_event_just_before_the_graph_fails_is_dumped(self):
        self.watch("last")
        self.feed_up_to(8000)
        (noted,) = self.dumps(1)
        self.assertEqual(noted["dumped"], noted["wanted"])

    def test_all_that_was_pinned_is_written_whatever_longest_says_later(self):
        self.watch("brief")
        (obstacle := next(self.bursts.iterdir()) / ".unfinished").touch()
        self.feed_up_to(1000)
        self.await_problem("cannot dump brief-000000000500")
        (pin,) = self.cluster.status()["pins"]
        tidelock("stop", "--dir", self.night.dir, "--run", self.keeper)
        obstacle.unlink()
        tidelock("trigger", *self.night.leave_cluster_idle(), "--run", "dusk", "brief", "--to", self.bursts, "--here",
                 "--longest", 0.01)
        self.assertEqual(self.dumps(1)[0]["dumped"], [pin["from"], pin["to"]])

    def test_a_guests_trigger_pins_what_only_the_host_has_and_outlasts_a_stop(self):
        array = "--bandwidth", "2.048e6", "--frame", FRAME, "--inputs", 2, "--radius", 0.001
        self.design(*array, "--record")
        self.night = self.start("--name", "sky", "--rate", "max")
        self.cluster, self.bursts = connect(self.night.dir), self.folder / "bursts"
        self.sky = self.random.integers(-30, 30, 6000 * FRAME, dtype="int8").tobytes()
        where, self.fed = ("--dir", self.night.dir), 0
        self.feed_up_to(1500, "sky")
        guest = self.write("guest.toml", tidelock("correlator", *array, "--integration", 96, "--plugin", self.plugin,
                                                  "--trigger", "twice").decode())
        submit = "submit", guest, *where, "--name", "dusk", "--feeds-of", "sky", "--from", 1000
        trigger = "trigger", *where, "--run", "dusk", "twice", "--to", self.bursts
        tidelock(*submit)
        tidelock(*trigger)
        eventually(lambda: self.cluster.status(run="dusk")["outputs"][0]["saved"] >= 1500)
        tidelock("stop", *where, "--run", "dusk")  # The dump now waits for the recording.
        eventually(lambda: any(pin["name"].startswith("dumping") for pin in self.cluster.status(run="dusk")["pins"]))
        eventually(lambda: any(pin["from"] < 400 for pin in self.cluster.status(run="sky")["pins"]))
        tidelock(*submit)
        tidelock(*trigger)
        self.feed_up_to(6000, "sky")
        self.assertEqual([noted["dumped"] == noted["wanted"] for noted in self.dumps(2)], [True, True])
        eventually(lambda: not self.cluster.status(run="sky")["pins"])

    def test_an_event_that_reaches_beyond_the_retention_gets_all_that_there_was(self):
        self.watch("long")
        self.feed_up_to(2200)
        self.await_trimming_of(1000)
        self.feed_up_to(2500)
        self.await_pin_of(2500)
        self.feed_up_to(4500)
        self.await_trimming_of(3000)
        self.kill_the_trigger()
        self.feed_up_to(6000)
        (noted,) = self.dumps(1)
        self.assertLess(noted["wanted"][0], 1000)
        self.assertLessEqual(noted["dumped"][0], 2500 + LAG - RETAIN)
        self.assertEqual(noted["dumped"][1], noted["wanted"][1])

    def test_a_schedule_that_would_trim_a_burst_before_its_pin_is_refused(self):
        with self.assertRaisesRegex(BadInput, "--retain 20000 or more"):
            self.watch("brief", rate=1000)
        self.assertFalse(self.bursts.exists())


if __name__ == "__main__":
    unittest.main()
