#include "radio/correlator/table_file.hpp"

#include <algorithm>
#include <array>
#include <boost/algorithm/string/trim.hpp>
#include <boost/tokenizer.hpp>

namespace tidelock::radio {
namespace {

using Cells = std::vector<std::string>;
constexpr std::size_t kFewestColumns = 3;
constexpr std::array kSpreadsheetsErrors = {"#N/A",  "#DIV/0!", "#VALUE!", "#REF!",
                                            "#NUM!", "#NAME?",  "#NULL!",  "#ERROR!"};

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

Cells without_empty(Cells cells) {
  std::erase(cells, "");
  return cells;
}

bool has_inner_tab(const std::string& line) { return boost::trim_copy(line).find('\t') != std::string::npos; }

struct Header {
  Cells cells;
  std::optional<char> divider = std::nullopt;

  static Header in(const std::string& line) {
    std::optional<char> divider = divider_of(boost::trim_copy(line));
    if (!divider && without_empty(cells_of(line, '\t')).size() >= kFewestColumns) divider = '\t';
    return {without_empty_end(cells_of(line, divider)), divider};
  }
  static bool is_of_notes(const std::string& cell) { return !cell.empty() && goes_by(kForPeople, title_of(cell)); }
};

// One way to read a line.
struct Division {
  Cells header;
  Cells cells;
  bool is_at_spaces = false;
};

class TableReader {
 public:
  explicit TableReader(const TableKind& kind) : kind_(kind) {}

  // Every line is surveyed before any is read.
  void survey(const std::string& line) {
    const Cells words = words_of(line);
    if (std::ranges::none_of(words, begins_as_number)) return;
    most_words_ = std::max(most_words_, words.size());
    const Cells cells = without_empty_end(cells_of(line.substr(0, line.find('#')), '\t'));
    if (std::ranges::count(cells, "") > 0) widest_with_gap_ = std::max(widest_with_gap_, cells.size());
  }

  void read(std::string line, const std::function<void(const Row&)>& take) {
    ++lines_;
    if (line.starts_with("\"#")) std::erase(line, '"');  // A spreadsheet quotes a comment that has a comma.
    const std::size_t hash = start_of_comment(line);
    const std::string content = line.substr(0, hash);
    const Header header = Header::in(content);
    const bool has_numbers = std::ranges::any_of(header.cells, begins_as_number);
    if (hash != std::string::npos && !has_numbers) note_comment(line.substr(hash), header.cells.empty());
    if (header.cells.empty()) return;
    const std::size_t length = header.divider == '\t' ? cells_of(content, {}).size() : header.cells.size();
    if (!has_rows_ && !has_numbers && length > header_.cells.size()) {
      header_ = header;
      header_words_ = cells_of(content, {});
      return;
    }
    take(row_of(divide(content)));
    above_ = row_.cells;
    has_rows_ = true;
  }

  std::vector<Remark> finish(const std::string& path) && {
    insist(has_rows_ || header_.cells.empty(), path + " has no line with a number in it");
    return std::move(remarks_);
  }

 private:
  // A spreadsheet has a # in a cell that it could not work out, and may have one in a note with values after it.
  std::size_t start_of_comment(const std::string& line) const {
    const std::size_t hash = line.find('#');
    if (hash == std::string::npos) return hash;
    const Cells cells = cells_of(line, header_.divider ? header_.divider : Header::in(line).divider.value_or('\t'));
    const auto cell = std::ranges::find_if(cells, [](const auto& each) { return each.find('#') != each.npos; });
    const std::size_t at = cell - cells.begin();
    insist(cells.size() == 1 || std::ranges::count(kSpreadsheetsErrors, cells.at(at)) == 0,
           fmt::format("'{}' is a spreadsheet's mark of an error; mend that cell", cells.at(at)));
    const bool is_in_note = !boost::trim_copy(line).starts_with('#') && cells.size() == header_.cells.size() &&
                            Header::is_of_notes(header_.cells[at]);
    return is_in_note ? std::string::npos : hash;
  }

  void note_comment(const std::string& comment, bool is_alone) {
    const std::string text = boost::trim_copy_if(comment, boost::is_any_of("# \t"));
    remarks_.push_back({text, lines_, has_rows_});
    const Header header = Header::in(text);
    const Cells cells = header.divider == '\t' ? without_empty(header.cells) : header.cells;
    if (has_rows_ || !is_alone || cells.size() < kFewestColumns || std::ranges::any_of(cells, begins_as_number)) return;
    if (header.divider == '\t') row_.remarks.push_back(cells_of(text, {}));
    row_.remarks.push_back(cells);
    const std::size_t known = std::ranges::count_if(cells, [&](const std::string& cell) {
      return std::ranges::any_of(kind_.columns, [&](const Column& column) { return goes_by(column, title_of(cell)); });
    });
    if (known < kFewestColumns) return;
    has_tabs_behind_hash_ = header.divider == '\t';
    columns_behind_hash_ = std::max(columns_behind_hash_, has_tabs_behind_hash_ ? cells.size() : known);
  }

