// What `check` says of the network and the cores: the account of load, as the coordinator draws it up for a new run.
#pragma once

#include "graph/account.hpp"

namespace tidelock::cli {

void print_traffic(const Graph& graph, std::span<const Candidate> machines, std::span<const MachineId> placement);

}  // namespace tidelock::cli
