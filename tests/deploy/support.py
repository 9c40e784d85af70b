"""Lets these tests use the benchmarks' cluster of real agents."""
import os
import subprocess
import sys
import time
from pathlib import Path

ROOT = Path(__file__).resolve().parents[2]
BUILD = Path(os.environ.get("TIDELOCK_BUILD", ROOT / "build"))
os.environ["TIDELOCK"] = str(BUILD / "tidelock")
sys.path.insert(0, str(ROOT / "bench"))

from harness import SCRATCH, TIDELOCK, Clients, Cluster, Graph, Observation, Reader  # noqa: E402, F401


def attempt(*arguments, **options):
    """Runs a command that may fail."""
    return subprocess.run([TIDELOCK, *map(str, arguments)], capture_output=True, text=True, errors="replace", timeout=60,
                          **({} if "input" in options else {"stdin": subprocess.DEVNULL}), **options)


def eventually(condition, patience_s=60):
    deadline = time.monotonic() + patience_s
    while not (result := condition()):
        if time.monotonic() > deadline:
            raise AssertionError("it never happened")
        time.sleep(0.05)
    return result


def small_graph():
    return Graph.generate("observatory --feeds 4 --live")
