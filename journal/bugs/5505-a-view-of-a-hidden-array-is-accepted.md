# 5505: A view of a hidden array was accepted

**Symptom.** `self.slot` moved along `self._ring`. Only the part under it was saved, and a kill failed the run. A record of a structured array also came back as a copy.

**Cause.** The fix of [4630](4630-one-array-under-two-names-fails-the-run.md) waived the refusal for a view that it could restore, though the rest of the array changes too. A record was not taken for a view.

**Fix.** Such a view is refused at the start again, and a record has its place saved as an array has.

**Test.** `tests/system/cli/python_stage_test.py`, `test_a_view_of_a_hidden_array_is_refused_at_once` and the table `STATES`.

**Found by** a review of that fix.
