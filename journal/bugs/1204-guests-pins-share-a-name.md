# 1204: Two guests' pins shared one on the host

`burst` of the guest `core-wide` and `wide-burst` of `core` were both confirmed. The second kept no input, and unpinning it deleted the input of the first.

**Cause.** `pin` sent a second request, for a pin named GUEST-PIN on the host, and took any pin of that name for its own.

**Fix.** The client sends one request. The coordinator derives the host's pin from the guest's, in the same write and at every later step (`coordinator/runs/guest_pins`). The host's names its owner, and gets a number if its name is taken.
It is stored, because a guest that has ended is closed while its host trims on. It goes only when a version of the guest that knew of the pin lacks it, so a recovery that hears an old disk first deletes nothing.
A pin without an owner is adopted if its name and its rounds are those that the old client would have given it.

**Cost.** Two more fields in a stored pin. The host refuses a pin of its own under a name that a guest's has.

**Tests.** `tests/system/sources/guests_pins_keep_their_own_input.py`. `tests/system/cli/guests_outlast_an_upgrade.py` has pins that 5a247431 stored.

**Found by** a tester of the operator's tools.
