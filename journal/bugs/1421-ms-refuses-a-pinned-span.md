# 1421: `ms` says that a pinned span was trimmed

**Open.** Once the retention has passed a pin, `ms CLUSTER --from R` exits 2 with "earlier rounds were trimmed", though `read` gives them. `read --from --to | ms GRAPH` is a way round.

**Promise.** `ms` takes the output from any round on (docs/correlator.md), and a pin keeps its span.

**Cause.** `DescribedRun::kept_from` goes by `trimmed`, and not by `pinned`. Nor can `ms` be told where to end, so it would have to stop where the pin does.

**Test.** `radio/tests/system/correlator/ms_takes_a_pinned_span.py`

**Found by** a tester of the clients and connectors.
