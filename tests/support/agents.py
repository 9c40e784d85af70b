"""Lets these tests use the benchmarks' cluster of real agents."""
import atexit
import functools
import os
import sys
import tempfile

from support import program
from support.evidence import note_logs
from support.program import ROOT, frozen_unnoticed, named, tidelock  # noqa: F401

os.environ["TIDELOCK"] = str(program.PROGRAM)
if "KEEP_LOGS" not in os.environ:
    os.environ["KEEP_LOGS"] = logs = tempfile.mkdtemp()
    atexit.register(note_logs, logs)
sys.path.insert(0, str(ROOT / "bench"))
from harness import Clients, Cluster, Graph, Observation, Reader, longest_gap  # noqa: E402, F401

attempt = functools.partial(program.attempt, timeout=60)
eventually = functools.partial(program.eventually, patience_s=60)


def small_graph():
    return Graph.generate("observatory --feeds 4 --live")
