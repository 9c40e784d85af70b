# 1387: a beam's file ended before `--to`

**Found by** a developer, on trying variants of [1243](1243-a-beam-missed-its-span.md).

**How it showed.** `beam --from 2000 --to 9000` on a run of 3,000 rounds gave a seventh of the span, with exit code 0.

**Cause.** It took the end of what was saved for the end of the span.

**Fix.** It writes what there is, and then fails, saying where the file ends.

**Cost.** A script that gave a generous `--to`, to mean all that there is, now gets exit code 1. It should leave `--to` out.

**Test.** `radio/tests/system/correlator/nothing_is_left_out_test.py`.
