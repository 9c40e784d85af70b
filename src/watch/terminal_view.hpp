// The screen of `status --watch`.
#pragma once

#include <deque>

#include "cluster/status.hpp"

namespace tidelock {

class TerminalView {
 public:
  void update(Status status);
  // Lines that fit the screen, with ANSI colours. `silence` says why the status is old, if it is.
  std::vector<std::string> draw(std::size_t columns, std::size_t rows, const std::string& silence) const;

 private:
  Status status_;
  std::deque<double> rates_;  // Between one update and the next; newest last.
};

}  // namespace tidelock
