#!/usr/bin/python3
"""docs/checklist.md: `submit --feeds-of sky --from now` starts the correlator.

One antenna of three is out of service for another minute, and the operator has said so, with `missing` and
`back from=R`. A guest `--from now` must begin where the array is. With --control the antenna is back at once."""
# Bug: 1925
import sys

from support.lab import START, Lab, need, ok, status, tl, until

RATE, SAMPLED = 500, 2000
ARRAY = ["--start", START, "--inputs", 3, "--bandwidth", 64000, "--channels", 8]
back = SAMPLED + (0 if "--control" in sys.argv else 60 * RATE)


def logged():
    return [feed["acked"] for feed in status(c, "sky")["inputs"]]


with Lab() as c:
    (c.root / "sky.toml").write_bytes(ok(tl("correlator", *ARRAY, "--record")))
    c.graph.write_bytes(ok(tl("correlator", *ARRAY, "--integration", 128)))
    c.cluster(3)
    ok(c("submit", c.root / "sky.toml", "--name", "sky", "--machines", 3), "submit")
    for antenna in ("ant0", "ant1", "ant2"):
        ok(c("feed", antenna, input=b"\x05" * 256 * SAMPLED), "feed")
    need(until(lambda: logged() == [SAMPLED] * 3), "the samples are not logged")
    ok(c("operate", input=f"missing ant2\nback ant2 from={back}\n".encode()), "operate")
    need(until(lambda: logged()[2] == back), "the flags are not logged")
    ok(c("submit", c.graph, "--name", "core", "--feeds-of", "sky", "--from", "now"), "the guest")
    begins = status(c, "core")["feeds_of"]["from"]
    print(f"the array is at round {SAMPLED}, and the guest begins with {begins}")
    sys.exit(int(begins > SAMPLED))
