#!/usr/bin/env python3
"""Promise (R1): saved rounds can be read after the loss of any one machine.

A run has ended, with 500 rounds saved. etcd reaches its quota, so it can be read but not written, and then the coordinator's machine dies. Two of three machines are up,
and have every round. `read` waits for ever, and says nothing. Before the fix of 742 it gave all rounds at once. With `room`, etcd is not full, and it holds.

Cause: CopyCheck takes every machine for down until a coordinator answers or pulses, and none can take over while etcd cannot be written."""
# Bug: 852
# Cases: room
import sys
sys.dont_write_bytecode = True
from support.lab import *

with Lab() as c:
    c.cluster(3); data = os.urandom(500 * F)
    need(c("submit", c.graph, "--machines", 3, "--rounds", 500).returncode == 0, "submit"); feed(c, data, 0)
    need(until(lambda: c.saved() >= 500), "not saved"); time.sleep(3)
    c.kill("etcd"); c.start("etcd", c.cmd["etcd"] + ["--quota-backend-bytes", 10**9 if "room" in sys.argv else 16384]); time.sleep(3)
    need(x := until(c.status), "no status"); c.kill(x["coordinator"]); time.sleep(3)
    read = c("read", "--feed", "dish", timeout=40); print(f"read exits {read.returncode} with {len(read.stdout) // F} rounds of 500: {said(read)}")
    sys.exit(int(read.stdout != data))
