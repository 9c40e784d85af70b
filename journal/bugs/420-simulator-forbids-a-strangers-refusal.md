# 420: the simulator called the refusal of a disk that had run alone a failure

A wiped machine came up alone on an emptied etcd, and took three submissions, which waited for a second machine. Then etcd was put back to a backup
from before that disk. The agent said that its folder was another cluster's, and stopped. The check `agent` failed.

**Cause.** The check, not the system. That refusal is the fix of [170](170-disk-of-a-lone-machine.md), and `agent` still demanded that such a disk join.

**Fix.** With operators, that one refusal is expected if etcd has been lost twice, the drive has no round and no checkpoint, none of its plans names a
cluster, and one is unknown to etcd. The operator then empties the folder, as the message says, and the seed goes on with every check. Any other refusal still fails.

**Test.** `ANewDiskThatWasAloneOnAnEmptiedEtcdIsRefusedByTheBackupAndNothingIsLost` in tests/sim/recovery/another_cluster_test.cpp. It pins what the system does, which has not changed.

**Found by** the simulator, seed 417 with `--operators`.
