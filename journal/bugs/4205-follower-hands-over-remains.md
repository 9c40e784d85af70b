# 4205: `export --follow` handed over a half-removed archive

**Kind.** The only copy of a span was damaged, with exit 0; or the exporter never went on. Found by a trial.

**Cause and fix.** Those of [2900](2900-export-hands-over-a-spent-archive.md) and 2908, which had been found separately. Remains are verified byte by byte, or else written again.

**Test.** `export_given_again_loses_nothing.py` and `export_writes_a_span_again_that_lost_its_manifest.py`.
