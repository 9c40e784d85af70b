#!/usr/bin/python3
"""`--bridge` is taken with its unit. While a feed waits, status and the metrics say for how long, and where the samples
lie; afterwards status is clean."""
import re
import urllib.request

from support.lab import (PER_SECOND, RECEIVE, Digitiser, Lab, cluster_with_ports, dish, need, ok, power_off, until,
                         write_graph)


def metric(name):
    with urllib.request.urlopen(page.rstrip("/") + "/metrics") as answer:
        found = re.search(rf"^tidelock_{name}\b\S* (\S+)$", answer.read().decode(), re.M)
    return float(found[1]) if found else 0


with Lab() as c:
    cluster_with_ports(c, 5)
    write_graph(c, RECEIVE, rate=PER_SECOND)
    for wrong in "0", "-1s", "soon", "2 weeks":
        assert c("submit", c.graph, "--bridge", wrong).returncode == 2, wrong
    ok(c("submit", c.graph, "--machines", 5))
    assert until(lambda: 0 < (c.status() or {}).get("bridge_s", 0) <= 3600)
    ok(c("submit", c.graph, "--bridge", "2m"))
    assert until(lambda: (c.status() or {}).get("bridge_s") == 120)
    digitiser = Digitiser(c)
    need(before := until(lambda: dish(c).get("acked", 0) > PER_SECOND and c.healthy(), 60), "no samples")
    head, _, *away = before["inputs"][0]["machines"]
    page = next(each["page"] for each in before["machines"] if each["name"] == head)
    power_off(c, away)
    assert until(lambda: metric("unlogged_seconds") > metric("bridge_seconds") / 10 == 12, 60)
    assert metric("unlogged_bytes") > 10 * PER_SECOND * 1024
    assert re.search(rf"feed dish has samples that wait to be logged: rounds \d+ up to \d+ on {head}",
                     "\n".join(until(c.status)["problems"]))
    for name in away:
        c.start(name)
    assert until(lambda: c.healthy() and metric("unlogged_seconds") < 3, 90), c.status()
