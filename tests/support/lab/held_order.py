"""A cluster behind proxies that hold one command's order up, until `release` is set."""
import contextlib
import os
import select
import signal
import socket
import threading
import time
from pathlib import Path

from .processes import T, need, port, until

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


def cluster_behind_proxies(c):
    c.cluster(0)
    for name in "m0", "m1", "m2":
        number = port()
        listener = socket.create_server(("127.0.0.2", number), backlog=128)
        threading.Thread(target=proxy, args=(listener, ("127.0.0.1", number)), daemon=True).start()
        c.start(name, [T, "agent", *c.at, "--name", name, "--dir", c.root / name, "--listen", f"127.0.0.1:{number}",
                       "--advertise", "127.0.0.2"])


def give_and_interrupt(c, *words):
    with starting:
        victim.append(c.start("victim", [T, *words, *c.at]))
    need(until(lambda: held, 20), "the order was not held up")
    c.sig("victim", signal.SIGINT)
    need(victim[0].wait(60) != 0, "the command was not interrupted")
