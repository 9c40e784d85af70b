#include "cluster/live_receiver.hpp"

#include <regex>

namespace tidelock {

std::string exclusive_address(const std::string& command) {
  static const std::regex kAddress(R"(--listen[=\s\\'"]{1,80}(?!(22[4-9]|23\d)\.|\[ff)([^\s\\'";]{1,200}))",
                                   std::regex::icase);
  std::smatch found;
  return std::regex_search(command, found, kAddress) ? found.str(2) : "";
}

}  // namespace tidelock
