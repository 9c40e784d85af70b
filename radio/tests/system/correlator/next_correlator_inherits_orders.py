#!/usr/bin/python3
"""docs/guests.md, "One correlator after another". With --after, the next gives the sums that the first would have
given, whether an order is in a record, only in the control feed, or given after the next one's stages begin. Without,
it is refused. It resumes, and its archive audits as identical. In the case `endless` the first has no end."""
# Bug: 2512
# Bug: 2720
# Cases: endless
import sys

from support.lab import START, Lab, design, integrations, need, ok, status, tl, until

LENGTH, CHANGE, END = 128, 3000, 4500
ARRAY = "--inputs", 3, "--bandwidth", 64000, "--channels", 8


def feed(first, end):
    for name in "ant0", "ant1", "ant2":
        frames = ok(tl("sky", graph, name, "--from", first, "--until", end), "sky")
        ok(c("feed", "--run", "sky", name, "--from", first, input=frames), "feed")


def order(lines):
    return c("operate", "--run", "early", "--now", "logs", input=lines.encode())


def sums(run):
    output = ok(c("read", "--run", run, "visibilities", "--follow", "--from", CHANGE, "--to", END - 500), "read")
    return integrations(output, first_slice, LENGTH, 8, 3)


def insist(holds, what):
    if not holds:
        sys.exit(what)


with Lab() as c:
    graph = c.root / "core.toml"
    first_slice = design(graph, *ARRAY, "--integration", LENGTH, "--control")
    c.graph.write_bytes(ok(tl("correlator", "--start", START,
                              "--frequency", 1.4e9, *ARRAY, "--record")))
    c.run("--name", "sky", "--rate", "max")
    end = [] if "endless" in sys.argv else ["--to", END - 100]
    ok(c("submit", graph, "--name", "early", "--feeds-of", "sky", *end, "--checkpoint-every", 500))
    ok(order("correct ant2 gain=0\ncorrect ant0 channels=2-3 gain=0.5 phase=10\n"), "operate")
    feed(0, 1500)
    need(until(lambda: status(c, "early")["outputs"][0]["saved"] >= 1400), "it did not go on")
    ok(order("scan now fieldB 200 -80\n"), "operate")
    feed(1500, CHANGE + 200)
    ok(order("correct ant1 phase=40\nscan now fieldC 210 -80\n"), "operate")

    late = "submit", graph, "--name", "late", "--feeds-of", "sky", "--from", CHANGE, "--to", END
    refusal = c(*late)
    insist(refusal.returncode == 2 and b"--after early" in refusal.stderr, f"without --after: {refusal.stderr}")
    refusal = c(*late[:-1], END - 100)
    insist(refusal.returncode == 2 and b"--after early" in refusal.stderr, f"with the same end: {refusal.stderr}")
    ok(c(*late, "--after", "early"), "submit")
    refusal = c(*late, "--after", "none")
    insist(refusal.returncode == 2 and b"other orders" in refusal.stderr, f"with another --after: {refusal.stderr}")
    refusal = order("correct ant0 gain=0\n")
    insist(refusal.returncode == 2 and b"run late follows" in refusal.stderr, f"a later order: {refusal.stderr}")
    ok(c("stop", "--run", "late"), "stop")
    ok(c(*late), "resume")
    feed(CHANGE + 200, END)

    expected, got = sums("early"), sums("late")
    fields = [field for field, _ in got.values()]
    print(fields)
    first = min(n for n, (field, _) in got.items() if field == "fieldB")
    insist(fields[-1] == "fieldC" and all(got[n] == expected[n] for n in got if n >= first), "the sums differ")
    ok(c("read", "--run", "late", "visibilities", "--follow"), "read")
    ok(c("export", "--run", "late", c.root / "archive"), "export")
    ok(tl("audit", c.root / "archive"), "audit")
