"""Clusters. Every call that waits lets other threads run, and Ctrl-C ends it."""
import contextlib
import datetime
import json
import math
import os
import threading
import time
from collections.abc import Sequence
from typing import Any

import numpy as np

from . import _native
from ._native import BadInput, Failure
from ._program import program, succeed
from .graph import graph_file


def connect(dir=None, *, etcd=(), key=None, etcd_ca="", etcd_cert="", etcd_cert_key="", etcd_login=""):
    """The cluster in a folder on this machine, running or not; or any cluster, by its etcd's URLs and its key file."""
    if bool(dir) == bool(etcd) or (etcd and not key):
        raise BadInput("name a cluster, with connect(DIR) or with connect(etcd=URLS, key=FILE)")
    access = _native.EtcdAccess(etcd.split(",") if isinstance(etcd, str) else list(etcd))
    access.ca, access.cert, access.cert_key, access.login = map(anchored, (etcd_ca, etcd_cert, etcd_cert_key, etcd_login))
    return Cluster(dir, access, key)


def anchored(path):
    """The same file whatever the working folder becomes; "" for none."""
    path = os.fspath(path or "")
    return path if not path or os.path.isabs(path) else os.path.join(os.getcwd(), path)


def flags(options):
    def text(value):
        if not isinstance(value, datetime.datetime):
            return value
        return (value.astimezone(datetime.timezone.utc) if value.tzinfo else value).strftime("%Y-%m-%dT%H:%M:%S.%f")
    return [f"--{option}={text(value)}" for option, value in options.items() if value is not None]


class Verdict:
    """What `tidelock audit` says. It is true if the run is identical; otherwise `node` and `round` are the first to differ,
    or None if it could not tell."""

    def __init__(self, identical, node, round, text):
        self._identical, self.node, self.round, self.text = identical, node, round, text

    def __bool__(self):
        return self._identical

    def __str__(self):
        return self.text


class Cluster:
    """Threads may share one: each call makes its own connections.

    Where a call takes `run`, that is a run's name. Without it, it means the run last submitted when the call began.
    """

    _machines = 2

    def __init__(self, dir=None, etcd=None, key=None):
        dir, etcd, key = anchored(dir), etcd or _native.EtcdAccess([]), anchored(key)
        self._native = _native.Cluster(dir, etcd, key)
        options = {"dir": dir, "key": key, "etcd": ",".join(etcd.urls), "etcd-ca": etcd.ca, "etcd-cert": etcd.cert,
                   "etcd-cert-key": etcd.cert_key, "etcd-login": etcd.login}
        self._options = [f"--{option}={value}" for option, value in options.items() if value]

    def submit(self, graph, *, name=None, rounds=None, rate=None, pacing=None, synthetic=None, retain=None,
               machines=None, fixed_heads=None, timeout=300, feeds_of=None, start=None, stop=None, after=None,
               latency=None, orders=None):
        """Starts or resumes a Graph or a graph file, as `tidelock submit` does. Returns the run's name once it runs.

        A run that is resumed keeps the options that are left out, but for its end. `retain` may be "all".
        With `feeds_of`, it follows that run's feeds. `start` and `stop` are each a round, a datetime or "now".
        `after` names the correlator whose orders it goes on with, or is "none". `orders` is a file of them.
        """
        pacings = _native.Pacing.__members__
        if pacing not in (None, *pacings):
            raise BadInput(f"there is no pacing {pacing!r}; use one of: {', '.join(pacings)}")
        if rate not in (None, "max") and not 0 < rate < 1e12:
            raise BadInput("the rate must be a positive number of rounds per second, or 'max'")
        with graph_file(graph) as path:
            if (feeds_of, start, stop, after, orders) != (None,) * 5:
                words = flags({"feeds-of": feeds_of, "from": start, "to": stop, "name": name, "rounds": rounds, "rate": rate, "after": after,
                               "pacing": pacing, "synthetic": synthetic, "retain": retain, "wait": timeout,
                               "latency": latency, "orders": orders, "machines": machines or self._machines})
                heads = [] if fixed_heads is None else [f"--fixed-heads={int(fixed_heads)}"]
                return json.loads(self._command("submit", anchored(path), "--json", *words, *heads))["name"]
            name = self._of(name).submit(path, rounds, 0 if rate == "max" else rate, latency, pacings.get(pacing), synthetic,
                                         2**64 - 1 if retain == "all" else retain, machines or self._machines, fixed_heads, timeout)
        self._await_state({"running", "done"}, timeout, name)
        return name

    def runs(self):
        """What `tidelock runs --json` prints."""
        return json.loads(self._native.runs())

    def status(self, *, run=None):
        """What `tidelock status --json` prints."""
        return json.loads(self._of(run).status())

    def wait(self, timeout=None, *, run=None):
        """Returns the status once the run has ended. Raises Failure if it failed."""
        return self._await_state({"done"}, math.inf if timeout is None else timeout, run)

    def stop(self, *, run=None):
        if self._native.is_stopped():
            self._command("stop", *([f"--run={run}"] if run else []))
        else:
            self._of(run).stop()

    def delete(self, run, *, give_up_samples=False):
        """Gives up a run that has ended, and frees its room. Samples that were never logged go only if given up."""
        if not run:
            raise BadInput("name the run to delete")
        self._command("delete", f"--run={run}", *(["--give-up-samples"] if give_up_samples else []))

    def recover(self, machines, *, timeout=3600):
        """Waits for so many agents, and rebuilds etcd from their disks if it needs that. Returns what was found, as text."""
        return self._command("recover", f"--machines={machines}", f"--wait={timeout}")

    def pin(self, start, stop, *, name=None, run=None):
        """Keeps a span whatever the retention, and returns the pin's name. Here and below, an end is a round or a datetime."""
        return self._command("pin", *flags({"from": start, "to": stop, "name": name, "run": run})).strip()

    def unpin(self, name, *, run=None):
        self._command("unpin", name, *flags({"run": run}))

    def audit(self, start=None, stop=None, *, plugins=(), run=None):
        """Runs a span again where it lies, and returns a Verdict."""
        words = flags({"from": start, "to": stop, "run": run}) + [f"--plugin={plugin}" for plugin in plugins]
        return Verdict(**json.loads(succeed(program(), "audit", "--json", *words, *self._options, unless=b"{")))

    def replay(self, name, start=None, stop=None, *, graph=None, orders=None, run=None):
        """Saves a span's outputs as the new run `name`, through another Graph or graph file if one is given."""
        with graph_file(graph) if graph is not None else contextlib.nullcontext() as path:
            self._command("replay", *flags({"name": name, "from": start, "to": stop, "graph": path, "orders": orders,
                                           "run": run}))

    def open_feed(self, node, start=0, *, run=None):
        return Feed(self._of(run).feeder(node, start))

    def feed(self, node, frames, start=0, *, run=None):
        """Feeds rounds `start` and on, and returns the next round once all are acknowledged."""
        return self.open_feed(node, start, run=run).write(frames)

    def follow(self, output, start=None, stop=None, *, dtype=np.uint32, feed=False, run=None):
        """Yields (first round, rows) as rounds are saved, through any failure, until `stop` or the run's end."""
        def blocks(first):
            while (rows := reader.next()) is not None:
                yield first, rows.view(dtype)
                first += len(rows)
        reader = self._of(run).reader(output, feed, start, stop, True)  # Now, before another run can be submitted.
        return blocks(reader.first)

    def read(self, output, start=None, stop=None, *, dtype=np.uint32, feed=False, run=None):
        """A row for each round. It waits for the rounds before `stop`; with no `stop`, it gives what is saved now."""
        reader = self._of(run).reader(output, feed, start, stop, stop is not None)
        blocks = [np.empty((0, reader.frame_bytes), np.uint8)]
        while (rows := reader.next()) is not None:
            blocks.append(rows)
        return np.concatenate(blocks).view(dtype)

    def _of(self, run):
        return self._native.of_run(run or "")

    def _command(self, *words):
        """For what may have to start a folder's cluster, and end it again."""
        return succeed(program(), *words, *self._options).decode()

    def _await_state(self, states, timeout, run):
        deadline = time.monotonic() + timeout
        while (status := self.status(run=run))["state"] not in states:
            run = run or status["name"]
            if status["state"] == "failed":
                raise Failure(status["failure"])
            if time.monotonic() > deadline:
                raise TimeoutError("; ".join([f"the run is still {status['state']}", *status["problems"]]))
            time.sleep(0.1)
        return status


