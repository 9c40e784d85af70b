"""Export, replay and audit, with real clusters."""
# Cores: 1
import hashlib
import json
import os
import random
import shutil
import signal
import subprocess
import unittest

from support.cli import Case, Run, attempt, build_plugin, eventually, named, tidelock

ROUNDS, FRAME = 3000, 1024
FIRST = "0" * 15  # The name of a first piece.

# Two parts, a cycle, and links that hold frames at a cut.
GRAPH = """
name = "night"
rate = 2000
plugins = ["lib/sum.so"]
defaults = { frame = 1024 }
node = [{ name = "dish", stage = "input" }, { name = "sum", stage = "sum" },
        { name = "a", stage = "mix", params = { seed = 1, pages = 3 } }, { name = "b", stage = "mix", params = { seed = 2 } },
        { name = "alone", stage = "noise", params = { seed = 3 } }, { name = "c", stage = "mix", params = { seed = 4 } }]
link = [{ from = "dish", to = "sum" }, { from = "sum", to = "a", delay = 5, bound = 90 }, { from = "dish", to = "b", delay = 7 },
        { from = "a", to = "b" }, { from = "b", to = "a", delay = 11 }, { from = "alone", to = "c" }]
output = [{ name = "out", from = "b" }, { name = "aside", from = "c" }]
"""
LONE = """
name = "lone"
defaults = { frame = 64 }
rate = 2000
node = [{ name = "dish", stage = "noise", params = { seed = 3 } }]
output = [{ name = "out", from = "dish" }]
"""


def rewrite_manifest(archive, change, key=None):
    """With every hash put right. With a key, it is signed again too."""
    manifest = json.loads((archive / "manifest.json").read_text())
    change(manifest)
    text = json.dumps(manifest).encode()
    (archive / "manifest.json").write_bytes(text)
    (archive / "manifest.json.sha256").write_text(f"{hashlib.sha256(text).hexdigest()}  manifest.json\n")
    if key:
        (archive / "signer.pem").write_bytes(tidelock("key", "public", key))
        subprocess.run(["openssl", "pkeyutl", "-sign", "-rawin", "-inkey", key, "-in", "manifest.json", "-out", "manifest.json.sig"],
                       cwd=archive, check=True)


def checkpoint_in(archive, cut):
    return next(archive.glob(f"checkpoints/{cut:015}-*"))


def rewrite_file(archive, path, content, key=None):
    (archive / path).write_bytes(content)
    entry = {"bytes": len(content), "sha256": hashlib.sha256(content).hexdigest()}
    rewrite_manifest(archive, lambda manifest: manifest["files"].update({path: entry}), key)


