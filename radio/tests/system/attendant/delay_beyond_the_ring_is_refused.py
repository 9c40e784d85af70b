#!/usr/bin/env python3
"""A confirmed order that is not carried out. docs/correlator.md: `correct ant3 from=R delay=...` means "Its signal is this many seconds late, in envelope
and in phase", and C7: an order is confirmed "with the round from which it holds".

The operator gives one antenna a delay that is within the stated range (1 s), but over `correlator --spare-delay`. `operate` says "ant1 is corrected" and
exits 0. The antenna is not corrected: every one of its samples is thrown away from then on, and nothing says so. With DELAY=1e-6 it keeps its weight.
The promise also holds if the order is refused."""
# Bug: 510
import sys
sys.dont_write_bytecode = True
from support.lab import *

with Lab() as c:
    first = design(c.graph, "--inputs", 2, "--bandwidth", 40.96e6, "--channels", 16, "--integration", 128, "--control"); c.run()
    done = c("operate", input=f"correct ant1 delay={os.environ.get('DELAY', 1e-4)}\n".encode())
    print(f"operate exited {done.returncode}: {(done.stdout + done.stderr).decode().strip()}")
    if done.returncode == 2: sys.exit(0)
    start = int(re.search(rb"from round (\d+)", ok(done))[1]); end = start + first + 1024
    for name in ("ant0", "ant1"): ok(c("feed", name, input=random.Random(1).randbytes(512 * 1024).translate(bytes(b % 16 for b in range(256))) * (end // 1024 + 1)))
    sums = integrations(ok(c("read", "visibilities", "--follow", "--from", start, "--to", end)), first, 128, 16, 2); last = sums[max(sums)][1]
    print(f"in the last integration, the weights of ant0 and ant1 are {last[8, 0, 0][1]} and {last[8, 1, 1][1]}; problems: {c.status()['problems']}")
    sys.exit(int(last[8, 1, 1][1] == 0))
