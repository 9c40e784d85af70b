#!/usr/bin/env python3
"""A wrong answer. docs/correlator.md: with `correct ant3 from=R delay=D rate=X`, "its signal is this many seconds late, in envelope and in
phase", and the rate is "counted from round `from`" (radio/stages/correction.hpp).

Two antennas at one place hear a source, one of them later by 1e-9 s each second from round 0, and the order says just that. The visibility
should then have no phase. With the narrow channels of the guide's example it has 50 degrees, and more or less with another --spare-delay."""
# Bug: 257
import cmath, sys
sys.dont_write_bytecode = True
from support.lab import *

FREQUENCY, BANDWIDTH, CHANNELS, LENGTH, RATE = 22.235e9, 4.096e6, 4096, 8, 1e-9
with Lab() as c:
    (c.root / "layout").write_text("a 0 0 0\nb 0 0 0\n")
    done = tl("correlator", "--layout", c.root / "layout", "--site=-26.7,116.7", "--start=2027-01-01T00:00", "--dut1=0",
              "--frequency", FREQUENCY, "--bandwidth", BANDWIDTH, "--channels", CHANNELS,
              "--integration", LENGTH, "--control", "--lead", .001, "--delay", 2)
    c.graph.write_bytes(ok(done, "correlator")); first_slice = int(re.search(rb"take (\d+) \+", done.stderr)[1]); rounds = first_slice + 2 * LENGTH
    c.run("--rate", "max"); said = ok(c("operate", input=f"correct b from=0 delay=0 rate={RATE}\n".encode()), "operate")
    need(int(said.split()[-1]) < LENGTH, said); chance = random.Random(1)
    waves = [complex(chance.gauss(0, 16), chance.gauss(0, 16)) for _ in range(2 * LENGTH * 16 * CHANNELS)]
    for name, rate in (("a", 0), ("b", RATE)):  # The envelope moves by a thousandth of a sample, which is left out.
        turned = (wave * cmath.exp(-2j * cmath.pi * FREQUENCY * rate * n / BANDWIDTH) for n, wave in enumerate(waves))
        ok(c("feed", name, input=bytes(round(part) & 255 for v in turned for part in (v.real, v.imag)).ljust(32 * CHANNELS * rounds, FLAG)), "feed")
    need(until(lambda: c.saved() >= rounds), "not saved")
    _, sums = integrations(ok(c("read", "visibilities", "--to", rounds), "read"), first_slice, LENGTH, CHANNELS, 2)[1]
    cross, own = (sum(sums[channel, 0, j][0] for channel in range(CHANNELS)) for j in (1, 0))
    degrees = cmath.phase(cross) * 180 / cmath.pi
    print(f"the source has {abs(cross / own):.3f} of its flux, and a phase of {degrees:.1f} degrees (0)")
    sys.exit(int(abs(degrees) > 1))
