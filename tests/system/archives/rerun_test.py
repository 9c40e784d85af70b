"""A run is audited, replayed and pinned where it lies."""
# Cores: 1
import datetime
import json
import os
import re
import signal
import subprocess
import unittest

from support.nights import FRAME, GRAPH, Nights
from support.agents import ROOT, eventually, named, program

# `suspect` has no output, and what it writes is stirred into the state of the node after it.
SUSPECT = """
name = "suspect"
plugins = ["sum.so"]
defaults = { frame = 64 }
node = [{ name = "dish", stage = "input" }, { name = "suspect", stage = "sum" }, { name = "last", stage = "mix", params = { seed = 2 } }]
link = [{ from = "dish", to = "suspect" }, { from = "suspect", to = "last" }]
output = [{ name = "out", from = "last" }]
"""


class Reruns(Nights):
    def setUp(self):
        self.start(3)

    def observe_synthetic(self, rounds, *options, graph=None):
        self.call("submit", graph or self.graph, "--name", "night", "--rounds", rounds, "--rate", "max", "--synthetic", 1,
                  "--checkpoint-every", 1000, *options)
        eventually(lambda: self.status()["state"] == "done" and self.status()["kept_checkpoints"] >= (rounds - 100) // 1000)

    def audit(self, *options, run="night"):
        return self.call("audit", "--run", run, *options).decode().splitlines()

    def build_plugin(self, folder, *flags, source="faulty_stages.cpp"):
        (self.root / folder).mkdir(exist_ok=True)
        subprocess.run(["c++", "-std=c++20", "-shared", "-fPIC", f"-I{ROOT}/include", *flags, "-o", self.root / folder / "sum.so",
                        ROOT / "tests/support/stages" / source], check=True)
        return self.root / folder / "sum.so"

    def test_a_span_is_audited_and_replayed_from_the_checkpoint_before_it(self):
        self.observe_synthetic(9500)
        self.assertEqual(self.audit("--at-once", 3), ["identical", "rounds 0 up to 9500 of run night, from its start"])
        span = "--from", 7100, "--to", 7300
        self.assertEqual(self.audit(*span)[1], "rounds 7100 up to 7300 of run night, from its checkpoint at round 7000, which was trusted")
        self.assert_refused(self.attempt("audit", "--to", 9501), "only up to round 9500")

        self.call("replay", "--name", "slice", *span)
        self.assertTrue(self.call("read", "--run", "slice", "out", "--from", 7100) == self.reference(7300)[7100 * FRAME:])
        self.assertEqual(self.audit(run="slice")[0], "identical")
        self.assert_refused(self.attempt("read", "--run", "slice", "--feed", "dish"), "belongs to the run")
        self.assert_refused(self.attempt("replay", "--name", "slice"), "already a run named slice")

        (self.root / "other.toml").write_text(GRAPH.replace("seed = 1", "seed = 2, pages = 3").replace('"sum" }]\noutput', '"sum", delay = 3 }]\noutput'))
        self.call("replay", "--name", "other", "--to", 2000, "--graph", self.root / "other.toml")
        self.assertTrue(self.call("read", "--run", "other", "out") == self.reference(2000, graph="other.toml"))
        self.call("replay", "--name", "late", *span, "--graph", self.root / "other.toml")
        self.assertEqual(self.audit(run="late")[0], "identical")
        (self.root / "unfit.toml").write_text(GRAPH.replace("dish", "horn"))
        self.assert_refused(self.attempt("replay", "--name", "unfit", "--graph", self.root / "unfit.toml"), "same input nodes")

        self.assertEqual(self.status()["name"], "night")
        self.assertEqual(set(self.states()), {"night", "slice", "other", "late"})
        self.call("delete", "--run", "night")
        self.assertEqual(len(self.call("read", "--run", "other", "out")), 2000 * FRAME)

    def test_an_import_is_audited_and_replayed_in_every_round_of_its_archive(self):
        # A node that has no output lies much deeper than the one that has.
        self.graph.write_text(GRAPH.replace("node = [", 'node = [{ name = "deep", stage = "mix", params = { seed = 2 } }, ')
                              .replace("link = [", 'link = [{ from = "dish", to = "deep", delay = 600, bound = 700 }, '))
        self.observe_synthetic(3900)
        os.environ["XDG_CONFIG_HOME"] = str(self.root)
        said = self.attempt("export", self.root / "archive", "--from", 2100, "--to", 2300).stderr
        first = int(re.search(r"rounds (\d+) up to 2300", said)[1])
        self.call("import", self.root / "archive", "--name", "back")
        self.call("replay", "--run", "back", "--name", "again")
        self.assertTrue(self.call("read", "--run", "again", "out", "--from", first) == self.reference(2300)[first * FRAME:])
        for run in ("back", "again"):
            self.assertRegex("\n".join(self.audit(run=run)), f"^identical\nrounds {first} up to 2300 ")

    def test_a_replay_within_a_pin_is_audited_whole(self):
        self.call("submit", self.graph, "--name", "night", "--retain", 500, "--checkpoint-every", 400)
        self.call("pin", "--from", 1300, "--to", 1700)
        self.feed_until_trimmed(4000, 2500)
        self.call("stop")
        self.call("replay", "--name", "burst", "--from", 1300, "--to", 1700)
        self.assertRegex("\n".join(self.audit(run="burst")), "^identical\nrounds 1300 up to 1700 ")

    def test_a_pin_is_replayed_through_links_that_delay_its_output_beyond_it(self):
        deep = self.root / "deep.toml"
        deep.write_text(GRAPH.replace('"sum" }]\noutput', '"sum", delay = 1000, bound = 1100 }]\noutput'))
        span = "--from", 2300, "--to", 2700, "--graph", deep
        self.call("submit", self.graph, "--name", "night", "--retain", 5000, "--checkpoint-every", 400)
        self.call("pin", "--from", 1300, "--to", 1700)
        self.feed(0, 3000)
        self.call("replay", "--name", "before", *span)
        self.feed_until_trimmed(12000, 4000)
        self.call("replay", "--name", "after", *span)
        before, after = (self.call("read", "--run", run, "out", "--from", 2300) for run in ("before", "after"))
        self.assertTrue(len(after) == 400 * FRAME and after == before)
        for run in ("before", "after"):
            self.assertRegex("\n".join(self.audit(run=run)), "^identical\nrounds 2300 up to 2700 ")
        self.assert_refused(self.attempt("replay", "--name", "beyond", "--from", 2300, "--to", 3500, "--graph", deep), "within a pin")

    def test_the_same_command_resumes_a_replay_of_a_run_that_has_moved_on(self):
        self.call("submit", self.graph, "--name", "night", "--rate", "max")
        for first, end in ((0, 500), (500, 1000)):
            self.feed(first, end)
            self.await_saved(end + 32)
            self.call("replay", "--name", "again")
            self.assertTrue(self.call("read", "--run", "again", "out") == self.reference(532))
        self.assert_refused(self.attempt("replay", "--name", "again", "--to", 1000), "already a run named again")

    def test_an_audit_does_not_give_way_to_a_run_whose_feed_is_silent(self):
        # At the least pace, which is a twentieth of a stretch a second, this would take ten minutes.
        self.call("submit", self.graph, "--name", "night", "--checkpoint-every", 100)
        self.feed(0, 3000)
        self.await_saved(3000)
        self.assertEqual(self.audit()[0], "identical")

    def test_a_plugin_that_differs_in_one_round_is_named_with_that_round(self):
        self.build_plugin(".")
        (self.root / "suspect.toml").write_text(SUSPECT)
        self.observe_synthetic(5500, graph=self.root / "suspect.toml")
        self.cut_power()
        self.power_on(*self.cluster.machines)
        # The last is in the unfinished stretch, and so late that no output shows it.
        for planted in (2345, 5499):
            plugin = self.build_plugin(str(planted), f"-DOFF_BY_ONE_AT={planted}")
            done = self.attempt("audit", "--plugin", plugin, "--at-once", 2)
            self.assertEqual((done.returncode, done.stdout.decode().splitlines()[:1]),
                             (1, [f"different: node suspect is the first to differ, in round {planted}"]), done.stderr)
        verdict = json.loads(self.attempt("audit", "--plugin", plugin, "--json").stdout)
        self.assertEqual((verdict["identical"], verdict["node"], verdict["round"]), (False, "suspect", planted))
        self.assertEqual(self.audit("--plugin", plugin, "--to", 4000)[0], "identical")

    def test_a_checkpoint_between_two_pieces_that_cannot_be_had_hides_no_difference(self):
        self.build_plugin(".", source="integrating_stage.cpp")
        changed = self.build_plugin("changed", f'-DGATE="{self.root / "gate"}"', source="integrating_stage.cpp")
        (self.root / "suspect.toml").write_text(SUSPECT)
        self.observe_synthetic(8500, graph=self.root / "suspect.toml")
        audit = subprocess.Popen([program.PROGRAM, "audit", "--plugin", changed, "--at-once", "2", *self.cluster.address],
                                 stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True)
        self.addCleanup(audit.kill)
        second = eventually(lambda: next((name for name in self.states() if re.fullmatch("audit-.*-2", name)), None))
        seam = eventually(lambda: (status := self.status("--run", second))["state"] == "done" and status)["rerun"]["checkpoint"]
        # The state goes wrong in the first stretch, and no output shows it until the last.
        for record in self.root.glob("*/runs/*/stretches/*.rec"):
            if int(record.name.split("-")[0]) * 1000 <= seam:
                record.write_bytes(b"")
        (self.root / "gate").touch()
        said, remarks = audit.communicate(timeout=90)
        self.assertEqual((audit.returncode, said.split(":")[0]), (1, "different"), said + remarks)
        self.assertIn(f"not seen to reach, at rounds {seam}; auditing again", remarks)

    def test_an_audit_holds_its_run_and_survives_a_lost_machine(self):
        self.graph.write_text(GRAPH.replace("seed = 1", "seed = 1, work = 300"))
        self.observe_synthetic(6000)
        # It goes slowly at first, beside a live run.
        self.call("submit", self.root / "tapped.toml", "--name", "live", "--rate", 100, "--synthetic", 2)
        audit = subprocess.Popen([program.PROGRAM, "audit", "--run", "night", *self.cluster.address], stdout=subprocess.PIPE)
        self.addCleanup(audit.kill)
        name = eventually(lambda: next((name for name in self.states() if name.startswith("audit")), None))
        node = eventually(lambda: [node for node in self.status("--run", name)["nodes"] if node["name"] == "sum" and node["pid"]])[0]
        os.kill(node["pid"], signal.SIGSTOP)
        self.assertEqual(self.status("--run", name)["rerun"]["of"], "night")
        self.assert_refused(self.attempt("delete", "--run", "night"), "in use by run audit")
        self.destroy(node["machine"])
        self.call("stop", "--run", "live")
        self.assertEqual(audit.communicate(timeout=90)[0].splitlines()[0], b"identical")
        self.assertEqual(set(self.states()), {"night", "live"})

    def test_a_pinned_span_outlasts_retention_and_every_disk(self):
        began = datetime.datetime.now(datetime.timezone.utc)
        self.call("submit", self.graph, "--name", "night", "--retain", 500, "--checkpoint-every", 400)
        self.feed(0, 1500)
        eventually(lambda: self.status()["kept_checkpoints"])
        self.assertEqual(self.call("pin", "--from", 1300, "--to", 1700, "--name", "burst"), b"burst\n")
        later = [(began + datetime.timedelta(seconds=seconds)).strftime("%Y-%m-%dT%H:%M:%S.%fZ") for seconds in (600, 600.5)]
        first, end = map(int, re.findall(r"\d+", self.call("pin", "--from", later[0], "--to", later[1]).decode()))
        self.assertTrue(1_000_000 < first <= 1_200_000 and end - first in (1000, 1001), (first, end))
        self.call("unpin", f"{first}-{end}")

        self.feed_until_trimmed(6000, 4001, begin=1500)
        eventually(lambda: all(log["first"] > 4000 for log in self.status()["inputs"] + self.status()["outputs"]))
        # It may have had to begin with an earlier checkpoint.
        eventually(lambda: self.status()["pins"] == [{"name": "burst", "from": 1300, "to": 1700, "checkpoint": 1200}])
        self.call("stop")
        for machine in self.cluster.machines:
            self.await_redundancy()
            self.destroy(machine)
            self.cluster.start(machine)
            eventually(lambda: named(self.status()["machines"], machine)["pid"] == self.cluster.groups[machine].pid)
        self.await_redundancy()

        span = "--from", 1300, "--to", 1700
        self.assertTrue(self.call("read", "out", *span) == self.reference(1700)[1300 * FRAME:])
        self.assertEqual(self.audit(*span), ["identical", "rounds 1300 up to 1700 of run night, from its checkpoint at round 1200, which was trusted"])
        self.assertEqual(self.audit()[0], "identical")
        self.assert_refused(self.attempt("read", "out", "--from", 1300, "--to", 3000), "trimmed", 1)
        self.assert_refused(self.attempt("audit", "--from", 3000, "--to", 3100), "trimmed")
        self.assert_refused(self.attempt("pin", "--from", 3000, "--to", 3100), "trimmed")
        self.assert_refused(self.attempt("delete", "--run", "night"), "pinned")
        self.call("unpin", "burst")
        eventually(lambda: not self.status()["outputs"][0]["pinned"])
        self.assert_refused(self.attempt("read", "out", *span), "trimmed", 1)


if __name__ == "__main__":
    unittest.main()
