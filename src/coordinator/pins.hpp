// What an operator does to pins. Each changes the plan, and returns why not, or nothing.
#pragma once

#include "cluster/request.hpp"

namespace tidelock {

// `sequence` is that of the map which will have the change.
std::string pin(const Request& request, const KeptCheckpoints& kept, Sequence sequence, Plan& plan);
void unpin(const std::string& name, Sequence sequence, Plan& plan);

}  // namespace tidelock
