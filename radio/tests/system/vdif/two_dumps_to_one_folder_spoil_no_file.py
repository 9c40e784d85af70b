#!/usr/bin/python3
"""M1: a dump that exits 0 has written its span's frames.

One dump waits for rounds to come. A second trigger gives the same command with another span. It must be refused, as it
is once the first has finished, or its files must be its own. With --control the first has another folder."""
# Bug: 1924
import random
import sys

from support.lab import Lab, T, design, need, ok, said, tl, until

SIZE = 256
SAMPLES = bytes(random.Random(1).choices(range(1, 40), k=2500 * SIZE))

with Lab() as c:
    design(c.graph, "--inputs", 2, "--bandwidth", 64000, "--channels", 8, "--integration", 128)
    c.run()
    ok(c("feed", "ant0", input=SAMPLES[:2000 * SIZE]), "feed")
    options = ["--antennas", "ant0", "--unpin"]
    folder = c.root / ("other" if "--control" in sys.argv else "burst")
    first = c.start("dump", [T, "dump", *c.at, folder, "--from", 2000, "--to", 2500, *options])
    need(until(lambda: any(folder.glob("*ant0*"))), "the first dump did not begin")
    second = c("dump", c.root / "burst", "--from", 1000, "--to", 1500, *options)
    ok(c("feed", "ant0", "--from", 2000, input=SAMPLES[2000 * SIZE:]), "feed")
    print(f"the first exits {first.wait(60)}, and the second {second.returncode}: {said(second)}")
    if second.returncode != 0:
        sys.exit(0)
    frames = tl("vdif", c.graph, "--from", 1000, input=(c.root / "burst/ant0.vdif").read_bytes()).stdout
    sys.exit(0 if frames == SAMPLES[1000 * SIZE:1500 * SIZE] else "its file lacks those rounds")
