#!/usr/bin/python3
"""docs/alerts.md: an alert fires only when something needs an operator.

A host has been fed from a file, far ahead of its rate. Its guest's first round is logged, but not due for minutes. So
the guest waits, as it should. The critical TidelockStalled must not hold for it.
With --control the host's input ends before that round."""
# Bug: 1713
import json
import shutil
import sys
import time
import urllib.request
from pathlib import Path

from support.lab import F, Lab, feed, need, ok, port, status, until

RULES = Path(__file__).resolve().parents[3] / "deploy/alerts.yml"
if not shutil.which("prometheus"):
    sys.exit(77)


def ask(path):
    try:
        return json.load(urllib.request.urlopen(f"http://{address}/api/v1/{path}"))["data"]
    except OSError:
        return {}


with Lab() as c:
    c.cluster(3)
    ok(c("submit", c.graph, "--name", "sky", "--rate", 10, "--machines", 3), "submit")
    feed(c, bytes(F * (7000 if "--control" in sys.argv else 9000)), 0)
    ok(c("submit", c.graph, "--name", "late", "--feeds-of", "sky", "--from", 8000), "submit the guest")
    targets = [machine["page"].removeprefix("http://") for machine in c.status()["machines"]]
    config, address = c.root / "prometheus.yml", f"127.0.0.1:{port()}"
    config.write_text(json.dumps({
        "global": {"scrape_interval": "1s", "evaluation_interval": "1s"}, "rule_files": [str(RULES)],
        "scrape_configs": [{"job_name": "tidelock", "static_configs": [{"targets": targets}]}]}))
    c.start("prometheus", ["prometheus", f"--config.file={config}", f"--storage.tsdb.path={c.root}/tsdb",
                           f"--web.listen-address={address}"])
    need(until(lambda: ask("query?query=tidelock_rounds_total").get("result"), 60), "nothing was scraped")
    time.sleep(70 if "--until-it-fires" in sys.argv else 10)
    stalled = [(alert["labels"]["run"], alert["state"]) for alert in ask("alerts")["alerts"]
               if alert["labels"]["alertname"] == "TidelockStalled" and alert["labels"]["run"] == "late"]
    print("TidelockStalled:", stalled, "; problems:", status(c, "late")["problems"])
    sys.exit(int(bool(stalled)))
