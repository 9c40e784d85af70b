// What the comments of a table say about its columns. A comment that is no header changes nothing, so a file must be
// refused if one says that it means something else than it was read as.
#pragma once

#include "radio/correlator/table.hpp"

namespace tidelock::radio {

// How a table was read, in the words that a comment could use.
struct Reading {
  // In the usual order, each with the words that may stand in brackets after it. With none, any may.
  std::vector<Column> columns;
  std::vector<std::string> other_titles;  // Of columns that it was not read as having.
  std::vector<std::string> other_units;   // And frames. These count even where they are not attached to a title.
  std::vector<std::string> header = {};   // The titles that it was read by, if the file gave them.
};
std::vector<std::string> joined(std::vector<std::string> some, const std::vector<std::string>& more);
inline const std::vector<std::string> kRadians = {"rad", "rads", "radian", "radians"};

// Throws BadInput, with the file and the line, if a comment gives another order, unit or frame.
void check_remarks(std::span<const Remark> remarks, const std::string& path, const Reading& reading);

}  // namespace tidelock::radio
