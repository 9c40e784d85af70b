#!/usr/bin/python3
"""docs/correlator.md: with {scan} in --to, a set is called NAME.partial until its scan has ended, and is then whole.

`ms --follow` is ended in the second scan. Given again, it refuses, since the first scan's set exists. Given `--from`
the TIDELOCK_TO of the partial set, it refuses until that is removed. Then it gives what is left of the scan the final
name, with exit code 0 and no warning, though the run has all of it. With --control `ms` is never ended.

Cause: Exporter::close (radio/ms/exporter.cpp) renames a set without asking whether it has its scan's beginning, and
Exporter::begin_set refuses the sets that the same command has made."""
# Bug: 1427
import shutil
import sys
import time

from support.lab import START, Lab, T, need, ok, said, tl, until

try:
    from casacore.tables import table
except ImportError:
    sys.exit(77)


def rows(path):
    with table(str(path), ack=False) as main:
        return main.nrows()


with Lab() as c:
    (c.root / "scans").write_text("+0 one 200 -40\n+2 two 201 -40\n+10 three 202 -40\n")
    c.graph.write_bytes(ok(tl("correlator", "--site=-30.711,21.4439,1050", "--start", START, "--inputs", 2,
                              "--bandwidth", 64000, "--channels", 8, "--integration", 128, "--simulate",
                              "--schedule", c.root / "scans"), "correlator"))
    c.cluster(3)
    ok(c("submit", c.graph, "--rounds", 6000), "submit")
    command = ["--follow", "--to", c.root / "night-{scan}.ms"]
    ms, partial = c.start("ms", [T, "ms", *c.at, *command]), c.root / "night-2.ms.partial"
    if "--control" not in sys.argv:
        need(until(partial.exists), "the second scan did not begin")
        time.sleep(3)
        ms.terminate()
    ms.wait(60)
    if partial.exists() and (again := c("ms", *command)).returncode != 0:
        print("the same command:", said(again))
        with table(str(partial), ack=False) as main:
            resume = [*command, "--from", main.getkeyword("TIDELOCK_TO")]
        if (again := c("ms", *resume)).returncode != 0:
            print("with --from:", said(again))
            shutil.rmtree(partial)
            print("then it exits", c("ms", *resume).returncode)
    ok(c("ms", "--follow", "--to", c.root / "whole-{scan}.ms"), "ms")
    final, whole = c.root / "night-2.ms", rows(c.root / "whole-2.ms")
    print(f"night-2.ms has {final.exists() and rows(final)} rows of {whole}")
    sys.exit(int(final.exists() and rows(final) != whole))
