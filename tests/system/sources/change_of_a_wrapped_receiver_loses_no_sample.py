#!/usr/bin/python3
"""A receiver is a script of the user's, which sets something up and then runs `tidelock receive` with its messages
thrown away. Its command is changed, and no sample is lost.

`from`: it is changed to a plain `tidelock receive`. `to`: the other way, and the script takes 3 s to listen.
`twice`: it takes 7 s, and is changed again after 5. `kill`: the head's machine is killed instead."""
# Bug: 924
# Bug: 954
# Bug: 985
# Cases: from, to, twice, kill
import sys
import time
from pathlib import Path

from support.lab import RECEIVE, Digitiser, Lab, cluster_with_ports, dish, flagged_rounds, need, ok, steady, until

CASE = sys.argv[1] if sys.argv[1:] else "both"


def submit(remark, is_wrapped, setup_s=0):
    command = f"MARK={remark} TIDELOCK_SENDER=127.0.0.1 "
    command += (f"sh {c.root}/wrapper {setup_s}" if is_wrapped else RECEIVE)
    c.graph.write_text('name = "g"\nrate = 20000\n[defaults]\nframe = 1024\n[[output]]\nname = "out"\nfrom = "dish"\n'
                       f"[[node]]\nname = 'dish'\nstage = 'input'\nreceiver = '{command}'\nstandby = true\n")
    ok(c("submit", c.graph, "--machines", 4))


def both_run(remark):
    pids = [each["pid"] for each in dish(c).get("receivers", []) if each["state"] == "hearing"]
    try:
        return sum(f"MARK={remark}".encode() in Path(f"/proc/{pid}/environ").read_bytes() for pid in pids) == 2
    except OSError:
        return False


with Lab() as c:
    cluster_with_ports(c, 4)
    (c.root / "wrapper").write_text(f"sleep $1; {RECEIVE} 2>/dev/null\n")
    submit("one", CASE != "to")
    digitiser = Digitiser(c)
    need(until(lambda: dish(c).get("acked", 0) > 2500, 60), "nothing is logged")
    need(before := steady(c), "no standby")
    if CASE == "twice":
        submit("between", True, 7)
        time.sleep(5)
    if CASE == "kill":
        c.kill(before["machines"][0])
    else:
        submit("two", CASE != "from", {"to": 3, "twice": 7}.get(CASE, 0))
        assert until(lambda: both_run("two"), 90), c.status()
    sent = digitiser.sent
    assert until(lambda: dish(c).get("acked", 0) > sent + 2500, 60), "the feed does not go on"
    assert flagged_rounds(c, before["acked"]) == []
