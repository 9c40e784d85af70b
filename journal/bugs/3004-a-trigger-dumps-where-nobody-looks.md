# 3004: A trigger dumped into a folder of its own machine

**Kind.** Loss, in silence. It was in no release.

**Cause.** The source made the folder if it did not see it. With a private `/tmp`, or a shared disk that was not mounted, it wrote there and removed the pins.

**Fix.** Only the command makes `RUN-ID`. To a source that lacks it, the dump has [failed](3000-a-trigger-skips-what-it-pinned.md): it stays pinned, and status says why.

**Test.** `trigger_retention_test.py`.
