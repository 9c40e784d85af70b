# 4609: A subclass ran in place of the stage

**Symptom.** An undecorated subclass, further down the file, ran in every graph.

**Cause.** The mark of a stage was inherited, and the last class of a name won.

**Fix.** Only a class that has the mark itself is a stage, and two of one name are refused.

**Test.** `tests/system/cli/python_stage_test.py`, whose file has such a subclass.

**Found by** a trial.
