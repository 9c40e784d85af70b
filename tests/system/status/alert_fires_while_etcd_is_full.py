#!/usr/bin/env python3
"""A wrong answer, which the fix of 788 misses. T6, and docs/alerts.md on TidelockNoEtcd: "without etcd it can mend no failure".

etcd reaches its quota under a healthy run, here since another user writes to it. It raises NOSPACE, and from then on answers reads and refuses every write.
No failure can be mended, yet status has no problem and no rule of deploy/alerts.yml holds. When a machine is then killed the run stands, and neither status nor
any agent's log says a word about etcd. With CONTROL=1 etcd is killed instead, and the rule holds.

Cause: Coordinator::has_store (coordinator/coordinator.cpp) goes only by reads. write_pulse ignores a put that fails."""
# Bug: 909
import re, sys, urllib.request
sys.dont_write_bytecode = True
from support.lab import *

RULES = re.findall(r"alert: (\w+)\s+expr: (max|min) by \(job\) \((\w+)\) (==|>) (\d+)\n", Path("deploy/alerts.yml").read_text())  # Those about the cluster.
def holding(pages):
    text = "".join(urllib.request.urlopen(page + "/metrics", timeout=30).read().decode() for page in pages.values())
    return [alert for alert, how, name, sign, limit in RULES if (values := [float(v) for v in re.findall(rf"^{name} (\S+)$", text, re.M)])
            for value in [max(values) if how == "max" else min(values)] if (value == int(limit) if sign == "==" else value > int(limit))]

with Lab() as c:
    os.environ["ETCD_QUOTA_BACKEND_BYTES"] = str(16 << 20); c.cluster(4); need(c("submit", c.graph, "--machines", 3, "--synthetic", 1, "--rate", 200).returncode == 0, "submit")
    status = until(c.healthy, 60); need(status, "not healthy"); pages = {machine["name"]: machine["page"] for machine in status["machines"]}
    need(RULES and until(lambda: not holding(pages)), "an alert in a healthy cluster")
    def put(n): return sp.run(["etcdctl", "--endpoints", c.url, "put", f"/other/{n}"], input=b"x" * 1000000, capture_output=True, env=os.environ | {"ETCDCTL_API": "3"})
    if "CONTROL" in os.environ: c.kill("etcd")
    else: need(any(b"database space exceeded" in put(n).stderr for n in range(100)), "etcd did not fill")
    alerts = until(lambda: time.sleep(1) or holding(pages), 45)
    print("with an etcd that takes no write, the rules that hold are", alerts or "none, after 45 s; problems:", "" if alerts else until(c.status)["problems"]); sys.exit(int(not alerts))
