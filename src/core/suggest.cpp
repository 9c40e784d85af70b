#include "core/suggest.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <numeric>
#include <vector>

namespace tidelock {
namespace {

// Insertions, deletions, substitutions and swaps of neighbours cost one each.
std::size_t edit_distance(std::string_view a, std::string_view b) {
  std::vector<std::size_t> older(b.size() + 1), old(b.size() + 1), row(b.size() + 1);
  std::iota(row.begin(), row.end(), 0);
  for (std::size_t i = 1; i <= a.size(); ++i) {
    older.swap(old);
    old.swap(row);
    row[0] = i;
    for (std::size_t j = 1; j <= b.size(); ++j) {
      row[j] = std::min({old[j] + 1, row[j - 1] + 1, old[j - 1] + (a[i - 1] == b[j - 1] ? 0 : 1)});
      if (i > 1 && j > 1 && a[i - 1] == b[j - 2] && a[i - 2] == b[j - 1]) row[j] = std::min(row[j], older[j - 2] + 1);
    }
  }
  return row.back();
}

}  // namespace

std::string suggest(std::string_view name, std::span<const std::string> known) {
  constexpr std::size_t kLongestList = 12;
  constexpr std::size_t kMostEdits = 3;
  const std::string* closest = nullptr;
  std::size_t too_far = std::clamp<std::size_t>((name.size() + 1) / 3, 1, kMostEdits) + 1;
  for (const std::string& candidate : known) {
    if (name.size() >= candidate.size() + too_far) continue;
    if (const std::size_t distance = edit_distance(name, candidate); distance < too_far) {
      too_far = distance;
      closest = &candidate;
    }
  }
  if (closest) return fmt::format("did you mean '{}'?", *closest);
  if (known.empty()) return "there are none, so remove it";
  return fmt::format("use one of: {}{}", fmt::join(known.first(std::min(known.size(), kLongestList)), ", "),
                     known.size() > kLongestList ? ", ..." : "");
}

}  // namespace tidelock
