# 838: a digitiser that came back under another address was refused for good

**Cause.** The first fix of [736](736-new-standby-takes-another-station.md) had each new receiver keep to the other's sender.

**Fix.** Only the station is enforced.

**Since then** a receiver that names no sender [keeps to its first hosts](../observatory/proven-streams.md), since a stranger looks the same. `--sender` with both addresses, or with `0.0.0.0`, takes the new one.

**Test.** `tests/system/sources/antenna_is_taken_at_a_new_address.py`.

**Found by** an independent tester, who attacked the fix of 736.
