// Barrier pacing, which exists to be measured against. Each machine tells the root the least round among its nodes, and
// the root tells each the least of all.
#pragma once

#include "link/trunk.hpp"

namespace tidelock {

// Opens this machine's gate as far as the last announcements allow, and makes the next ones.
void pass_barrier(const RelayJob& job, std::map<CellId, Trunk>& trunks);

}  // namespace tidelock
