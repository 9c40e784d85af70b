# 1648: A feed was given the length of its fork, and so rounds that never were

A forced seal gave up rounds up to 2,000, and the run was fed others up to 1,500. After a power cut the machines with the first rounds returned first, and those became a fork. But the run's own `acked` was now 2,000.
With every disk back, its feed stayed closed for want of rounds 1,500 to 1,999. If it was sealed again meanwhile, those were called lost, and the graph stood there.

**Cause.** When a feed's members have restarted, the records of its outputs show how much input there was. The returning machines had output up to 2,000, in an epoch that the run had left.
`own_end` already left such records out for a fork, and for a run that had overruled epochs of another history. Here the other input was in the run's own epoch, beyond a forced end, so neither applied.

**Fix.** Records beyond the end of an output's epoch count only if the run can have had no other input. A forced end or a rival version now rules that out too. The rival is remembered after its fork is deleted.

**Test.** `tests/system/recovery/second_forced_seal_makes_no_rounds_up.py`.

**Cost.** In such a run, the outputs' former epochs no longer help to show that a feed's disks are old. Their present epochs and the checkpoints still do.

**Found by** a tester of the operator's tools.
