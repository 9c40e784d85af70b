// A built-in stage may work from a table that ends, as the correlator's delay model does. Its parameter `expires` is
// then the first round that the table does not cover, and `irreplaceable` says that the input is a real sky.
#pragma once

#include <optional>

#include "graph/graph.hpp"

namespace tidelock {

struct Expiry {
  Round round = 0;
  Round warn_from = 0;  // A day before, or a quarter of the table if that is less.
  std::string warning;  // For the operator.
};

// Nothing unless a run of so many rounds would outlast it.
std::optional<Expiry> expiry_of(const Graph& graph, Round rounds);
// Throws BadInput if a run is to end beyond it, or has no end and would trim the real input that it cannot work on.
void check_expiry(const Graph& graph, Round rounds, bool trims);

}  // namespace tidelock
