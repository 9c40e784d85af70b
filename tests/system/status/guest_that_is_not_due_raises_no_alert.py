#!/usr/bin/python3
"""docs/alerts.md: an alert fires only when something needs an operator. docs/guests.md: a guest's --from "may lie in
the future", as for the night's second correlator.

Such a guest waits, as it should, and status lists no problem. The critical TidelockStalled must not hold for it.
With --control the guest begins now."""
# Bug: 1423
import json
import shutil
import sys
import time
import urllib.request
from pathlib import Path

from support.lab import Lab, need, ok, port, status, until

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
    ok(c("submit", c.graph, "--name", "sky", "--synthetic", 1, "--machines", 3), "submit")
    ok(c("submit", c.graph, "--name", "late", "--feeds-of", "sky", "--from",
         "now" if "--control" in sys.argv else 2000 * 3600), "submit the guest")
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
               if alert["labels"]["alertname"] == "TidelockStalled"]
    print("TidelockStalled:", stalled, "; problems:", status(c, "late")["problems"])
    sys.exit(int(bool(stalled)))
