#include "cluster/sim_source.hpp"

#include <list>

#include "client/synthetic_feed.hpp"
#include "cluster/store_bypass.hpp"

namespace tidelock::sim {

SimSource::SimSource(Process& agent, const Workload& workload, SourceJob job)
    : agent_(agent), process_(agent.computer().spawn("source")), job_(std::move(job)) {
  if (job_.command != kSynthesize) {
    workload.run_source(job_, *this);
    return;
  }
  be_a_client([&process = process_, names = job_.feeds, noise = workload.synthetic](ClusterView& view) {
    auto& feeds = process.emplace<std::list<SyntheticFeed>>();
    for (const std::string& name : names) feeds.emplace_back(view, view.plan().find_log(name, true), noise);
  });
}

SimSource::~SimSource() {
  if (!escapee_) process_.kill();
}

void SimSource::be_a_client(std::function<void(ClusterView&)> main) {
  const StoreBypass::Way way{job_.address, {.to = job_.incarnation}};
  auto& store = process_.emplace<StoreBypass>(process_.loop(), process_.network(), process_.store(),
                                              [way] { return std::optional(way); });
  auto& view = process_.emplace<ClusterView>(process_.loop(), process_.network(), store, RunChoice{.run = job_.run});
  auto& waiting = process_.emplace<std::optional<Ticker>>();
  waiting.emplace(process_.loop(), 20ms, [&view, &waiting, job = job_, main = std::move(main)] {
    if (view.plan().logs.empty()) return;
    waiting.reset();
    for (const std::string& feed : job.feeds)
      view.send_as(view.plan().find_log(feed, true), {.token = job.token, .machine = job.machine});
    main(view);
  });
}

void SimSource::print(std::function<Buffer()> next) { next_ = std::move(next); }

void SimSource::want(std::size_t bytes) {
  wanted_ = bytes;
  if (bytes > 0 && next_ && !std::exchange(is_delivering_, true))
    agent_.after(100us, life_.guard([this] { deliver(); }));
}

void SimSource::deliver() {
  is_delivering_ = false;
  if (pipe_.empty() && process_.alive()) pipe_ = next_();
  if (pipe_.empty() || wanted_ == 0) return;
  const Buffer piece = pipe_.slice(0, std::min(wanted_, pipe_.size()));
  pipe_ = pipe_.slice(piece.size());
  on_printed(piece);
  want(wanted_);
}

std::optional<std::string> SimSource::ending() const {
  return process_.alive() || !pipe_.empty() ? std::nullopt : std::optional<std::string>("was killed");
}

}  // namespace tidelock::sim
