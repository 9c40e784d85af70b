#include "archive/left_out.hpp"

#include <fmt/format.h>

#include "archive/export.hpp"

namespace tidelock::archive {
namespace {

bool is_compared(Contents contents, const LogLayout& log) {
  return contents == Contents::everything || is_in_copy(contents, log.is_feed);
}

std::string earlier_pins(const Plan& run, Contents contents, const std::vector<Rounds>& archived) {
  std::string text;
  const Round end = std::ranges::max(archived, {}, &Rounds::end).end;
  for (const auto& [name, pin] : run.pins) {
    bool is_missed = false;
    for (LogId log = 0; log < run.logs.size(); ++log) {
      const Rounds before = pin.span.within({run.options.first_round(), archived[log].first});
      is_missed |= is_compared(contents, run.logs[log]) && !before.empty() && !run.logs[log].kept(before).empty();
    }
    if (pin.leased || !is_missed) continue;
    text += fmt::format("not in it: pin {}; export that too, with --from {} --to {}\n", name, pin.span.first,
                        std::min(pin.span.end, end));
  }
  return text;
}

}  // namespace

std::string left_out_before(const Plan& run, Contents contents, const std::vector<Rounds>& archived) {
  Rounds outputs{kForever, 0};
  Round input_from = 0;
  std::string input;
  for (LogId id = 0; id < run.logs.size(); ++id) {
    const LogLayout& log = run.logs[id];
    const Rounds missed{std::max(log.trimmed, run.options.first_round()), archived[id].first};
    if (!is_compared(contents, log)) continue;
    if (!log.is_feed) {
      outputs = {std::min(outputs.first, missed.empty() ? kForever : missed.first), std::max(outputs.end, missed.end)};
      continue;
    }
    input_from = std::max(input_from, log.trimmed);
    if (missed.empty() || log.borrowed || !input.empty()) continue;
    input = fmt::format("not in it: earlier input, such as that of {} from round {} up to {}; {}\n", log.title(),
                        missed.first, missed.end, "`tidelock read --feed` gives it");
  }
  std::string text;
  if (!outputs.empty()) {
    const char* const want = contents != Contents::everything ? ""
                             : input_from > outputs.first     ? ", for want of their input"
                                                              : ", for want of their checkpoint";
    text =
        fmt::format("not in it: rounds {} up to {}{}; `tidelock read` gives them\n", outputs.first, outputs.end, want);
  }
  return text + input + earlier_pins(run, contents, archived);
}

std::string left_out_after(SavedObservation& observation, Contents contents, const std::vector<Rounds>& archived) {
  if (!observation.plan().ended()) return {};
  std::map<bool, std::string> lines;  // One for the feeds, and one for the outputs.
  for (LogId log = 0; log < archived.size(); ++log) {
    const bool is_feed = observation.graph().is_feed(log);
    const Round end = archived[log].end;
    if (!is_compared(contents, observation.plan().logs[log]) || lines.contains(is_feed)) continue;
    try {
      if (observation.end(log, end + 1) <= end) continue;
    } catch (const Failure&) {  // It may have more.
    }
    lines[is_feed] = fmt::format("not in it: any {}, such as that of {} from round {} on; `tidelock read{}` gives it\n",
                                 is_feed ? "input beyond the outputs" : "output beyond the shortest",
                                 observation.plan().logs[log].title(), end, is_feed ? " --feed" : "");
  }
  return lines[true] + lines[false];
}

}  // namespace tidelock::archive
