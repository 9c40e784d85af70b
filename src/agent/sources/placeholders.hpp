#pragma once

#include <string>

namespace tidelock {

// Says whether the command has that placeholder.
inline bool fill_in(std::string& command, std::string_view placeholder, const std::string& value) {
  bool found = false;
  for (std::size_t at = 0; (at = command.find(placeholder, at)) != std::string::npos; at += value.size(), found = true)
    command.replace(at, placeholder.size(), value);
  return found;
}

}  // namespace tidelock
