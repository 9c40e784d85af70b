# 4632: Sets made from followed archives lacked an integration at each seam

**Kind.** Wrong answer, with exit 0. Found by a trial.

**Cause.** Spans ended at multiples of `--every`, amid an integration's slices.

**Fix.** A span ends with the results of the input up to such a multiple. A span that is cut by hand, in rounds, may still lack its first and last integration.

**Test.** `test_followed_spans_cut_no_integration` in `radio/tests/system/correlator/archive_serves_ms_and_dump_test.py`.
