# 2303: Samples that wait for a closed feed can be lost to one more failure

None of these samples had been acknowledged.

| case | how it showed | now |
|---|---|---|
| the default | The only receiver died before half its hold was used, and had written nothing. | Samples go to the disk once they have waited for a second. Only that last moment can die with the machine. |
| `away` | The feed opened while the only machine with a spool was down. Those rounds were flagged after 10 s, and the spool was deleted. | They are still flagged, after `--hold` and at least 10 s: a machine that is dead looks the same, and to wait for it would stop the graph. But the samples are kept when it returns, and status prints the command that logs them to a new run. |
| `unheard` | etcd and the head's machine were off, and there was no standby. | Nobody can choose another place then. If all machines listened unasked, each would take in every antenna whose head it cannot reach. A standby listens on without etcd. |
| a run that never takes input again | No command read its spool. | A new run with the same command and start is given those samples. |

**Promise.** A wait of the cluster costs no samples while the receiver's disk has room (docs/sources.md).

**Tests.** `tests/system/sources/samples_that_wait_are_never_lost.py` and `tests/system/sources/samples_of_a_run_that_cannot_go_on_are_logged_to_the_next.py`

**Found by** the developer who wrote the spool.
