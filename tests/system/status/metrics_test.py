"""The metrics and the alert rules, as a real Prometheus sees them."""
# Cores: 1
import json
import os
import re
import signal
import socket
import subprocess
import unittest
import urllib.error
import urllib.parse

from support.watching import ROOT, WatchedRun, eventually, get

RULES = ROOT / "deploy/alerts.yml"


class Metrics(unittest.TestCase):
    @classmethod
    def setUpClass(cls):
        cls.cluster = cls.enterClassContext(WatchedRun())

    def scrape(self):
        return get(self.cluster.page + "/metrics").read().decode()

    def connect(self):
        page = urllib.parse.urlparse(self.cluster.page)
        return self.enterContext(socket.create_connection((page.hostname, page.port), timeout=10))

    def start_prometheus(self):
        """Returns a function from a query to its values."""
        targets = [machine["page"].removeprefix("http://") for machine in self.cluster.status()["machines"]]
        config = self.cluster.folder / "prometheus.yml"
        config.write_text(json.dumps({"global": {"scrape_interval": "1s"}, "rule_files": [str(RULES)],
                                      "scrape_configs": [{"job_name": "tidelock", "static_configs": [{"targets": targets}]}]}))
        log = self.cluster.folder / "prometheus.log"
        self.cluster.start("prometheus", f"--config.file={config}", f"--storage.tsdb.path={self.cluster.folder}/tsdb",
                           "--web.listen-address=127.0.0.1:0", stderr=self.enterContext(log.open("w")))
        address = eventually(lambda: re.search(r'"Listening on" address=(\S+)', log.read_text()))[1]
        url = f"http://{address}/api/v1/query?query="
        return lambda query: [float(each["value"][1]) for each in json.load(get(url + urllib.parse.quote(query)))["data"]["result"]]

    def test_prometheus_finds_each_node_once_and_sees_a_restart(self):
        query = self.start_prometheus()
        eventually(lambda: query("sum(up)") == [3])
        eventually(lambda: query("count(tidelock_node_rounds_total)") == [4])
        eventually(lambda: query("count(tidelock_link_occupancy_frames)") == [3])
        for counter in ("rounds_total", "ack_latency_seconds_count", "save_latency_seconds_sum"):
            eventually(lambda: query(f"sum(rate(tidelock_{counter}[10s])) > 0"))
        self.cluster.kill("nodes", "hop1")
        eventually(lambda: query('tidelock_node_restarts_total{node="hop1"} > 0'))

    def test_a_frozen_node_shows_as_lag(self):
        pid = self.cluster.status()["nodes"][-1]["pid"]
        os.kill(pid, signal.SIGSTOP)
        self.addCleanup(subprocess.run, ["kill", "-CONT", str(pid)], stderr=subprocess.DEVNULL)
        eventually(lambda: any(float(lag) > 1 for lag in re.findall(r"\ntidelock_lag_seconds\S* (.*)", self.scrape())))

    def test_promtool_accepts_the_metrics(self):
        subprocess.run(["promtool", "check", "metrics"], input=self.scrape(), text=True, check=True)

    def test_the_rules_fire_when_they_should(self):
        subprocess.run(["promtool", "test", "rules", ROOT / "tests/system/status/alerts_cases.yml"], check=True)

    def test_rules_metrics_and_their_document_agree(self):
        document = (ROOT / "docs/alerts.md").read_text()
        metrics = eventually(lambda: "tidelock_running" in (text := self.scrape()) and text)
        for name in re.findall(r"tidelock_\w+", RULES.read_text()):
            self.assertRegex(metrics, rf"\n{name}[ {{]")
        for name in re.findall(r"alert: (\w+)", RULES.read_text()) + re.findall(r"# TYPE tidelock_(\w+)", metrics):
            self.assertIn(name, document)

    def test_idle_and_hostile_connections_do_not_keep_a_scrape_out(self):
        pid = self.cluster.status()["machines"][0]["pid"]
        openings = [b"", b"GET /metrics HT", b"GET /status.json HTTP/1.1\r\n\r\n", b"GET / HTTP/1.1\r\nX: " + b"x" * 20000,
                    bytes(range(256)), b"POST / HTTP/1.1\r\nContent-Length: 99999999999\r\n\r\n"]
        for i in range(900):
            self.connect().send(openings[0 if i % 2 else i // 2 % len(openings)])
        self.assertIn("tidelock_disk_free_bytes", self.scrape())
        self.assertLess(len(os.listdir(f"/proc/{pid}/fd")), 400)
        self.assertEqual(self.cluster.status()["machines"][0]["pid"], pid)

    def test_other_sites_cannot_read_through_a_visitors_browser(self):
        url = self.cluster.page + "/status.json"
        self.assertRaisesRegex(urllib.error.HTTPError, "403", get, url, Host="127.0.0.1.example.org")
        for origin, allowed in (("http://example.org", False), ("http://127.0.0.1:1", True)):
            headers = eventually(lambda: get(url, Origin=origin).headers)
            self.assertEqual("Access-Control-Allow-Origin" in headers, allowed)


if __name__ == "__main__":
    unittest.main()
