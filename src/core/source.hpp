#pragma once

#include <map>
#include <string>

#include "core/fields.hpp"
#include "core/round_set.hpp"
#include "core/types.hpp"

namespace tidelock {

// What the cluster starts beside a feed's head, to supply it. See agent/sources/sources.hpp.
struct Source {
  std::string command;
  bool standby = false;  // A second one is kept running where the head would go next.
  TL_FIELDS(command, standby)
  bool operator==(const Source&) const = default;
};

using SourcesByFeed = std::map<LogId, Source>;

// By a source's own word: whether it could take over without a loss.
enum class Warmth : std::uint8_t {
  unsaid,
  unable,  // Never, since it cannot tell which rounds its frames are for.
  deaf,    // It is getting no packets.
  cold,    // It lacks frames that the log does not have yet.
  lossy,   // It is missing some of its packets, so it is no better than a head that is too.
  warm,
};

}  // namespace tidelock
