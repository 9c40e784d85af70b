"""The real `feed` and `read` commands, each run so that all that it is given and gives back goes into the record.

A record is a folder: graph.toml, the pool, events.jsonl, and for each reader ID.crc with a digest for each frame.
"""
import contextlib
import fcntl
import itertools
import json
import shutil
import subprocess
import threading
import time

from oracle import Pool, digests

PIPE_BYTES = 1 << 20


class Journal:
    def __init__(self, folder, graph, past=None):
        """Begins as a copy of the journal `past`, if there is one."""
        folder.mkdir(parents=True, exist_ok=True)
        for path in [past.pool.path, *past.folder.glob("*.crc")] if past else ():
            shutil.copy(path, folder)
        (folder / "graph.toml").write_text(graph.text)
        self.folder, self.graph, self.pool = folder, graph, Pool(folder, graph)
        self.ids = itertools.count()
        self.durable = dict.fromkeys(graph.frame_bytes, 0)  # The most that anybody was told, by feed or output.
        self._events = open(folder / "events.jsonl", "w", buffering=1)
        self._lock = threading.Lock()
        if past:
            self.ids, self.durable = past.ids, dict(past.durable)
            self._events.write((past.folder / "events.jsonl").read_text())

    def note(self, kind, **fields):
        with self._lock:
            if not self._events.closed:
                self._events.write(json.dumps({"t": round(time.time(), 4), "kind": kind, **fields}) + "\n")

    def note_archive(self, archive):
        """Records the input that an archive holds, and returns its rounds."""
        series = json.loads((archive / "manifest.json").read_text())["series"]
        for feed in self.graph.feeds:
            path, name = f"inputs/{feed}.frames", f"archive{next(self.ids)}.crc"
            frames = b"".join(piece.read_bytes() for piece in sorted(archive.glob(f"inputs/{feed}/*.frames")))
            (self.folder / name).write_bytes(digests(frames, self.graph.frame_bytes[feed]))
            self.note("archive", log=feed, first=series[path]["first"], digests=name)
            self.note("expect", promise="kept", what=f"bytes of {feed} in an archive", got=len(frames),
                      expected=(series[path]["end"] - series[path]["first"]) * self.graph.frame_bytes[feed])
        outputs = [series[f"outputs/{output}.frames"] for output in self.graph.outputs]
        return range(max(each["first"] for each in outputs), min(each["end"] for each in outputs))

    def told(self, log, end):
        with self._lock:
            self.durable[log] = max(self.durable[log], end)

    def close(self):
        with self._lock:
            self._events.close()


def in_background(work, *arguments):
    thread = threading.Thread(target=work, args=arguments, daemon=True)
    thread.start()
    return thread


class Client:
    """One process. Everything in rounds [first, end) has been acknowledged to it, or read by it."""

    def __init__(self, journal, command, log, first, **about):
        self.journal, self.log, self.first, self.end = journal, log, first, first
        self.id, self.frame_bytes = next(journal.ids), journal.graph.frame_bytes[log]
        self.killed = False
        self._errors = b""
        journal.note("start", id=self.id, log=log, first=first, **about)
        self.process = subprocess.Popen([*command, log, "--from", str(first)], stdin=subprocess.PIPE,
                                        stdout=subprocess.PIPE, stderr=subprocess.PIPE)
        self._thread = in_background(self._attend)

    def _attend(self):
        with self.process.stdout, self.process.stderr:
            complaints = in_background(self._collect_errors)
            findings = self.listen()
            complaints.join()
        self.process.wait()
        self.journal.note("exit", id=self.id, code=self.process.returncode, killed=self.killed,
                          errors=self.errors()[-600:], **findings)

    def _collect_errors(self):
        for line in self.process.stderr:
            self._errors += line

    def advance(self, end):
        self.journal.note("progress", id=self.id, end=end)
        self.journal.told(self.log, end)
        self.end = end

    def errors(self):
        return self._errors.decode(errors="replace")

    def running(self):
        return self._thread.is_alive()

    def wait(self, seconds):
        self._thread.join(seconds)
        return not self.running()

    def kill(self):
        self.killed = self.running()
        self.process.kill()
        self._thread.join()


class Feeder(Client):
    def __init__(self, journal, cluster, feed, first, voice, role):
        self.voice, self.sent, self.scraps = voice, first, 0
        super().__init__(journal, cluster("feed"), feed, first, verb="feed", voice=voice, role=role)
        with contextlib.suppress(OSError):
            fcntl.fcntl(self.process.stdin, fcntl.F_SETPIPE_SZ, PIPE_BYTES)

    def listen(self):
        for line in self.process.stdout:
            word, end = line.split()
            self.advance(int(end) if word == b"acked" else -1)
        return {"sent": self.sent, "scraps": self.scraps}

    def send(self, end, scraps=0):
        """Sends the rounds up to `end`, and then `scraps` bytes of one more."""
        data = self.journal.pool.frames(self.voice, self.sent, end, self.frame_bytes) + bytes(scraps)
        self.sent, self.scraps = end, scraps
        with contextlib.suppress(BrokenPipeError):
            self.process.stdin.write(data)
            self.process.stdin.flush()

    def end_input(self):
        with contextlib.suppress(BrokenPipeError):
            self.process.stdin.close()


class Reader(Client):
    def __init__(self, journal, cluster, log, role, first=0, to=None, follow=False):
        flags = ["--to", str(to)] * (to is not None) + ["--follow"] * follow + ["--feed"] * (log in journal.graph.feeds)
        super().__init__(journal, cluster("read") + flags, log, first, verb="read", role=role, to=to, follow=follow)
        self.process.stdin.close()

    def listen(self):
        pending = bytearray()
        with open(self.journal.folder / f"{self.id}.crc", "wb") as file:
            while chunk := self.process.stdout.read1(PIPE_BYTES):
                pending += chunk
                found = digests(pending, self.frame_bytes)
                del pending[:len(found) * self.frame_bytes]
                if found:
                    file.write(found)
                    self.advance(self.end + len(found))
        return {"scraps": len(pending)}
