# 902: The status of a stopped folder counted rounds that were never acknowledged

Five machines were killed while one lagged and the last batch was on the head alone, and one folder was then lost. `read` called that batch lost, and the count went back at the next start.

**Cause.** The member that lagged was taken for a failed disk, and one more denial was set aside all the same: three losses, where a seal allows for two.

**Fix.** The slowest member's denial counts like any other. And where folders are gone, a round that cannot be decoded, and that enough of the rest lack, is not counted:
status and `read` say that the feed may have had more.

**Test.** `tests/system/status/stopped_folder_counts_only_acknowledged_rounds.py`, which was seen to fail without the fix.

**Found by** the promise check.
