#include "core/receiver_command.hpp"

#include <algorithm>

namespace tidelock {

std::vector<std::string> words_of_command(const std::string& command) {
  constexpr std::string_view kBetweenWords = " \t\r\n\\'\"=;&|()";
  std::vector<std::string> words;
  for (std::size_t end = 0, at = 0; (at = command.find_first_not_of(kBetweenWords, end)) != std::string::npos;) {
    end = command.find_first_of(kBetweenWords, at);
    words.push_back(command.substr(at, end - at));
  }
  return words;
}

std::string why_senders_are_unnamed(const std::string& command) {
  const auto settles_it = [](const std::string& option, const std::string& value) {
    return option == "--sender" || option == "TIDELOCK_SENDER" || (option == "--interface" && value == "lo") ||
           (option == "--listen" && (value.starts_with("127.") || value.starts_with("[::1]")));
  };
  const std::vector<std::string> words = words_of_command(command);
  if (std::ranges::adjacent_find(words, settles_it) != words.end()) return {};
  return "the receiver `" + command +
         "` would log any host that sends its station; add --sender HOST with the digitiser's address, or "
         "--sender 0.0.0.0 for any. Before a script, write TIDELOCK_SENDER=HOST";
}

}  // namespace tidelock
