"""Graphs that follow the feeds of a recording."""
import json
import unittest

from support.agents import eventually, named
from support.nights import FRAME, GRAPH, Nights
from support.program import frozen_unnoticed

RECORDING = f"""
name = "sky"
rate = 1000
defaults = {{ frame = {FRAME}, params = {{ start = 1800000000 }} }}
node = [{{ name = "dish", stage = "input" }}, {{ name = "horn", stage = "input", frame = 8 }}]
"""


class Guests(Nights):
    def record(self, *options):
        self.start(3)
        self.call("submit", self.write("sky", RECORDING), "--machines", 3, "--synthetic", 1, *options)

    def write(self, name, text):
        (self.root / f"{name}.toml").write_text(text)
        return self.root / f"{name}.toml"

    def follow(self, name, *options, graph=None):
        return self.attempt("submit", graph or self.graph, "--name", name, "--feeds-of", "sky", *options)

    def begin(self, *arguments, **options):
        done = self.follow(*arguments, "--json", **options)
        self.assertEqual(done.returncode, 0, done.stderr)
        return json.loads(done.stdout)["feeds_of"]["from"]

    def finish(self, name):
        eventually(lambda: self.status("--run", name)["state"] == "done")

    def test_a_guest_outlasts_a_machine_is_audited_and_outlives_its_recording(self):
        self.record()
        self.begin("first")
        self.await_saved(1000)
        machine = named(self.status()["inputs"], "dish")["machines"][0]
        self.cluster.kill(machine)
        self.await_saved(4100)
        self.assert_exact(4000)
        self.cluster.start(machine)
        self.assert_refused(self.attempt("feed", "dish", input=bytes(FRAME)), "belongs to the run")
        self.call("stop", "--run", "sky")
        self.assert_refused(self.attempt("delete", "--run", "sky"), "in use by run first")
        self.call("stop")
        self.assertRegex(self.call("audit"), b"^identical")
        self.assert_refused(self.attempt("audit", "--run", "sky"), "computes nothing")

        self.begin("later", "--from", "2027-01-15T08:00:01", "--to", "2027-01-15T08:00:02.5")
        self.finish("later")
        self.call("replay", "--run", "sky", "--name", "again", "--graph", self.graph, "--from", 1000, "--to", 2500)
        later = self.call("read", "out", "--from", "2027-01-15T08:00:01")
        self.assertEqual([len(later), len(self.call("read", "out"))], [1500 * FRAME] * 2)
        self.assertTrue(later == self.call("read", "out", "--run", "again", "--from", 1000))
        self.call("replay", "--run", "later", "--name", "later-again")
        for run in ("later", "again", "later-again"):
            self.assertRegex(self.call("audit", "--run", run), b"^identical")
        self.assertEqual(self.audited_export("whole", "--run", "first", "--to", 4000), range(4000))

        self.call("delete", "--run", "sky")
        self.assertTrue(self.call("read", "out", "--run", "first", "--to", 4000) == self.reference(4000))
        audit = self.attempt("audit", "--run", "first")
        self.assertEqual(audit.returncode, 1)
        self.assertRegex(audit.stdout, b"^could not tell: .* has been deleted")
        self.await_redundancy()

    def test_a_frozen_guest_falls_out_of_the_retention_and_holds_nobody_up(self):
        self.record("--retain", 6000)
        self.begin("frozen")
        first = self.begin("sound", "--from", "now")
        self.call("pin", "--from", first + 1500, "--to", first + 2000, "--name", "burst")
        with frozen_unnoticed(named(self.status("--run", "frozen")["nodes"], "sum")["pid"]):
            eventually(lambda: self.status("--run", "frozen")["state"] == "failed")
        self.assertRegex(self.status("--run", "frozen")["failure"], "fallen out of the retention of run sky")
        self.assert_refused(self.follow("late"), "trimmed; give --from now")
        self.assertEqual(self.begin("sound", "--from", "now"), first)
        eventually(lambda: named(self.status("--run", "sky")["inputs"], "dish")["first"] > first + 2000)
        self.assertRegex(self.call("audit", "--from", first + 1500, "--to", first + 2000), b"^identical")
        self.begin("pinned", "--from", first + 1600, "--to", first + 1900)
        self.finish("pinned")
        self.assertGreater(len(self.audited_export("live", "--run", "sound")), 1000)
        self.call("unpin", "burst", "--run", "sound")
        self.assertEqual(self.status("--run", "sky")["pins"], [])

    def test_a_guest_has_its_own_inputs_and_a_misfit_is_refused(self):
        self.record("--rounds", 500, "--rate", "max")
        mixed = GRAPH.replace('node = [', 'node = [{ name = "own", stage = "input" }, ')
        mixed = mixed.replace('link = [', 'link = [{ from = "own", to = "sum" }, ')
        self.begin("mixed", "--rounds", 500, "--synthetic", 0, graph=(mixed := self.write("mixed", mixed)))
        self.finish("mixed")
        self.assertTrue(self.call("read", "out") == self.reference(500, 0, "mixed.toml"))
        self.assertRegex(self.call("audit"), b"^identical")
        for graph, options, reason in ((GRAPH.replace("dish", "horn"), [], "frames of 8 bytes"),
                                       (GRAPH.replace("dish", "dash"), [], "which has dish, horn"),
                                       (GRAPH, ["--from", 9, "--rounds", 9], "would begin at round 9"),
                                       (GRAPH, ["--from", "2020-01-01T00:00:00"], "before run sky began"),
                                       (GRAPH, ["--from", "soon"], "neither a round nor a time")):
            self.assert_refused(self.follow("bad", *options, graph=self.write("bad", graph)), reason)
        self.assert_refused(self.follow("mixed", "--from", 7, "--synthetic", 0, graph=mixed), "already a run")
        self.assert_refused(self.attempt("submit", self.graph, "--feeds-of", "mixed"), "follow run sky instead")
        self.assert_refused(self.attempt("submit", self.graph, "--feeds-of", "ski"), "no run named ski")
        self.assertEqual(set(self.states()), {"sky", "mixed"})


if __name__ == "__main__":
    unittest.main()
