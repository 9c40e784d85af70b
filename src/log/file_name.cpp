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
  bool parsed = take(text, file.log, "-") && take(text, file.epoch, "-") && take(text, file.first, ".");
  if (parsed && text != "log") {
    parsed = take(text, file.shard, "of") && take(text, file.k, ".") && file.shard != kWhole && file.k > 1;
    const auto take_option = [&](char letter, auto& number) {
      if (!text.starts_with(letter)) return true;
      text.remove_prefix(1);
      return take(text, number, ".") && number > 0;
    };
    parsed = parsed && take_option('s', file.slot) && take_option('a', file.after) && file.slot % 4 == 0;
  }
  return parsed && text == "log" && file.first < kForever ? std::optional(file) : std::nullopt;
}

std::string LogFileName::path(RunId run) const {
  std::string part = shard == kWhole ? "" : fmt::format(".{}of{}", shard, k);
  if (slot != kFullSlot) part += fmt::format(".s{}", slot);
  if (after > 0) part += fmt::format(".a{}", after);
  return fmt::format("{}/{}-{}-{}{}.log", folder(run), log, epoch, first, part);
}

}  // namespace tidelock
