#!/usr/bin/python3
"""`run` is killed, and started again after several times the --hold of a receiver that reaches it by --dir. That has
room for its spool, so no sample is lost.

With --control the hold is longer than the wait."""
# Bug: 2031
import os
import sys
import time

from support.lab import FRAME, PER_SECOND, Digitiser, Lab, T, dish, flagged_rounds, need, port, until

with Lab() as c:
    c.graph.write_text(c.graph.read_text().replace("frame = 256", f"frame = {FRAME}"))
    c.run()
    c.ports = {"own": port()}
    receiver = c.start("receiver", [T, "receive", *c.at, "dish", "--listen", f"127.0.0.1:{c.ports['own']}",
                                    "--station", 0, "--hold", 60 if "--control" in sys.argv else 2,
                                    "--start", "2020-01-01T00:00:00", "--sample-rate", PER_SECOND * FRAME],
                       env=os.environ | {"TMPDIR": str(c.root)})
    digitiser = Digitiser(c)
    need(until(lambda: dish(c).get("acked", 0) > 2 * PER_SECOND, 60), "no samples")
    first = digitiser.sent
    c.kill("run")
    time.sleep(10)
    c.run()
    assert receiver.poll() is None, f"it exits {receiver.returncode}: {(c.root / 'receiver.log').read_text()[-60:]}"
    end = digitiser.sent
    assert until(lambda: dish(c).get("acked", 0) > end, 60), "the feed does not go on"
    assert not (lost := flagged_rounds(c, first)), f"{len(lost)} rounds are lost"
