# 125: beside 32 live runs, an ended run was never read, mended or deleted

The limit of 32 open runs counted those that are under way, which never close. So no turn came for one that had ended. It now counts only those that have ended.

Test: `tests/system/logs/ended_run_is_opened_beside_32_live.py`. Cost: the map may hold 32 ended runs beside any number of live ones.

**Found by** the review that listed the known bugs at c29404f.
