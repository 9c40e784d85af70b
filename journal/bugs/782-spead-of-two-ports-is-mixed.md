# 782: two SPEAD streams with one digitiser's number were mixed

**Cause.** Where a heap was sent to was no part of its stream's signature, so streams to two ports or groups were never compared, as VDIF's are.

**Fix.** They are, and one that differs is left out. Unlike VDIF, another address is taken until then, since one digitiser's heaps may be dealt out to several.

**Test.** `radio/tests/system/packets/spead_of_two_ports_is_not_mixed.py`, which was seen to fail without the fix.

**Cost.** Heaps to another address than the first wait for `--patience`. Two such streams that are never heard together still need `--port`, or a group of their own.

**Found by** an independent tester of the clients and connectors.
