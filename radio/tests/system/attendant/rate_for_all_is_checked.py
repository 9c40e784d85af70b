#!/usr/bin/env python3
"""Two confirmed orders give a baseline a rate at which it loses much of its flux, at full weight. C4: a `rate` in which any baseline could lose more than 2% is refused.

ant0's signal is late by 1e-7 s more in each second than ant1's, which at 22 GHz turns by 2,200 Hz in channels of 8,000 Hz. `correct ant0 ... rate=1e-7` is refused for that.
`correct all ... rate=1e-7` and then `correct ant1 delay=0` come to the same, and both are confirmed. With RATE=1e-9 under 1% is lost.

Cause: parse_correction (radio/correlator/order.cpp) returns for `all` before check_fringes, and a later `delay` for one antenna puts its rate back to 0."""
# Bug: 723
import cmath, sys
sys.dont_write_bytecode = True
from support.lab import *

RATE, BAND, SKY, CHANNELS, LENGTH = float(os.environ.get("RATE", 1e-7)), 128e3, 22e9, 16, 128
with Lab() as c:
    made = tl("correlator", "--site=-30.711,21.4439,1050", "--start", START, "--frequency", SKY, "--centre=200,-40", "--inputs", 2, "--radius", 1e-4,
              "--bandwidth", BAND, "--channels", CHANNELS, "--integration", LENGTH, "--control")
    c.graph.write_bytes(ok(made)); first = int(re.search(rb"take (\d+) \+", made.stderr)[1]); c.run("--rate", "max")
    alone = c("operate", input=f"correct ant0 from=10000000 delay=0 rate={RATE}\n".encode()); print(f"for one antenna: exit {alone.returncode} {alone.stderr.decode().strip()}")
    done = c("operate", input=f"correct all from=0 delay=0 rate={RATE}\ncorrect ant1 delay=0\n".encode())
    print(f"for all, and then none for one: exit {done.returncode} {(done.stdout + done.stderr).decode().strip()}")
    if done.returncode == 2: sys.exit(0)
    end = max(map(int, re.findall(rb"from round (\d+)", ok(done)))) + first + 4 * LENGTH
    noise = random.Random(1); sky = [complex(noise.gauss(0, 12), noise.gauss(0, 12)) for _ in range(end * 16 * CHANNELS)]
    for name, turns in ("ant0", -RATE * SKY / BAND), ("ant1", 0):
        heard = (value * cmath.rect(1, 2 * cmath.pi * turns * n) for n, value in enumerate(sky))
        ok(c("feed", name, input=bytes(round(part) & 255 for value in heard for part in (value.real, value.imag))))
    sums = integrations(ok(c("read", "visibilities", "--follow", "--to", end)), first, LENGTH, CHANNELS, 2); last = sums[max(sums)][1]
    cross, own0, own1 = (abs(sum(last[channel, i, j][0] for channel in range(4, 12))) for i, j in ((0, 1), (0, 0), (1, 1)))
    kept = cross / (own0 * own1) ** .5; print(f"the baseline has {kept:.3f} of its flux, with a weight of {last[8, 0, 1][1]} in {16 * LENGTH}")
    sys.exit(int(kept < .98))
