#include "log/file_name.hpp"

#include <fmt/format.h>

#include <charconv>

namespace tidelock {
namespace {

template <class Number>
bool take(std::string_view& text, Number& number, std::string_view suffix) {
  const auto [rest, error] = std::from_chars(text.data(), text.data() + text.size(), number);
  text.remove_prefix(rest - text.data());
  if (error != std::errc() || !text.starts_with(suffix)) return false;
  text.remove_prefix(suffix.size());
  return true;
}

}  // namespace

std::string LogFileName::folder(RunId run) { return run_folder(run) + "/logs"; }

std::optional<LogFileName> LogFileName::parse(const std::string& name) {
  std::string_view text = name;
  LogFileName file;
  const bool parsed = take(text, file.log, "-") && take(text, file.epoch, "-") && take(text, file.first, ".log");
  return parsed && text.empty() && file.first < kForever ? std::optional(file) : std::nullopt;
}

std::string LogFileName::path(RunId run) const {
  return fmt::format("{}/{}-{}-{}.log", folder(run), log, epoch, first);
}

}  // namespace tidelock
