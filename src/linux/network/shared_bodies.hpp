// A connection whose large bodies go one way through shared memory, if its two ends turn out to be on one host.
//
// It lies on top of an ordinary connection, which still carries every message's head, in order and under its cipher.
// So peers are authenticated, cut off and found dead just as on any other. The sender makes the memory for this one
// connection, and offers it in its first message. The receiver opens it through /proc, which the kernel allows only to
// the same user, and finds in it the secret of the offer. Until then, or if it cannot, bodies go with their heads.
//
// A body's slots are busy until the receiver has dropped it. Nobody waits for that: with none free, a body goes with
// its head too. So either end may freeze or die at any point. See journal/frames/cost-of-a-byte.md.
#pragma once

#include "linux/network/endpoint.hpp"

namespace tidelock {

// `inner` was dialled on Lane::shared_log. Only what this end sends is shared.
ConnectionPtr share_bodies(ConnectionPtr inner);
// `inner` was accepted there.
ConnectionPtr accept_shared_bodies(ConnectionPtr inner);

}  // namespace tidelock
