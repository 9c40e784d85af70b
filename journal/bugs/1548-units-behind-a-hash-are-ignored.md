# 1548: Units and frames in a header behind a `#` are ignored in silence

**Open.** Under `# time field ra(hrs) dec`, hours pass for degrees, with exit code 0. So it is with `ra(radian)` and `east(kilometres)`. Under `# dish latitude longitude height`, a wide array's degrees pass for metres. `# time field dec ra equinox 2000` has the angles swapped.

**Promise.** A header may stand behind a `#`, and what could be read in two ways is refused (docs/correlator.md).

**Cause.** `contradicts` knows only twelve other units, and takes the axes of every frame for the usual ones. `remark_in` drops a comment with a number. This remains of [1476](1476-header-behind-a-hash-is-ignored.md).

**Test.** `radio/tests/system/correlator/unit_in_a_comment_is_never_ignored.py`

**Found by** a tester of the fixes to the sources.
