// Dividing the text of a table into its header, rows and comments.
#pragma once

#include "radio/correlator/table.hpp"

namespace tidelock::radio {

// Between spaces, nothing shows which cell a short row lacks. That is safe only if no value could pass for another.
enum class ShortRows { allowed, refused };

struct TableKind {
  std::vector<Column> columns;
  ShortRows short_rows;
  // The same text for any two rows that say the same. It changes nothing, and throws BadInput if a row makes no sense.
  std::function<std::string(const Row&)> meaning_of;
};

// Cells are divided by semicolons, commas, tabs or spaces, and may be quoted. A first row in which nothing begins as a
// number is a header, or a caption if a longer such row follows. `#` starts a comment. It puts the file and the line
// before the complaints of `take`. Returns the comments, for check_remarks().
//
// A program's tab ends a cell, which may be empty or have spaces in it. A typist's is only space. So a row with tabs is
// read in each way, and is refused if two of them make sense and differ.
[[nodiscard]] std::vector<Remark> for_each_row(const std::string& text, const std::string& path, const TableKind& kind,
                                               const std::function<void(const Row&)>& take);

}  // namespace tidelock::radio
