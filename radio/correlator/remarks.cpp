#include "radio/correlator/remarks.hpp"

#include <algorithm>
#include <boost/tokenizer.hpp>

namespace tidelock::radio {
namespace {

using Texts = std::vector<std::string>;

const Texts kBeforeUnits = words_of("in unit units are equinox epoch frame");
const Texts kForAllColumns =
    words_of("unit units equinox epoch frame all angles coordinates coords distances offsets places positions values");

bool has(const Texts& texts, const std::string& text) { return std::ranges::count(texts, text) > 0; }
bool has_any(const Texts& texts, const Texts& of) { return std::ranges::find_first_of(texts, of) != texts.end(); }

Texts split(const std::string& text, const char* dropped, const char* kept = "") {
  const boost::tokenizer parts(text, boost::char_separator<char>(dropped, kept));
  return {parts.begin(), parts.end()};
}

// A word, with what is attached to it: "east (m)", "east_m" or "ra[hh:mm:ss]".
struct Term {
  std::string written;
  std::string word;
  Texts attached = {};
  bool is_in_brackets = false;
};

std::vector<Term> terms_of(const std::string& text) {
  const Texts parts = split(text, " \t,;|#\"{}", "()[]");
  std::vector<Term> terms;
  bool is_in_brackets = false;
  const auto closes = [&](std::size_t at) { return at < parts.size() && (parts[at] == ")" || parts[at] == "]"); };
  for (std::size_t at = 0; at < parts.size(); ++at) {
    const bool opens = parts[at] == "(" || parts[at] == "[";
    if (opens && closes(at + 2) && !terms.empty()) {
      for (const std::string& word : split(parts[++at], ":/_")) terms.back().attached.push_back(title_of(word));
    } else if (opens || closes(at)) {
      is_in_brackets = opens;
    } else {
      for (const std::string& each : split(parts[at], begins_as_number(parts[at]) ? "" : ":/=")) {
        Texts words = split(each, "_");
        std::ranges::transform(words, words.begin(), title_of);
        if (words.empty() || words[0].empty()) continue;
        terms.push_back({each, words[0], {words.begin() + 1, words.end()}, is_in_brackets});
      }
    }
  }
  return terms;
}

// Any number but a column's own, or a year.
bool is_value(const Term& term) {
  const std::size_t digits = std::min(term.written.size(), term.written.find_first_not_of("0123456789"));
  const bool is_year = digits == 4 && (term.word.starts_with("19") || term.word.starts_with("20"));
  return begins_as_number(term.written) && term.word.size() > 1 && !is_year;
}

class Comment {
 public:
  Comment(const Remark& remark, const Reading& reading)
      : reading_(reading), terms_(terms_of(remark.text)), is_among_rows_(remark.is_among_rows) {
    for (Term& term : terms_) {
      const Column* column = column_of(term);
      if (column && std::ranges::count(named_, column, &Named::column) == 0) named_.push_back({column, &term});
      others_ += !column && has(reading.other_titles, term.word) ? 1 : 0;
    }
  }

  bool contradicts() const {
    if (!lists_columns()) return states_other_unit(false);
    const bool is_overruled = !reading_.header.empty() && !is_among_rows_;
    if (is_overruled) return states_other_unit(true);
    return others_ > 0 || !is_in_order() || has_unknown_title() || std::ranges::any_of(named_, has_unknown_unit) ||
           states_other_unit(true);
  }

 private:
  struct Named {
    const Column* column;
    const Term* term;
  };

  // It takes a unit off the word, as in "eastkm".
  const Column* column_of(Term& term) const {
    for (const Column& column : reading_.columns) {
      if (has(column.titles, title_of(term.written)) || has(column.titles, term.word)) return &column;
      for (const std::string& title : column.titles) {
        const std::string unit = title.size() > 1 && term.word.starts_with(title) ? term.word.substr(title.size()) : "";
        if (!has(column.units, unit) && !has(reading_.other_units, unit)) continue;
        term.attached.push_back(unit);
        return &column;
      }
    }
    return nullptr;
  }

  // A sentence is mostly other words, and "lat -30.7 lon 21.4 height 1050" is about one place.
  bool lists_columns() const {
    const std::size_t titles = named_.size() + others_;
    if (std::ranges::count_if(terms_, is_value) > 1) return false;
    return has_unknown_title() || (titles >= 3 && terms_.size() <= (is_among_rows_ ? titles + 1 : 3 * titles));
  }

  // It begins as the usual header does, and goes on as no known one: "time field lambda beta".
  bool has_unknown_title() const {
    return named_.size() == 2 && terms_.size() == 4 && reading_.columns.size() >= terms_.size() &&
           named_[1].term == &terms_[1] && named_[1].column == &reading_.columns[1];
  }

  bool is_in_order() const {
    const Texts& header = reading_.header;
    return std::ranges::is_sorted(named_, {}, [&](const Named& each) {
      const auto own = std::ranges::find_if(header, [&](const auto& title) { return goes_by(*each.column, title); });
      return std::pair(own, each.column);
    });
  }

  static bool has_unknown_unit(const Named& each) {
    const Texts& titles = each.column->titles;
    const Texts& units = each.column->units;
    const auto says_nothing = [&](const std::string& word) {
      return word.empty() || (word.size() == 1 && begins_as_number(word)) || has(titles, word) ||
             has(titles, each.term->word + word);
    };
    return !units.empty() && !has_any(each.term->attached, units) &&
           !std::ranges::all_of(each.term->attached, says_nothing);
  }

  // A sentence does in "positions in km", and not in "positions 3 km from the road".
  bool states_other_unit(bool is_list) const {
    const auto is_for_all = [](const Term& term) { return has(kForAllColumns, term.word); };
    const auto has_units = [](const Named& each) { return !each.column->units.empty(); };
    if (std::ranges::none_of(named_, has_units) && std::ranges::none_of(terms_, is_for_all)) return false;
    for (std::size_t at = 0; at < terms_.size(); ++at) {
      const Term& term = terms_[at];
      if (has_any(term.attached, reading_.other_units)) return true;
      const std::string before = at > 0 ? terms_[at - 1].word : "";
      if (!has(reading_.other_units, term.word) || begins_as_number(before) || before == "from") continue;
      if (is_list || term.is_in_brackets || has(kBeforeUnits, before) || has(kForAllColumns, before)) return true;
      if (at + 1 < terms_.size() && is_for_all(terms_[at + 1])) return true;
    }
    return false;
  }

  const Reading& reading_;
  std::vector<Term> terms_;
  bool is_among_rows_;
  std::vector<Named> named_;  // Where it first names each column.
  std::size_t others_ = 0;
};

}  // namespace

Texts joined(Texts some, const Texts& more) {
  some.insert(some.end(), more.begin(), more.end());
  return some;
}

void check_remarks(std::span<const Remark> remarks, const std::string& path, const Reading& reading) {
  for (const Remark& remark : remarks) {
    if (!Comment(remark, reading).contradicts()) continue;
    throw BadInput(
        fmt::format("{}:{}: the comment '{}' gives another order or unit, or another frame, than the columns would be "
                    "read in; make it a header, with no # and one title for each, or convert them, or reword it",
                    path, remark.line, remark.text));
  }
}

}  // namespace tidelock::radio
