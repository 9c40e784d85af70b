# 1972: A beam cannot be named for a northern pulsar

**How it showed.** `--beam B0329+54:53.2,54.6` was refused, while `B0833-45` was taken.

**Cause.** A beam is an output of its name, and no name in a graph could have a `+`.

**Fix.** Now it may. To write `_` in its place would have put a name that no catalogue has into the SIGPROC file.

**Cost.** Earlier releases refuse a graph that has a `+` in a name. A script that puts such a name into a URL's query or a regular expression has to escape it.

**Test.** `radio/tests/system/correlator/beam_keeps_a_pulsars_name.py`.

**Found by** a tester of the correlator.
