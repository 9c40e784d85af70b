# 1460: Erased output is computed again with other bytes

**Open.** A run whose stage is not deterministic has ended, and every copy of its output is erased. The output is computed again, and `read` exits 0 with other bytes.

**Promise.** A saved round is never changed. A stage that gives other bytes on a replay fails the run.

**Cause.** `AppendSession::restore` stores the new frames unchecked, though the node's records have a fingerprint of each round. By the code, the last rounds of an abandoned tail (`coordinator/logs/catch_up`) are made again unchecked too, and no record need cover those.

**A fix to try.** Hand the node the fingerprints of each stretch that is computed again, so that `node/audit.hpp` stops it before a frame leaves. Nothing has been tried yet.

**Test.** `tests/system/logs/erased_output_never_returns_with_other_bytes.py`.

**Found by** a tester of the core, as a case of bug 1400.
