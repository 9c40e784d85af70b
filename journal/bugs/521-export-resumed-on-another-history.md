# 521: an export that was resumed on another history signed a mixture

**How it showed.** An export was interrupted, and the folder restored and fed other samples. The same command exited 0, and `audit` said `different`.

**Cause.** An unfinished export's notes named only the run's id, which all its versions share.

**Fix.** The notes have the run's plan. The export is refused, as it resumes and again before it signs, unless the run still has that input.

**Test.** `tests/system/archives/resumed_export_keeps_to_one_history.py`.

**Cost.** An export that an earlier version left unfinished has to be begun again.

**Found by** an independent tester of the operator's tools.
