#!/usr/bin/env python3
"""A hang, in which the rest of the night is lost. docs/promises.md: the graph "mends failures with no operator".
docs/digitisers.md: what a receiver holds "dies with it, and the next flags the time between".

The cluster starts its own receivers, and the digitisers never stop. All machines are off for 75 s. The new receivers take every packet for
`early`, since it is more than --max-gap and --hold after the log's end, so nothing is logged and --flag-silent cannot help. They come round
by 1% of the time that passes: after a cut of 5 minutes, in over 6 hours. docs/sources.md names the limit, but the guide's commands have it.
With --standby, as here, `status` lists no problem either, though it should show what a source that supplies nothing last said."""
# Bug: 262
import calendar, sys
sys.dont_write_bytecode = True
from support.lab import *

PER_SECOND, OFF = 500, 75
if not os.environ.get("OWN_NETWORK"): os.execvpe("unshare", ["unshare", "-n", sys.executable, __file__], os.environ | {"OWN_NETWORK": "1"})
for line in ("ip link set lo up multicast on", "ip route add 239.0.0.0/8 dev lo"): need(sp.run(line.split()).returncode == 0, line)
start = int(time.time()); year = time.gmtime(start).tm_year
def digitisers():
    with socket.socket(type=socket.SOCK_DGRAM) as wire:
        for index in range(150 * PER_SECOND):
            time.sleep(max(0, start + index / PER_SECOND - time.time())); second, frame = divmod(index, PER_SECOND)
            stamp = struct.pack("<2I", start + second - calendar.timegm((year, 1, 1, 0, 0, 0)), 2 * (year - 2000) << 24 | frame)
            for group in ("239.10.0.1", "239.10.0.2"): wire.sendto(stamp + vdif(0, PER_SECOND, b"\x05" * 256)[8:], (group, 7148))
with Lab() as c:
    c.graph.write_bytes(ok(tl("correlator", "--inputs", 2, "--bandwidth", 64000, "--channels", 8, "--integration", 128, "--flag-silent", 15, "--standby",
                              "--start", time.strftime("%Y-%m-%dT%H:%M:%S", time.gmtime(start)),
                              "--source", "tidelock receive --listen {239.10.0.1+input}:7148 --station 1 --interface lo"), "correlator"))
    threading.Thread(target=digitisers, daemon=True).start(); c.cluster(3); ok(c("submit", c.graph, "--machines", 3), "submit")
    need(until(lambda: c.saved() > 1500), "the night did not begin")
    for name in c.machines: c.sig(name, signal.SIGKILL)
    for name in c.machines: c.kill(name)
    time.sleep(OFF); missed = int(time.time() - start) * PER_SECOND
    for name in c.machines: c.start(name)
    went_on = until(lambda: time.sleep(.5) or c.saved() > missed, 30)
    print(f"saved {c.saved()}, and the digitisers are at round {int(time.time() - start) * PER_SECOND}; {c.status()['problems']}")
    sys.exit(int(not went_on))
