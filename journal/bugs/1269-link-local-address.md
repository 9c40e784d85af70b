# 1269: A link-local IPv6 address could not be listened on

**How it showed.** `--listen [fe80::1%lo]:7148` failed with "Invalid argument".

**Cause.** Sockets were opened by the form of the address that packets are compared with, which has no scope.

**Fix.** They are opened by the address as it was written.

**Cost.** None.

**Test.** `radio/tests/system/packets/link_local_address_is_listened_on.py`.

**Found by** the review that listed the known bugs at 5a247431.
