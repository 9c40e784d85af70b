# 620: a replay through the same graph started its stages new, because a plugin had one more parameter

**How it showed.** `replay --graph --from 2000`, with the same text beside a newer plugin, exited 0 with other bytes than that graph gives.

**Cause.** The graphs were compared with their fallbacks filled in, and those are the plugin's. The fix of [524](524-other-code-keeps-old-fallbacks.md) had covered only `--plugin`.

**Fix.** The run's own text is read with the new plugins' fallbacks before the two are compared.

**Test.** `tests/system/archives/replay_with_a_fixed_plugin_starts_from_the_checkpoint.py`.

**Found by** an independent tester, attacking the fix of 524.
