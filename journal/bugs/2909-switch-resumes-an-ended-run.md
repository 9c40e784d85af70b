# 2909: `switch` resumed a recording that had ended

**Kind.** A refusal that changed things. Given an earlier night's names, it resumed that recording, which logged flags for the time since, and only then refused the guest's name.

**Cause.** Any run with the next name passed for the work of an interrupted `switch`.

**Fix.** Only one that is under way does. Any other is refused before anything is started.

**Test.** `switch_resumes_no_run_that_has_ended.py`.
