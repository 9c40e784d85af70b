#include "radio/correlator/table_file.hpp"

#include <algorithm>
#include <array>
#include <boost/algorithm/string/trim.hpp>
#include <boost/tokenizer.hpp>
#include <regex>

namespace tidelock::radio {
namespace {

using Cells = std::vector<std::string>;
constexpr std::size_t kFewestColumns = 3;
constexpr std::size_t kLongestShown = 60;
constexpr std::array kSpreadsheetsErrors = {"#N/A",  "#DIV/0!", "#VALUE!", "#REF!",
                                            "#NUM!", "#NAME?",  "#NULL!",  "#ERROR!"};

// A line with no separator in it is divided at spaces.
Cells cells_of(const std::string& line, char separator) {
  Cells cells;
  if (separator != ' ' && boost::trim_copy(line).find(separator) != std::string::npos) {
    // A mark for seconds of arc opens no quotation.
    const bool quotes = line.starts_with('"') || line.find({separator, '"'}) != std::string::npos ||
                        line.find(" \"") != std::string::npos;
    const boost::escaped_list_separator<char> divide("", {separator}, quotes ? "\"" : "");
    for (const std::string& cell : boost::tokenizer(line, divide)) cells.push_back(boost::trim_copy(cell));
    return cells;
  }
  for (const std::string& word : words_of(line)) {
    if (!cells.empty() && (word.starts_with('(') || word.starts_with('['))) {
      cells.back() += word;  // A title's unit.
    } else {
      const bool quoted = word.size() > 1 && word.starts_with('"') && word.ends_with('"');
      cells.push_back(quoted ? word.substr(1, word.size() - 2) : word);
    }
  }
  return cells;
}

// A comma among semicolons or tabs is part of a cell. One that stands beside a tab still divides.
char separator_of(const std::string& line) {
  const auto has = [&](const char* part) { return line.find(part) != std::string::npos; };
  if (has(";")) return ';';
  if (has(",") && (!has("\t") || has(",\t"))) return ',';
  return has("\t") && without_empty(cells_of(line, '\t')).size() >= kFewestColumns ? '\t' : ' ';
}

// Between tabs, an empty title other than the first only lines the others up.
Cells titles_of(const std::string& line) {
  const char separator = separator_of(line);
  Cells titles = without_empty_end(cells_of(line, separator));
  if (separator == '\t') titles.erase(std::remove(titles.begin() + 1, titles.end(), ""), titles.end());
  std::ranges::transform(titles, titles.begin(), title_of);
  return titles;
}

// A spreadsheet has a # in a cell that it could not work out, and may have one in a note with values after it.
std::size_t start_of_comment(const std::string& line, char separator, const Cells& titles) {
  const std::size_t hash = line.find('#');
  if (hash == std::string::npos || separator == ' ' || line.find(separator) == std::string::npos) return hash;
  const Cells cells = cells_of(line, separator);
  const std::size_t at =
      std::ranges::find_if(cells, [](const auto& cell) { return cell.find('#') != cell.npos; }) - cells.begin();
  if (at == cells.size()) return hash;
  insist(std::ranges::count(kSpreadsheetsErrors, cells[at]) == 0,
         fmt::format("'{}' is a spreadsheet's mark of an error; mend that cell", cells[at]));
  return at > 0 && cells.size() == titles.size() && goes_by(kForPeople, titles[at]) ? std::string::npos : hash;
}

std::string before_hash(const std::string& line) { return line.substr(0, line.find('#')); }
std::string behind_hash(const std::string& line) {
  return boost::trim_copy_if(line.substr(line.find('#')), boost::is_any_of("# \t"));
}
bool is_setting(const std::string& cell) { return cell.find('=') != std::string::npos; }

bool is_like(const std::string& cell, const std::regex& form) {
  return cell.size() <= kLongestShown && std::regex_match(cell, form);
}
bool has_comma(const std::string& cell) {
  static const std::regex kForm(R"([-+]?[\d:]+,\d+([eE][-+]?\d+)?)");
  return is_like(cell, kForm);
}

// 1,234 could be a thousand, so it takes a number such as 0,5 to show it, and none with a point.
bool shows_decimal_commas(const Cells& cells) {
  static const std::regex kThousands(R"([-+]?[1-9]\d{0,2},\d{3})");
  static const std::regex kPoint(R"([-+]?[\d,]*\.[\d,]+)");
  return std::ranges::any_of(cells, [](const auto& cell) { return has_comma(cell) && !is_like(cell, kThousands); }) &&
         std::ranges::none_of(cells, [](const auto& cell) { return is_like(cell, kPoint); });
}

}  // namespace

Table::Table(const std::string& text, std::string path, TableKind kind, Notes notes)
    : path_(std::move(path)), kind_(std::move(kind)), notes_(notes) {
  std::size_t number = 0;
  for_each_raw_line(text, path_, [&](std::string line) {
    ++number;
    if (line.starts_with("\"#")) std::erase(line, '"');  // A spreadsheet quotes a comment that has a comma.
    if (number == 1 && line.starts_with("sep=")) return;
    if (before_hash(line).find_first_not_of(" \t,;\"-=") != std::string::npos) return rows_.push_back({number, line});
    if (start_of_comment(line, separator_of(line), {}) != std::string::npos)
      comments_.push_back({number, behind_hash(line)});
  });
  find_header();
  if (rows_.empty()) return;
  if (separator_ == ' ' && !kind_.is_at_spaces) separator_ = separator_of(before_hash(rows_[0].text));
  if (titles_.empty() && !kind_.is_at_spaces) find_header_behind_hash();
  for (const Line& comment : comments_) note_text(comment);
  if (separator_ != ';' && separator_ != '\t') return;
  Cells all;
  for (const Line& row : rows_) std::ranges::copy(cells_of(before_hash(row.text), separator_), std::back_inserter(all));
  has_decimal_commas_ = shows_decimal_commas(all);
}

// It is the line with the most known titles. What comes before it is a caption, and has no number but within a cell.
void Table::find_header() {
  const auto known = [&](const Line& line) {
    return std::ranges::count_if(titles_of(before_hash(line.text)),
                                 [&](const std::string& title) { return is_among(kind_.columns, title); });
  };
  const auto is_row = [](const Line& line) {
    const std::string text = before_hash(line.text);
    const Cells cells = without_empty(cells_of(text, separator_of(text)));
    return begins_as_number(cells.empty() ? "" : cells[0]) || std::ranges::count_if(cells, begins_as_number) > 1;
  };
  const auto first_row = std::ranges::find_if(rows_, is_row);
  const auto header = std::ranges::max_element(rows_.begin(), first_row, {}, known);
  if (header == first_row || std::ranges::any_of(titles_of(before_hash(header->text)), begins_as_number)) return;
  std::for_each(rows_.begin(), header, [&](const Line& caption) { note_text(caption); });
  if (header->text.find('#') != std::string::npos) note_text({header->number, behind_hash(header->text)});
  take_header({header->number, before_hash(header->text)});
  separator_ = separator_of(before_hash(header->text));
  rows_.erase(rows_.begin(), header + 1);
  std::erase_if(rows_,
                [&](const Line& line) { return titles_of(line.text) == titles_; });  // Of files that were joined.
}

// numpy and many people put a # before the header.
void Table::find_header_behind_hash() {
  std::size_t widest = kFewestColumns;
  for (const Line& row : rows_) {
    const Cells cells = without_empty(cells_of(before_hash(row.text), separator_));
    widest = std::max(widest, cells.size() - std::ranges::count_if(cells, is_setting));
  }
  const auto is_header = [&](const Line& comment) {
    const Cells titles = titles_of(comment.text);
    const std::size_t known =
        std::ranges::count_if(titles, [&](const std::string& title) { return is_among(kind_.columns, title); });
    return titles.size() >= widest && known >= kFewestColumns &&
           known + std::ranges::count_if(titles, std::bind_front(goes_by, kForPeople)) == titles.size();
  };
  const auto header = std::ranges::find_if(comments_, is_header);
  if (header == comments_.end() || header->number > rows_[0].number) return;
  take_header(*header);
  for (const Line& other : comments_) {
    insist(!is_header(other) || titles_of(other.text) == titles_,
           fmt::format("{}:{}: this is another header than line {}; keep one", path_, other.number, header->number));
  }
  std::erase_if(comments_, is_header);
}

void Table::take_header(const Line& line) {
  titles_ = titles_of(line.text);
  for (const std::string& title : titles_) {
    if (is_among(kind_.columns, title) || goes_by(kForPeople, title)) continue;
    const bool is_in_another_unit = std::ranges::any_of(kind_.columns, [&](const Column& column) {
      return !column.units.empty() && title.starts_with(column.titles[0]);
    });
    insist(kind_.has_other_columns || (notes_ == Notes::ignored && !is_in_another_unit),
           fmt::format("{}:{}: the header has a column '{}', which would not be read; use only those of `{}` and notes",
                       path_, line.number, title, kind_.header));
    note(line.number, fmt::format("the column '{}'", title));
  }
}

Row Table::row_of(const Line& line) {
  const std::size_t hash = start_of_comment(line.text, separator_, titles_);
  if (hash != std::string::npos) note_text({line.number, behind_hash(line.text.substr(hash))});
  const std::string text = line.text.substr(0, hash);
  Row row = {titles_, cells_of(text, separator_)};
  for (std::string& cell : row.cells) {
    if (has_decimal_commas_ && has_comma(cell)) std::ranges::replace(cell, ',', '.');
  }
  const std::size_t written = row.cells.size();
  row.cells = without_empty_end(row.cells);
  for (const std::string& cell : Words(row.cells).subspan(std::min(titles_.size(), row.cells.size()))) {
    if (is_setting(cell) && !is_among(kind_.columns, title_of(cell.substr(0, cell.find('=')))))
      note_text({line.number, cell});
  }
  if (titles_.empty()) return row;
  // With a value for every column, any more tabs can only line them up.
  if (separator_ == '\t' && without_empty(row.cells).size() == titles_.size()) row.cells = without_empty(row.cells);
  while (row.cells.size() > row.titles.size() && is_setting(row.cells[row.titles.size()])) {
    std::string& cell = row.cells[row.titles.size()];
    row.titles.push_back(title_of(cell.substr(0, cell.find('='))));
    insist(kind_.has_other_columns, fmt::format("'{}' is under no title", cell));
    cell.erase(0, cell.find('=') + 1);
  }
  const auto missing = std::span(titles_).subspan(std::min(written, titles_.size()));
  insist(row.cells.size() <= row.titles.size() &&
             (kind_.may_end_early || std::ranges::all_of(missing, std::bind_front(goes_by, kForPeople))),
         fmt::format("this line has {} values{}, but the header has {} columns ({}); give each row one for each, with "
                     "one kind of separator, and put a # before any other text",
                     row.cells.size(), separator_ == '\t' ? " between tabs" : "", titles_.size(),
                     fmt::join(titles_, ", ")));
  row.cells.resize(row.titles.size());
  for (std::size_t at = 0; at < titles_.size(); ++at) {
    const std::string& cell = row.cells[at];
    if (!goes_by(kForPeople, titles_[at])) continue;
    insist(separator_ != ' ' || !begins_as_number(cell),
           fmt::format("'{}' could be a note, or a value that a space in a name has moved; use commas", cell));
    if (!titles_[at].empty() || !begins_as_number(cell)) note_text({line.number, cell});
  }
  return row;
}

void Table::for_each_row(const std::function<void(const Row&)>& take) {
  for (const Line& line : rows_) {
    try {
      take(row_of(line));
    } catch (const BadInput& error) {
      throw BadInput(fmt::format("{}:{}: {}", path_, line.number, error.what()));
    }
  }
}

void Table::note(std::size_t line, const std::string& what) {
  if (!first_note_ || line < first_note_->number) first_note_ = {line, what};
}

// A rule of dashes says nothing.
void Table::note_text(const Line& line) {
  if (line.text.find_first_not_of(" \t,;#*=_-") == std::string::npos) return;
  note(line.number,
       fmt::format("the note '{:.{}}'", boost::trim_copy_if(line.text, boost::is_any_of(" \t,;")), kLongestShown));
}

void Table::allow_defaults(std::string_view advice) const {
  if (!first_note_ || notes_ == Notes::ignored) return;
  throw BadInput(
      fmt::format("{}:{}: {} is not read, and could give another order or unit than the usual; state them in "
                  "a header, such as `{}`{}, or if it does not, give `correlator --ignore-notes`",
                  path_, first_note_->number, first_note_->text, kind_.header, advice));
}

}  // namespace tidelock::radio
