# 240, 275: an audit took far longer than promised

**How it showed.** Beside a barrier run that only waited for input, an audit of 2 s took 40 (240). On a loaded host, audits of 800 rounds had not ended after 100 s (275).

**Cause.** Under a barrier an output cannot run ahead of its feed, so a backlog seemed to be there for ever. And the least pace was granted only 100 ms ahead of the last report,
so it lapsed whenever reports and directives took longer than that.

**Fix.** A barrier run has no such lead, and a run whose feed is silent has no excess. What the least pace owes now adds up, as far as one stretch (`coordinator/runs/rerun_pace`).
The nodes keep their niceness of 10: that is a tenth of a share, and does not starve them.

**Test.** `tests/system/archives/audit_does_not_give_way_to_a_silent_run.py`, and `RerunPace.KeepsItsLeastPaceThoughReportsAreSlow`. The checker's `pinned` (43293) and `coded_audited` (327739) held, at a load of up to 275 on 32 cores.

**Cost.** After a hold-up, a re-run may run one stretch at full speed beside a live run.

**Found by** the review that listed the known bugs at c29404f.
