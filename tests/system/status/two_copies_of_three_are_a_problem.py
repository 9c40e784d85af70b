#!/usr/bin/env python3
"""checker/promises/PROMISES.md, T4: `problems` is empty only when every saved round has its full redundancy, which on three machines is three copies.

Three machines. One is down while 5,000 rounds are fed, and status says that each log "has two copies of its three". It is started again, and status is asked until it is clean,
as an operator does before the next step of a rolling replacement. It is clean at once, though that machine has none of those rounds, and will be sent none for three seconds.
So when the other two disks are then replaced, all 5,000 acknowledged rounds are lost. With the argument `patient` the status must stay clean for five seconds, and nothing is lost.

Cause: count_copies and count_log (coordinator/logs/log_count.cpp) call an open tail full once its own `n` members have it, and compare only code.losses(), which is 1 for n = 2 as for n = 3.
The warning in describe_run is given only while exactly two machines take work, and Ensembles::wants_successor waits until the third has settled."""
# Bug: 762
import sys
sys.dont_write_bytecode = True
from support.lab import *

with Lab() as c:
    c.cluster(3); need(c("submit", c.graph, "--machines", 3, "--rate", "max").returncode == 0, "submit"); need(until(c.healthy, 60), "a clean status")
    last = min(c.machines, key=lambda m: (c.root / f"{m}.log").read_text().count("now coordinates the cluster")); others = [m for m in c.machines if m != last]
    c.kill(last); need(until(lambda: (x := c.status()) and all(l["open"] and last not in l["machines"] for l in x["inputs"] + x["outputs"]), 60), "the logs did not go on")
    data = os.urandom(5000 * F); feed(c, data, 0); need(until(lambda: c.saved() >= 5000, 60), "the output"); print("while it is down:", c.status()["problems"])
    c.agent(last); need(until(c.healthy, 60), "a clean status")
    if "patient" in sys.argv: time.sleep(5); need(until(c.healthy, 60), "a clean status")
    held = bytes_in(log_files(c.root / last)) // (F + 8)
    power_off(c, others); print(f"status is clean, and {last} has {held} of the feed's 5000 rounds")
    if held >= 5000: sys.exit(0)
    for m in others: shutil.rmtree(c.root / m); c.agent(m)
    r = c("read", "dish", "--feed", "--to", 5000, timeout=15); print("with the other two disks replaced:", len(r.stdout) // F, "rounds;", (c.status() or {}).get("problems"))
    sys.exit(1)
