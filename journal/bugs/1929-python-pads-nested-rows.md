# 1929: Python's `feed` still pads a short frame, and acknowledges it

**How it showed.** Frames are a list of pairs of a header and a payload, and one payload is short. It is logged with zeros that nobody gave. So is a short frame in a class with only a length and items, such as `multiprocessing`'s shared list. A `str`, such as a file's name, is logged as UTF-32 if that makes whole frames.

**Promise.** C11 and F5: part of a frame is refused.

**Cause.** `Feed.write` checks only the top rows of a registered `Sequence`, and NumPy pads any other to its longest string. It could refuse what has become an array of kind `S` or `U`. This remains of [1695](1695-python-pads-a-deque.md).

**Fix.** Whatever the container, if NumPy has made strings of it, every piece must be `bytes` of just the length that NumPy gave it.

**Cost.** A `str` is now refused.

**Test.** `tests/system/cli/python_pads_no_frame_of_any_container.py`

**Found by** a tester of the clients and connectors.
