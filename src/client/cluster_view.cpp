#include "client/cluster_view.hpp"

namespace tidelock {

ClusterView::ClusterView(Loop& loop, Network& network, Store& store)
    : loop_(loop), network_(network), store_(store), ticker_(loop, 25ms, [this] {
        if (!polling_ && loop_.now() >= next_poll_) poll();
      }) {
  poll();
}

void ClusterView::poll() {
  polling_ = true;
  polled_at_ = loop_.now();
  next_poll_ = polled_at_ + (pinned_ ? kRestingPeriod : kHurriedPeriod);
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
