#include "linux/cluster/cluster_reader.hpp"

#include <spdlog/spdlog.h>
#include <thread>

namespace tidelock {
namespace {
constexpr Duration kPausePeriod = 50ms;
constexpr Duration kFolderCheckPeriod = 200ms;
}  // namespace

ClusterReader::ClusterReader(ClusterLocation cluster, std::string name, bool is_feed, Rounds rounds, bool follow,
                             Task pause)
    : cluster_(std::move(cluster)),
      name_(std::move(name)),
      is_feed_(is_feed),
      rounds_(rounds),
      follow_(follow),
      pause_(std::move(pause)) {
  open();
}

// It keeps to the run that it finds first.
void ClusterReader::open() {
  stored_.reset();
  live_.reset();
  pauses_.reset();
  answer_.reset();
  ClientSession& session = session_.emplace(cluster_.resolve().read_only());
  pauses_.emplace(session.loop(), kPausePeriod, pause_);
  const ClusterView& view = session.view();
  const auto await_folder = [&](const std::function<bool()>& done, Duration timeout) {
    session.run_until([&] { return cluster_.dir.empty() || cluster_.is_stopped() || done(); }, timeout);
  };
  await_folder([&] { return view.store_answered(); }, kNever);
  // `run` may be about to submit the folder's first.
  const auto is_settled = [&] { return view.cluster().latest != 0 || view.cluster().is_established; };
  await_folder(is_settled, ClientSession::kPatience);
  if (cluster_.is_stopped()) {
    const Plan& plan = stored_.emplace(cluster_.dir, name_, is_feed_, rounds_, cluster_.run).plan();
    cluster_.run = {plan.name, plan.run};
    frame_bytes_ = stored_->frame_bytes();
    return;
  }
  session.await_observation();
  cluster_.run = view.choice();
  const LogId log = view.plan().find_log(name_, is_feed_);
  frame_bytes_ = view.plan().logs[log].frame_bytes;
  live_.emplace(session.view(), log, rounds_, follow_);
  ask_for_more();
}

void ClusterReader::ask_for_more() {
  live_->next([this](std::optional<Frames> frames) {
    answer_.emplace(std::move(frames));
    session_->loop().stop();
  });
}

std::optional<Frames> ClusterReader::next() {
  while (!rounds_.empty()) {
    if (stored_ && follow_ && !stored_->plan().ended() && !stored_->has_more()) {
      await_restart();
    } else if (stored_ || session_->run_until([this] { return answer_.has_value(); }, kFolderCheckPeriod)) {
      std::optional<Frames> frames = stored_ ? stored_->next() : *std::exchange(answer_, std::nullopt);
      rounds_.first = frames ? frames->end() : rounds_.end;
      if (frames && live_) ask_for_more();
      return frames;
    } else if (cluster_.is_stopped()) {
      open();
    }
  }
  return std::nullopt;
}

// To end here would pass part of the run off as all of it.
void ClusterReader::await_restart() {
  spdlog::warn("the cluster in {} is not running, and run {} has not ended; waiting at round {}", cluster_.dir,
               cluster_.run.name, rounds_.first);
  // It may start, finish and stop between two looks.
  const Position seen = stored_->plan().version;
  while (cluster_.is_stopped() && stored_plan(cluster_.dir, cluster_.run).version == seen) {
    pause_();
    std::this_thread::sleep_for(kFolderCheckPeriod);
  }
  open();
}

}  // namespace tidelock
