#!/usr/bin/python3
"""Python's `Feed.acked` counts rounds that nobody has acknowledged. F2, C11; its own text: "All rounds below this are acknowledged", and docs/python.md says to resend from it.

A feed has 100 rounds. `open_feed(start=5000).acked` is 5000, and stays so after its write has been refused for the gap.

Cause: Feeder::acked (python/native/client.hpp) gives LogWriter::acked, which begins at `first`, before the head has accepted that."""
# Bug: 724
import sys
sys.dont_write_bytecode = True
from support.lab import *
sys.path.insert(0, str(Path(T).parent / "python"))
try: import tidelock; tidelock.connect
except (ImportError, AttributeError): sys.exit(77)

with Lab() as c:
    c.run(); cluster = tidelock.connect(c.dir); need(cluster.feed("dish", bytes(100 * F)) == 100, "feed")
    said = []
    with contextlib.suppress(tidelock.BadInput):
        feed = cluster.open_feed("dish", int(os.environ.get("START", 5000))); said.append(feed.acked)
        with contextlib.suppress(tidelock.BadInput): feed.write(bytes(F))
        said.append(feed.acked)
    has = len(cluster.read("dish", feed=True)); print(f"the feed has {has} rounds; `acked` was {said}")
    sys.exit(int(any(acked > has for acked in said)))
