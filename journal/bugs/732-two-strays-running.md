# 732: of two packets running with wrong stamps, the first took a true packet's place

**Cause.** The fix of [604](604-stray-takes-a-true-packets-place.md) took the second for a witness, and the first was logged just before the true packet came.

**Fix.** A packet that has come too soon waits for one beyond it, or for 50 ms. So the two meet, and are both flagged.

**Test.** `radio/tests/system/packets/two_strays_running_take_no_true_packets_place.py`.

**Found by** an independent tester of the clients and connectors.
