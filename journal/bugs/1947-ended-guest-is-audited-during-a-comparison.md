# 1947: An ended guest is audited on other input while its host's fork is compared

**How it showed.** A host forks, and the fork, whose input a guest has read, is the longer. For 20 s the guest's audit runs on the other version's input, and says `different`. Only then is it refused.

**Promise.** The audit of a sound run never says `different`. A guest waits while its host's versions are compared.

**Cause.** `why_host_is_lost` lets a rival pass while it is being compared, and nothing holds up a re-run of the guest meanwhile. A fork that is longer than the run is not compared at all, so that lasts until `ForkCheck::is_stuck`. 5a247431 passes the test.

**Fix.** Whatever reads a guest's input again asks `why_input_is_in_doubt`: an audit, a replay, an export, and the mending of an ended guest.

**Cost.** They are refused, or wait, while the fork is compared, even if it turns out the same.

**Test.** `tests/system/recovery/ended_guest_waits_for_its_hosts_comparison.py`.

**Found by** a tester of the operator's tools.
