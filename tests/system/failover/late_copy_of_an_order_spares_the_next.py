#!/usr/bin/env python3
"""checker/promises/PROMISES.md, S10 and S4: once `--retain` is `all`, nothing more is deleted. N2: submitting a stopped run resumes it.

A command whose request is held up in the network asks again after 3 s, on a new connection, and exits 0. The first copy arrives later, and is carried out too, after the operator's next order.
Here `submit --retain 500` is followed by a plain `submit`, and 5,000 rounds are then fed. The late copy brings the retention back, and they are deleted.
With the argument `stop`, `stop` is followed by `submit`, and the run is then stopped again. With `plain`, the first copy never arrives.
With `interrupted`, the operator interrupts the first command before it has asked again.

The agents are reached through a proxy. It delays what the command sends on one connection, and lets the FIN follow a round trip later, as TCP does when it retransmits.

Cause: the coordinator cannot tell an order that has been carried out and overtaken from a new one. RequestHandler::apply_submit and submit() (coordinator/runs/run_requests.cpp) know only the id of
the first submission and of the last; a stop, an unpin and a change of standing have no id at all."""
# Bug: 764
# Bug: 1201
# Cases: stop, interrupted, interrupted-stop
import select, sys
sys.dont_write_bytecode = True
from support.lab import *

victim, held, release, starting = [], [], threading.Event(), threading.Lock()

def is_victims(peer):
    with starting, contextlib.suppress(OSError, IndexError):
        sockets = {os.readlink(fd) for fd in Path(f"/proc/{victim[0].pid}/fd").iterdir()}
        return any(int(row[1].split(":")[1], 16) == peer[1] and f"socket:[{row[9]}]" in sockets for row in map(str.split, Path("/proc/net/tcp").read_text().splitlines()[1:]))

def carry(client, target, may_hold):
    with client, contextlib.suppress(OSError), socket.create_connection(target) as server:
        for each in client, server: each.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        turns = [client]  # The handshake takes three: the server's, the client's and the server's. The ticket takes two.
        while True:
            for ready in select.select([client, server], [], [])[0]:
                if not (data := ready.recv(1 << 16)): return
                if ready is not turns[-1]: turns.append(ready)
                if len(turns) == 7 and may_hold:
                    held.append(data); release.wait()
                    while more := client.recv(1 << 16): data += more
                    if "plain" not in sys.argv: server.sendall(data)
                    return time.sleep(.05)
                (server if ready is client else client).sendall(data)

def proxy(listener, target):
    while True:
        client, peer = listener.accept()
        threading.Thread(target=carry, args=(client, target, not held and is_victims(peer)), daemon=True).start()

with Lab() as c:
    c.cluster(0); c.machines = ["m0", "m1", "m2"]
    for m in c.machines:
        p = port(); threading.Thread(target=proxy, args=(socket.create_server(("127.0.0.2", p), backlog=128), ("127.0.0.1", p)), daemon=True).start()
        c.start(m, [T, "agent", *c.at, "--name", m, "--dir", c.root / m, "--listen", f"127.0.0.1:{p}", "--advertise", "127.0.0.2"])
    submit = ["submit", c.graph, "--machines", 3, "--rate", "max"]
    need(c(*submit).returncode == 0 and until(c.healthy, 60), "submit"); data = os.urandom(5000 * F); feed(c, data[:100 * F], 0)
    first = ["stop"] if sys.argv[-1].endswith("stop") else [*submit, "--retain", 500]
    with starting: victim.append(c.start("victim", [T, *first, *c.at]))
    interrupted = sys.argv[-1].startswith("interrupted")
    if interrupted: need(until(lambda: held, 20), "the first order"); c.sig("victim", signal.SIGINT)
    need((victim[0].wait(60) != 0) == interrupted and held, "the first order")
    need(c(*submit, "--retain", "all").returncode == 0, "the second order"); print("the second order has exited 0, and the run is", c.status()["state"])
    release.set(); time.sleep(1)
    for at in range(100, 5000, 700): feed(c, data[at * F:(at + 700) * F], at); time.sleep(.5)
    until(lambda: c.status()["inputs"][0]["first"] > 0, 5); x, r = c.status(), c("read", "dish", "--feed")
    print("now it is", x["state"], "and its feed starts at round", x["inputs"][0]["first"], said(r))
    sys.exit(int(x["state"] != "running" or r.stdout != data))
