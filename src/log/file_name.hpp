#pragma once

#include <optional>
#include <string>

#include "log/layout.hpp"

namespace tidelock {

// A log file holds consecutive records and nothing else. Its name says which.
struct LogFileName {
  LogId log = 0;
  Epoch epoch = 0;
  Round first = 0;
  Shard shard = kWhole;
  std::uint8_t k = 1;  // Of the code, if it has a shard. It gives the size of the records.

  static std::string folder(RunId run);
  static std::optional<LogFileName> parse(const std::string& name);
  std::string path(RunId run) const;
};

}  // namespace tidelock
