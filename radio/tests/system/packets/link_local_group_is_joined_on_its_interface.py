#!/usr/bin/python3
"""A link-local group is heard on the interface that its scope or --interface names, on a host that has two. With
--control the group is not link-local, and only --interface is tried."""
# Bug: 1632
import subprocess
import sys
import time

from support.lab import Lab, T, need, ok, tl, until

GROUP = "ff15::99" if "--control" in sys.argv else "ff02::99"
STREAM = ["--frame", 1024, "--sample-rate", 512000, "--start", "2027-01-01T00:00:00"]
FRAMES = bytes(range(64)) * 16 * 20
NETWORK = """ip link add name one type veth peer name two && ip link set dev one up && ip link set dev two up &&
             ip addr add fe80::1/64 dev one nodad && ip addr add fe80::2/64 dev two nodad"""

need(subprocess.run(NETWORK, shell=True).returncode == 0, "the interfaces")
time.sleep(2)
with Lab() as c:
    failures = 0
    cases = [([f"[{GROUP}]:7148", "--interface", "one"], "two")]
    if "--control" not in sys.argv:
        cases += [([f"[{GROUP}%one]:7148"], "two"), ([f"[{GROUP}%two]:7148"], "one")]
    for number, (where, other_end) in enumerate(cases):
        log = c.root / f"{number}.log"
        listener = c.start(number, [T, "unpack", *STREAM, "--until", 20, "--listen", *where], stdout=subprocess.PIPE)
        need(until(log.read_text), "unpack said nothing")
        ok(tl("digitise", *STREAM, "--to", f"[{GROUP}]:7148", "--interface", other_end, input=FRAMES), "digitise")
        until(lambda: listener.poll() is not None, 5)
        listener.terminate()
        got = listener.communicate(timeout=30)[0]
        print(*where, "gives", len(got), "bytes:", log.read_text().splitlines()[-1])
        failures += got != FRAMES
    sys.exit(int(failures > 0))
