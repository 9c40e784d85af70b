#!/usr/bin/env python3
"""Promise 5: "Input is acknowledged only once it would survive the loss of any one machine, or among five or more of any two."
And `problems` is empty only when every saved round has its full redundancy.

Seven machines, of which m5 and m6 advertise the same host: a cloned host name, a copied /etc/tidelock, or docker0's address from the
`hostname -I` line in docs/deploy.md. Nothing refuses that, and status is clean. A feed is acknowledged, and then two disks are lost."""
# Bug: 190
import sys
sys.dont_write_bytecode = True
from support.lab import *

B, N = 4096, 20000; data = os.urandom(N * B)
with Lab() as c:
    c.graph.write_text(GRAPH.replace(f"frame = {F}", f"frame = {B}").replace('stage = "input"', 'stage = "input"\nmachine = "m0"')
                       .replace('stage = "mix"', 'stage = "mix"\nmachine = "m0"') + "frame = 4\n")
    c.cluster(0); p = port()
    def agent(i, host): c.start(f"m{i}", [T, "agent", *c.at, "--name", f"m{i}", "--dir", c.root / f"m{i}", "--listen", f"127.0.0.{10 + i}:{p}", "--advertise", f"127.0.0.{10 + host}"])
    agent(0, 0); need(until(lambda: "now coordinates" in (c.root / "m0.log").read_text()), "no coordinator")
    for i in range(1, 6): agent(i, i)
    need(until(lambda: (x := c.status()) and len(x["machines"]) == 6), "six machines")
    agent(6, 5); until(lambda: c.procs["m6"].poll() is not None or ((x := c.status()) and len(x["machines"]) == 7), 5)
    need(c("submit", c.graph, "--machines", 5).returncode == 0, "submit"); until(c.healthy, 10)

    feed = c.start("feed", [T, "feed", *c.at, "dish"], stdin=sp.PIPE)
    for i in range(0, N, 100):
        feed.stdin.write(data[i * B:(i + 100) * B]); feed.stdin.flush(); time.sleep(.005)
        if i == N // 2: x = c.status()
    feed.stdin.close(); need(feed.wait(60) == 0, "feed")
    for m in ("m0", "m1"): c.sig(m, signal.SIGKILL)
    held = {m: sum(f.stat().st_size for f in (c.root / m).glob("runs/*/logs/0-*")) for m in x["inputs"][0]["machines"]}
    print(f"half way: acked {x['inputs'][0]['acked']}, problems {x['problems']}; at the end the members have these bytes: {held}")
    need(len(held) >= 5, "the feed is not coded")
    for m in ("m0", "m1"): c.kill(m); shutil.rmtree(c.root / m); c.start(m)
    c.kill("m6"); agent(6, 6); until(c.healthy, 15)  # With the mistake put right.
    r = c("read", "--feed", "dish", timeout=30)
    print(f"after losing two of {len(held)} disks, read --feed: rc={r.returncode}, {len(r.stdout) // B} of {N} acknowledged rounds; {r.stderr.decode()[:200]}")
    print("problems:", [each[:150] for each in (c.status() or {}).get("problems", [])])
    sys.exit(int(r.stdout != data))
