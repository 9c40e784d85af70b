# 2501: A receiver is deaf once its interface has been made anew

**How it showed.** After `ifdown; ifup` of a VLAN or a bond, nothing more was logged, under a clean status.

**Cause.** The new interface has another index, and the kernel has dropped the multicast memberships. A silent receiver was left alone.

**Fix.** The receiver watches its interface, and joins again (`radio/cli/udp.cpp`).

**Test.** `tests/system/sources/receiver_hears_again_on_an_interface_that_is_made_anew.py`
