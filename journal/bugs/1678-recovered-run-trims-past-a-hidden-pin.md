# 1678: A recovered run goes on without a pin, and trims its rounds

**How it showed.** While five of seven machines are off, a span is pinned, or `--retain` is lifted, and the command exits 0. After a power cut that takes etcd, the five return, one of the other two is old, and the last boots late. The run goes on under its old retention, and deletes those rounds. When the last machine is back, a fork appears that has "lost every copy" of them. Nothing was forgotten.

**Promise.** S10, S11, E20 and B14. Before the fix of 712 the run waited for that machine, and the rounds stayed.

**Cause.** A pledge covers only epochs. An order still counts on two disks, so one absent and one old disk hide it, but `may_hide_input` lets the run be proven, and it then trims.

**Fix.** The [pledges](../recovery/pledges.md) were undone.

**Cost.** [712](712-one-absent-disk-holds-a-recovery-up.md) and 761 are open again.

**Test.** `tests/system/recovery/pin_on_an_absent_disk_is_not_trimmed_away.py`.

**Found by** a tester of the core's fixes.
