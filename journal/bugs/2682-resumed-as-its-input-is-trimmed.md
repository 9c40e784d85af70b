# 2682: A failed run was resumed by the write that trimmed its input

**How it showed.** The run said `starting` for ever, and no problem was named.

**Cause.** A failed run with `--retain` trims input that its graph has not read, once its disks are full, and must then be refused. The request was judged by the map in etcd, but was applied to the next one, in which the same step had just trimmed.

**Fix.** The request waits for a step that does not trim.

**A wrong guess.** That it would do to judge the next plan. Which checkpoints can be used is found before the trim, so the test still hung.

**Found by** `--sources` seed 301264 at f830645b. Four other seeds of those 5,000 failed only since the trial took the proper refusal for a fault. It now accepts that, if a disk was filled and a feed trimmed.

**Test.** `ResumedAsItsDisksFill`, in `tests/sim/logs/promised_room_test.cpp`.
