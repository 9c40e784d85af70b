#include "core/source.hpp"

#include <algorithm>
#include <regex>
#include <vector>

#include "core/receiver_command.hpp"

namespace tidelock {

// The loss of a machine flags up to 0.55 s of a stream that only it hears. Every machine can hear a multicast group.
// For any other stream a standby is off, since a second machine may not get it; turn it on if one does. See
// journal/observatory/sources.md.
Source Source::from_command(std::string command) {
  static const std::regex kGroup(R"((22[4-9]|23\d)\.|\[ff[\da-f]{2}:)", std::regex::icase);
  const std::vector<std::string> words = words_of_command(command);
  const auto listens_to_group = [](const std::string& option, const std::string& address) {
    return option == "--listen" && std::regex_search(address, kGroup, std::regex_constants::match_continuous);
  };
  const auto receives = [](const std::string& program, const std::string& verb) {
    return verb == "receive" && (program.ends_with("tidelock") || program.starts_with('$'));
  };
  const bool is_receiver =
      std::find(std::ranges::adjacent_find(words, receives), words.end(), "--listen") != words.end() &&
      command.find("{from}") == std::string::npos;
  return {std::move(command), std::ranges::adjacent_find(words, listens_to_group) != words.end(),
          is_receiver ? SourceKind::receiver : SourceKind::command};
}

}  // namespace tidelock
