# 1627: Python's `feed` pads a short frame with zeros, and acknowledges it

**How it showed.** `feed(node, [frame, frame[:100]])` returns 2, and the second round ends with zeros for good.

**Promise.** Part of a frame is refused, and the package keeps the promises of `tidelock feed` (docs/python.md).

**Cause.** `Feed.write` gives a list to `np.ascontiguousarray`, which pads byte strings to the longest.

**Fix.** Each byte string of a list must be whole frames, and they are joined. Beside it, `radio.correlator(standby=False)` was dropped, and is now `--no-standby`.

**Cost.** None.

**Test.** `tests/system/cli/python_feeds_no_bytes_of_its_own.py`

**Found by** a tester of the clients and connectors.
