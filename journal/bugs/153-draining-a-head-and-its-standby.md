# 153: draining a head and its standby together lost samples

Both receivers were killed at once, and both drains exited 0.

**Cause.** A head that was only leaving was moved like one that had died.

**Fix.** While its source has samples, it stays until a standby on a sound machine is warm. A standby that is leaving stays as the reserve, and its drain waits too.
If the head dies meanwhile, that one takes over, unless it has been released.

**Test.** `tests/system/sources/draining_two_machines_loses_no_sample.py`.

**Cost.** A drain of the head waits for ever if no other machine gets the packets. Status says which do not.

**Found by** the review that listed the known bugs at c29404f.
