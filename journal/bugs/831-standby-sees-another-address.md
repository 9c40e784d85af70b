# 831: a standby that saw the stream come from another address was never warm

**Cause.** The first fix of [736](736-new-standby-takes-another-station.md) required the same sender's address as the head's.

**Fix.** Only the station is enforced. One stream may come by two paths, so an address proves nothing.

**Test.** `tests/system/sources/standby_that_sees_another_address_takes_over.py`.

**Found by** an independent tester, who attacked the fix of 736.
