#!/usr/bin/env python3
"""Promise (E1, E2, E11; docs/runs.md): with an empty etcd the agents acknowledge nothing, any command says that it is empty, and `recover` rebuilds it: "An empty one
is as good as a snapshot". docs/deploy.md: "etcd needs no backups".

etcd has logins, as in docs/deploy.md, and then loses its data, and so its users too. The agents take it to be down and go on acknowledging, and `recover` says
"waiting for 3 machines; 0 up" and fails. Nothing in the guides says to make the logins again. With `no-logins` all is as promised.

EtcdGateway::post (linux/etcd/etcd_gateway.cpp) sends nothing unless it has a token, and an etcd without logins gives none."""
# Bug: 754
# Cases: no-logins
import sys
sys.dont_write_bytecode = True
from support.lab import *

with Lab() as c:
    c.cluster(0); need(until(lambda: sp.run(["etcdctl", "--endpoints", c.url, "get", "x"], capture_output=True).returncode == 0), "no etcd")
    if "no-logins" not in sys.argv:
        for words in ("user add root:x", "user grant-role root root", "role add agents", "role grant-permission agents readwrite /tidelock/ --prefix",
                      "user add tidelock:y", "user grant-role tidelock agents", "auth enable"): ctl("--endpoints", c.url, *words.split())
        (c.root / "login").write_text("tidelock:y\n"); c.at += ["--etcd-login", str(c.root / "login")]
    for m in ("m0", "m1", "m2"): c.agent(m)
    need(c("submit", c.graph, "--machines", 3).returncode == 0, "submit")
    sender = c.start("feed", [T, "feed", *c.at, "dish"], stdin=sp.PIPE)
    def send(): sender.stdin.write(bytes(100 * F)); sender.stdin.flush()
    def is_acked(n): return f"acked {n}" in (c.root / "feed.log").read_text()
    send(); need(until(lambda: is_acked(100) and c.healthy(), 60), "not acknowledged")
    c.kill("etcd"); shutil.rmtree(c.root / "etcd"); c.start("etcd"); time.sleep(10); send(); went_on = until(lambda: is_acked(200), 3)
    r = c("recover", "--machines", 3, "--wait", 40, timeout=70); print("acknowledged meanwhile:", bool(went_on), "; recover:", r.returncode, said(r))
    sys.exit(int(r.returncode != 0))
