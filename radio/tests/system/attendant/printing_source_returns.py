#!/usr/bin/env python3
"""A loss of an antenna for the rest of the night. docs/correlator.md: with --flag-silent the cluster logs flags for a silent antenna "and stops
when it sends again". docs/sources.md (O1, O2): a source that ends is started again, with {from} the round at which the log ends.

Three antennas have `my-generator --first {from}` as their source, which takes 0.6 s to start (an interpreter, or ssh). One cannot be started for a
few seconds, so its antenna is flagged, rightly. Then it works again, and prints the right frames from {from} each time that it is started. But
the attendant has logged more flags by then, so the agent refuses it ("did not follow on from the log's end"), kills it and starts it again, for ever.
With OUTAGE=0 it is killed just the same, but is back before it is flagged."""
# Bug: 501
# Cases: feed
import sys
sys.dont_write_bytecode = True
from support.lab import *

RATE, SIZE = 500, 256
PACED = "while [ $(head -c 25600 | tee /dev/fd/4 | wc -c) -gt 0 ]; do sleep 0.1; done 4>&1"  # At twice the graph's rate.
with Lab() as c:
    script, broken = c.root / "generator.sh", c.root / "broken"
    script.write_text(f'[ -e {broken}$1 ] && exit 1\nsleep {os.environ.get("START", 0.6)}\nexec tr "\\0" "\\5" < /dev/zero\n')
    if "feed" in sys.argv: script.write_text(script.read_text().replace("exec tr", f'[ $1 = 2 ] && tr "\\0" "\\5" < /dev/zero | {PACED} | tidelock feed --from $2\n[ $1 = 2 ] || exec tr'))
    design(c.graph, "--inputs", 3, "--bandwidth", 64000, "--channels", 8, "--integration", 128, "--flag-silent", 3,
           "--source", f"exec sh {script} {{input}} {{from}}")
    c.cluster(3); ok(c("submit", c.graph, "--machines", 3), "submit")
    need(until(lambda: c.saved() > 2 * RATE and feed_status(c, "ant2").get("source_pid"), 60), "the night did not begin")
    has_outage = os.environ.get("OUTAGE") != "0"
    if has_outage: Path(f"{broken}2").touch()
    os.kill(feed_status(c, "ant2")["source_pid"], signal.SIGKILL)
    if has_outage:
        need(until(lambda: feed_status(c, "ant2").get("flagged"), 60), "the antenna was not flagged"); Path(f"{broken}2").unlink()
    mended = feed_status(c, "ant0")["acked"]; began = time.time()
    def is_back(): time.sleep(.5); return b"\x05" in c("read", "--feed", "ant2", "--from", mended).stdout
    back = until(is_back, 45); status = c.status()
    print(f"{time.time() - began:.0f} s after the source was mended, the antenna is back: {bool(back)};",
          {feed["name"]: (feed["acked"], feed["flagged"]) for feed in status["inputs"]}, status["problems"])
    sys.exit(int(not back))
