# 2501: a receiver was deaf once its interface had been made again

**How it showed.** After `ifdown; ifup` of a VLAN or a bond, or the reloading of a driver, nothing more was logged, and status was clean. An interface that only went down and up did no harm.

**Cause.** An interface that is deleted forgets its multicast groups, though the socket does not. The receiver joined once, and the agent left a silent receiver alone.

**Fix.** After each 50 ms without a packet, `UdpListener::rejoin` looks the interface up by name and joins again. While the interface is missing or down the receiver is absent, not silent, and says so.
A socket that is bound to the old interface, or has used up its memberships, cannot be mended: that receiver exits, and the cluster starts another. One that was started by hand stays ended.

**Test.** `radio/tests/system/packets/receiver_hears_again_on_a_new_interface.py`, with packets from another network, and `tests/system/sources/receiver_hears_again_on_an_interface_that_is_made_anew.py`.

**Cost.** A silent receiver makes a few system calls for each socket, twenty times a second.
