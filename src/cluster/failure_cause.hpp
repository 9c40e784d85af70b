// Why nodes do not run, as values to decide by. The sentences that travel beside them are only for people.
#pragma once

#include <string>

#include "core/fields.hpp"
#include "core/types.hpp"

namespace tidelock {

// Of a graph's failure.
struct FailureCause {
  enum class Kind : std::uint8_t {
    other,
    crash,           // `node` keeps crashing in `round`.
    nondeterminism,  // A replay gave other bytes.
  };
  Kind kind = Kind::other;
  NodeId node = 0;
  Round round = 0;
  TL_FIELDS(kind, node, round)
  bool operator==(const FailureCause&) const = default;
};

// What a machine could not get for its nodes, such as memory or descriptors.
struct Shortage {
  enum class Of : std::uint8_t {
    cell,     // For its rings, links or relay.
    process,  // To start `node`.
    stage,    // `node` itself lacked it, in `round`.
  };
  Of of = Of::cell;
  NodeId node = 0;
  Round round = 0;
  std::string message;
  TL_FIELDS(of, node, round, message)
};

}  // namespace tidelock
