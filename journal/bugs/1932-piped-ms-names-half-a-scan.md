# 1932: `ms` gives the rest of a scan its final name if it comes from a pipe

**How it showed.** `read --from R | ms GRAPH --from R --to 'night-{scan}.ms'` begins amid a scan. That set gets its final name. From the cluster, the same rounds stay `.partial`.

**Promise.** A set keeps that name if `ms` began after the scan did (docs/correlator.md).

**Cause.** `export_standard_input` never sets `lacks_the_start`, though the first label has its round and the scan's. This remains of [1427](1427-restarted-ms-names-half-a-scan.md).

**Fix.** A pipe lacks the start of its first scan unless its first label is idle, or the scan begins with its first whole integration. So the first scan of a guest, which begins idle, still gets its name.

**Test.** `radio/tests/system/correlator/ms_from_a_pipe_names_no_half_scan.py`

**Found by** a tester of the clients and connectors.
