# 2244: A stage that calls `freopen` on `stderr` crashes

**How it showed.** `reference` dies of SIGSEGV, and a run fails in round 0. The entry of 2013 suspected it, but its fix is only for `stdout`.

**Cause.** `never_fail_on_messages` makes `stderr` a stream of `fopencookie`, also in processes that run stages. 5a247431 and 66fdb0d do so too.

**Fix.** None yet; it is open.

**Test.** `tests/system/cli/stage_may_redirect_its_messages.py`.

**Found by** a tester of the operators' tools.