def _fills_items(given: Any, item_bytes: int) -> bool:
    """Whether NumPy can make strings of that size of it with nothing added."""
    if isinstance(given, bytes):
        return len(given) == item_bytes
    with contextlib.suppress(TypeError):
        return memoryview(given).itemsize == item_bytes and np.asarray(given).dtype.kind == "S"
    if isinstance(given, str) or not hasattr(given, "__len__"):
        return False
    return all(_fills_items(piece, item_bytes) for piece in given)


class Feed:
    """A connection to one `input` node, which resends by itself after a failure."""

    def __init__(self, feeder):
        self._feeder = feeder
        self._writing = threading.Lock()

    @property
    def acked(self):
        """All rounds below this are acknowledged."""
        with self._writing:
            return self._feeder.acked

    def write(self, frames):
        """Sends bytes or an array of whole frames, and returns `acked` once that covers them."""
        is_buffer = isinstance(frames, (np.ndarray, bytes, bytearray, memoryview))
        if not is_buffer and isinstance(frames, Sequence) and any(isinstance(row, bytes) for row in frames):
            if odd := [len(row) for row in frames if len(row) % self._feeder.frame_bytes or not len(row)]:
                raise BadInput(f"a row has {odd[0]} bytes, and this feed's frames have {self._feeder.frame_bytes}")
            frames = b"".join(frames)  # NumPy would pad them to the longest.
        if isinstance(frames, (bytes, bytearray, memoryview)):
            frames = np.frombuffer(frames, np.uint8)
        given, frames = frames, np.ascontiguousarray(frames)
        if not is_buffer and frames.dtype.kind in "SU" and not _fills_items(given, frames.itemsize):
            raise BadInput("the frames have text, or pieces of unequal lengths; join each frame into one `bytes`")
        # Rows of the wrong type would still be whole frames, only twice as many.
        if frames.ndim > 1 and len(frames) and frames[0].nbytes != self._feeder.frame_bytes:
            raise BadInput(f"a row of {frames.shape[1:]} {frames.dtype} has {frames[0].nbytes} bytes, "
                           f"and this feed's frames have {self._feeder.frame_bytes}")
        with self._writing:
            self._feeder.write(frames.reshape(-1).view(np.uint8))
            return self._feeder.acked


class LocalCluster(Cluster):
    """A whole cluster in `dir`, until close() or the end of this process. What it has saved stays readable."""

    def __init__(self, dir, machines=3, *, http=""):
        if machines < 2:
            raise BadInput("a cluster needs at least 2 machines, since everything is saved at least twice")
        dir = os.path.abspath(dir)
        self._machines = machines
        self._processes = _native.LocalCluster(dir, machines, os.fspath(program()), http)
        self.page_url = self._processes.page_url
        super().__init__(dir)
        self.recover(machines)  # As `tidelock run` does, in case the folder's etcd was lost.

    def close(self):
        self._processes.close()

    def __enter__(self):
        return self

    def __exit__(self, *error):
        self.close()
