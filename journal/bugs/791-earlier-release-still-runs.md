# 791: commands waited for a cluster that the earlier release was still running

**How it showed.** Once its folders were no longer refused, `read --dir` waited for ever, and `stop --etcd` gave up after 30 s without naming the versions.

**Cause.** That release has another socket, and gives only empty pulses.

**Fix.** Both are recognised, and the command exits with 1 and names the version.

**Test.** The case `running` of `tests/system/cli/runs_resume_after_an_upgrade.py`, which was seen to fail without the fix. The orders were tried by hand, against c29404f.

**Found by** its author, while fixing [525](525-upgrade-leaves-data-behind.md).
