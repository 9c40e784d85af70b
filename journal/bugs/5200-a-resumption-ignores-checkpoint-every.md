# 5200: A resumption ignores `--checkpoint-every`

**Open.** No fix has been tried.

**How it shows.** A run is submitted again with `--checkpoint-every 200`, so that it can be audited. Status shows the option, and `audit` is still refused.

**Cause.** `Plan::stride` is fixed when the run starts, but a resumption takes the new `RunOptions::stride` all the same. It should be refused, since the kept records are numbered by the stride.

**Test.** `Orders.AResumptionsStrideIsHonouredOrRefused`, which is expected to fail.

**Found by** a trial.
