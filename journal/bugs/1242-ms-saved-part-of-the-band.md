# 1242: `ms` saved only the first sub-band

**Found by** a tester of the correlator.

**How it showed.** The checklist's `ms` command exited 0 with half of a large array's channels, and said nothing of the rest. `spectrum` showed the same half.

**Cause.** Without `--output`, both took the first output.

**Fix.** They take all. `ms` writes sets for each, with the output's name before the ending, and every set's history names the other sub-bands.

**What failed.** To refuse a run with several outputs would have stopped the checklist's command at dusk. One set for the whole band would need other keywords, which name one output and its checksum.

**Cost.** A script that counted on the first sub-band under the plain name must give `--output visibilities0`. One `ms` writes its sub-bands in turn.

**Test.** `radio/tests/system/correlator/nothing_is_left_out_test.py`.
