// CLI11, with whole numbers in base 10. By itself it takes 010000 for octal, and -1 or too many digits for the largest
// number. Include this instead. Only the file that makes the App adds <CLI/CLI.hpp>, which takes seconds to compile.
#pragma once

#include <CLI/App.hpp>
#include <charconv>

namespace tidelock::cli {

template <class Integer>
bool parse_decimal(std::string_view text, Integer& number) {
  if (text.starts_with('+') && !text.starts_with("+-")) text.remove_prefix(1);
  const auto [end, error] = std::from_chars(text.data(), text.data() + text.size(), number);
  return error == std::errc() && end == text.data() + text.size();
}

}  // namespace tidelock::cli

// Every option and every check of a range converts through this.
#define TL_IN_DECIMAL(Integer)                                                                                  \
  template <>                                                                                                   \
  inline bool CLI::detail::integral_conversion<Integer>(const std::string& input,                               \
                                                        std::add_lvalue_reference_t<Integer> output) noexcept { \
    return tidelock::cli::parse_decimal(input, output);                                                         \
  }
TL_IN_DECIMAL(std::int8_t)
TL_IN_DECIMAL(std::int16_t)
TL_IN_DECIMAL(std::int32_t)
TL_IN_DECIMAL(std::int64_t)
TL_IN_DECIMAL(std::uint8_t)
TL_IN_DECIMAL(std::uint16_t)
TL_IN_DECIMAL(std::uint32_t)
TL_IN_DECIMAL(std::uint64_t)
#undef TL_IN_DECIMAL
