# 1632: A link-local IPv6 group is joined on the wrong interface

**How it showed.** On a host with two interfaces, `--listen [ff02::99%one]:7148` says that it is listening, and hears nothing. `--listen [ff02::99]:7148 --interface one` fails with `Invalid argument`. Only both together work.

**Promise.** A receiver takes the packets that come to its `--listen`, and joins a group on `--interface` (docs/digitisers.md).

**Cause.** `UdpListener` joins by `--interface` alone, and binds by the scope alone. This remains of [1269](1269-link-local-address.md).

**Fix.** The scope and `--interface` name one interface, for both calls. Either will do, and two that differ are refused.

**Cost.** None.

**Test.** `radio/tests/system/packets/link_local_group_is_joined_on_its_interface.py`

**Found by** a tester of the clients and connectors.
