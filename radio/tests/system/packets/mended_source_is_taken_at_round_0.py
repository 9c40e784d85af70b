#!/usr/bin/env python3
"""A loss of the night, which the fix of 262 misses. docs/sources.md: "After a time with no receiver at all, of up to a week, the next goes on if the packets' stamps
agree with its host's clock"; docs/digitisers.md: --max-gap is "the most that is flagged before the first packet unless the host's clock agrees".

A night is submitted in good time, with a wrong interface in its receivers' command. The digitisers' stamps are UTC. The operator mends the command and submits it again,
a little over --max-gap (here 2 s, and --hold 2) after the start. The receivers call every packet `early`, and log nothing.
With `unaided` the same command begins to work at the same moment, with no second submission, and the night goes on.

Cause: expect_stream (radio/cli/receive.cpp) believes UTC at round 0 only if the start is not before `submitted_at`, which every resumption sets anew."""
# Bug: 731
import calendar, sys
sys.dont_write_bytecode = True
from support.lab import *

PER_SECOND = 500
if not os.environ.get("OWN_NETWORK"): os.execvpe("unshare", ["unshare", "-n", sys.executable, __file__, *sys.argv[1:]], os.environ | {"OWN_NETWORK": "1"})
for line in ("ip link set lo up multicast on", "ip route add 239.0.0.0/8 dev lo"): need(sp.run(line.split()).returncode == 0, line)
start = int(time.time()) + 25; year = time.gmtime(start).tm_year
def digitisers():
    with socket.socket(type=socket.SOCK_DGRAM) as wire:
        for index in range(150 * PER_SECOND):
            time.sleep(max(0, start + index / PER_SECOND - time.time())); second, frame = divmod(index, PER_SECOND)
            stamp = struct.pack("<2I", start + second - calendar.timegm((year, 1, 1, 0, 0, 0)), 2 * (year - 2000) << 24 | frame)
            for group in ("239.10.0.1", "239.10.0.2"): wire.sendto(stamp + vdif(0, PER_SECOND, b"\x05" * 256)[8:], (group, 7148))
with Lab() as c:
    threading.Thread(target=digitisers, daemon=True).start(); c.cluster(3); (name := c.root / "interface").write_text("eth9")
    c.graph.write_bytes(ok(tl("correlator", "--inputs", 2, "--bandwidth", 64000, "--channels", 8, "--integration", 128,
                              "--start", time.strftime("%Y-%m-%dT%H:%M:%S", time.gmtime(start)),
                              "--source", "tidelock receive --listen {239.10.0.1+input}:7148 --station 1 --sender 0.0.0.0 --max-gap 2 --hold 2 --interface " + f"$(cat {name})"), "correlator"))
    ok(c("submit", c.graph, "--machines", 3), "submit"); need(time.time() < start, "not submitted in time"); time.sleep(start + 8 - time.time())
    if "unaided" in sys.argv: name.write_text("lo")
    else: c.graph.write_text(c.graph.read_text().replace(f"$(cat {name})", "lo")); ok(c("submit", c.graph), "submit")
    went_on = until(lambda: time.sleep(.5) or c.saved() > 10 * PER_SECOND, 30)
    print(f"saved {c.saved()}, and the digitisers are at round {int(time.time() - start) * PER_SECOND}; {c.status()['problems']}")
    sys.exit(int(not went_on))
