#include "client.hpp"

#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include "linux/disk/stored_plans.hpp"

namespace tidelock::python {
namespace {
constexpr Duration kPausePeriod = 50ms;
constexpr Duration kTimeForFirstCalls = 60s;
constexpr Duration kFolderCheckPeriod = 200ms;
}  // namespace

Client::Client(const ClusterAccess& access, Task pause)
    : ClientSession(access), pauses_(loop(), kPausePeriod, std::move(pause)) {}

Feeder::Feeder(ClusterLocation cluster, const std::string& node, Round first, Task pause)
    : cluster_(std::move(cluster)), client_(cluster_.resolve(), std::move(pause)) {
  const LogId log = client_.await_feed(node);
  frame_bytes_ = client_.view().plan().logs[log].frame_bytes;
  feed_.emplace(client_.view(), log, first);
  feed_->on_refused = [](const Refused& refused) { throw BadInput(explain(refused)); };
  feed_->on_acked = [this](const Acked&) { client_.loop().stop(); };
  if (first > 0) await([this] { return feed_->settled(); });  // Only the head knows that the feed has got so far.
}

void Feeder::write(ByteView frames) {
  if (frames.size() % frame_bytes_ != 0) {
    throw BadInput(fmt::format("{} bytes are not a whole number of frames of {}", frames.size(), frame_bytes_));
  }
  if (std::exchange(interrupted_, true)) {
    throw Failure(fmt::format("a write did not finish; open the feed again, and resend from round {}", acked()));
  }
  while (!frames.empty()) {
    await([this] { return feed_->room() > 0; });
    const std::size_t size = std::min(frames.size(), feed_->room() * frame_bytes_);
    feed_->push(Buffer::copy_of(frames.first(size)));
    frames = frames.subspan(size);
  }
  await([this] { return feed_->settled(); });
  interrupted_ = false;
}

void Feeder::await(const std::function<bool()>& done) {
  while (!done() && !client_.run_until(done, kFolderCheckPeriod)) {
    if (cluster_.is_stopped()) throw Failure(fmt::format("the cluster has ended; resend from round {}", acked()));
  }
}

BackgroundCluster::BackgroundCluster(const LocalCluster::Options& options) {
  thread_ = start_thread("cluster", [this, options] {
    bool is_ready = false;
    try {
      // A run that was interrupted goes on at full speed, and would trim what the first calls are about.
      const auto may_trim = [](const Plan& plan) { return !plan.ended() && plan.options.retain != kForever; };
      LocalCluster::Options with_hold = options;
      with_hold.hold_trims = std::ranges::any_of(stored_plans(options.dir), may_trim);
      LocalCluster cluster(loop_, with_hold);
      loop_.after(kTimeForFirstCalls, [&] { cluster.let_trim(); });
      cluster.on_ready = [&] { is_ready = true, ready_.set_value(cluster.page_url()); };
      loop_.run();
    } catch (const std::exception& error) {
      is_ready ? spdlog::error("{}", error.what()) : ready_.set_exception(std::current_exception());
    }
  });
  page_url_ = ready_.get_future().get();
}

void BackgroundCluster::close() {
  loop_.stop();
  thread_ = {};
}

}  // namespace tidelock::python
