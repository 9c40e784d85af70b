#!/usr/bin/python3
"""A feed waits, with two machines of five. Its only receiver dies with under half of --hold heard, and all is logged.

`away`: its machine is down until the feed has gone on elsewhere. What it had heard is then kept, and the command
that status prints logs all of it to a new run.
`unheard`: the head's machine and etcd are off, so nobody chooses another to listen. The standby has every sample,
those of the moment of the cut too."""
# Bug: 2303
# Cases: away, unheard
import re
import subprocess
import sys

from support.lab import (FRAME, PER_SECOND, RECEIVE, Digitiser, Lab, T, cluster_with_ports, dish, flagged_rounds, need,
                         ok, power_off, steady, until, write_graph)

CASE = sys.argv[1] if sys.argv[1:] else "memory"


def keeps_the_wait():
    return any(each["machine"] == head and each["kept"] and each["kept"][0] <= first and each["kept"][1] >= last
               and each["kept_bytes"] >= (last - first) * FRAME for each in dish(c).get("receivers", []))


with Lab() as c:
    cluster_with_ports(c, 5)
    write_graph(c, f"{RECEIVE} --hold {60 if CASE == 'memory' else 2}", standby=CASE == "unheard")
    ok(c("submit", c.graph, "--machines", 5))
    need(until(lambda: c.healthy() and dish(c).get("source_pid"), 60), "no source")
    digitiser = Digitiser(c)
    need(until(lambda: dish(c).get("acked", 0) > 2 * PER_SECOND, 60), "no samples")
    need(before := steady(c) if CASE == "unheard" else until(lambda: dish(c)), "the feed does not settle")
    head, staying = before["machines"][:2]
    away = ["etcd", head] if CASE == "unheard" else [name for name in c.machines if name not in (head, staying)]
    cut = dish(c)["acked"]
    power_off(c, away)
    # A receiver that a busy host has brought about must not save them.
    digitiser.deaf = set(c.machines) - {before["standby"] if CASE == "unheard" else head}
    first = digitiser.sent + PER_SECOND
    last = first + 10 * PER_SECOND
    need(until(lambda: digitiser.sent > last + 2 * PER_SECOND, 60), "the digitiser stands still")
    if CASE in ("memory", "away"):
        c.kill(head)
    digitiser.deaf = set()
    for name in [head] * (CASE == "memory") + away:
        c.start(name)
    need(until(lambda: dish(c).get("acked", 0) > last, 90), "the feed does not go on")
    if CASE == "away":
        c.start(head)
        assert until(keeps_the_wait, 60), dish(c)
        assert f"of feed dish on {head}" in (text := ok(c("status")).decode())
        c.graph.write_text(re.sub(r"(?m)^(source|standby) = .*$", "", c.graph.read_text()))
        ok(c("submit", c.graph, "--name", "NEW"))
        command = re.search("to log them to a new run: (.*)", text)[1]
        subprocess.run(re.sub(r"tidelock (\w+)", rf"{T} \1 {' '.join(c.at)}", command), shell=True, check=True)
        c.at += ["--run", "NEW"]
        assert dish(c)["acked"] > last
    if CASE == "unheard":
        first = cut
    lost = [number for number in flagged_rounds(c, first) if number < last]
    print(f"{len(lost)} of the rounds from {first} to {last} are lost")
    sys.exit(int(bool(lost)))
