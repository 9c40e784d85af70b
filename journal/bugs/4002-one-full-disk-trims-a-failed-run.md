# 4002: One full disk made a failed run trim unread input

**Seen.** One disk of eight filled, and a failed run trimmed to its retention, though its feed went round that disk.

**Cause.** `FeedLimits::are_near` went by the fullest member, which was about to be replaced. The ten seconds of [3005](3005-a-failed-run-trims-for-a-passing-fault.md) covered a disk that fills at once, but not one that fills slowly.

**Fix.** Room is near its end only if the machines that have enough could not open the logs. See [When samples may go](../observatory/when-samples-may-go.md).

**Test.** `AFailedRunKeepsAllThoughOneDiskSlowlyRunsOutOfRoom`, in `tests/sim/logs/promised_room_test.cpp`.

**Found by** a trial.
