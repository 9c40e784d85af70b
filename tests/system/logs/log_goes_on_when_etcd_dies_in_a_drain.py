#!/usr/bin/env python3
"""docs/deploy.md: without a majority of etcd, "a healthy graph, and the feeds and readers already connected, go on". Only time is lost.

A machine that has no nodes, and is only a log's third member, is drained. etcd stops answering just after the drain's first writes. No machine has
failed, and yet nothing is saved until etcd is back. The same window opens by itself whenever a head follows its node or is drawn to a sender."""
# Bug: 130
import sys, base64, re
sys.dont_write_bytecode = True
from support.lab import *

class Gate:
    """Passes requests on to etcd. Once `writes` more writes of the cluster's record have gone through, it holds every later request."""
    def __init__(s, target):
        s.target, s.writes, s.open = target, None, threading.Event(); s.open.set()
        s.listener = socket.create_server(("127.0.0.1", 0)); s.url = "http://127.0.0.1:%d" % s.listener.getsockname()[1]; s.spawn(s.accept)
    def spawn(s, *a): threading.Thread(target=a[0], args=a[1:], daemon=True).start()
    def accept(s):
        while True:
            near = s.listener.accept()[0]; far = socket.create_connection(s.target)
            for end in (near, far): end.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            s.spawn(s.pump, near, far, True); s.spawn(s.pump, far, near, False)
    def pump(s, source, sink, asks):
        with contextlib.suppress(OSError), source, sink:
            while data := source.recv(1 << 20):
                if asks: s.open.wait()
                if asks and s.writes and re.search(rb"request_?[pP]ut", data) and base64.b64encode(b"/tidelock/cluster") in data:
                    s.writes -= 1
                    if not s.writes: s.open.clear()
                sink.sendall(data)

def stalls(writes):
    with Lab() as c:
        c.graph.write_text(GRAPH.replace('stage = "input"', 'stage = "noise"\nmachine = "m0"\nparams = { seed = 7 }').replace('stage = "mix"', 'stage = "mix"\nmachine = "m0"'))
        c.cluster(0); need(until(lambda: sp.run(["etcdctl", "--endpoints", c.url, "endpoint", "health"], capture_output=True).returncode == 0), "etcd")
        gate = Gate(("127.0.0.1", int(c.url.split(":")[-1]))); c.at[1] = gate.url
        for m in ("m0", "m1", "m2", "m3"): c.agent(m); time.sleep(1.5 if m == "m0" else 0)
        need(c("submit", c.graph, "--machines", 4).returncode == 0, "submit"); need(until(lambda: c.saved() > 8000 and c.healthy()), "not saved")
        member = c.status()["outputs"][0]["machines"][2]; got = c.root / "got"
        c.start("reader", [T, "read", *c.at, "out", "--follow"], stdout=open(got, "wb")); need(until(lambda: got.stat().st_size), "reader"); time.sleep(1)
        gate.writes = writes; c.start("drain", [T, "drain", *c.at, member])
        if not until(lambda: not gate.open.is_set(), 5): return False
        time.sleep(2); before = got.stat().st_size; time.sleep(6); during = got.stat().st_size; gate.open.set()
        after = until(lambda: got.stat().st_size > during)
        print(f"etcd stops after write {writes} of the drain: {(during - before) // F} rounds in 6 s; goes on when etcd is back: {bool(after)}")
        return during == before

sys.exit(int(any(stalls(writes) for writes in (1, 2, 3))))
