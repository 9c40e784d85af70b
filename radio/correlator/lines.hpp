// For the small files that an astronomer writes by hand, and the orders that an operator types.
#pragma once

#include <fmt/format.h>

#include <charconv>
#include <functional>
#include <iterator>
#include <span>
#include <sstream>
#include <vector>

#include "core/error.hpp"

namespace tidelock::radio {

using Words = std::span<const std::string>;

// Without a byte order mark, and with ASCII's line ends, spaces and minus signs.
std::string plain_text(std::string text);

// `#` starts a comment. A date and the time of day after it are one word.
std::vector<std::string> words_of(const std::string& line);

// These put the file and the line before the complaints of `take`. The second gives it the words of each line that has
// any.
void for_each_raw_line(const std::string& text, const std::string& path,
                       const std::function<void(const std::string&)>& take);
void for_each_line(const std::string& text, const std::string& path, const std::function<void(Words)>& take);

template <class Number>
Number number_in(std::string_view word) {
  const std::string_view digits = word.substr(word.starts_with('+') ? 1 : 0);
  Number number = 0;
  const auto [end, error] = std::from_chars(digits.data(), digits.data() + digits.size(), number);
  if (error == std::errc() && end == digits.data() + digits.size()) return number;
  throw BadInput(fmt::format("'{}' is not a {}{}", word, std::is_integral_v<Number> ? "count" : "number",
                             word.find(',') == std::string_view::npos ? "" : "; write it with no comma, as 1234.5"));
}

inline void insist(bool holds, const std::string& remedy) {
  if (!holds) throw BadInput(remedy);
}

}  // namespace tidelock::radio
