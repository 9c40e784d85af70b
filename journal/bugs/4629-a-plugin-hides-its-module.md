# 4629: A plugin hid its module

**Symptom.** After `build_plugin("own.py")`, `import own` failed.

**Cause.** Python prefers `own.so`.

**Fix.** The plugin is a module too, which runs the file beside it. Another name would have been simpler, but graphs and scripts have this one, and would have gone on with a stale build.

**Test.** `tests/system/cli/python_stage_test.py`, `test_each_stage_has_its_own_settings_and_the_file_can_still_be_imported`.

**Found by** a trial.
