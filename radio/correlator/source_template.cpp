#include "radio/correlator/source_template.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <cstring>
#include <optional>
#include <regex>

#include "radio/correlator/table.hpp"

namespace tidelock::radio {
namespace {

std::string add(std::string base, std::size_t count) {
  if (base.find('.') == std::string::npos) return std::to_string(number_in<std::uint32_t>(base) + count);
  insist(std::ranges::count(base, '.') == 3, fmt::format("'{}' is neither a number nor an IPv4 address", base));
  std::uint64_t address = 0;
  for (base += '.'; !base.empty(); base.erase(0, base.find('.') + 1)) {
    const auto byte = number_in<std::uint32_t>(base.substr(0, base.find('.')));
    insist(byte < 256, fmt::format("{} is too large for an IPv4 address", byte));
    address = address << 8 | byte;
  }
  address += count;
  return fmt::format("{}.{}.{}.{}", address >> 24, address >> 16 & 255, address >> 8 & 255, address & 255);
}

std::optional<std::string> value_of(const std::string& field, std::size_t input, std::size_t polarisations,
                                    std::size_t board) {
  const std::size_t plus = field.find('+');
  const std::string base = plus == std::string::npos ? "0" : field.substr(0, plus);
  const std::string name = plus == std::string::npos ? field : field.substr(plus + 1);
  if (name == "board") return add(base, board);
  if (name == "input") return add(base, input);
  if (name == "antenna") return add(base, input / polarisations);
  if (name == "polarisation") return add(base, input % polarisations);
  return std::nullopt;
}

// The command goes to a shell, in whatever quotes its writer chose, so a value may have nothing that a shell acts on.
std::optional<std::string> cell_of(const std::string& field, const Station& antenna, std::size_t polarisation) {
  const std::string title = title_of(field);
  for (const std::string& key : {title + "xy"[polarisation], title}) {
    const auto cell = antenna.columns.find(key);
    if (title.empty() || cell == antenna.columns.end()) continue;
    const auto is_plain = [](unsigned char c) { return std::isalnum(c) != 0 || std::strchr("+-_.:/@%,=[]", c); };
    insist(!cell->second.empty() && std::ranges::all_of(cell->second, is_plain),
           fmt::format("--source has {{{}}}, which for antenna {} is '{}'; use letters, digits and +-_.:/@%,=[]", field,
                       antenna.name, cell->second));
    return cell->second;
  }
  insist(field != "station" && field != "sender" && field != "address",
         fmt::format("--source has {{{0}}}, but the layout gives antenna {1} none; add a column `{0}`, or {0}=VALUE",
                     field, antenna.name));
  return std::nullopt;
}

bool is_unknown_placeholder(const std::string& field) {
  static const std::regex kPlaceholder(R"(([\d.]{1,20}\+)?[A-Za-z_]\w{0,80})");
  return field != "from" && field != "node" && field != "run" && std::regex_match(field, kPlaceholder);
}

}  // namespace

std::string source_of_input(const std::string& pattern, std::size_t input, std::size_t polarisations,
                            const Station& antenna, std::size_t board) {
  std::string command = pattern;
  for (std::size_t end = command.find('}'); end != std::string::npos; end = command.find('}', end + 1)) {
    const std::size_t at = command.rfind('{', end);
    if (at == std::string::npos) continue;
    const std::string field = command.substr(at + 1, end - at - 1);
    std::optional<std::string> value = value_of(field, input, polarisations, board);
    if (!value && (at == 0 || command[at - 1] != '$')) {
      value = cell_of(field, antenna, input % polarisations);
      insist(
          value || !is_unknown_placeholder(field),
          fmt::format("--source has {{{0}}}, which is neither input, antenna, polarisation, board, from, node, run nor "
                      "a column of the layout; if the braces are for the shell, write {{ {0} }}",
                      field));
    }
    if (!value) continue;
    command.replace(at, end + 1 - at, *value);
    end = at;
  }
  return command;
}

}  // namespace tidelock::radio
