#include "radio/correlator/table.hpp"

#include <algorithm>
#include <boost/algorithm/string/replace.hpp>

namespace tidelock::radio {
namespace {

using Cells = std::vector<std::string>;

}  // namespace

Cells without_empty(Cells cells) {
  std::erase(cells, "");
  return cells;
}

Cells without_empty_end(Cells cells) {
  while (!cells.empty() && cells.back().empty()) cells.pop_back();
  return cells;
}

bool goes_by(const Column& column, const std::string& title) {
  return std::ranges::any_of(column.titles, [&](const std::string& own) {
    return title == own || (title.starts_with(own) && std::ranges::count(column.units, title.substr(own.size())) > 0);
  });
}

bool is_among(std::span<const Column> columns, const std::string& title) {
  return std::ranges::any_of(columns, [&](const Column& column) { return goes_by(column, title); });
}

std::optional<std::string> Row::find(const Column& column) const {
  std::optional<std::string> cell;
  for (std::size_t at = 0; at < titles.size(); ++at) {
    if (!goes_by(column, titles[at])) continue;
    insist(!cell, fmt::format("the header has two columns for '{}'; leave one out", column.titles[0]));
    cell = cells[at];
  }
  return cell;
}

std::string Row::unit_of(const Column& column) const {
  for (const std::string& title : titles) {
    for (const std::string& unit : column.units) {
      if (std::ranges::any_of(column.titles, [&](const std::string& own) { return title == own + unit; })) return unit;
    }
  }
  return "";
}

Cells Row::in_order(std::span<const Column> columns, std::size_t needed) const {
  if (titles.empty()) return cells;
  Cells ordered;
  for (const Column& column : columns) {
    const std::optional<std::string> cell = find(column);
    insist(cell || ordered.size() >= needed, fmt::format("the header has no column '{}'", column.titles[0]));
    ordered.push_back(cell.value_or(""));
  }
  return without_empty_end(ordered);
}

std::string title_of(const std::string& text) {
  std::string title;
  for (const unsigned char letter :
       boost::replace_all_copy(boost::replace_all_copy(text, "\u00B5", "u"), "\u03BC", "u")) {
    if (std::isalnum(letter) != 0) title += static_cast<char>(std::tolower(letter));
  }
  return title;
}

bool begins_as_number(const std::string& cell) {
  const std::size_t first = cell.find_first_not_of("+-.");
  return first != std::string::npos && std::isdigit(static_cast<unsigned char>(cell[first])) != 0;
}

}  // namespace tidelock::radio
