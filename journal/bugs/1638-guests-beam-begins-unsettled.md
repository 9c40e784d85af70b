# 1638: A late guest's beam file begins with samples from stages that have not settled

**How it showed.** `beam` with no `--from` began up to 0.17 s before the guest's own `--from`. With `--flag-kurtosis`, a steady carrier that the night's beam had flagged stood there as a short burst, with exit code 0.

**Promise.** A guest's outputs begin at `--from` (docs/guests.md), and the flagger takes out steady carriers (docs/correlator.md).

**Cause.** `beam` began at the graph's `begins`, which only `recorrelate` sets, or else at the output's first round.

**Fix.** It begins where the run's stages have settled, which follows from the round in which they were new. An earlier `--from` is refused. That also covers a replay through another graph, and an import of either.

**Cost.** `read` still gives those rounds, labelled idle.

**Test.** `radio/tests/system/correlator/guests_beam_has_no_unsettled_samples.py`

**Found by** a tester of the clients and connectors.
