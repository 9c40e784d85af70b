"""Exports that the machines write, and imports that they read, through failures. Small pieces make a small run large."""
import contextlib
import fcntl
import json
import os
import re
import shutil
import signal
import subprocess
import time
import unittest
from pathlib import Path

from support.agents import Cluster, attempt, eventually, program, tidelock

ROUNDS, RATE, FRAME, PIECE = 8192, 8000, 4096, 256
STRIDE = 1024
PIECES = 3 * ROUNDS // PIECE + ROUNDS // STRIDE
GRAPH = """
name = "night"
node = [{ name = "east", stage = "input" }, { name = "west", stage = "input" }, { name = "sum", stage = "mix", params = { seed = 1 } }]
link = [{ from = "east", to = "sum" }, { from = "west", to = "sum" }]
output = [{ name = "out", from = "sum" }]
"""


def pieces_in(archive):
    return sorted(archive.glob("*/*/*.frames.sha256"))


def contents(archive):
    return {str(path.relative_to(archive)): path.read_bytes() for path in archive.rglob("*") if path.is_file()}


@contextlib.contextmanager
def hung(path):
    """Whoever opens the file waits, as on a file server that is down. Gives a test of whether somebody does."""
    signal.signal(signal.SIGIO, signal.SIG_IGN)
    with open(path, "rb") as file:
        fcntl.fcntl(file, fcntl.F_SETLEASE, fcntl.F_WRLCK)
        yield lambda: fcntl.fcntl(file, fcntl.F_GETLEASE) != fcntl.F_WRLCK


