# 327: An agent refused a newly mounted tmpfs as its folder

It said that the folder was for all users.

**Cause.** Such a folder has the mode of /tmp, which is refused since the fix of 215.

**Fix.** The root of a file system that is empty and the user's own is closed to others and taken, unless it is /tmp or its like.

**Test.** `tests/system/disks/retained_run_goes_on_with_its_feed_ahead.py`, whose disks are such.

**Found by** an independent tester of the log, when that test no longer set up.
