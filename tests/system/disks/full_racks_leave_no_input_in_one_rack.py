#!/usr/bin/env python3
"""Promise 5: among three racks, all five promises hold when one goes for good. docs/racks.md: wait for
`racks.can_lose_one` before you switch a rack off.

Racks a, b and c have 3, 2 and 2 machines. Rack c restarts once, so that some input is logged as whole copies. Then the
disks of b and c fill up, and the machines of b that have such a copy are lost, one after the other.
In the case `return` each comes back with an empty disk that has no room. Only a has room for the repair.
Whenever status says that any rack may be lost, some machine outside a must have each feed's whole copies.
At the end a is lost if status allows it, and all acknowledged input must be read. With --control no disk fills.

It needs `unshare`, and mounts small file systems of its own."""
# Bug: 1203
# Cases: return
import os
import shutil
import subprocess
import sys
import time

from support.lab import Lab, T, log_files, need, ok, power_off, until

FRAME, FEEDS = 4096, [f"dish{i}" for i in range(4)]
RACKS = {f"m{i}": rack for i, rack in enumerate("aaabbcc")}
A, B, C = ([m for m in RACKS if RACKS[m] == rack] for rack in "abc")
GRAPH = f'name = "g"\nrate = 2000\n[defaults]\nframe = {FRAME}\n' + "".join(
    f'[[node]]\nname = "{name}"\nstage = "input"\n[[link]]\nfrom = "{name}"\nto = "sum"\n' for name in FEEDS
) + '[[node]]\nname = "sum"\nstage = "mix"\nparams = { seed = 1 }\n'
GRAPH += '[[output]]\nname = "out"\nfrom = "sum"\nframe = 256\n'

if not os.environ.get("OWN_MOUNTS"):
    os.execvpe("unshare", ["unshare", "-rm", sys.executable, "-B", *sys.argv], os.environ | {"OWN_MOUNTS": "1"})
data = {name: os.urandom(1000 * FRAME) for name in FEEDS}


def safe():
    return (seen := lab.status()) and seen["racks"]["can_lose_one"] and seen


def settled(seconds=60):
    return until(lambda: all(safe() and not time.sleep(.3) for _ in range(5)), seconds)


def feed(first, end):
    for name in FEEDS:
        ok(lab("feed", name, "--from", first, input=data[name][first * FRAME:end * FRAME]), "feed")


def all_logged_on(count):
    return (seen := lab.status()) and all(each["open"] and len(each["machines"]) == count for each in seen["inputs"])


def holders_outside_a(log):
    return [m for m in B + C if any(f.name.endswith("-200.log") for f in log_files(lab.root / m, log))]


def new_disk(machine):
    (lab.root / machine).mkdir(exist_ok=True)
    subprocess.run(["umount", "-l", lab.root / machine], stderr=subprocess.DEVNULL)
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=256m,mode=700", "d", lab.root / machine], check=True)


def fill(machine, leaving=0):
    if "--control" not in sys.argv:
        size = shutil.disk_usage(lab.root / machine).free - leaving
        subprocess.run(["fallocate", "-l", str(size), lab.root / machine / "ballast"])


def has_filled():
    seen = lab.status()
    return seen and (all(f"the disk of machine {m} is full" in seen["problems"] for m in B + C)
                     or all(each["acked"] == 5000 for each in seen["inputs"]))


with Lab() as lab:
    try:
        lab.cluster(0)
        for machine, rack in RACKS.items():
            new_disk(machine)
            lab.agent(machine, post=["--rack", rack])
        lab.graph.write_text(GRAPH)
        ok(lab("submit", lab.graph, "--machines", 7), "submit")
        need(settled(), "no clean start")
        feed(0, 200)
        power_off(lab, C)
        need(until(lambda: all_logged_on(4), 60), "no whole copies")
        feed(200, 1000)
        for machine in C:
            lab.start(machine)
        need(until(lambda: all_logged_on(6), 60) and settled(), "rack c was not taken back")

        for machine in B + C:
            fill(machine)
        (lab.root / "more").write_bytes(os.urandom(FRAME * 4000))
        for name in FEEDS:
            with open(lab.root / "more", "rb") as more:
                lab.start(name, [T, "feed", *lab.at, name, "--from", 1000], stdin=more)
        need(until(has_filled, 60), "the disks did not fill")

        victims = min(map(holders_outside_a, range(len(FEEDS))), key=len)
        need(victims, "no whole copy outside rack a")
        for victim in victims:
            lab.kill(victim)
            new_disk(victim)
            if "return" in sys.argv:
                fill(victim, leaving=3 << 20)
                lab.start(victim)
                need(until(lambda: (seen := lab.status()) and all(m["up"] for m in seen["machines"])), "no return")
            may_lose_a = settled(30)
            if may_lose_a and not all(map(holders_outside_a, range(len(FEEDS)))):
                sys.exit("status says that any rack may be lost, but only rack a has some input")
        if not may_lose_a:
            print("status does not say that a rack may be lost")
            sys.exit(0)
        power_off(lab, A)
        for machine in A:
            new_disk(machine)
            lab.start(machine)
        lost = [name for name in FEEDS if lab("read", "--feed", name, "--to", 1000, timeout=20).stdout != data[name]]
        print("lost with rack a:", lost)
        sys.exit(int(bool(lost)))
    finally:
        power_off(lab)
        for machine in RACKS:
            subprocess.run(["umount", "-l", lab.root / machine])
