#!/usr/bin/env python3
"""SECURITY.md: somebody on the wire can only watch and cut connections, and "nobody else can change what is saved".
Promise 5: input is acknowledged only after it is durably logged.

Five agents. A router with no key delivers the head's connections to three members of the feed's log to the fourth
member instead. It alters no byte. Input is fed and acknowledged. Then the router behaves again and the head's agent restarts, with every disk intact."""
# Bug: 210
import sys
sys.dont_write_bytecode = True
from support.lab import *

N = 1000; data = os.urandom(2 * N * F)
with Lab() as c:
    c.cluster(0); middle = Middle(); real = {}
    for m in (f"m{i}" for i in range(5)):
        p = port(); real[m] = ("127.0.0.1", p); middle.serve(("127.0.0.2", p), real[m])
        c.start(m, [T, "agent", *c.at, "--name", m, "--dir", c.root / m, "--listen", f"127.0.0.1:{p}", "--advertise", "127.0.0.2"])
    need(c("submit", c.graph, "--machines", 5, "--fixed-heads").returncode == 0, "submit")
    need(c("feed", "dish", input=data[:N * F]).returncode == 0, "feed"); need(until(lambda: c.saved() >= N and c.healthy()), "not saved"); time.sleep(2)
    head, *members = need(s := until(c.healthy), "not healthy") or s["inputs"][0]["machines"]; need(len(members) == 4, members)
    feed = c.start("feed", [T, "feed", *c.at, "dish", "--from", N], stdin=sp.PIPE); time.sleep(1.5)  # It is connected by then.

    middle.route = lambda to: real[members[0]] if to in map(real.get, members) else to
    for link in list(middle.open):
        if middle.lane(link) == LOG and link["to"] in map(real.get, members): middle.cut(link)
    time.sleep(.3); feed.stdin.write(data[N * F:]); feed.stdin.close()
    acked = 2 * N if until(lambda: f"acked {2 * N}" in (c.root / "feed.log").read_text(), 10) else N
    c.kill("feed"); c.kill(head); middle.route = lambda to: to
    print(f"acknowledged: {acked}; bytes of the feed on each disk:", {m: sum(f.stat().st_size for f in (c.root / m).glob("runs/*/logs/0-*")) for m in [head, *members]})
    for link in list(middle.open): middle.cut(link)
    c.start(head); until(c.healthy, 30); time.sleep(3)
    got = c("read", "--feed", "dish", timeout=20); s = c.status()
    print(f"read --feed: rc={got.returncode}, {len(got.stdout) // F} rounds; {got.stderr.decode().strip()}\nproblems: {s and s['problems']}")
    lost = got.stdout[:acked * F] != data[:acked * F]
    if lost: print("other frames for the acknowledged rounds:", c("feed", "dish", "--from", N, input=os.urandom(N * F), timeout=15))
    sys.exit(int(lost))
