# 725: a receiver's command that was changed again after 5 s, or was slow to start, lost samples

**Cause.** Since [367](367-new-command-loses-samples.md) the head's receiver waited for a fixed 5 s, whatever its standby was doing, and a standby never waited, whatever it alone held.

**Fix.** A receiver with an old command goes on until the coordinator says that the other is warm: first the standby starts again, and then the head's. The head's counts as warm only once it has
logged samples half a second after the change, since one that has just been stopped still looks so.

**Test.** `tests/system/sources/command_changed_again_after_5_s_loses_no_sample.py`.

**Cost.** If the new command never gets warm, the old one logs for 30 s more. A report and a directive each have a field more.

**Found by** an independent tester of the clients and connectors.
