# 2013: A stage that calls `freopen` on `stdout` crashes

**How it showed.** A stage silences a library with `freopen` on `stdout`. `reference` dies of SIGSEGV, and a run fails in round 0. It worked in the last release.

**Promise.** D7: an upgrade changes no run, and any later Tidelock audits an archive.

**Cause.** For 1712, `let_output_wait` makes `stdout` a stream of `fopencookie`, also in processes that run stages. glibc's `freopen` crashes on such a stream. By the code, `stderr` has the same fault, and `fileno` gives neither's descriptor.

**Fix.** `stdout` is an ordinary stream again. A pipe that does not block is opened anew instead.

**Cost.** None.

**Test.** `tests/system/cli/stage_may_redirect_what_it_prints.py`.

**Found by** a tester of the fixes.
