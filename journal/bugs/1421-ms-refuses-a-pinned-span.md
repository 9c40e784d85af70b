# 1421: `ms` says that a pinned span was trimmed

**How it showed.** Once the retention has passed a pin, `ms CLUSTER --from R` exited 2 with "earlier rounds were trimmed", though `read` gives them.

**Promise.** `ms` takes the output from any round on (docs/correlator.md), and a pin keeps its span.

**Cause.** `DescribedRun::kept_from` went by `trimmed`, and not by `pinned`.

**Fix.** It gives the span that is kept from that round on. `ms` ends where the pin does, and says so; without `--from` it names the pinned rounds that it leaves out. `beam` had the same mistake.

**Test.** `radio/tests/system/correlator/ms_takes_a_pinned_span.py`

**Found by** a tester of the clients and connectors.
