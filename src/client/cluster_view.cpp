#include "client/cluster_view.hpp"

namespace tidelock {
namespace {
constexpr Duration kRestingPeriod = 2s;
constexpr Duration kHurriedPeriod = 50ms;
constexpr Duration kRestingPeriodPerLog = 20ms;
constexpr Duration kHurriedPeriodPerLog = 500us;
}  // namespace

ClusterView::ClusterView(Loop& loop, Network& network, Store& store)
    : loop_(loop), network_(network), store_(store), ticker_(loop, 25ms, [this] {
        if (!polling_ && loop_.now() >= next_poll_) poll();
      }) {
  poll();
}

// Each log has a client, so together they ask about 50 times a second. Those that began together drift apart.
Duration ClusterView::resting_period() const {
  const Duration period = std::max<Duration>(kRestingPeriod, kRestingPeriodPerLog * plan_.logs.size());
  return period * 3 / 4 + Duration(loop_.random() % (period / 2).count());
}

// And 2,000 times a second if all are held up at once, as when every disk is saturated.
Duration ClusterView::hurried_period() const {
  return std::max<Duration>(kHurriedPeriod, kHurriedPeriodPerLog * plan_.logs.size());
}

void ClusterView::poll() {
  polling_ = true;
  polled_at_ = loop_.now();
  next_poll_ = polled_at_ + (pinned_ ? resting_period() : hurried_period());
  store_.get(kPlanKey, revision_, life_.guard([this](const std::optional<Stored>& stored) {
    polling_ = false;
    store_answered_ |= stored.has_value();
    if (!stored || stored->revision <= revision_) return;
    revision_ = stored->revision;
    Plan next = decode_plan(stored->value);
    replaced_ = pinned_ && next.run != plan_.run;
    if (!replaced_) plan_ = std::move(next);
  }));
}

}  // namespace tidelock
