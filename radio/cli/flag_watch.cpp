#include "radio/cli/flag_watch.hpp"

#include "agent/sources/stand_in.hpp"

namespace tidelock::cli {
namespace {
constexpr std::uint64_t kMostUnanswered = StandIn::kTrail / FlagWatch::kPeriod / 2;
}  // namespace

void FlagWatch::look(ClusterView& view, std::optional<ControlCall>& call) {
  if (call || !is_asked_.exchange(false)) return;
  call.emplace(view, Request{.run = view.plan().run, .links_of = kNoLinks}, [this, &call](const Answer& answer) {
    unanswered_ = std::ranges::count(answer.status.silent_feeds(), feed_) > 0 ? kMostUnanswered : 0;
    call.reset();
  });
}

bool FlagWatch::is_spared() {
  is_asked_ = true;
  return unanswered_++ < kMostUnanswered;
}

}  // namespace tidelock::cli
