# 1721: An idle run may not be trimmed after a burst

**Open.** A run with `--rate max` and `--retain 8000` was fed 13,000 rounds in two bursts, and then nothing. After 30 s its checkpoint was still at round 280, so it kept more than its retention. Nothing was lost.

**Cause.** Not traced. The likely one is that the burst passed no cut, and that an idle run reaches none.

**Test.** None forces it. The set-up of 1442's test failed so twice, on a busy host, and not in 40 runs that tried to repeat it. That test now gives its run a rate, and still fails without its own fix.

**Found by** that test.
