#!/usr/bin/python3
"""A stage crashes in the middle of a scan, so the run fails, while its feeds are still logged and it can be resumed.
`ms` must not give that scan its final name. With --follow it exits 1, once it has closed the set."""
# Bug: 1635
# Cases: follow
import subprocess
import sys
from pathlib import Path

from support.lab import Lab, T, design, need, ok, until

ROOT = Path(__file__).resolve().parents[4]
STEP = "void step(const Step& step) override {"
CODE = (ROOT / "radio/examples/beamformer/beamformer.cpp").read_text()

with Lab() as c:
    crashing = CODE.replace(STEP, STEP + " if (step.round == 1000) __builtin_trap();")
    ok(subprocess.run(["c++", "-std=c++20", "-shared", "-fPIC", f"-I{ROOT}/include", f"-I{Path(T).parent}/include",
                       "-xc++", "-", "-o", c.root / "crash.so"], input=crashing.encode(), capture_output=True), "c++")
    design(c.graph, "--inputs", 2, "--bandwidth", 256000, "--channels", 16, "--integration", 64,
           "--plugin", c.root / "crash.so", "--array-stage", "beamformer:128")
    c.cluster(3)
    ok(c("submit", c.graph, "--rate", "max"), "submit")
    for antenna in "ant0", "ant1":
        ok(c("feed", antenna, input=bytes(range(16)) * 32 * 2000), "feed")
    need(until(lambda: (c.status() or {}).get("state") == "failed", 60), "the run did not fail")
    done = c("ms", *["--follow"] * ("follow" in sys.argv), "--to", c.root / "night-{scan}.ms")
    sets = [path.name for path in c.root.glob("night-*")]
    print(f"exit {done.returncode}, with", sets)
    is_closed = b"it stays" in done.stderr and done.returncode == ("follow" in sys.argv)
    sys.exit(int(sets != ["night-1.ms.partial"] or not is_closed))
