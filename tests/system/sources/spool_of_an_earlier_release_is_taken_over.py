#!/usr/bin/python3
"""A receiver of 0327ea23 that a user had started has left a spool. One with the same options logs it, and removes it.
With `changed` the options differ, as after adding --sender. Then it is left alone, and `read --kept` has it."""
# Bug: 2703
# Cases: changed
import os
import signal
import sys

from support.lab import FRAME, PER_SECOND, Lab, T, dish, frame, need, ok, until, write_graph

# As that release wrote it.
NAME, ROUNDS = "51c7bf51366cc674-1072128-1328128-2", range(1047, 1297)
HEAD = bytes.fromhex("33373966653839333030303030303064919192ce00105c00ce00144400")

with Lab() as c:
    write_graph(c, "")
    c.graph.write_text(c.graph.read_text().replace("source = ''''''\nstandby = false\n", ""))
    c.run()
    ok(c("feed", "dish", input=b"".join(map(frame, range(ROUNDS[0])))))
    run = next(c.dir.glob("*/runs/*")).name
    (user := c.root / f"tidelock-spool-{os.geteuid()}").mkdir(0o700)
    (spool := user / f"{run}-0-5eed").mkdir()
    (spool / NAME).write_bytes(HEAD + b"".join(map(frame, ROUNDS)))
    receiver = c.start("receive", [T, "receive", *c.at, "dish", "--listen", "127.0.0.1:14000", "--station", 0,
                                   "--start", "2020-01-01T00:00:00", "--sample-rate", PER_SECOND * FRAME,
                                   *["--sender", "127.0.0.1"] * ("changed" in sys.argv)])
    need(until(lambda: "listening" in (c.root / "receive.log").read_text()), "it does not listen")
    if "changed" not in sys.argv:
        assert until(lambda: dish(c).get("acked") == ROUNDS.stop)
    receiver.send_signal(signal.SIGTERM)
    assert receiver.wait(60) == 0
    assert list(user.iterdir()) == [spool] * ("changed" in sys.argv)
    if "changed" in sys.argv:
        assert dish(c)["acked"] == ROUNDS[0]
        ok(c("stop"))
        c.procs["run"].wait(60)
    os.environ["TMPDIR"] = str(c.root)
    assert ok(c("read", "--feed", "dish", "--kept")) == b"".join(map(frame, range(ROUNDS.stop)))
