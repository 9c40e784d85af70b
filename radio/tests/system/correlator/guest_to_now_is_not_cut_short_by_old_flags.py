#!/usr/bin/python3
"""docs/guests.md: `--to now` "is what the host has logged, but for flags that are ahead of their time".

All antennas had an outage of 10 s early in the night, which is flagged. Later one falls silent, and the others go on
for 8 s. A guest `--to now` must have those 8 s. In `flags-last` they are followed by flags.
With --control there was no outage."""
# Bug: 2061
# Cases: flags-last
import sys

from support.lab import START, Lab, need, ok, status, tl, until

RATE = 500
BEFORE, BACK, SILENT, SAMPLED = RATE, 11 * RATE, 12 * RATE, 20 * RATE
ARRAY = ["--start", START, "--inputs", 3, "--bandwidth", 64000, "--channels", 8]
ENDS = {"ant0": SAMPLED, "ant1": SAMPLED, "ant2": SILENT}


def feed(antenna, first, end):
    ok(c("feed", antenna, "--run", "sky", "--from", first, input=b"\x05" * 256 * (end - first)), "feed")


def await_logged(ends):
    need(until(lambda: [each["acked"] for each in status(c, "sky")["inputs"]] == ends), "the input is not logged")


with Lab() as c:
    (c.root / "sky.toml").write_bytes(ok(tl("correlator", *ARRAY, "--record")))
    c.graph.write_bytes(ok(tl("correlator", *ARRAY, "--integration", 128)))
    c.cluster(3)
    ok(c("submit", c.root / "sky.toml", "--name", "sky", "--machines", 3), "submit")
    for antenna in ENDS:
        feed(antenna, 0, BACK if "--control" in sys.argv else BEFORE)
    if "--control" not in sys.argv:
        await_logged([BEFORE] * 3)
        ok(c("operate", input="".join(f"missing {name}\nback {name} from={BACK}\n" for name in ENDS).encode()))
    await_logged([BACK] * 3)
    for antenna, end in ENDS.items():
        feed(antenna, BACK, end)
    await_logged(list(ENDS.values()))
    if "flags-last" in sys.argv:
        ok(c("operate", input="".join(f"missing ant{n}\nback ant{n} from={SAMPLED + 100}\n" for n in (0, 1)).encode()))
        await_logged([SAMPLED + 100, SAMPLED + 100, SILENT])
    ok(c("submit", c.graph, "--name", "core", "--feeds-of", "sky", "--to", "now"), "the guest")
    feed("ant2", SILENT, SAMPLED + 100 * ("flags-last" in sys.argv))
    need(until(lambda: status(c, "core")["state"] == "done", 60), "the guest did not end")
    ends = status(c, "core")["outputs"][0]["saved"]
    print(f"the array is at round {SAMPLED}, and the guest ends at {ends}")
    sys.exit(int(ends < SAMPLED))
