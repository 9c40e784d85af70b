// Layouts, schedules and gains, as an editor, a spreadsheet or another program saves them.
#pragma once

#include <optional>

#include "radio/correlator/lines.hpp"

namespace tidelock::radio {

// The titles that a column goes by, and the units that may follow one. Any other unit makes it another column.
struct Column {
  std::vector<std::string> titles;
  std::vector<std::string> units = {};
};
bool goes_by(const Column& column, const std::string& title);
inline const std::vector<std::string> kMetres = {"m", "metres", "meters"};
inline const std::vector<std::string> kDegrees = {"deg", "degrees", "dms"};
// pandas numbers its rows in a column with no title.
inline const Column kForPeople = {{"", "comment", "comments", "description", "note", "notes", "remark", "remarks"}};

struct Row {
  std::vector<std::string> titles;  // As title_of() gives them, one for each cell; or none, if the file has no header.
  std::vector<std::string> cells;
  std::vector<std::vector<std::string>> remarks = {};  // The cells of each comment before the first row.

  // numpy and many people put a # before the header. These are the titles of a remark that has just one of `known` for
  // each of `count` cells; or none.
  std::vector<std::string> titles_in_remarks(std::span<const Column> known, std::size_t count) const;
  // With those titles, if it has no others and they are at least `needed`.
  Row with_titles(std::span<const Column> columns, std::size_t needed) const;
  std::optional<std::string> find(const Column& column) const;
  // The cells as a file with no header would have them, less any empty ones at the end. Throws BadInput if the header
  // lacks one of the first `needed` columns, or has any other.
  std::vector<std::string> in_order(std::span<const Column> columns, std::size_t needed) const;
};

// A line that is all comment, or the comment after a header.
struct Remark {
  std::string text;
  std::size_t line = 0;
  bool is_among_rows = false;
};

// Its letters and digits, in lower case: "East (m)" and "east_m" are both "eastm".
std::string title_of(const std::string& text);
bool begins_as_number(const std::string& cell);
std::vector<std::string> without_empty_end(std::vector<std::string> cells);

}  // namespace tidelock::radio
