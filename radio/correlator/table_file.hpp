// Divides the text of a table into its header and rows. A table has one reading: it has one separator, each row has the
// header's cells, and no comment is ever interpreted. See journal/observatory/a-table-has-one-reading.md.
#pragma once

#include "radio/correlator/table.hpp"

namespace tidelock::radio {

struct TableKind {
  std::vector<Column> columns;
  std::string header;              // One that states every order and unit.
  bool has_other_columns = false;  // They then count as notes. Otherwise they are refused.
  bool may_end_early = false;      // Its rows. That is safe only if no value could pass for another.
  bool is_at_spaces = false;       // Always, and a tab is only a space.
};

class Table {
 public:
  // The separator is a semicolon, a comma, a tab or spaces: the header's, or else the first row's. The header comes
  // before the rows and has no number. It may be behind a `#`, if it has only known titles. Throws BadInput.
  Table(const std::string& text, std::string path, TableKind kind, Notes notes);

  // Puts the file and the line before the complaints of `take`. Beyond the header's columns, a row with
  // other columns may have cells of TITLE=VALUE.
  void for_each_row(const std::function<void(const Row&)>& take);
  // For a table of which some order or unit was taken by default. Throws BadInput if the table has notes.
  void allow_defaults(std::string_view advice = "") const;

 private:
  struct Line {
    std::size_t number = 0;
    std::string text;
  };

  void find_header();
  void find_header_behind_hash();
  void take_header(const Line& line);
  Row row_of(const Line& line);
  void note(std::size_t line, const std::string& what);
  void note_text(const Line& line);

  std::string path_;
  TableKind kind_;
  Notes notes_;
  std::vector<Line> rows_;
  std::vector<Line> comments_;
  std::vector<std::string> titles_;
  char separator_ = ' ';
  bool has_decimal_commas_ = false;
  std::optional<Line> first_note_;
};

}  // namespace tidelock::radio
