# 821: On an etcd that had just come back empty, `stop` exited 0 and stopped nothing

With `--run`, commands said that there was no such run.

**Cause.** Until an agent has seen it, an empty or old etcd looks like a sound cluster without that run, and the client took its word.

**Fix.** Before a client says that there is no run, it has a coordinator's answer, and reads etcd again (`ClientSession::await_choice`).

**Test.** `tests/system/recovery/stop_is_not_confirmed_on_an_empty_etcd.py`, which was seen to fail before.

**Cost.** While no agent is up, a mistyped name is exit 1 after a wait, and not exit 2 at once.

**Found by** an independent tester of the operator's tools.
