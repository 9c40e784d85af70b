# 1940: A guest's export has the input of its host's other version

**How it showed.** A host forks, and the input that a guest has read becomes the fork's. `export` of the guest signs its output together with the input of the version that kept the name. With `--quick`, or if it is large, it exits 0, and the audit says `different`. A small one blames the stage. The operator has been told to export what must last and to delete the fork, which alone has the true input.

**Promise.** An export that exits 0 can be audited, and is `identical`. A guest's archive has the feeds that it shared.

**Cause.** `why_host_is_lost` refuses an audit or a replay of such a guest, but `export` never asks. Its `check_history` compares only the run's own feeds.

**Fix.** `export` asks the same question as an audit, when it begins and again before it signs.

**Cost.** Such a guest cannot be exported at all. `read` still gives its output.

**Test.** `tests/system/recovery/export_of_a_forked_hosts_guest_is_sound.py`.

**Found by** a tester of the operator's tools.
