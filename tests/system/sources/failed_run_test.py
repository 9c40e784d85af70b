"""A run whose graph has failed goes on logging its feeds, until it is stopped."""
import json
import signal
import subprocess
import sys
import unittest

from support.agents import attempt, eventually, named, tidelock
from support.nights import FRAME, Nights
from support.program import PROGRAM, ROOT

STAGE = r"""
#include <filesystem>
#include <tidelock/stage.hpp>
struct Fragile : tidelock::Stage {
  explicit Fragile(const tidelock::Setup& setup) : mended(setup.get<std::string>("mended")) {}
  void step(const tidelock::Step& step) override {
    if (step.round >= 300 && !std::filesystem::exists(mended)) throw std::runtime_error("the dish is on fire");
    const auto words = step.inputs[0].as<std::uint32_t>();
    std::copy(words.begin(), words.end(), step.ports[0].as<std::uint32_t>().begin());
  }
  std::string mended;
};
TIDELOCK_PLUGIN({.name = "fragile", .inputs = {1, 1}, .ports = {1, 1},
                 .params = {{.name = "mended", .kind = tidelock::Kind::text}}, .make = tidelock::make<Fragile>})
"""
ANTENNA = f"""
import itertools, sys
for number in itertools.count(int(sys.argv[1])):
    sys.stdout.buffer.write(number.to_bytes({FRAME}, "little"))
"""
GRAPH = """
name = "night"
rate = 500
plugins = ["fragile.so"]
defaults = {{ frame = {frame} }}
node = [{{ name = "dish", stage = "input" }},
        {{ name = "antenna", stage = "input", source = "{python} {root}/antenna.py {{from}}" }},
        {{ name = "bad", stage = "fragile", params = {{ mended = "{root}/mended" }} }}]
link = [{{ from = "dish", to = "bad" }}]
output = [{{ name = "out", from = "bad" }}, {{ name = "copy", from = "antenna" }}]
"""


def counted(first, end):
    return b"".join(number.to_bytes(FRAME, "little") for number in range(first, end))


class FailedRun(Nights):
    def setUp(self):
        self.start(3)
        subprocess.run(["g++", "-std=c++20", "-shared", "-fPIC", f"-I{ROOT}/include", "-xc++", "-", "-o",
                        self.root / "fragile.so"], input=STAGE.encode(), check=True)
        (self.root / "antenna.py").write_text(ANTENNA)
        self.graph.write_text(GRAPH.format(frame=FRAME, python=sys.executable, root=self.root))

    def send(self, first, end):
        self.call("feed", "dish", "--from", first, input=counted(first, end))

    def fail_the_graph(self, *options):
        self.call("submit", self.graph, "--machines", 3, *options)
        self.send(0, 1000)
        eventually(lambda: self.status()["state"] == "failed")

    def antenna(self):
        return named(eventually(lambda: self.status()["inputs"]), "antenna")

    def assert_the_source_goes_on(self):
        antenna = self.antenna()
        first, end = antenna["first"], antenna["acked"] + 1000
        logged = self.call("read", "--feed", "antenna", "--follow", "--from", first, "--to", end)
        self.assertTrue(logged == counted(first, end))

    def test_a_follower_of_its_output_is_told(self):
        self.fail_the_graph()
        done = self.attempt("read", "out", "--follow", "--to", 1000)
        self.assertEqual(done.returncode, 1)
        self.assertRegex(done.stderr, "run night has failed: .*the dish is on fire")

    def test_a_replay_takes_all_that_it_has_logged(self):
        self.fail_the_graph()
        self.call("stop")
        self.graph.write_text(f'defaults.frame = {FRAME}\nnode = [{{ name = "dish", stage = "input" }}]\n'
                              'output = [{ name = "out", from = "dish" }]')
        self.call("replay", "--name", "again", "--graph", self.graph)
        self.assertTrue(self.call("read", "out", "--run", "again") == counted(0, 1000))

    def test_it_logs_through_the_loss_of_a_machine_and_of_etcd_until_it_is_stopped(self):
        self.fail_the_graph()
        head = self.antenna()["machines"][0]
        self.cluster.kill(head)
        self.assert_the_source_goes_on()
        self.cluster.start(head)
        self.await_redundancy()

        self.cut_power()
        self.lose_etcd()
        self.power_on("m0", "m1", "m2")
        self.call("recover", "--machines", 3)
        self.assert_the_source_goes_on()
        self.send(1000, 2000)

        self.assertGreater(self.status()["room_ends_in_s"], 0)
        self.assertRegex(self.call("status").decode(), r"logged until .*stop.*room for them ends in \d")
        self.assert_refused(self.attempt("delete", "--run", "night"), "still logs its feeds")
        self.call("stop")
        status = self.status()
        self.assertEqual((status["state"], status["logging"]), ("failed", False))
        eventually(lambda: self.antenna()["source_pid"] == 0)
        self.assertTrue(self.call("read", "--feed", "dish", "--follow") == counted(0, 2000))
        self.call("delete", "--run", "night")

    def test_it_keeps_all_input_since_its_checkpoint_whatever_its_retention(self):
        self.fail_the_graph("--retain", 10)
        self.send(1000, 3000)
        self.assert_the_source_goes_on()
        (self.root / "mended").touch()
        self.call("submit", self.graph)
        self.assertTrue(self.call("read", "out", "--follow", "--from", 332, "--to", 3032) == counted(300, 3000))
        self.assert_the_source_goes_on()

    def test_run_outlasts_its_graph_until_it_is_interrupted_or_has_all_its_input(self):
        for options in ([], ["--rounds", "2000"]):
            where = ["--dir", self.root / f"folder{len(options)}"]
            run = self.enterContext(subprocess.Popen([PROGRAM, "run", self.graph, *where, *options],
                                                     stderr=subprocess.PIPE, text=True))
            self.addCleanup(run.terminate)
            self.assertTrue(any("watch it at" in line for line in run.stderr))
            tidelock("feed", *where, "dish", input=counted(0, 1000))
            self.assertTrue(any("feeds are logged until" in line for line in run.stderr))
            tidelock("feed", *where, "dish", "--from", 1000, input=counted(1000, 2000))
            if not options:
                run.send_signal(signal.SIGINT)
            self.assertIn("the dish is on fire", run.communicate(timeout=60)[1])
            self.assertEqual(run.returncode, 1)
            self.assertEqual(json.loads(tidelock("status", *where, "--json"))["state"], "failed")
            self.assertTrue(tidelock("read", *where, "--feed", "dish") == counted(0, 2000))
            self.assertEqual(attempt("delete", *where, "--run", "night").returncode, 0)


if __name__ == "__main__":
    unittest.main()
