# 831: a standby that saw the stream come from another address was never warm

**Cause.** The first fix of [736](bug-736-new-standby-takes-another-station.md) required the same sender's address as the head's.

**Fix.** Only the station is enforced. One stream may come by two paths, so an address proves nothing.

**Test.** `tests/bugs/831_*.py`.

**Found by** an independent tester, who attacked the fix of 736.
