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
bool is_among(std::span<const Column> columns, const std::string& title);
inline const std::vector<std::string> kMetres = {"m", "metres", "meters"};
inline const std::vector<std::string> kDegrees = {"deg", "degrees", "dms"};
// pandas numbers its rows in a column with no title.
inline const Column kForPeople = {{"", "comment", "comments", "description", "note", "notes", "remark", "remarks"}};

// Comments, captions, and columns that are not read. One could say that the values are in feet or in local time, so a
// table that has any gets no default order or unit, unless the user says that they are to be ignored.
enum class Notes { doubted, ignored };

struct Row {
  std::vector<std::string> titles;  // As title_of() gives them, one for each cell; or none, if the file has no header.
  std::vector<std::string> cells;

  std::optional<std::string> find(const Column& column) const;
  std::string unit_of(const Column& column) const;  // What follows its title in the header, if anything does.
  // The cells as a file with no header would have them, less any empty ones at the end. Throws BadInput if the header
  // lacks one of the first `needed` columns.
  std::vector<std::string> in_order(std::span<const Column> columns, std::size_t needed) const;
};

// Its letters and digits, in lower case: "East (m)" and "east_m" are both "eastm". The sign for micro is a u.
std::string title_of(const std::string& text);
bool begins_as_number(const std::string& cell);
std::vector<std::string> without_empty(std::vector<std::string> cells);
std::vector<std::string> without_empty_end(std::vector<std::string> cells);

}  // namespace tidelock::radio
