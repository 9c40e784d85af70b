#!/usr/bin/env python3
"""`ms` takes the output of another graph, and writes a set with that graph's frequencies, times or positions. C6: it "refuses output that ... comes from another graph".
docs/correlator.md: "The graph file is the only record of the settings".

A graph file is copied for the next night, and its `start` is changed by hand (or with EDIT=frequency its band, with EDIT=position an antenna's place).
That is run. `ms` is given its output and the first night's file: it exits 0, and the set is a day early, and names the wrong graph's hash.
With EDIT=none both files are written by `correlator`, and it is refused.

Cause: a label carries the parameter `design`, which `correlator` worked out once from the text (graph_writer.cpp, add_label), and nothing ever checks it against
the settings that the stages really have."""
# Bug: 722
# Cases: EDIT=frequency, EDIT=position, EDIT=links
import sys
sys.dont_write_bytecode = True
from support.lab import *

EDIT = os.environ.get("EDIT", "start")
OPTIONS = ["--inputs", 3, "--channels", 16, "--integration", 64, "--simulate"]
with Lab() as c:
    if not Path(T).with_name("tidelock-ms").exists(): sys.exit(77)
    first = c.root / "first.toml"; design(first, *OPTIONS); text = first.read_text()
    edits = {"start": (r"(?m)^start = (\d+)", lambda m: f"start = {int(m[1]) + 86400}"), "frequency": (r"(?m)^frequency = .*", "frequency = 1.6e9"),
             "position": (r"input = 2, position = \[[^,]*", "input = 2, position = [7.0"),
             "links": (r'from = "ant([01])"', lambda m: f'from = "ant{1 - int(m[1])}"')}
    if EDIT == "none": design(c.graph, *OPTIONS, "--dut1", .1)
    else: c.graph.write_text(re.sub(*edits[EDIT], text))
    need(c.graph.read_text() != text, "the edit changed nothing")
    started = tl("run", c.graph, "--dir", c.root / "night", "--rounds", 1000, "--rate", "max")
    if started.returncode == 2: print("the edited graph is refused:", started.stderr.decode()); sys.exit(0)
    ok(started, "run"); output = ok(tl("read", "--dir", c.root / "night", "visibilities"))
    done = tl("ms", first, "--to", c.root / "wrong.ms", input=output)
    print(f"ms, with the other graph, exited {done.returncode}: {done.stderr.decode().splitlines()[0]}")
    ok(tl("ms", c.graph, "--to", c.root / "right.ms", input=output), "ms with the right graph")
    sys.exit(int(done.returncode != 2))
