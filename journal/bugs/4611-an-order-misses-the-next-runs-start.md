# 4611: An order for a guest that was still to begin missed its first half second

**Kind.** Wrong answer, found by a trial.

**How it showed.** Given 19 s before, it held only from the third integration.

**Cause.** A guest's feeds are counted from its beginning, so the attendant logged `--lead` beyond that at once.

**Fix.** The attendant writes nothing until the antennas have passed the beginning.

**What is left.** Each order takes a round, and only a few rounds lie before the first integration. So the later lines of a batch hold from later rounds, as `operate` prints, and a scan among them from the second integration. Give scans first, or before the submission.

**Test.** `attendant_test.cpp`.
