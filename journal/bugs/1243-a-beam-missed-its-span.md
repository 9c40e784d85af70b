# 1243: a recorrelated beam missed its span

**Found by** a tester of the correlator.

**How it showed.** `recorrelate --beam` from +1.2 s to +2.2 s gave a beam from +2 s on. A guest with `--from` was planned in the same way.

**Cause.** The span was rounded up to an integration, and new stages were idle until then ([1239](1239-a-late-start-let-a-carrier-in.md)).

**Fix.** `rounds_of_products` turns a span into rounds for `recorrelate` and for guests, and covers every beam. With a beam, no integration need begin in the span.

**Cost.** With a beam, the stages begin up to an integration earlier, and every output is computed and saved for those rounds too.

**Test.** `radio/tests/system/correlator/times_and_frequencies_test.py`.
