# 2061: After an earlier outage, one silent antenna cuts a guest `--to now` short

**How it showed.** Every antenna has 10 s of flags from early in the night. Later one falls silent, and the others log 8 s more. A guest `--to now` ends where the silent one stands, and is done without those 8 s. By the code, `--from now` begins that early. 5a247431 is right.

**Promise.** `now` is what the host has logged, but for flags that are ahead of their time (docs/guests.md).

**Cause.** New with the fix of 1925. `PresentRound` takes all the flags that a feed has ever had off its end, not only those that it ends with.

**Fix.** Where a feed goes beyond what the counts prove, `submit` reads a few of its frames: the last, then ever further back. One with samples moves `now` past it.

**What was rejected.** Any rule on the counts alone. Old flags with later samples count the same as old samples with later flags.

**Cost.** If such a feed cannot be read for 30 s, `now` is refused. A short stretch of samples between two long ones of flags can be missed. `operate` still paces its stand-ins by the counts.

**Test.** `radio/tests/system/correlator/guest_to_now_is_not_cut_short_by_old_flags.py`

**Found by** a tester of the fixes to the observatory's commands.