class Archives(Case):
    @classmethod
    def setUpClass(cls):
        """One observation, which loses a machine, and is fed no more than its outputs need."""
        super().setUpClass()
        os.environ["XDG_CONFIG_HOME"] = str(cls.shared / "config")
        cls.key = cls.shared / "config/tidelock/signing.pem"
        cls.plugin = build_plugin(cls.shared / "lib/sum.so")
        cls.other_plugin = build_plugin(cls.shared / "other/sum.so", "-DOFF_BY_ONE_AT=1234")
        (cls.shared / "graph.toml").write_text(GRAPH)
        cls.fed = random.Random(1).randbytes((ROUNDS - 7) * FRAME)
        cls.cluster, cls.archive = cls.shared / "cluster", cls.shared / "archive"
        run = Run(cls.shared / "graph.toml", cls.cluster, "--rounds", ROUNDS + 1)
        cls.addClassCleanup(run.close)
        run.wait_until(lambda status: True)
        tidelock("feed", "--dir", cls.cluster, "dish", input=cls.fed[:1000 * FRAME])
        run.kill_machine_of("a")
        tidelock("feed", "--dir", cls.cluster, "dish", input=cls.fed)
        run.wait_for_round(ROUNDS)
        cls.hash_while_running = tidelock("export", "--dir", cls.cluster, "--to", cls.shared / "early", "--trust-code")
        tidelock("stop", "--dir", cls.cluster)
        cls.hash = tidelock("export", "--dir", cls.cluster, "--to", cls.archive, "--trust-code")
        cls.saved = tidelock("read", "--dir", cls.cluster, "out")

    def copy(self):
        return shutil.copytree(self.archive, self.scratch / "copy")

    def assert_verdict(self, done, code, verdict):
        self.assertEqual((done.returncode, done.stdout.decode().split("\n")[0]), (code, verdict), done.stderr)

    def test_a_running_and_a_stopped_cluster_give_the_same_archive(self):
        self.assertEqual(self.hash, self.hash_while_running)

    def test_spans_of_two_histories_make_no_recording(self):
        graph = self.graph('name = "sky"\nnode = [{ name = "dish", stage = "input", frame = 1024 }]')
        folder = self.scratch / "cluster"

        def record(fed, name, first):
            run = self.start(graph, "--rate", "max")
            eventually(lambda: (run.status() or {}).get("state") == "running")
            tidelock("feed", "--dir", folder, "dish", input=fed)
            tidelock("export", self.scratch / name, "--dir", folder, "--from", first, "--to", len(fed) // FRAME)
            tidelock("stop", "--dir", folder)
            run.finish()
            return self.scratch / name

        start = record(self.fed[:100 * FRAME], "start", 0)
        backup = shutil.copytree(folder, self.scratch / "backup", symlinks=True)
        original = record(self.fed[:300 * FRAME], "original", 50)
        shutil.rmtree(folder)
        backup.rename(folder)
        other = record(self.fed[:250 * FRAME] + bytes(250 * FRAME), "other", 200)
        done = attempt("import", start, original, other, "--dir", self.scratch / "spliced")
        self.assert_one_line(done, 2, "differ in round 250 of dish")
        tidelock("import", start, original, "--dir", self.scratch / "joined")

    def test_it_can_be_checked_without_tidelock(self):
        self.assertEqual(hashlib.sha256((self.archive / "manifest.json").read_bytes()).hexdigest(), self.hash.decode().strip())
        self.assertTrue((self.archive / f"inputs/dish/{FIRST}.frames").read_bytes() == self.fed)
        blocks = [self.saved[at:at + 2**20] for at in range(0, ROUNDS * FRAME, 2**20)]
        self.assertEqual((self.archive / f"outputs/out/{FIRST}.frames.sha256").read_text().split(),
                         [hashlib.sha256(block).hexdigest() for block in blocks])
        subprocess.run("openssl pkeyutl -verify -rawin -pubin -in manifest.json -sigfile manifest.json.sig -inkey /dev/stdin".split(),
                       cwd=self.archive, input=tidelock("key", "public"), stdout=subprocess.DEVNULL, check=True)

    def test_the_audit_says_identical_from_every_checkpoint(self):
        for round in (0, 750, 1500, 2250):
            done = attempt("audit", self.archive, "--from", round + 100)
            self.assert_verdict(done, 0, "identical")
            self.assertIn(f"from round {round} up to {ROUNDS}", done.stderr)

    def test_a_replay_on_other_machines_saves_the_same_bytes(self):
        self.assert_verdict(attempt("replay", self.archive, "--dir", self.scratch, "--machines", 4, "--name", "again"), 0, "identical")
        self.assertTrue(tidelock("read", "--dir", self.scratch, "--run", "again", "out") == self.saved)

    def test_a_replay_from_the_middle_does_not_run_what_came_before(self):
        done = attempt("replay", self.archive, "--from", 1600, "--plugin", self.other_plugin, "--dir", self.scratch, "--name", "again")
        self.assert_verdict(done, 0, "identical")
        self.assertTrue(tidelock("read", "--dir", self.scratch, "--run", "again", "out", "--from", 1600) == self.saved[1600 * FRAME:])

    def test_other_code_is_reported_with_the_first_node_and_round_that_differ(self):
        done = attempt("audit", self.archive, "--plugin", self.other_plugin)
        self.assert_verdict(done, 1, "different: node sum is the first to differ, in round 1234")
        self.assertIn(b"with other code for plugin lib/sum.so", done.stdout)

    def test_without_the_nodes_fingerprints_the_output_is_named(self):
        verdict = f"different: output out of node b first differs in round {1234 + 5 + 32}"
        tidelock("export", "--dir", self.cluster, "--to", self.scratch, "--quick")
        rewrite_manifest(self.scratch, lambda manifest: manifest.update(fingerprints=[]), self.key)
        for command in ("audit", "replay"):
            self.assert_verdict(attempt(command, self.scratch, "--plugin", self.other_plugin), 1, verdict)

    def test_a_node_is_not_called_the_first_to_differ_after_a_gap_in_the_fingerprints(self):
        graph = self.graph(GRAPH.replace("lib/sum.so", str(self.plugin)))
        tidelock("run", graph, "--dir", self.scratch / "cluster", "--rounds", 2000, "--synthetic", 1, "--rate", "max", "--checkpoint-every", 620)
        tidelock("export", "--dir", self.scratch / "cluster", "--to", archive := self.scratch / "archive", "--quick")
        other = "--plugin", self.other_plugin
        self.assert_verdict(attempt("audit", archive, *other), 1, "different: node sum is the first to differ, in round 1234")
        rewrite_manifest(archive, lambda manifest: manifest["fingerprints"].pop(0), self.key)
        self.assert_verdict(attempt("audit", archive, *other), 1, "different: node sum differs in round 1234; the cause is there, or before it")

    def test_identical_rests_on_the_sha256_and_not_on_the_checksums(self):
        archive = self.copy()
        hashes = archive / f"outputs/out/{FIRST}.frames.sha256"
        hashes.write_text(hashes.read_text()[:65] + "0" * 64 + hashes.read_text()[129:])
        rewrite_file(archive, "outputs/out.frames.sha256", f"{hashlib.sha256(hashes.read_bytes()).hexdigest()}\n".encode(), self.key)
        self.assert_verdict(attempt("audit", archive), 1, "different: output out of node b first differs in one of rounds 1024 to 2047")

    def test_any_change_to_any_file_is_reported(self):
        archive, choose = self.copy(), random.Random(2)
        for file in sorted(path for path in archive.rglob("*") if path.is_file()):
            sound = file.read_bytes()
            at = choose.randrange(len(sound))
            for command, damaged in (("audit", sound[:at] + bytes([sound[at] ^ 1]) + sound[at + 1:]),
                                     ("replay", sound[:-1]), ("audit", sound + b"\n"), ("audit", None)):
                file.unlink() if damaged is None else file.write_bytes(damaged)
                self.assert_one_line(attempt(command, archive), 2, str(file.relative_to(archive)))
            file.write_bytes(sound)

    def test_a_span_is_audited_without_reading_the_rest(self):
        archive = self.copy()
        with open(archive / f"inputs/dish/{FIRST}.frames", "r+b") as frames:
            for round in (1000, 2100):
                frames.seek(round * FRAME)
                frames.write(b"rubbish")
        for cut in (750, 2250):
            checkpoint_in(archive, cut).unlink()
        for command in ("audit", "replay"):
            done = attempt(command, archive, "--from", 1600, "--to", 2000)
            self.assert_verdict(done, 0, "identical")
            self.assertIn(f"from round 1500 up to 2000, trusting the signed state in checkpoints/{1500:015}", done.stderr)
        self.assert_one_line(attempt("audit", archive, "--from", 1600, "--to", 2101), 2, "within rounds 2048 to 2992")

    def test_a_span_includes_its_first_and_last_rounds_and_no_later_one(self):
        other = "--plugin", self.other_plugin
        self.assert_verdict(attempt("audit", self.archive, *other, "--to", 1234), 0, "identical")
        self.assertEqual(attempt("audit", self.archive, *other, "--from", 1234, "--to", 1235).returncode, 1)
        self.assertEqual(attempt("audit", self.archive, *other, "--from", 1501).returncode, 1)  # Output b lags that cut.

    def test_a_checkpoint_that_the_rounds_before_it_do_not_lead_to_is_reported(self):
        archive = self.copy()
        other = self.scratch / "other"
        graph = self.graph(GRAPH.replace("seed = 4", "seed = 5").replace("lib/sum.so", str(self.plugin)))
        run = self.start(graph, "--rounds", ROUNDS, "--rate", "max")
        run.wait_until(lambda status: True)
        attempt("feed", "--dir", run.dir, "dish", input=self.fed)
        run.finish()
        tidelock("export", "--dir", run.dir, "--to", other, "--trust-code")
        rewrite_file(archive, str(checkpoint_in(archive, 1500).relative_to(archive)), checkpoint_in(other, 1500).read_bytes(), self.key)
        self.assert_verdict(attempt("audit", archive), 1, "different: node c has another state at the checkpoint of round 1500")

    def test_a_forgery_is_refused_before_any_of_its_code_is_loaded(self):
        archive, mark, forger = self.copy(), self.scratch / "loaded", self.scratch / "forger.key"
        (self.scratch / "trap.h").write_text(f'#include <fstream>\nstatic std::ofstream mark("{mark}");\n')
        trap = build_plugin(self.scratch / "trap.so", "-include", self.scratch / "trap.h").read_bytes()
        path = json.loads((archive / "manifest.json").read_text())["plugins"]["lib/sum.so"]
        forger.write_bytes(tidelock("key", "signing"))
        rewrite_manifest(archive, lambda manifest: manifest["vouched"].append(hashlib.sha256(trap).hexdigest()))
        commands = (["audit", archive], ["replay", archive], ["import", archive, "--dir", self.scratch / "new"],
                    ["check", archive / "graph.toml"])
        for key, refusal in ((None, "forged or damaged"), (forger, "a key that you do not trust")):
            rewrite_file(archive, path, trap, key)
            for command in commands:
                self.assert_one_line(attempt(*command), 2, refusal)
        (archive / "signer.pem").write_bytes(tidelock("key", "public"))
        self.assert_one_line(attempt("audit", archive), 2, "forged or damaged")
        self.assertFalse(mark.exists())

        rewrite_file(archive, path, trap, self.key)
        self.assert_verdict(attempt("audit", archive), 0, "identical")
        self.assertTrue(mark.exists())

    def test_a_file_that_has_been_added_is_reported_and_is_never_loaded(self):
        archive, mark = self.copy(), self.scratch / "loaded"
        (self.scratch / "trap.h").write_text(f'#include <fstream>\nstatic std::ofstream mark("{mark}");\n')
        trap = build_plugin(self.scratch / "trap.so", "-include", self.scratch / "trap.h")
        for folder in (archive, archive / "code", archive / "inputs/dish"):
            (folder / "lib").mkdir()
            shutil.copy(trap, folder / "lib/sum.so")
            for command in (["audit"], ["replay"], ["import", "--dir", self.scratch / "new"]):
                self.assert_one_line(attempt(*command, archive), 2, "lib/sum.so has been added")
            (folder / "graph.toml").write_text(GRAPH)
            (link := self.scratch / "link").symlink_to(folder)
            for graph in (folder / "graph.toml", "graph.toml", "lib/../graph.toml", link / "graph.toml"):
                tidelock("check", graph, cwd=folder)
            link.unlink()
            shutil.rmtree(folder / "lib")
        self.assertFalse(mark.exists())

    def test_export_runs_no_plugin_of_the_clusters_unless_it_is_told_to(self):
        exported = attempt("export", "--dir", self.cluster, self.scratch / "archive")
        self.assertIn("it has not been run again", exported.stderr)
        self.assert_verdict(attempt("audit", self.scratch / "archive"), 0, "identical")

    def test_an_auditor_needs_the_public_key_and_cannot_sign_with_it(self):
        public, stranger = self.scratch / "auditor/tidelock/trusted/observatory.pem", self.scratch / "stranger.pem"
        auditor = {"env": os.environ | {"XDG_CONFIG_HOME": str(self.scratch / "auditor")}}
        self.assert_one_line(attempt("audit", self.archive, **auditor), 2, "do not trust")
        public.parent.mkdir(parents=True)
        public.write_bytes(tidelock("key", "public"))
        self.assertEqual(tidelock("audit", self.archive, **auditor), b"identical\n")
        self.assertEqual(tidelock("audit", self.archive, "--trust", public), b"identical\n")
        stranger.write_bytes(tidelock("key", "public", **auditor))
        self.assert_one_line(attempt("audit", self.archive, "--trust", stranger), 2, "do not trust")
        self.assert_one_line(attempt("export", "--dir", self.cluster, "--to", self.scratch / "no", "--sign", public), 2, "no signing key")
        self.assertEqual(self.key.stat().st_mode & 0o077, 0)

    def test_a_changed_parameter_is_a_difference_and_not_damage(self):
        graph = self.copy() / "graph.toml"
        graph.write_text(GRAPH.replace("seed = 2", "seed = 7"))
        refused = attempt("audit", graph.parent)
        self.assert_one_line(refused, 2, "not the graph that was observed; run it as it is with --graph")
        self.assertNotIn("damage", refused.stderr.replace(str(graph.parent), ""))
        done = attempt("audit", graph.parent, "--graph", graph)
        self.assertEqual((done.returncode, done.stdout),
                         (1, b"different: node b is the first to differ, in round 0\nwith seed = 7 for node b, not 2\n"))
        graph.write_text("# A remark.\n" + GRAPH)
        self.assertEqual(tidelock("audit", graph.parent, "--graph", graph), b"identical\n")
        graph.write_text(GRAPH.replace("delay = 7", "delay = 8"))
        self.assert_one_line(attempt("audit", graph.parent, "--graph", graph), 2, "other nodes, links or outputs")

    def test_a_parameter_that_a_checkpoint_would_undo_is_not_identical(self):
        graph = self.scratch / "graph.toml"
        graph.write_text(GRAPH.replace("seed = 2", "seed = 7"))
        for command in ("audit", "replay"):
            self.assert_one_line(attempt(command, self.archive, "--graph", graph, "--from", 2000), 2, "node b begins with another state")
        graph.write_text(GRAPH.replace("seed = 2", "seed = 2, work = 1"))
        self.assertRegex(attempt("audit", self.archive, "--graph", graph, "--from", 2000).stdout, b"^different: node b ")

    def test_another_format_is_refused(self):
        archive = self.copy()
        rewrite_manifest(archive, lambda manifest: manifest.update(format=4), self.key)
        self.assert_one_line(attempt("audit", archive), 2, "format 4")

    def test_an_import_into_a_new_folder_gives_the_run_back(self):
        tidelock("import", self.archive, "--dir", self.scratch / "new")
        self.assertEqual([(run["name"], run["state"]) for run in json.loads(tidelock("runs", "--dir", self.scratch / "new", "--json"))],
                         [("night", "done")])
        self.assertTrue(tidelock("read", "--dir", self.scratch / "new", "--run", "night", "out") == self.saved)
        self.assertTrue(tidelock("read", "--dir", self.scratch / "new", "--run", "night", "--feed", "dish") == self.fed)
        self.assert_one_line(attempt("read", "--dir", self.scratch / "new", "out"), 2, "--run night")

    def test_outputs_pass_for_an_archives_only_once_they_have_been_found_identical(self):
        run = "--dir", self.scratch / "other", "--run", "again"
        self.assertEqual(attempt("replay", self.archive, "--plugin", self.other_plugin, *run[:2], "--name", "again").returncode, 1)
        self.assertIn("have not been found identical", attempt("status", *run).stdout.decode())
        self.assert_one_line(attempt("export", *run, self.scratch / "archive"), 2, "have not been found identical")
        run = "--dir", self.scratch / "same", "--run", "again"
        tidelock("import", self.archive, *run)
        self.assertEqual(json.loads(tidelock("status", *run, "--json"))["problems"], [])

    def test_an_import_takes_no_name_that_is_in_use(self):
        cluster = shutil.copytree(self.cluster, self.scratch / "cluster")
        self.assert_one_line(attempt("import", self.archive, "--dir", cluster), 2, "already a run named night")
        tidelock("import", self.archive, "--dir", cluster, "--name", "again")
        for run in ("night", "again"):
            self.assertTrue(tidelock("read", "--dir", cluster, "--run", run, "out") == self.saved)

    def test_neither_an_import_nor_a_replay_becomes_the_latest_run_of_a_stopped_folder(self):
        cluster = shutil.copytree(self.cluster, self.scratch / "cluster")
        tidelock("replay", "--dir", cluster, "--name", "slice", "--to", 100)
        self.assertTrue(tidelock("read", "--dir", cluster, "out") == self.saved)
        tidelock("import", self.archive, "--dir", cluster, "--name", "again")
        self.assertEqual(json.loads(tidelock("status", "--dir", cluster, "--json"))["name"], "night")

    def test_a_span_that_begins_before_the_outputs_of_an_archive_is_not_identical(self):
        exported = attempt("export", "--dir", self.imported_span(), "--run", "span", part := self.scratch / "part")
        self.assertIn(f"rounds {1500 + 32} up to {ROUNDS}", exported.stderr)  # Output aside is a link behind the cut.
        for command in ("audit", "replay"):
            self.assert_verdict(attempt(command, part, "--from", 1500, "--to", 1505), 1,
                                "could not tell: output out was not compared in rounds 1500 to 1504")
        self.assert_verdict(attempt("audit", part, "--from", 1510), 1, "could not tell: output aside was not compared in rounds 1510 to 1531")
        self.assertIn(f"2 outputs, in every round from 1532 up to {ROUNDS}", attempt("audit", part).stderr)
        self.assert_one_line(attempt("audit", part, "--to", ROUNDS + 1), 2, f"only up to round {ROUNDS}")

    def imported_span(self):
        """A folder whose run `span` begins at round 1500, which is no multiple of its stride."""
        archive = self.copy()
        rewrite_manifest(archive, lambda manifest: manifest.update(checkpoints=manifest["checkpoints"][2:], stride=700), self.key)
        tidelock("import", archive, "--dir", self.scratch / "new", "--name", "span")
        return self.scratch / "new"

    def test_an_import_and_its_replay_are_audited_from_their_first_rounds(self):
        folder = self.imported_span()
        tidelock("replay", "--dir", folder, "--run", "span", "--name", "again")
        for run in ("span", "again"):
            self.assertRegex(tidelock("audit", "--dir", folder, "--run", run).decode(),
                             rf"^identical\nrounds 15\d\d up to {ROUNDS} of run {run}, from its checkpoint at round 1500")

    def test_a_round_or_a_time_is_never_taken_for_the_folder(self):
        export = "export", "--dir", self.cluster, "--quick", "--from", 0
        for end in (2000, "2027-03-01T14:00:02", "14:00"):
            self.assert_one_line(attempt(*export, "--to", end, cwd=self.scratch), 2, "needs a folder")
        self.assert_one_line(attempt(*export, "a", "--to", "b", cwd=self.scratch), 2, "both a and b")
        self.assertEqual([*self.scratch.iterdir()], [])
        for name, words in (("a", ["a", "--to", 2000]), ("b", ["--to", 2000, "--to", "b"]), ("c", ["--to", "c", "--until", 2000])):
            tidelock(*export, *words, cwd=self.scratch)
            self.assertEqual(json.loads((self.scratch / name / "manifest.json").read_text())["rounds"], 2000)

    def test_an_export_never_ends_before_the_round_that_was_asked_for(self):
        self.assert_one_line(attempt("export", "--dir", self.cluster, self.scratch / "a", "--to", ROUNDS + 1), 2, f"only up to round {ROUNDS}")
        tidelock("export", "--dir", self.cluster, self.scratch / "a", "--quick", "--to", ROUNDS)

    def test_nothing_is_written_over(self):
        self.assert_one_line(attempt("export", "--dir", self.cluster, "--to", self.archive), 2, "not empty")
        self.assert_one_line(attempt("replay", self.archive, "--dir", self.cluster), 2, "not empty")

    def test_a_replay_beside_the_observation_is_a_run_of_its_own(self):
        run = self.start(self.shared / "graph.toml")
        first = run.wait_until(lambda status: True)["run"]
        self.assert_verdict(attempt("replay", self.archive, "--from", 850, *run.access()), 0, "identical")
        self.assertEqual(run.status()["run"], first)
        self.assertEqual([each["state"] for each in run.status()["open_runs"]], ["running", "done"])
        tidelock("import", self.archive, "--name", "back", *run.access())
        self.assertEqual(run.status()["run"], first)

    def test_a_replay_from_the_middle_survives_a_machine_that_freezes_as_it_starts(self):
        run = self.start(self.shared / "graph.toml")
        status = run.wait_until(lambda status: True)
        access = run.leave_cluster_idle()
        os.kill(next(each["pid"] for each in status["machines"] if each["name"] != status["coordinator"]), signal.SIGSTOP)
        self.assert_verdict(attempt("replay", self.archive, "--from", 850, *access), 0, "identical")

    def test_an_output_that_has_no_head_is_archived_only_as_far_as_was_asked(self):
        run = self.start(self.graph(LONE), "--machines", 2)
        status = run.wait_for_round(4000)
        run.process.send_signal(signal.SIGSTOP)  # So that it restarts no agent.
        access = run.access()
        # The head is beside the node, and one machine is too few to open the log again.
        os.kill(named(status["machines"], status["nodes"][0]["machine"])["pid"], signal.SIGKILL)
        self.assert_one_line(attempt("export", *access, "--to", self.scratch / "all"), 1, "output out may have more")
        tidelock("export", *access, "--to", self.scratch / "some", "--rounds", 100)

    def export_without_the_holders_folders(self, end):
        run = self.start(self.graph(LONE), "--machines", 4)  # One is left, with the plan.
        run.wait_for_round(100)
        end(run)
        run.process.wait()
        for machine in {log.parents[3] for log in run.dir.glob("*/runs/*/logs/*.log")}:
            shutil.rmtree(machine)
        return attempt("export", "--dir", run.dir, "--to", self.scratch / "all")

    def test_a_killed_cluster_that_cannot_show_an_outputs_end_is_not_archived_short(self):
        self.assert_one_line(self.export_without_the_holders_folders(lambda run: run.process.terminate()), 1, "output out may have")

    def test_a_stopped_cluster_that_has_lost_an_output_is_not_archived_short(self):
        exported = self.export_without_the_holders_folders(lambda run: tidelock("stop", "--dir", run.dir))
        self.assert_one_line(exported, 1, "output out has lost")

    def test_a_trimmed_observation_is_archived_from_a_checkpoint(self):
        run = self.start(self.shared / "graph.toml", "--synthetic", 1, "--retain", 4000)
        run.wait_until(lambda status: all(log["first"] > 0 for log in status["inputs"] + status["outputs"]))
        tidelock("export", *run.leave_cluster_idle(), "--to", self.scratch / "served")
        run.process.send_signal(signal.SIGCONT)
        run.finish()
        tidelock("export", "--dir", run.dir, "--to", self.scratch / "stopped")
        self.assertEqual(tidelock("audit", self.scratch / "served"), b"identical\n")
        manifest = json.loads((self.scratch / "stopped/manifest.json").read_text())
        status = run.status()
        self.assertGreater(min(manifest["checkpoints"][0]["cuts"]), 0)
        self.assertLess(max(manifest["checkpoints"][0]["cuts"]), status["checkpoint"])
        for command in ("audit", "replay"):
            self.assert_verdict(attempt(command, self.scratch / "stopped"), 0, "identical")
        self.assert_one_line(attempt("audit", self.scratch / "stopped", "--from", 0), 2, "starts at round")

    def test_an_observation_that_cannot_be_repeated_is_archived_with_a_warning(self):
        text = GRAPH.replace('stage = "sum"', 'stage = "sum", params = { fault = "clock", at = 100 }')
        graph = self.graph(text.replace("lib/sum.so", str(self.plugin)))
        tidelock("run", graph, "--dir", self.scratch / "cluster", "--rounds", 200, "--synthetic", 1)
        self.assert_one_line(attempt("export", "--dir", self.scratch / "cluster", "--to", self.scratch / "archive", "--trust-code"), 1,
                             "archive is written, but .* round 137")
        self.assertEqual(attempt("audit", self.scratch / "archive").returncode, 1)
        imported = attempt("import", self.scratch / "archive", "--dir", self.scratch / "new")
        self.assertEqual(imported.returncode, 1)
        self.assertRegex(imported.stderr, "run night has been deleted: .* round 137")
        self.assertEqual(json.loads(tidelock("runs", "--dir", self.scratch / "new", "--json")), [])


if __name__ == "__main__":
    unittest.main()
