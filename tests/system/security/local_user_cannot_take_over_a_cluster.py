#!/usr/bin/env python3
"""SECURITY.md: "The aim of everything below is that nobody else can [run code]"; somebody who can reach an agent's port can do nothing; a cluster
that `run` starts "works only for that user and root". Only "somebody on the wire" is said to be able to take over a connection.

`tidelock run`, all on loopback. The coordinator's agent dies, as agents may. Any other local user can now listen on its old port, which the other
agents go on dialling. `stranger` below does that. It has no key, reads no file and taps no wire: it hands each caller a live agent's challenge, and
passes the answer on. That gives it a control connection under the full key. It submits the run again with a `source`, which leaves a marker file."""
# Bug: 214
import sys
sys.dont_write_bytecode = True
from support.lab import *

def ask(s, request):
    s.sendall(framed(4, pack(request))); heads, bodies = struct.unpack("<II", exactly(s, 16)[:8]); return unpack(exactly(s, heads))

def stranger(dead, others, command):
    def relay(caller, agent):
        with contextlib.suppress(OSError, ValueError, struct.error), socket.create_connection(agent, 3) as s:
            caller.settimeout(3); caller.sendall(s.recv(4096)); response = caller.recv(4096); caller.close()
            if response[9:10] != bytes([CONTROL]): return
            time.sleep(2); s.sendall(response); s.recv(4096)  # By now one of them coordinates.
            run = ask(s, [0])[1][1]; plan = unpack(ask(s, [12, run])[4]); options = plan[9]
            options[8] = {0: [command, False]}
            print("the stranger's submit was answered with:", ask(s, [1, 0, random.getrandbits(63), plan[3], plan[5], plan[6], options])[0] or "done")
    def listen():
        with contextlib.suppress(OSError): return socket.create_server(dead)
    end = time.time() + 5
    while not (server := listen()) and time.time() < end: time.sleep(.001)
    if not server: return print("the port was never free")
    server.settimeout(1.5)
    with server, contextlib.suppress(OSError):
        for i in range(60): threading.Thread(target=relay, args=(server.accept()[0], others[i % len(others)]), daemon=True).start()

with Lab() as c:
    marker = c.root / "stranger-was-here"; c.run()
    for attempt in range(3):
        s = until(c.healthy); need(s, "not healthy"); victim = next(m for m in s["machines"] if m["name"] == s["coordinator"])
        # The ports are in /proc/net/tcp, and in the page's status.json, for all to read.
        thread = threading.Thread(target=stranger, args=(split(victim["address"]), [split(m["address"]) for m in s["machines"] if m is not victim], f"touch {marker}; sleep 9"))
        thread.start(); os.kill(victim["pid"], signal.SIGKILL); thread.join()
        if until(marker.exists, 6): break
    print(f"after {attempt + 1} restart(s) of the coordinator, a stranger's command ran as the cluster's user: {marker.exists()}")
    sys.exit(int(marker.exists()))
