# 1212: A guest's pin of rounds to come stopped its host's trimming

The recording filled its disks long before the pinned rounds came. A pin at the very edge of the retention was refused.

**Cause.** The client pinned the host from the guest's present checkpoint up to the span, and nothing moved that. The host also wanted all of those rounds to be there.

**Fix.** The host's pin is derived ([1204](1204-guests-pins-share-a-name.md)), and moves with the guest's checkpoint. That alone is not enough, since a guest that has stopped or hung takes none.
So for rounds that the host has yet to log it begins two records before the one that is due at the span. Only the span itself must be there, and only in the feeds that the guest follows.

**Cost.** Such a pin no longer keeps a slow guest from falling out of the retention on its way there.

**Test.** `tests/system/sources/guests_pin_to_come_lets_its_host_trim.py`.

**Found by** a tester of the operator's tools.