class LargeArchives(unittest.TestCase):
    @classmethod
    def setUpClass(cls):
        """On six machines, so the feeds are erasure-coded."""
        cls.cluster = cls.enterClassContext(Cluster(6))
        cls.root, cls.address = cls.cluster.root, cls.cluster.address
        os.environ["XDG_CONFIG_HOME"] = str(cls.root / "config")
        (cls.root / "graph.toml").write_text(GRAPH)
        tidelock("submit", cls.root / "graph.toml", *cls.address, "--rounds", ROUNDS, "--synthetic", 1, "--machines", 6,
                 "--checkpoint-every", STRIDE, "--rate", RATE)
        cls.output = tidelock("reference", cls.root / "graph.toml", "--rounds", ROUNDS, "--synthetic", 1, "--output", "out")
        eventually(lambda: cls.cluster.status()["state"] == "done" and not cls.cluster.status()["problems"])
        cls.export = "export", *cls.address, "--run", "night", "--piece-mib", 1, "--to"
        cls.sound = cls.root / "sound"
        cls.first = attempt(*cls.export, cls.sound)

    def setUp(self):
        self.archive = self.root / "archive"
        self.addCleanup(shutil.rmtree, self.archive, ignore_errors=True)
        eventually(lambda: all(machine["up"] for machine in self.cluster.status()["machines"]))

    def start(self, *arguments):
        process = subprocess.Popen([program.PROGRAM, *map(str, arguments)], stdout=subprocess.DEVNULL, stderr=subprocess.PIPE, text=True)
        self.addCleanup(lambda: (process.kill(), process.communicate()))
        return process

    def export_frozen_midway(self):
        export = self.start(*self.export, self.archive)
        while len(pieces_in(self.archive)) < 24:
            self.assertIsNone(export.poll())
            export.send_signal(signal.SIGCONT)
            time.sleep(0.001)
            export.send_signal(signal.SIGSTOP)
        self.assertFalse((self.archive / "manifest.json").exists())
        return export

    def finish(self, process):
        process.send_signal(signal.SIGCONT)
        said = process.communicate(timeout=program.PATIENCE_S)[1]
        self.assertEqual(process.returncode, 0, said)
        return said

    def workers(self):
        return [pid for pid, _ in self.cluster.processes() if b"archive-worker" in self.command_of(pid)]

    @staticmethod
    def command_of(pid):
        with contextlib.suppress(OSError):
            return Path(f"/proc/{pid}/cmdline").read_bytes()
        return b""

    def kill_for_a_while(self, machine):
        self.cluster.kill(machine)
        self.addCleanup(self.cluster.start, machine)

    def assert_same_archive(self):
        self.assertTrue(contents(self.archive) == contents(self.sound))

    def assert_imported(self, name):
        self.assertTrue(tidelock("read", *self.address, "--run", name, "out") == self.output)
        for feed in ("east", "west"):
            frames = b"".join(piece.read_bytes() for piece in sorted(self.sound.glob(f"inputs/{feed}/*.frames")))
            self.assertTrue(tidelock("read", *self.address, "--run", name, "--feed", feed).startswith(frames[:-32 * FRAME]))

    def test_the_machines_write_it_and_then_have_no_workers_left(self):
        self.assertGreater(int(re.search(r"written by (\d+) machines", self.first.stderr)[1]), 1, self.first.stderr)
        self.assertEqual(len(pieces_in(self.sound)), 3 * ROUNDS // PIECE)
        self.assertEqual(tidelock("audit", self.sound), b"identical\n")
        eventually(lambda: not self.workers())

    def test_it_has_the_checkpoints_and_the_fingerprints_that_the_run_recorded(self):
        self.assertIn(f"from round {5 * STRIDE} up to 6000", attempt("audit", self.sound, "--from", 5500, "--to", 6000).stderr)
        (self.root / "other.toml").write_text(GRAPH.replace("seed = 1", "seed = 2"))
        self.assertIn(b"node sum is the first to differ, in round 0", attempt("audit", self.sound, "--graph", self.root / "other.toml").stdout)

    def test_a_span_is_exported_alone_by_its_times_and_can_be_audited_where_it_is_imported(self):
        manifest = json.loads((self.sound / "manifest.json").read_text())

        def utc(round):
            ns = manifest["origin_unix_ns"] + round * 10**9 // RATE
            return time.strftime("%Y-%m-%dT%H:%M:%S", time.gmtime(ns // 10**9)) + f".{ns % 10**9:09}"
        tidelock(*self.export, self.archive, "--from", utc(3500), "--until", utc(5300))
        self.assertEqual(sum(piece.stat().st_size for piece in self.archive.glob("inputs/east/*.frames")), (5300 - 3 * STRIDE) * FRAME)
        self.assertIn(f"from round {3 * STRIDE} up to 5300, trusting", attempt("audit", self.archive).stderr)
        self.assertIn(f"from round {4 * STRIDE} up to 5000", attempt("audit", self.archive, "--from", utc(4500), "--to", utc(5000)).stderr)

        self.assertTrue(tidelock("read", *self.address, "--run", "night", "out", "--from", utc(3500), "--to", utc(5300))
                        == self.output[3500 * FRAME:5300 * FRAME])

        tidelock("import", self.archive, *self.address, "--name", "span")
        self.assertTrue(tidelock("read", *self.address, "--run", "span", "out", "--from", 3500) == self.output[3500 * FRAME:5300 * FRAME])
        self.assertTrue(tidelock("audit", *self.address, "--run", "span", "--from", 3500).startswith(b"identical"))
        self.addCleanup(shutil.rmtree, self.root / "again", ignore_errors=True)
        tidelock("export", *self.address, "--run", "span", "--to", self.root / "again")
        self.assertIn(f"from round {3 * STRIDE} up to 5300", attempt("audit", self.root / "again").stderr)

    def test_a_run_is_not_deleted_under_an_export(self):
        export = self.export_frozen_midway()
        self.assertEqual(attempt("delete", *self.address, "--run", "night").returncode, 2)
        self.finish(export)
        self.assert_same_archive()

    def test_a_reader_writes_the_same_archive_with_no_help(self):
        (self.root / "reader.key").write_bytes(tidelock("key", "read-only", self.root / "key"))
        words = [self.root / "reader.key" if str(word) == str(self.root / "key") else word for word in self.export]
        self.assertIn(f"0 machines and {PIECES} here", attempt(*words, self.archive).stderr)
        self.assert_same_archive()

    def test_an_export_survives_a_dead_machine_and_frozen_workers(self):
        export = self.export_frozen_midway()
        self.kill_for_a_while("m1")
        self.assertTrue(frozen := self.workers())
        for pid in frozen:
            with contextlib.suppress(ProcessLookupError):
                os.kill(pid, signal.SIGSTOP)
        self.finish(export)
        self.assert_same_archive()
        eventually(lambda: not self.workers())

    def test_a_machine_that_wakes_after_the_export_has_ended_leaves_it_as_it_is(self):
        export = self.export_frozen_midway()
        export.send_signal(signal.SIGCONT)
        self.cluster.signal("m2", signal.SIGSTOP)
        self.addCleanup(self.cluster.signal, "m2", signal.SIGCONT)
        self.finish(export)
        self.cluster.signal("m2", signal.SIGCONT)
        eventually(lambda: not self.workers())
        self.assert_same_archive()

    def test_a_killed_export_is_no_archive_and_is_resumed_where_it_stopped(self):
        export = self.export_frozen_midway()
        self.assertIn("another export is writing", attempt(*self.export, self.archive).stderr)
        export.kill()
        export.wait()
        eventually(lambda: not self.workers())
        self.assertEqual(attempt("audit", self.archive).returncode, 2)
        (self.root / "other.key").write_bytes(tidelock("key", "signing"))
        self.assertIn("another signing key", attempt(*self.export, self.archive, "--sign", self.root / "other.key").stderr)
        self.assertIn("another run or span", attempt(*self.export, self.archive, "--until", 5000).stderr)

        # A power cut tears the last note, and a forger changes the hash in another.
        notes = (self.archive / "unfinished/notes").read_text().split("\n")
        notes[1] = notes[1][:100] + ("1" if notes[1][100] == "0" else "0") + notes[1][101:]
        (self.archive / "unfinished/notes").write_text("\n".join(notes)[:-7])
        before = {piece: piece.stat().st_ino for piece in pieces_in(self.archive)}
        said = self.finish(self.start(*self.export, self.archive))
        self.assertIn(f"resuming: {len(notes) - 3} of {PIECES} pieces", said)
        self.assertGreaterEqual(sum(piece.stat().st_ino == inode for piece, inode in before.items()), len(notes) - 3)
        self.assert_same_archive()

    def test_scattered_pieces_are_signed_only_once_they_are_all_in_one_place(self):
        tidelock(*self.export, self.archive, "--scatter")
        self.assertEqual(attempt("audit", self.archive).returncode, 2)
        lost, short = sorted(self.archive.glob("inputs/west/*.frames"))[3:5]
        lost.unlink()
        os.truncate(short, FRAME)
        self.assertIn(f"resuming: {PIECES - 2} of {PIECES}", attempt(*self.export, self.archive).stderr)
        self.assert_same_archive()

    def test_files_of_the_right_size_are_not_signed_on_trust(self):
        span = "--from", 3500
        tidelock(*self.export, self.archive, *span, "--scatter")
        for pattern in ("inputs/east/*.frames", "inputs/west/*.frames.sha256", "outputs/out/*.crc", "outputs/out/*.frames.sha256",
                        "fingerprints/*", "checkpoints/*"):
            file = min(self.archive.glob(pattern))
            size = file.stat().st_size
            os.truncate(file, size // 2)
            os.truncate(file, size)
        done = attempt(*self.export, self.archive, *span)
        self.assertRegex(done.stderr, r"signed: [45] pieces that were hashed as they were written, and \d+ that were read back")
        self.assertEqual(tidelock("audit", self.archive), b"identical\n")

    def test_a_folder_that_cannot_be_written_fails_the_export_until_it_can(self):
        (self.archive / "unfinished").mkdir(parents=True)
        (self.archive / "outputs").write_text("in the way")
        failed = attempt(*self.export, self.archive)
        self.assertEqual(failed.returncode, 1, failed.stderr)
        self.assertRegex(failed.stderr, "cannot write .*outputs/out")
        (self.archive / "outputs").unlink()
        tidelock(*self.export, self.archive)
        self.assert_same_archive()

    def test_an_import_survives_a_hung_file_and_the_death_of_a_machine_that_feeds(self):
        with hung(self.sound / f"inputs/east/{4096:015}.frames") as is_awaited:
            importing = self.start("import", self.sound, *self.address, "--name", "survivor")
            eventually(is_awaited)
            status = eventually(lambda: json.loads(tidelock("status", *self.address, "--run", "survivor", "--json")))
            self.kill_for_a_while(status["nodes"][0]["machine"])
        self.finish(importing)
        self.assert_imported("survivor")

    def test_an_import_that_is_killed_or_finds_damage_is_resumed(self):
        shutil.copytree(self.sound, self.archive)
        command = "import", self.archive, *self.address, "--name", "resumed"
        with hung(self.archive / f"inputs/west/{2048:015}.frames") as is_awaited:
            importing = self.start(*command)
            eventually(is_awaited)
            importing.kill()
            importing.wait()
        piece = self.archive / f"inputs/west/{6144:015}.frames"
        sound = piece.read_bytes()
        piece.write_bytes(sound[:-1] + bytes([sound[-1] ^ 1]))
        refused = attempt(*command)
        self.assertEqual(refused.returncode, 2, refused.stderr)
        self.assertIn(f"damaged: {piece.relative_to(self.archive)}", refused.stderr)
        piece.write_bytes(sound)
        tidelock(*command)
        self.assert_imported("resumed")


if __name__ == "__main__":
    unittest.main(verbosity=2)
