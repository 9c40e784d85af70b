# 2066: The beam of a guest that begins near round 0 lacks the start of its span

**Open.** A guest is given `--from` 0.05 s after round 0, in UTC. Its beam begins 0.12 s later than that, with exit code 0, and `beam --from` that time is refused.

**Promise.** A guest that is given a span in UTC has all of it in each beam (bug 1243).

**Cause.** New with the fix of 1633. To leave out the earlier integration, `first_round_of_products` puts off the first round of every output, the beams' too.

**Test.** `radio/tests/system/correlator/early_guests_beam_has_all_its_span.py`

**Found by** a tester of the fixes to the observatory's commands.
