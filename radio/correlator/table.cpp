#include "radio/correlator/table.hpp"

#include <algorithm>
#include <boost/algorithm/string/trim.hpp>
#include <boost/tokenizer.hpp>

namespace tidelock::radio {
namespace {

using Cells = std::vector<std::string>;
constexpr std::size_t kFewestColumns = 3;
// pandas numbers its rows in a column with no title.
const Column kForPeople = {{"", "comment", "comments", "description", "note", "notes", "remark", "remarks"}};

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

std::size_t tabs_in(const std::string& line) { return std::ranges::count(line, '\t'); }

Cells without_empty_end(Cells cells) {
  while (!cells.empty() && cells.back().empty()) cells.pop_back();
  return cells;
}

// A program puts one tab between any two titles. Whoever lines columns up with several means only space.
std::optional<char> divider_of_titles(const std::string& line) {
  if (const std::optional<char> divider = divider_of(line)) return divider;
  const Cells cells = without_empty_end(cells_of(line, '\t'));
  const bool has_tabs = cells.size() >= kFewestColumns && std::count(cells.begin() + 1, cells.end(), "") == 0;
  return has_tabs ? std::optional('\t') : std::nullopt;
}

// A row with more tabs than the header has been lined up.
Cells cells_under(std::size_t titles, const std::string& line, std::optional<char> divider) {
  Cells cells = without_empty_end(cells_of(line, divider));
  if (divider == '\t' && cells.size() > titles) std::erase(cells, "");
  return cells;
}

// The cells of a line that is all comment, if they could be titles.
Cells remark_in(const std::string& line) {
  const std::string remark = boost::trim_copy_if(line, boost::is_any_of("# \t"));
  const Cells cells = without_empty_end(cells_of(remark, divider_of_titles(remark)));
  return std::ranges::none_of(cells, begins_as_number) ? cells : Cells{};
}

}  // namespace

bool goes_by(const Column& column, const std::string& title) {
  return std::ranges::any_of(column.titles, [&](const std::string& own) {
    return title == own || (title.starts_with(own) && std::ranges::count(column.units, title.substr(own.size())) > 0);
  });
}

Cells Row::titles_in_remarks(std::span<const Column> known, std::size_t count) const {
  const auto is_known = [&](const std::string& title) {
    return std::ranges::any_of(known, [&](const Column& column) { return goes_by(column, title); });
  };
  for (auto remark = remarks.rbegin(); remark != remarks.rend(); ++remark) {
    Cells found(remark->size());
    std::ranges::transform(*remark, found.begin(), title_of);
    if (found.size() == count && std::ranges::all_of(found, is_known)) return found;
  }
  return {};
}

Row Row::with_titles(std::span<const Column> columns, std::size_t needed) const {
  return {titles.empty() && cells.size() >= needed ? titles_in_remarks(columns, cells.size()) : titles, cells};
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
  if (titles.empty()) return cells;
  Cells known;
  for (const Column& column : columns) known.push_back(column.titles[0]);
  for (const std::string& title : titles) {
    insist(goes_by(kForPeople, title) ||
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

std::vector<Remark> for_each_row(const std::string& text, const std::string& path, ShortRows short_rows,
                                 const std::function<void(const Row&)>& take) {
  Row row;
  std::optional<char> headers_divider;
  std::size_t tabs_behind_hash = 0;
  bool has_rows = false;
  std::vector<Remark> remarks;
  std::size_t number = 0;
  for_each_raw_line(text, path, [&](const std::string& line) {
    const std::string content = line.substr(0, line.find('#'));
    const bool is_remark = !has_rows && boost::trim_copy(content).empty();
    if (Cells remark = is_remark ? remark_in(line) : Cells{}; remark.size() >= kFewestColumns) {
      if (tabs_in(line) + 1 == remark.size()) tabs_behind_hash = tabs_in(line);
      row.remarks.push_back(std::move(remark));
    }
    std::optional<char> divider = divider_of(boost::trim_copy(content));
    if (headers_divider && (headers_divider != '\t' || tabs_in(boost::trim_copy(content)) > 0))
      divider = headers_divider;
    if (!divider && row.titles.empty() && tabs_behind_hash > 0 && tabs_in(content) == tabs_behind_hash) divider = '\t';
    row.cells = cells_under(row.titles.empty() ? tabs_behind_hash + 1 : row.titles.size(), content, divider);
    ++number;
    if (line.find('#') != std::string::npos && std::ranges::none_of(row.cells, begins_as_number))
      remarks.push_back({boost::trim_copy_if(line.substr(line.find('#')), boost::is_any_of("# \t")), number, has_rows});
    if (row.cells.empty()) return;
    if (!has_rows && row.cells.size() > row.titles.size() && std::ranges::none_of(row.cells, begins_as_number)) {
      divider = divider_of_titles(boost::trim_right_copy(content));
      row.cells = without_empty_end(cells_of(content, divider));
      if (row.cells.size() >= kFewestColumns) headers_divider = divider;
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
      const std::string& last = row.cells.back();
      insist(divider || !goes_by(kForPeople, row.titles.back()) || !begins_as_number(last),
             fmt::format("'{}' could be a note, or a value that a space in a name has moved; use commas", last));
    }
    take(row);
    has_rows = true;
  });
  insist(has_rows || row.titles.empty(), path + " has no line with a number in it");
  return remarks;
}

}  // namespace tidelock::radio
