#!/usr/bin/env python3
"""A loss: what is left of bug 262. docs/sources.md: "After a time with no receiver at all, of up to a week, the next goes on if the packets' stamps agree
with its host's clock to within --max-gap".

The graph is one's own, and the digitiser sends real VDIF samples, as VLBI back ends do, at the --sample-rate given, with stamps that are exactly UTC.
There is no receiver for 30 s (with --max-gap 3; by default it takes over two minutes). The next one refuses the true packets as `early` for nearly as long
again, and they are logged as flags. With COMPLEX=1 the same bytes are complex samples at half the rate, and nothing is lost."""
# Bug: 502
import calendar, sys
sys.dont_write_bytecode = True
from support.lab import *

COMPLEX = int(os.environ.get("COMPLEX", 0))

class TrueDigitiser(Digitiser):
    def packet(s, n):
        year = time.gmtime(start).tm_year
        stamp = start - calendar.timegm((year, 1, 1, 0, 0, 0)) + n // PER_SECOND, 2 * (year - 2000) << 24 | n % PER_SECOND
        return struct.pack("<4I16x", *stamp, (32 + FRAME) // 8, COMPLEX << 31 | 7 << 26) + super().packet(n)[32:]

with Lab() as c:
    c.graph.write_text(GRAPH.replace(f"frame = {F}", f"frame = {FRAME}")); c.cluster(3); c.ports = {"own": port()}
    need(c("submit", c.graph, "--machines", 3).returncode == 0, "submit")
    start = int(time.time()) + 1; time.sleep(start - time.time()); digitiser = TrueDigitiser(c); log = c.root / "receive.log"
    c.start("receive", [T, "receive", *c.at, "dish", "--station", 0, "--listen", f"127.0.0.1:{c.ports['own']}", "--max-gap", 3,
                        "--start", time.strftime("%Y-%m-%dT%H:%M:%S", time.gmtime(start)), "--sample-rate", PER_SECOND * FRAME >> COMPLEX])
    need(until(lambda: dish(c).get("acked", 0) > 1000), "no samples"); c.kill("receive"); time.sleep(30)
    c.start("receive"); need(until(lambda: log.read_text().count("listening") == 2), "no second receiver")
    first = digitiser.sent + PER_SECOND
    went_on = until(lambda: dish(c).get("acked", 0) > first + 1000, 70)
    print(*[line for line in log.read_text().splitlines() if "early" in line][:1])
    lost = flagged_rounds(c, first); print(f"{len(lost)} rounds ({len(lost) / PER_SECOND:.1f} s) are flags, though the receiver got their packets")
    sys.exit(int(bool(lost) or not went_on))
