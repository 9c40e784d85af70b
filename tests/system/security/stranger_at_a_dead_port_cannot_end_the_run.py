#!/usr/bin/env python3
"""SECURITY.md: somebody with no key can do nothing. An agent dies, and another user listens at its port, and greets as another version would.
`tidelock run` took that for the cluster's answer, and ended with all its agents. A reader that met him gave up too."""
# Bug: 381
import sys
sys.dont_write_bytecode = True
from support.lab import *

def greet(server):
    while True:
        with server.accept()[0] as peer, contextlib.suppress(OSError): peer.sendall(b"TIDELOCK\x63" + bytes(33))

def take_place_of(machine):
    os.kill(machine["pid"], signal.SIGKILL)
    def listen():
        with contextlib.suppress(OSError): return socket.create_server(("127.0.0.1", int(machine["address"].split(":")[1])))
    need(server := until(listen), "the port is not free"); threading.Thread(target=greet, args=[server], daemon=True).start()

with Lab() as c:
    run = c.run("--machines", 3); sky = os.urandom(500 * F); need(c("feed", "dish", input=sky).returncode == 0, "feed")
    need(x := until(c.healthy, 60), "not healthy"); machines = {m["name"]: m for m in x["machines"]}
    others = [m["pid"] for name, m in machines.items() if name != x["coordinator"]]
    for pid in others: os.kill(pid, signal.SIGSTOP)  # So that the failover is not over before `run` asks.
    take_place_of(machines[x["coordinator"]]); time.sleep(1)
    reader = c.start("read", [T, "read", *c.at, "--feed", "dish"], stdout=open(c.root / "got", "wb")); time.sleep(.5)
    for pid in others:
        with contextlib.suppress(ProcessLookupError): os.kill(pid, signal.SIGCONT)
    until(lambda: reader.poll() is not None, 60); until(lambda: run.poll() is not None or c.healthy(), 60)
    print("run:", run.poll(), (c.root / "run.log").read_text()[-300:], "read:", reader.poll(), (c.root / "read.log").read_text())
    sys.exit(int(run.poll() is not None or reader.poll() != 0 or (c.root / "got").read_bytes() != sky))
