#!/usr/bin/env python3
"""Every machine is drained, restarted and put back in turn, under live packets, and no sample is flagged.

A number as its argument sets how many machines there are. It also prints the output's longest gap, which means
something only on an idle host."""
# Cores: 6
import os
import socket
import subprocess
import sys
import threading
import time

from support.lab import FRAME, PER_SECOND, RECEIVE, Digitiser, Lab, T, frame, need, said, until

MACHINES = int(sys.argv[1]) if sys.argv[1:] else 38
FEEDS, GROUP = 4, ("239.80.0.1", 7148)


def corner_turn():
    """Each link after a filter holds a second."""
    source = RECEIVE.replace("127.0.0.1:$PORT", f"{GROUP[0]}:{GROUP[1]} --interface lo")
    mix = '[[node]]\nname = "{}"\nstage = "mix"\nparams = {{ seed = 1 }}\n'.format
    link = '[[link]]\nfrom = "{}"\nto = "{}"\n'.format
    text = f'name = "g"\nrate = {PER_SECOND}\n[defaults]\nframe = 16\ndelay = {PER_SECOND}\nbound = {2 * PER_SECOND}\n'
    for i in range(FEEDS):
        text += f"[[node]]\nname = 'dish{i}'\nstage = 'input'\nsource = '{source}'\n"
        text += mix(f"filter{i}") + mix(f"engine{i}") + link(f"engine{i}", "sum")
        text += link(f"dish{i}", f"filter{i}") + f"frame = {FRAME}\ndelay = 16\nbound = 32\n"
        text += "".join(link(f"filter{i}", f"engine{j}") for j in range(FEEDS))
    return text + mix("sum") + '[[output]]\nname = "out"\nfrom = "sum"\n'


class Array(Digitiser):
    """All feeds take the same stream."""

    def run(self):
        out, began = socket.socket(type=socket.SOCK_DGRAM), time.time()
        out.setsockopt(socket.IPPROTO_IP, socket.IP_MULTICAST_IF, socket.inet_aton("127.0.0.1"))
        while True:
            out.sendto(self.packet(self.sent), GROUP)
            self.sent += 1
            time.sleep(max(0, began + self.sent / PER_SECOND - time.time()))


def feeds_once_all_have(lab, *keys):
    def look():
        feeds = (lab.status() or {}).get("inputs", [])
        return all(feed[key] for feed in feeds for key in keys) and feeds
    return until(look, 60)


def note_arrivals(lab):
    reader, arrivals = lab.start("read", [T, "read", *lab.at, "out", "--follow"], stdout=subprocess.PIPE), []

    def note():
        while os.read(reader.stdout.fileno(), 1 << 20):
            arrivals.append(time.time())
    threading.Thread(target=note, daemon=True).start()
    need(until(lambda: arrivals), "nothing is read")
    return arrivals


def restart(lab, name):
    if (done := lab("drain", name, timeout=180)).returncode != 0:
        sys.exit(f"the drain of {name} did not end: {said(done)}")
    lab.kill(name)
    pid = lab.start(name).pid
    if not until(lambda: any(m["pid"] == pid and m["up"] for m in (lab.status() or {}).get("machines", [])), 60):
        sys.exit(f"{name} did not come back")
    need(lab("drain", name, "--undo").returncode == 0, "undo")
    if not feeds_once_all_have(lab, "standby", "open"):
        sys.exit(f"a feed has no standby after {name}'s turn")


with Lab() as c:
    c.cluster(MACHINES)
    c.graph.write_text(corner_turn())
    need(c("submit", c.graph, "--machines", MACHINES, timeout=120).returncode == 0, "submit")
    need(feeds_once_all_have(c, "source_pid"), "no sources")
    array = Array(c)
    need(until(lambda: c.saved() > 6 * PER_SECOND, 60), "no output")
    need(before := feeds_once_all_have(c, "standby", "open"), "no standbys")
    times = note_arrivals(c)
    for machine in c.machines:
        restart(c, machine)

    end = array.sent
    if not until(lambda: c.saved() > end + 3 * PER_SECOND, 60):
        sys.exit("the output did not go on")
    gap = max(later - earlier for earlier, later in zip(times, times[1:]))
    print(f"{MACHINES} machines in {times[-1] - times[0]:.0f} s; the longest gap was {gap:.2f} s")
    for feed in before:
        log = c("read", "--feed", feed["name"]).stdout
        if lost := [n for n in range(feed["acked"], end) if log[n * FRAME:(n + 1) * FRAME] != frame(n)]:
            sys.exit(f"{len(lost)} rounds of {feed['name']} are not what was sent: {lost[0]} to {lost[-1]}")
