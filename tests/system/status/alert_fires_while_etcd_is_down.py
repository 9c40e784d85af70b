#!/usr/bin/env python3
"""A wrong answer. T6, and docs/alerts.md on TidelockNoCoordinator: "check `etcdctl endpoint health` and restore its quorum. A healthy graph runs on without one, but no failure is mended."

All of etcd is killed under a healthy run. No failure can be mended from then on, yet for as long as one waits every agent gives `coordinator_reachable 1`, the page has no
problem, and no rule of deploy/alerts.yml holds. The first that anybody hears of it is that the next failure stalls the run. With CONTROL=1 the coordinator is killed too, and the rule holds.

Cause: the last coordinator goes on answering for status without etcd, and to_metrics (src/watch/metrics.cpp) has no figure for whether it can still write there."""
# Bug: 788
import re, sys, urllib.request
sys.dont_write_bytecode = True
from support.lab import *

RULES = re.findall(r"alert: (\w+)\s+expr: (max|min) by \(job\) \((\w+)\) (==|>) (\d+)\n", Path("deploy/alerts.yml").read_text())  # Those about the cluster.
def holding(pages):
    text = "".join(urllib.request.urlopen(page + "/metrics", timeout=30).read().decode() for page in pages.values())
    return [alert for alert, how, name, sign, limit in RULES if (values := [float(v) for v in re.findall(rf"^{name} (\S+)$", text, re.M)])
            for value in [max(values) if how == "max" else min(values)] if (value == int(limit) if sign == "==" else value > int(limit))]

with Lab() as c:
    c.cluster(3); need(c("submit", c.graph, "--machines", 3, "--synthetic", 1, "--rate", 200).returncode == 0, "submit")
    status = until(c.healthy, 60); need(status, "not healthy"); pages = {machine["name"]: machine["page"] for machine in status["machines"]}
    need(RULES and until(lambda: not holding(pages)), "an alert in a healthy cluster")
    c.kill("etcd")
    if "CONTROL" in os.environ: c.kill(status["coordinator"]); del pages[status["coordinator"]]
    alerts = until(lambda: time.sleep(1) or holding(pages), 60)
    print("with no etcd, the rules that hold are", alerts or "none, after a minute"); sys.exit(int(not alerts))
