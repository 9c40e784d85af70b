#include "radio/correlator/table.hpp"

#include <algorithm>
#include <boost/algorithm/string/trim.hpp>
#include <boost/tokenizer.hpp>

namespace tidelock::radio {
namespace {

using Cells = std::vector<std::string>;

// A comma among semicolons or tabs is part of a number. One that stands beside a tab still divides.
std::optional<char> divider_of(const std::string& line) {
  const auto has = [&](const char* part) { return line.find(part) != std::string::npos; };
  if (has(";")) return ';';
  if (has(",") && (!has("\t") || has(",\t"))) return ',';
  return std::nullopt;
}

Cells cells_of(const std::string& line, std::optional<char> divider) {
  Cells cells;
  if (divider) {
    // A mark for seconds of arc opens no quotation.
    const bool quotes = line.starts_with('"') || line.find({*divider, '"'}) != std::string::npos ||
                        line.find(" \"") != std::string::npos;
    const boost::escaped_list_separator<char> separator("", {*divider}, quotes ? "\"" : "");
    for (const std::string& cell : boost::tokenizer(line, separator)) cells.push_back(boost::trim_copy(cell));
  } else {
    for (const std::string& word : words_of(line)) {
      if (!cells.empty() && (word.starts_with('(') || word.starts_with('['))) {
        cells.back() += word;  // A title's unit.
      } else {
        const bool quoted = word.size() > 1 && word.starts_with('"') && word.ends_with('"');
        cells.push_back(quoted ? word.substr(1, word.size() - 2) : word);
      }
    }
  }
  return cells;
}

Cells without_empty_end(Cells cells) {
  while (!cells.empty() && cells.back().empty()) cells.pop_back();
  return cells;
}

// "east(km)" and "east_km" name the column east, though it does not go by them.
bool names(const Column& column, const std::string& cell) {
  return goes_by(column, title_of(cell)) || goes_by(column, title_of(cell.substr(0, cell.find_first_of("([_/"))));
}

}  // namespace

bool goes_by(const Column& column, const std::string& title) {
  return std::ranges::any_of(column.titles, [&](const std::string& own) {
    return title == own || (title.starts_with(own) && std::ranges::count(column.units, title.substr(own.size())) > 0);
  });
}

Cells Row::titles_in_remarks(std::span<const Column> columns, std::size_t most) const {
  Cells found;
  for (const Cells& remark : remarks) {
    const auto is_named = [&](const Column& column) {
      return std::ranges::any_of(remark, std::bind_front(names, column));
    };
    if (remark.size() <= most && std::ranges::none_of(remark, begins_as_number) &&
        std::ranges::all_of(columns, is_named))
      found = remark;
  }
  std::ranges::transform(found, found.begin(), title_of);
  return found;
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

Cells Row::in_order(std::span<const Column> columns, std::size_t needed) const {
  if (titles.empty()) {
    Row titled = {titles_in_remarks(columns.first(needed), std::max(columns.size(), cells.size())), cells};
    if (titled.titles.empty()) return cells;
    for (const Column& column : columns.subspan(std::min(titled.titles.size(), columns.size()))) {
      if (titled.titles.size() < cells.size()) titled.titles.push_back(column.titles[0]);
    }
    insist(cells.size() <= titled.titles.size(), "this line has more values than the header has columns");
    titled.cells.resize(titled.titles.size());
    return titled.in_order(columns, needed);
  }
  // pandas numbers its rows in a column with no title.
  const Column for_people = {{"", "comment", "comments", "description", "note", "notes", "remark", "remarks"}};
  Cells known;
  for (const Column& column : columns) known.push_back(column.titles[0]);
  for (const std::string& title : titles) {
    insist(goes_by(for_people, title) ||
               std::ranges::any_of(columns, [&](const Column& each) { return goes_by(each, title); }),
           fmt::format("the header has a column '{}'; use only {} and notes", title, fmt::join(known, ", ")));
  }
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
  for (const unsigned char letter : text) {
    if (std::isalnum(letter) != 0) title += static_cast<char>(std::tolower(letter));
  }
  return title;
}

bool begins_as_number(const std::string& cell) {
  const std::size_t first = cell.find_first_not_of("+-.");
  return first != std::string::npos && std::isdigit(static_cast<unsigned char>(cell[first])) != 0;
}

void for_each_row(const std::string& text, const std::string& path, ShortRows short_rows,
                  const std::function<void(const Row&)>& take) {
  constexpr std::size_t kFewestColumns = 3;
  constexpr std::size_t kMostRemarks = 16;
  Row row;
  std::optional<char> divider;
  bool has_rows = false;
  for_each_raw_line(text, path, [&](const std::string& line) {
    const std::string content = boost::trim_copy(line.substr(0, line.find('#')));
    if (!has_rows && content.empty() && line.find('#') != std::string::npos) {
      const std::string remark =
          boost::trim_copy_if(line, [](char each) { return each == '#' || each == ' ' || each == '\t'; });
      if (row.remarks.size() == kMostRemarks) row.remarks.erase(row.remarks.begin());
      row.remarks.push_back(without_empty_end(cells_of(remark, divider_of(remark))));
    }
    if (!divider || row.titles.size() < kFewestColumns) divider = divider_of(content);  // Or else the header's holds.
    row.cells = without_empty_end(cells_of(content, divider));
    if (row.cells.empty()) return;
    if (!has_rows && row.cells.size() > row.titles.size() && std::ranges::none_of(row.cells, begins_as_number)) {
      row.titles.resize(row.cells.size());
      std::ranges::transform(row.cells, row.titles.begin(), title_of);
      return;
    }
    if (!row.titles.empty()) {
      const bool may_end_early = short_rows == ShortRows::allowed || divider.has_value();
      insist(row.cells.size() == row.titles.size() || (row.cells.size() < row.titles.size() && may_end_early),
             fmt::format("this line has {} values, but the header has {} columns ({}); put a # before any caption",
                         row.cells.size(), row.titles.size(), fmt::join(row.titles, ", ")));
      row.cells.resize(row.titles.size());
    }
    take(row);
    has_rows = true;
  });
  insist(has_rows || row.titles.empty(), path + " has no line with a number in it");
}

}  // namespace tidelock::radio
