# 1695: Python's `feed` pads a short frame in a deque, and acknowledges it

**How it showed.** A deque has a whole frame and one of 100 bytes. Both are logged, the second with zeros that nobody gave.

**Promise.** Part of a frame is refused, in Python as by the command (docs/python.md).

**Cause.** `Feed.write` checks the rows of a list or a tuple only, and NumPy pads those of any sequence. This remains of 1627.

**Fix.** The rows of any sequence are checked.

**Cost.** None.

**Test.** `tests/system/cli/python_pads_no_frame_of_a_deque.py`

**Found by** a tester of the fixes to the inputs.
