# 4404: After a wait, the retention trimmed what no guest had read

**Seen.** After a pause of two minutes, a recording that retained one logged its backlog in seconds and trimmed it. Its guest, which needed 0.4 of a core, failed for good.

**Cause.** The retention counted back from the feed's end, which a backlog moves far faster than real time.

**Fix.** It counts back from the slowest guest's checkpoint, and closes in on that no faster than real time. [When samples may go](../observatory/when-samples-may-go.md) has the options and costs.

**Test.** `AGuestAfterAWait`, in `tests/sim/failover/receivers_test.cpp`.

**Found by** a trial.
