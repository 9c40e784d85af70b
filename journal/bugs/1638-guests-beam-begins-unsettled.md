# 1638: A late guest's beam file begins with samples from stages that have not settled

**Open.** `beam` with no `--from` begins up to 0.17 s before the guest's own `--from`. With `--flag-kurtosis`, a steady carrier that the night's beam has flagged stands there as a short burst, with exit code 0. From the guest's `--from` on it is flagged.

**Promise.** A guest's outputs begin at `--from` (docs/guests.md), and the flagger takes out steady carriers (docs/correlator.md).

**Cause.** `beam` begins at the graph's `begins`, which only `recorrelate` sets, or else at the output's first round. [1633](1633-early-guest-repeats-integrations.md) has the same lack.

**Test.** `radio/tests/system/correlator/guests_beam_has_no_unsettled_samples.py`

**Found by** a tester of the clients and connectors.
