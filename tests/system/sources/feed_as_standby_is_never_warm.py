#!/usr/bin/env python3
"""docs/sources.md offers `my-digitiser | tidelock feed --from {from}` for "anything that cannot wait", and says that with `standby = true` the second one
"keeps what the log does not have yet", so that "no sample is lost"; status names it "once it is warm".
Here the digitiser prints numbered samples as they happen. Status names a warm standby; the head's machine is killed; and seconds of samples are
missing from the log. They are not flagged or counted: every later sample is logged under an earlier round, which is a wrong time stamp.
This holds if the samples are all there, or if status does not name such a standby, or if the graph is refused."""
# Bug: 156
import sys
sys.dont_write_bytecode = True
from support.lab import *

DIGITISER = f"""
import os, struct, time
time.sleep(os.getpid() % 97 / 200); n = int(time.time() * {PER_SECOND})  # No two start in the same instant.
while True:
    time.sleep(max(0, n / {PER_SECOND} - time.time())); os.write(1, struct.pack("<Q", n).ljust({FRAME})); n += 1
"""
with Lab() as c:
    c.cluster(5); (c.root / "digitiser.py").write_text(DIGITISER)
    write_graph(c, f"{sys.executable} {c.root}/digitiser.py | tidelock feed --from {{from}}", standby=True)
    if c("submit", c.graph, "--machines", 5).returncode == 2: print("the graph is refused"); sys.exit(0)
    need(until(lambda: dish(c).get("acked", 0) > 3000), "no frames")
    if not (before := steady(c, 15)): print("status names no standby"); sys.exit(0)
    c.kill(before["machines"][0]); need(until(lambda: dish(c).get("acked", 0) > before["acked"] + 3000, 60), "the feed did not go on")
    numbers = memoryview(c("read", "--feed", "dish").stdout).cast("Q")[::FRAME // 8].tolist()
    jumps = [(r + 1, b - a - 1) for r, (a, b) in enumerate(zip(numbers, numbers[1:])) if b != a + 1 and r + 1 >= before["acked"]]
    print(f"killed head {before['machines'][0]}, with warm standby {before['standby']}; (round, samples missing before it): {jumps}; flagged: {dish(c)['flagged']}")
    sys.exit(int(bool(jumps)))
