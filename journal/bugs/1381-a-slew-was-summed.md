# 1381: a slew was summed into the scan before it

**Found by** a tester of the correlator, in the code.

**How it showed.** With a longer integration than the night's, a scan's last one held the slew after it, and even the next field, at full weight. On the night the same happened if a scan's time fell inside an integration.

**Cause.** A scan lasted until the next one's first integration.

**Fix.** From the round at which the array is due elsewhere, the filter banks flag their input.

**What failed.** To flag only in a second correlation was considered. That would then differ from what its graph gives on the night.

**Cost.** Where a scan's time falls inside an integration, the rest of that one is flagged, in beams too. Each cell has one more comparison.

**Test.** `radio/tests/system/correlator/times_and_frequencies_test.py`, and `radio/tests/unit/second_correlation_test.cpp`.
