#include "radio/correlator/remarks.hpp"

#include <algorithm>
#include <boost/tokenizer.hpp>
#include <cstring>
#include <set>

namespace tidelock::radio {
namespace {

using Texts = std::vector<std::string>;

const Texts kBeforeUnits = words_of("in unit units are equinox epoch frame");
const Texts kForAllColumns =
    words_of("unit units equinox epoch frame all angles coordinates coords distances offsets places positions values");
// A unit is the table's unless its clause is about one of these, and about no column.
const Texts kOtherMatters = words_of(
    "accuracy precision resolution error errors uncertainty uncertainties rms residuals cable cables fibre fibres "
    "fiber "
    "fibers delay delays diameter diameters size sizes wavelength duration durations loss attenuation snr");
// A table of corrections has these in its columns: "gain error", "phase delay".
const Texts kCorrected = words_of("gain gains amplitude amp phase phases");
const Texts kFaults = words_of("error errors residuals delay delays loss attenuation");
const Texts kWholeTables = words_of(
    "layout array antennas dishes stations pads locations position enu xyz surveyed measured schedule scans fields "
    "sources targets pointings corrections solutions table file column columns rows");
const Texts kProjects = words_of("project proposal programme program science");
const Texts kSkyAdjectives = words_of("galactic ecliptic apparent");
// After a unit or a frame, these make it part of a name.
const Texts kDescribed = words_of(
    "accuracy precision resolution level wave band plane centre center bulge halo pole survey clusters pulsars "
    "sources order range");
const Texts kAmounts = words_of("few several nearest some one two three four five six seven eight nine ten twelve");
const Texts kQualifiers = words_of("of decimal us survey international");
const Texts kArticles = words_of("the a an each every");
const Texts kPrepositions = words_of("per for by of vs versus against on at");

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
  std::size_t clause = 0;
  bool follows_stop = false;   // Or a colon, a comma or a dash.
  bool follows_colon = false;  // Or an equals sign.
};

std::vector<Term> terms_of(const std::string& text) {
  const Texts parts = split(text, " \t|#\"{}", "()[],;");
  std::vector<Term> terms;
  bool is_in_brackets = false;
  std::size_t clause = 0;
  const auto closes = [&](std::size_t at) { return at < parts.size() && (parts[at] == ")" || parts[at] == "]"); };
  for (std::size_t at = 0; at < parts.size(); ++at) {
    const bool opens = parts[at] == "(" || parts[at] == "[";
    if (opens && closes(at + 2) && !terms.empty()) {
      for (const std::string& word : split(parts[++at], ":/_")) terms.back().attached.push_back(title_of(word));
    } else if (opens || closes(at)) {
      is_in_brackets = opens;
    } else if (parts[at] == "," || parts[at] == ";") {
      ++clause;
    } else {
      for (const std::string& each : split(parts[at], begins_as_number(parts[at]) ? "" : ":/=")) {
        Texts words = split(each, "_");
        std::ranges::transform(words, words.begin(), title_of);
        if (words.empty() || words[0].empty()) continue;
        terms.push_back({each,
                         words[0],
                         {words.begin() + 1, words.end()},
                         is_in_brackets,
                         clause,
                         at > 0 && std::strchr(".:,;-", parts[at - 1].back()) != nullptr,
                         at > 0 && std::strchr(":=", parts[at - 1].back()) != nullptr});
      }
      if (parts[at].ends_with('.')) ++clause;
    }
  }
  return terms;
}

bool begins_as_year(const Term& term) {
  const std::size_t digits = std::min(term.written.size(), term.written.find_first_not_of("0123456789"));
  return digits == 4 && (term.word.starts_with("19") || term.word.starts_with("20"));
}

// Any number but a column's own, or a year.
bool is_value(const Term& term) {
  return begins_as_number(term.written) && term.word.size() > 1 && !begins_as_year(term);
}

bool is_date(const Term& term) {
  const auto divides = [](char each) { return each == '.' || each == '/' || each == '-'; };
  return begins_as_year(term) || std::count_if(term.written.begin() + 1, term.written.end(), divides) > 1;
}

bool is_plural(const std::string& word) { return word == "feet" || (word.size() > 2 && word.ends_with('s')); }

class Comment {
 public:
  Comment(const Remark& remark, const Reading& reading)
      : reading_(reading), terms_(terms_of(remark.text)), is_among_rows_(remark.is_among_rows) {
    for (Term& term : terms_) {
      columns_.push_back(column_of(term));
      words_.insert(term.word);
    }
    // Where three titles stand in a row, those are the list, whatever words lead up to it.
    const std::size_t list =
        std::search_n(columns_.begin(), columns_.end(), 3, nullptr, std::not_equal_to()) - columns_.begin();
    for (std::size_t count = 0; count < terms_.size(); ++count) {
      const std::size_t at = (list + count) % terms_.size();
      if ((at < list || at >= list + 3) && is_prose(at)) continue;
      const Column* column = columns_[at];
      if (column && std::ranges::count(named_, column, &Named::column) == 0) named_.push_back({column, &terms_[at]});
      others_ += !column && has(reading.other_titles, terms_[at].word) ? 1 : 0;
    }
    std::ranges::sort(named_, {}, &Named::term);
    for (std::size_t at = 0; at < terms_.size(); ++at) {
      const auto is_in_it = [&](const Column& column) { return has(column.units, beside(at, 2)); };
      if (terms_[at].word == "converted" && beside(at, 1) == "to" && !says("not") && !says("be") &&
          std::ranges::any_of(reading.columns, is_in_it))
        converted_at_ = at;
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

  // The word so many places from a term, if it is in the same clause.
  std::string beside(std::size_t at, int places) const {
    const std::size_t other = at + places;
    return other < terms_.size() && terms_[other].clause == terms_[at].clause ? terms_[other].word : "";
  }
  std::string word_before(std::size_t at) const { return beside(at, has(kArticles, beside(at, -1)) ? -2 : -1); }
  // The next word, if no bracket or stop comes between.
  std::string word_joined_to(std::size_t at) const {
    if (beside(at, 1).empty()) return "";
    const Term& next = terms_[at + 1];
    return next.follows_stop || next.is_in_brackets != terms_[at].is_in_brackets ? "" : next.word;
  }
  bool says(const char* word) const { return words_.contains(word); }

  // A title names no column in "phase per antenna and channel", "Dec 2026" or "the east and west arms".
  bool is_prose(std::size_t at) const {
    const std::string& word = terms_[at].word;
    if ((word == "west" && says("east")) || (word == "south" && says("north"))) return true;
    const auto is_day_or_year = [](const std::string& each) { return each.size() > 1 && begins_as_number(each); };
    if (word == "dec" && beside(at, 1) != "2000" && is_day_or_year(beside(at, 1))) return true;
    const std::size_t first = beside(at, -1) == "and" && at > 1 && columns_[at - 2] ? at - 2 : at;
    return !named_.empty() && has(kPrepositions, word_before(first));
  }

  // A sentence is mostly other words, and "lat -30.7 lon 21.4 height 1050" is about one place.
  bool lists_columns() const {
    const std::size_t titles = named_.size() + others_;
    if (std::ranges::count_if(terms_, is_value) > 1) return false;
    const auto is_title = [&](const Term& term) { return term.word == "name" || columns_[&term - terms_.data()]; };
    if (terms_.size() == 2 && terms_[0].word == "phase" && word_joined_to(0) == "gains") return false;  // One noun.
    if (titles == 2 && !is_among_rows_ && std::ranges::all_of(terms_, is_title)) return true;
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

  bool is_other_matter(std::size_t at) const {
    return has(kOtherMatters, terms_[at].word) && !(has(kFaults, terms_[at].word) && has(kCorrected, beside(at, -1)));
  }

  // In a clause that names no column: "longest baseline in km: 2.3", "names are B1950", "project: galactic outflows".
  bool has_own_subject(std::size_t at) const {
    const Term& unit = terms_[at];
    if (beside(at, -1) == "are" && beside(at, -2) == "names") return beside(at, -3) != "and";
    if (has(kSkyAdjectives, unit.word) && is_plural(word_joined_to(at)))
      return unit.clause == 0 && has(kProjects, terms_[0].word) && terms_[1].follows_colon;
    if (beside(at, 1).empty() || !terms_[at + 1].follows_colon) return false;
    for (std::size_t next = at + 1; next < terms_.size() && terms_[next].clause == unit.clause; ++next) {
      if (!begins_as_number(terms_[next].written) || is_date(terms_[next])) return false;
    }
    const std::string subject = !unit.attached.empty() ? unit.word : beside(at, -1) == "in" ? beside(at, -2) : "";
    return !subject.empty() && subject != "are" && !begins_as_number(subject) && !has(kWholeTables, subject);
  }

  // A sentence does in "in km", and not in "cable lengths in km".
  bool states_other_unit(bool is_list) const {
    const auto phrase_of = [](const Term& term) { return std::pair(term.clause, term.is_in_brackets); };
    std::set<std::pair<std::size_t, bool>> about_table;
    std::set<std::pair<std::size_t, bool>> about_others;
    for (std::size_t at = 0; at < terms_.size(); ++at) {
      const bool names_values = has(kForAllColumns, terms_[at].word) || (columns_[at] && !columns_[at]->units.empty());
      if (names_values && (beside(at, 1).empty() || !is_other_matter(at + 1)))
        about_table.insert(phrase_of(terms_[at]));
      if (is_other_matter(at)) about_others.insert(phrase_of(terms_[at]));
    }
    const bool is_heading = !is_among_rows_ && terms_.size() <= 2;
    for (std::size_t at = 0; at < terms_.size(); ++at) {
      const Term& term = terms_[at];
      const bool is_of_another = about_others.contains(phrase_of(term)) || (!is_list && has_own_subject(at));
      if (is_of_another && !about_table.contains(phrase_of(term))) continue;
      const bool may_be_bare = !about_table.empty() || !is_among_rows_;
      if (may_be_bare && !is_other_matter(at) && has_any(term.attached, reading_.other_units)) return true;
      if (!is_other_unit(at)) continue;
      std::size_t first = at;
      while (first > 0 && has(kQualifiers, terms_[first - 1].word)) --first;
      const std::string before = first > 0 ? terms_[first - 1].word : "";
      if (is_list || has(kBeforeUnits, before) || has(kForAllColumns, before) || has(kForAllColumns, beside(at, 1)))
        return true;
      if (word_before(at) == "to" && says("converted")) return true;
      const bool ends_clause = beside(at, 1).empty();
      if (may_be_bare && (term.is_in_brackets || (ends_clause && (is_heading || term.follows_stop)))) return true;
    }
    return false;
  }

  // It is none of the table's in "3 km", "cm accuracy", "not in feet", "from the ITRF" or "feet, converted to metres".
  bool is_other_unit(std::size_t at) const {
    const std::string before = word_before(at);
    if (!has(reading_.other_units, terms_[at].word) || begins_as_number(before) || before == "from") return false;
    const bool begins_remark = before == "in" && begins_as_number(beside(at, 2));  // "in km accuracy 0.1"
    const bool stands_alone = is_plural(terms_[at].word) || (begins_remark && !has(kSkyAdjectives, terms_[at].word));
    if (has(kAmounts, before) || (!stands_alone && has(kDescribed, word_joined_to(at)))) return false;
    if (before == "not" || (before == "in" && beside(at, -2) == "not")) return false;
    return at >= converted_at_;
  }

  const Reading& reading_;
  std::vector<Term> terms_;
  std::vector<const Column*> columns_;  // That each term could name.
  std::set<std::string> words_;
  std::size_t converted_at_ = 0;  // The units before this term are those that the values used to have.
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