  const Row& row_of(const Division& division) {
    row_.cells = without_empty_end(division.cells);
    row_.titles.resize(division.header.size());
    std::ranges::transform(division.header, row_.titles.begin(), title_of);
    if (row_.titles.empty()) return row_;
    const bool may_end_early = kind_.short_rows == ShortRows::allowed || !division.is_at_spaces;
    insist(row_.cells.size() == row_.titles.size() || (row_.cells.size() < row_.titles.size() && may_end_early),
           fmt::format("this line has {} values, but the header has {} columns ({}); put a # before any caption",
                       row_.cells.size(), row_.titles.size(), fmt::join(row_.titles, ", ")));
    row_.cells.resize(row_.titles.size());
    const std::string& last = row_.cells.back();
    insist(!division.is_at_spaces || !goes_by(kForPeople, row_.titles.back()) || !begins_as_number(last),
           fmt::format("'{}' could be a note, or a value that a space in a name has moved; use commas", last));
    return row_;
  }

  std::optional<std::string> meaning_of(const Division& division) {
    try {
      return kind_.meaning_of(row_of(division));
    } catch (const BadInput&) {
      return std::nullopt;
    }
  }

  // Whether it would make sense if its empty cells were filled in, and its names had no spaces.
  bool lacks_only_values(const Division& division) {
    Division with_zeros = division;
    Division as_above = division;
    for (std::size_t at = 0; at < division.cells.size(); ++at) {
      if (!division.cells[at].empty()) continue;
      with_zeros.cells[at] = '0';
      if (at < above_.size()) as_above.cells[at] = above_[at];
    }
    Division unspaced = with_zeros;
    for (std::string& cell : unspaced.cells) std::ranges::replace(cell, ' ', '_');
    return meaning_of(with_zeros) || meaning_of(as_above) || meaning_of(unspaced);
  }

  Division divide(const std::string& line) {
    const bool has_tabs = has_inner_tab(line);
    std::optional<char> divider = divider_of(boost::trim_copy(line));
    if (header_.divider && (header_.divider != '\t' || has_tabs)) divider = header_.divider;
    if (divider && divider != '\t') return {header_.cells, cells_of(line, divider)};
    const Division words = {without_empty(header_.cells), cells_of(line, {}), true};
    Division likeliest = has_tabs ? divide_at_tabs(cells_of(line, '\t'), words) : words;
    if (header_.divider != '\t' || header_words_.size() == words.header.size() || meaning_of(likeliest))
      return likeliest;
    // The header may have been typed with both tabs and spaces too.
    const Division typed = {header_words_, words.cells, true};
    return meaning_of(typed) ? typed : likeliest;
  }

  // If no way makes sense, it gives the one whose error will say most.
  Division divide_at_tabs(Cells cells, const Division& words) {
    const bool is_under_tabs = header_.cells.empty() ? has_tabs_behind_hash_ : header_.divider == '\t';
    std::size_t columns = header_.cells.size();
    if (columns == 0) columns = is_under_tabs ? columns_behind_hash_ : std::max(columns_behind_hash_, most_words_);
    while (cells.size() > columns && cells.back().empty()) cells.pop_back();
    const Division each = {header_.cells, cells};
    const Division runs = {words.header, without_empty(cells), !is_under_tabs};
    const bool is_whole = cells.size() == columns;
    const bool has_gap = runs.cells.size() < cells.size();
    if (is_under_tabs && is_whole && meaning_of(each)) return each;

    // Notes and empty cells would take in whatever a space had moved, so there it shows nothing if words make sense.
    const bool has_room = cells.back().empty() || std::ranges::any_of(header_.cells, Header::is_of_notes);
    std::vector<Division> ways;
    if (!(is_under_tabs && is_whole && has_room) && meaning_of(words)) ways.push_back(words);
    if ((is_under_tabs || ways.empty()) && meaning_of(runs)) ways.push_back(runs);
    const bool is_lined_up = widest_with_gap_ > columns;
    if ((has_gap || (is_under_tabs && ways.empty())) && cells.size() <= columns && stand_under_titles(cells) &&
        (meaning_of(each) || (!is_lined_up && lacks_only_values(each))))
      ways.push_back(each);
    if (ways.empty()) return !is_under_tabs ? words : cells.size() <= columns ? each : runs;
    for (const Division& other : ways) {
      insist(meaning_of(other) == meaning_of(ways[0]),
             fmt::format("its tabs and spaces could mean '{}' or '{}'; fill any empty cell, or use commas",
                         fmt::join(other.cells, ","), fmt::join(ways[0].cells, ",")));
    }
    return ways[0];
  }

  // But for the first, in which pandas numbers its rows.
  bool stand_under_titles(const Cells& cells) const {
    for (std::size_t at = 1; at < std::min(cells.size(), header_.cells.size()); ++at) {
      if (header_.cells[at].empty() && !cells[at].empty()) return false;
    }
    return true;
  }

  const TableKind& kind_;
  std::size_t most_words_ = 0;
  std::size_t widest_with_gap_ = 0;  // In cells between tabs.
  std::size_t lines_ = 0;
  bool has_rows_ = false;
  Header header_;
  Cells header_words_;
  std::size_t columns_behind_hash_ = 0;
  bool has_tabs_behind_hash_ = false;
  Cells above_;
  Row row_;
  std::vector<Remark> remarks_;
};

}  // namespace

std::vector<Remark> for_each_row(const std::string& text, const std::string& path, const TableKind& kind,
                                 const std::function<void(const Row&)>& take) {
  TableReader reader(kind);
  for_each_raw_line(text, path, [&](const std::string& line) { reader.survey(line); });
  for_each_raw_line(text, path, [&](const std::string& line) { reader.read(line, take); });
  return std::move(reader).finish(path);
}

}  // namespace tidelock::radio
