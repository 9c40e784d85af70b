# 971: the tests' lab could give etcd one port twice

A fault of the tests, not of the system. Once in 3,900 times a lab's etcd would say "address already in use", and its test could not set up.
CI starts some 300 such labs, so about one run in fourteen would fail.

**Cause.** `port` in `tests/support/lab/processes.py` drew at random among the ports that were not yet bound, and both of etcd's are drawn before it starts.

**Fix.** It draws each port once.

**Test.** `tests/system/project/lab_gives_no_port_twice.py`, which was seen to fail without the fix.

**Found by** reading the tests for what could fail by chance.
