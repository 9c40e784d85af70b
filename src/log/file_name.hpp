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

  static std::string folder(RunId run);
  static std::optional<LogFileName> parse(const std::string& name);
  std::string path(RunId run) const;
};

}  // namespace tidelock
