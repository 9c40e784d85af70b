# 622: a new folder whose etcd was killed as it made its files never started again

**How it showed.** After Ctrl-C in those few milliseconds, the same `import` exited 1 with `no answer`, every time.

**Cause.** etcd had made its log, but not yet written its own membership there.

**Fix.** An etcd that has never answered, in a folder in which no agent has ever started, is begun anew. The first try lacked the first condition, and `EtcdClient.DataSurvivesARestart` caught that.

**Test.** `tests/system/archives/import_goes_on_after_an_interrupted_first_start.py`.

**Found by** an independent tester, attacking the fix of [529](529-interrupted-import-waits.md).
