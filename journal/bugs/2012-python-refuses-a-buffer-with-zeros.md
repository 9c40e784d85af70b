# 2012: Python's `feed` refuses a buffer of characters that has a zero

**How it showed.** Whole frames in a `ctypes` buffer of characters, or in a list of NumPy's arrays of strings, are refused as "text, or pieces of unequal lengths" as soon as a sample is 0. They were logged in the last release.

**Promise.** C11: the Python package keeps the same promises as `feed`.

**Cause.** The check for 1929 in `Feed.write` measures the pieces of `np.array(given, object)`, for which NumPy has stripped each piece's last zeros.

**Fix.** The pieces are measured as they were given.

**Cost.** None.

**Test.** `tests/system/cli/python_feeds_buffers_of_characters.py`.

**Found by** a tester of the fixes.
