# 604: a packet whose stamp was a little ahead took a true one's place

**Cause.** Only one that was over 64 packets ahead counted as a stray.

**Fix.** So does one that the stream reaches more than `--patience` after it came, if nothing has followed on from it.

**Test.** `radio/tests/system/packets/stray_takes_no_true_packets_place.py`.

**Found by** an independent tester, who attacked the fix of 507.
