# 4617: A sound archive differed by a thread's setting

**Symptom.** A stage called `np.seterr` once. Its archive audited as different.

**Cause.** numpy keeps that for each thread, and an audit calls a stage on several, which other stages share.

**Fix.** Each stage has its own thread dictionary and context, which a thread takes on for the call. A whole thread state for each stage was the first idea, but Python 3.11 would deadlock where an extension takes the lock on another thread.

**Test.** `tests/system/cli/python_stage_test.py`, `test_each_stage_has_its_own_settings_and_the_file_can_still_be_imported`.

**Found by** a trial.
