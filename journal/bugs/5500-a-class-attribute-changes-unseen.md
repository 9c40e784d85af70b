# 5500: An attribute of the class could change unseen

**Symptom.** A random generator, a masked array or a container of arrays in the class body was accepted and never saved, so a kill failed the run.

**Cause.** The fix of [4615](4615-a-class-attribute-is-not-saved.md) told such a value's change by its identity, or by its `repr`, which numpy shortens.

**Fix.** It is refused by name at the start, as it is on `self`. A constant of such a type must now begin with `_`. To compare pickles would spare that, but objects with lazy caches would then fail a run in the night.

**Test.** `tests/system/cli/python_stage_test.py`, `test_what_could_change_unseen_in_the_class_is_refused_at_once`.

**Found by** a review of that fix.
