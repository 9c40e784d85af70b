# 524: `audit --plugin` said `identical` of a plugin whose fix changes a fallback

**How it showed.** The graph left that parameter out. On a cluster the audit found no difference, and `replay --plugin` saved the old bytes. The audit of an archive was right.

**Cause.** The code was swapped in a graph whose parameters had been completed with the old fallbacks.

**Fix.** With `--plugin` or `--other-code`, the parameters of those stages are read from the graph's text again, and checked (`read_params_again`). Only the user's plugin is loaded for that, and none of the cluster's code.

**Test.** `tests/system/archives/audit_of_a_fixed_plugin_uses_its_fallbacks.py`.

**Cost.** The plugin must load on the machine of the command.

**Found by** an independent tester of the operator's tools.
