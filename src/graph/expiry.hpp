// A built-in stage may work from a table that ends, as the correlator's delay model does. Its parameter `expires` is
// then the first round that the table does not cover.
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

}  // namespace tidelock
