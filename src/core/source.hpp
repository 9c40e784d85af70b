#pragma once

#include <map>
#include <string>

#include "core/fields.hpp"
#include "core/types.hpp"

namespace tidelock {

// What the cluster starts beside a feed's head, to supply it. See agent/sources.hpp.
struct Source {
  std::string command;
  bool standby = false;  // A second one is kept running where the head would go next.
  TL_FIELDS(command, standby)
  bool operator==(const Source&) const = default;
};

using SourcesByFeed = std::map<LogId, Source>;

}  // namespace tidelock
