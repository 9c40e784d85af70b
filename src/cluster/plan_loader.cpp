#include "cluster/plan_loader.hpp"

namespace tidelock {

void PlanLoader::load(const RecordHash& digest, std::function<void(std::optional<Plan>)> done) {
  if (std::exchange(wanted_, digest) != digest) misses_ = 0;
  life_.renew();
  done_ = std::move(done);
  read({records_prefix(run_), misses_ > 0 ? kAbsent : since_}, kAbsent);
}

void PlanLoader::read(const Scan& scan, Revision began_at) {
  store_.scan(scan, life_.guard([this, scan, began_at](const std::optional<Page>& page) {
    if (!page) return std::exchange(done_, nullptr)(std::nullopt);
    for (const auto& [key, value] : page->values) records_[key] = value;
    const Revision first = began_at == kAbsent ? page->revision : began_at;
    if (!page->next.empty()) return read({scan.prefix, scan.since, page->next}, first);
    since_ = first;
    assemble();
  }));
}

void PlanLoader::assemble() {
  std::optional<Plan> plan = from_records(run_, wanted_, records_);
  misses_ = plan ? 0 : misses_ + 1;
  if (plan) {
    // Those of the versions in between are let go. If a later one was read as well, its first load will miss.
    // Those of an earlier format cannot be made again from the plan.
    if (Records own; to_records(*plan, own) == wanted_) records_ = std::move(own);
  }
  std::exchange(done_, nullptr)(std::move(plan));
}

}  // namespace tidelock
