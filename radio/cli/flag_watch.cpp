#include "radio/cli/flag_watch.hpp"

#include "radio/correlator/attendant.hpp"

namespace tidelock::cli {
namespace {
constexpr std::uint64_t kMostUnanswered = radio::Attendant::kTrail / FlagWatch::kPeriod / 2;
}  // namespace

void FlagWatch::look(ClusterView& view) {
  if (!is_asked_.exchange(false)) return;
  view.hurry();
  if (view.read_since(view.loop().now() - 3 * kPeriod)) unanswered_ = is_noted_in(view.plan()) ? kMostUnanswered : 0;
}

bool FlagWatch::is_spared() {
  is_asked_ = true;
  return unanswered_++ < kMostUnanswered;
}

bool FlagWatch::is_noted_in(const Plan& plan) const {
  const auto note = std::ranges::find(plan.source_notes, correlator_.control,
                                      [&](const auto& entry) { return plan.logs.at(entry.first).name; });
  const std::vector<std::string> all = correlator_.feed_names();
  return note == plan.source_notes.end() || std::ranges::any_of(feeds_, [&](const std::string& feed) {
           const std::size_t place = std::ranges::find(all, feed) - all.begin();
           return place < all.size() && radio::Attendant::is_noted(place, all.size(), note->second);
         });
}

}  // namespace tidelock::cli
