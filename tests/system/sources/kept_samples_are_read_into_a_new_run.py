#!/usr/bin/python3
"""A feed has lost its quorum for good, and its receiver has heard on. `read --kept` gives the log and then those
samples, while the run waits and once it is stopped. With `folder` no cluster runs by then. With `trimmed` the run has
a retention. Once the receiver's machine is down too, `read` must fail and `delete` refuse."""
# Bug: 2703, 4111, 4701, 4708
# Cases: folder, trimmed
import os
import signal
import sys

from support.lab import (FRAME, PER_SECOND, RECEIVE, Digitiser, Lab, cluster_with_ports, dish, frame, need, ok,
                         power_off, said, until, write_graph)

RETAIN = 2 * PER_SECOND


def send_for(seconds):
    end = digitiser.sent + seconds * PER_SECOND
    need(until(lambda: digitiser.sent >= end, 60), "the digitiser stands still")


def has_all():
    done = c("read", "--feed", "dish", "--kept")
    print(said(done).strip()[-100:])
    return ok(done)[first * FRAME:] == b"".join(map(frame, range(first, digitiser.sent)))


with Lab() as c:
    if "folder" in sys.argv:
        c.ports = {"any": 14000}
        write_graph(c, RECEIVE.replace("$PORT", "14000"))
        c.run()
    else:
        cluster_with_ports(c, 5)
        write_graph(c, RECEIVE)
        ok(c("submit", c.graph, "--machines", 5, *["--retain", RETAIN] * ("trimmed" in sys.argv)))
    need(until(lambda: c.healthy() and dish(c).get("source_pid"), 60), "no source")
    digitiser = Digitiser(c)
    need(until(lambda: dish(c).get("acked", 0) > 2 * PER_SECOND, 60), "no samples")
    first, pids = PER_SECOND, [machine["pid"] for machine in c.status()["machines"]]
    if "trimmed" in sys.argv:
        need(until(lambda: dish(c).get("first", 0) > 0, 60), "nothing is trimmed")
    if "folder" in sys.argv:
        c.procs["run"].send_signal(signal.SIGSTOP)
        for pid in pids:
            os.kill(pid, signal.SIGSTOP)
    else:
        power_off(c, absent := set(c.machines) - set(dish(c)["machines"][:2]))
    send_for(4)
    digitiser.on = False
    digitiser.join()
    if "folder" in sys.argv:
        c.kill("run")
    if "trimmed" in sys.argv:
        first = until(lambda: dish(c))["acked"]
    assert until(has_all)
    logged = first if "trimmed" in sys.argv else len(ok(c("read", "--feed", "dish"))) // FRAME
    assert logged < digitiser.sent - 2 * PER_SECOND, "the feed has not waited"
    if "folder" not in sys.argv:
        ok(c("stop"))
        assert has_all()
        holder = next(each["machine"] for each in until(lambda: dish(c))["receivers"] if each["unlogged_bytes"])
        power_off(c, [holder])
        for machine in c.machines:
            if machine in absent:
                c.agent(machine, pre=["env", f"PORT={c.ports[machine]}"])
        need(until(lambda: (x := c.status()) and sum(each["up"] for each in x["machines"]) == 4 and
                   not any(each["up"] for each in x["machines"] if each["name"] == holder), 60), "it is not down")
        assert until(lambda: (x := c("read", "--feed", "dish", "--kept")).returncode == 1 and
                     f"{holder} may have samples" in said(x), 60)
        name = until(c.status)["name"]
        done = c("delete", "--run", name)
        assert done.returncode == 2 and f"{holder} (down)" in said(done), said(done)
        ok(c("delete", "--run", name, "--give-up-samples"))
