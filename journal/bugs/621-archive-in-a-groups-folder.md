# 621: a colleague could swap a graph's plugin, by copying an archive into a group's folder above it

**How it showed.** As [540](382-540-file-in-tmp-drops-sources.md), in a sticky folder that a group may write.

**Cause.** That fix disbelieved only folders that all users may write.

**Fix.** No sticky folder that others may write is an archive. Without the sticky bit they could replace the graph itself, and are [trusted](../../SECURITY.md).

**Test.** `tests/system/security/manifest_in_a_groups_folder_swaps_no_plugin.py`.

**Found by** an independent tester, attacking the fix of 540.
