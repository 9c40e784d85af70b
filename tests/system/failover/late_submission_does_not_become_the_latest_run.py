#!/usr/bin/env python3
"""Without `--run`, a command means the run that was last submitted, and a late order undoes no later one.

`submit --name dusk` is held up in the network, and the operator interrupts it. `submit --name dawn` follows, and
exits 0. Then the first arrives. The operator feeds, with no `--run`.

Right: dawn has the frames. Seen: they are acknowledged for dusk. With --control the first order never arrives."""
# Bug: 1488
import contextlib
import os
import select
import signal
import socket
import sys
import threading
import time
from pathlib import Path

from support.lab import F, Lab, T, feed, need, port, run_names, until

victim, held, release, starting = [], [], threading.Event(), threading.Lock()


def is_victims(peer):
    with starting, contextlib.suppress(OSError, IndexError):
        sockets = {os.readlink(fd) for fd in Path(f"/proc/{victim[0].pid}/fd").iterdir()}
        rows = map(str.split, Path("/proc/net/tcp").read_text().splitlines()[1:])
        return any(int(row[1].split(":")[1], 16) == peer[1] and f"socket:[{row[9]}]" in sockets for row in rows)


def carry(client, target, may_hold):
    with client, contextlib.suppress(OSError), socket.create_connection(target) as server:
        for each in client, server:
            each.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        turns = [client]  # The handshake takes three more, and the ticket two.
        while True:
            for ready in select.select([client, server], [], [])[0]:
                if not (data := ready.recv(1 << 16)):
                    return
                if ready is not turns[-1]:
                    turns.append(ready)
                if len(turns) == 7 and may_hold:
                    held.append(data)
                    release.wait()
                    while more := client.recv(1 << 16):
                        data += more
                    server.sendall(data)
                    return time.sleep(1)
                (server if ready is client else client).sendall(data)


def proxy(listener, target):
    while True:
        client, peer = listener.accept()
        threading.Thread(target=carry, args=(client, target, not held and is_victims(peer)), daemon=True).start()


with Lab() as c:
    c.cluster(0)
    for name in "m0", "m1", "m2":
        number = port()
        listener = socket.create_server(("127.0.0.2", number), backlog=128)
        threading.Thread(target=proxy, args=(listener, ("127.0.0.1", number)), daemon=True).start()
        c.start(name, [T, "agent", *c.at, "--name", name, "--dir", c.root / name, "--listen", f"127.0.0.1:{number}",
                       "--advertise", "127.0.0.2"])
    submit = ["submit", c.graph, "--machines", 3, "--name"]
    need(c(*submit, "noon").returncode == 0 and until(c.healthy, 60), "the cluster did not start")
    with starting:
        victim.append(c.start("victim", [T, *submit, "dusk", *c.at]))
    need(until(lambda: held, 20), "the first order")
    c.sig("victim", signal.SIGINT)
    need(victim[0].wait(60) != 0 and c(*submit, "dawn").returncode == 0, "the second order")
    if "--control" not in sys.argv:
        release.set()
    until(lambda: "dusk" in run_names(c), 5)
    frames = os.urandom(100 * F)
    feed(c, frames, 0)
    inputs = {run: c("read", "--feed", "dish", "--run", run).stdout for run in run_names(c)}
    print("rounds of input:", {run: len(got) // F for run, got in inputs.items()})
    sys.exit(int(inputs["dawn"] != frames))
