# 1627: Python's `feed` pads a short frame with zeros, and acknowledges it

**Open.** `feed(node, [frame, frame[:100]])` returns 2, and the second round ends with zeros for good.

**Promise.** Part of a frame is refused, and the package keeps the promises of `tidelock feed` (docs/python.md).

**Cause.** `Feed.write` gives a list to `np.ascontiguousarray`, which pads byte strings to the longest.

Two smaller things were seen beside it, and have no test. `radio.correlator(standby=False)` is dropped by `_words`, so the graph has standbys. And mistakes such as `rounds=1e3`, `retain=-1`, `rate="fast"` or `read(start=-5)` raise `TypeError`, and not `BadInput`.

**Test.** `tests/system/cli/python_feeds_no_bytes_of_its_own.py`

**Found by** a tester of the clients and connectors.
