// For the small files that an astronomer writes by hand, and the orders that an operator types.
#pragma once

#include <fmt/format.h>

#include <charconv>
#include <iterator>
#include <span>
#include <sstream>
#include <vector>

#include "core/error.hpp"

namespace tidelock::radio {

using Words = std::span<const std::string>;

// `#` starts a comment.
inline std::vector<std::string> words_of(const std::string& line) {
  std::istringstream words(line.substr(0, line.find('#')));
  return {std::istream_iterator<std::string>(words), {}};
}

// Hands `take` the words of each line that has any, and puts the file and the line before its complaints.
template <class Take>
void for_each_line(const std::string& text, const std::string& path, Take take) {
  std::istringstream lines(text);
  std::size_t number = 1;
  for (std::string line; std::getline(lines, line); ++number) {
    try {
      if (const auto words = words_of(line); !words.empty()) take(Words(words));
    } catch (const BadInput& error) {
      throw BadInput(fmt::format("{}:{}: {}", path, number, error.what()));
    }
  }
}

template <class Number>
Number number_in(std::string_view word) {
  const std::string_view digits = word.substr(word.starts_with('+') ? 1 : 0);
  Number number = 0;
  const auto [end, error] = std::from_chars(digits.data(), digits.data() + digits.size(), number);
  if (error == std::errc() && end == digits.data() + digits.size()) return number;
  throw BadInput(fmt::format("'{}' is not a {}", word, std::is_integral_v<Number> ? "count" : "number"));
}

inline void insist(bool holds, const std::string& remedy) {
  if (!holds) throw BadInput(remedy);
}

}  // namespace tidelock::radio
