#pragma once

#include "core/machine.hpp"

namespace tidelock {

// The same for any two processes that reach each other without a network. If that cannot be seen, as from a container,
// give both the same TIDELOCK_HOST.
HostId this_host();

}  // namespace tidelock
