# 4622: A span of times missed its own visibilities

**Kind.** `pin`, `audit` and `export` succeeded on rounds that ended seconds before the results of that sky. Found by a trial.

**Cause.** They took a time for that of an output's round.

**Fix.** A span that ends at a time goes on until the results are out. Its start stays: moved as a guest's is, a pin would lose the first voltages, and the integration that has them. It costs a longer pin, and a time too near the end of what is saved is now refused.

**Test.** `test_a_span_of_times_has_their_integrations` in `radio/tests/system/correlator/archive_serves_ms_and_dump_test.py`.
