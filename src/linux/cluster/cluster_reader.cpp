#include "linux/cluster/cluster_reader.hpp"

#include <spdlog/spdlog.h>
#include <thread>

#include "cluster/versions.hpp"
#include "graph/cut.hpp"
#include "linux/cluster/saved_observation.hpp"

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
      pause_(std::move(pause)),
      first_(rounds.first) {
  open();
}

Round ClusterReader::start_in(const Plan& plan) const {
  if (const std::optional<Guest>& guest = plan.options.guest) return is_feed_ ? guest->cut() : guest->from;
  if (plan.options.is_original() || !plan.has_started()) return plan.options.from;
  return plan.logs[plan.find_log(name_, is_feed_)].trimmed;  // A replay or an import has no retention.
}

// It keeps to the run that it finds first.
void ClusterReader::open() {
  if (!unchecked_ && rounds_.first > first_) {
    unchecked_ = stored_ ? stored_->plan() : session_->view().plan();
    unchecked_may_lag_ = !stored_;
  }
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
  const auto turns_to_host = [&](const Plan& plan) {
    const std::optional<Guest>& guest = plan.options.guest;
    const bool is_shared = is_feed_ && guest && guest->follows(name_);
    if (rounds_.first == kItsStart) first_ = rounds_.first = is_shared ? 0 : start_in(plan);
    if (!is_shared) return false;
    cluster_.run = {guest->host_name, guest->host};
    return true;
  };
  if (cluster_.is_stopped()) {
    if (is_feed_ || rounds_.first == kItsStart) turns_to_host(stored_plan(cluster_.dir, cluster_.run));
    const Plan& plan = stored_.emplace(cluster_.dir, name_, is_feed_, rounds_, cluster_.run).plan();
    cluster_.run = {plan.name, plan.run};
    frame_bytes_ = stored_->frame_bytes();
    return check_history(plan);
  }
  session.await_observation();
  if (turns_to_host(view.plan())) return open();
  cluster_.run = view.choice();
  const LogId log = view.plan().find_log(name_, is_feed_);
  frame_bytes_ = view.plan().logs[log].frame_bytes;
  live_.emplace(session.view(), log, rounds_, follow_);
  ask_for_more();
}

void ClusterReader::begin_with_what_is_kept() {
  if (live_) live_->begin_with_what_is_kept();
}

void ClusterReader::ask_for_more() {
  live_->next([this](std::optional<Frames> frames) {
    answer_.emplace(std::move(frames));
    session_->loop().stop();
  });
}

std::optional<Frames> ClusterReader::next() {
  while (!rounds_.empty()) {
    if (stored_ && follow_ && (is_feed_ ? stored_->plan().under_way() : !stored_->plan().ended()) &&
        !stored_->has_more()) {
      await_restart();
    } else if (stored_ || session_->run_until([this] { return answer_ && is_history_settled(); }, kFolderCheckPeriod)) {
      check_history(stored_ ? stored_->plan() : session_->view().plan());
      std::optional<Frames> frames = stored_ ? stored_->next() : *std::exchange(answer_, std::nullopt);
      if (!frames && follow_ && !is_feed_) refuse_failed_end();
      rounds_.first = frames ? frames->end() : rounds_.end;
      if (frames && live_) ask_for_more();
      return frames;
    } else if (cluster_.is_stopped()) {
      open();
    }
  }
  return std::nullopt;
}

// A follower is owed the whole run, and a graph that has failed may yet be resumed.
void ClusterReader::refuse_failed_end() {
  const bool is_short = stored_ && stored_->plan().failed() && rounds_.first < stored_->plan().options.rounds;
  const std::string failure = is_short ? stored_->plan().failure : live_ ? live_->failure() : "";
  if (failure.empty()) return;
  answer_.emplace();  // Whoever asks again is refused again.
  throw Failure(fmt::format("output {} ends at round {}, since run {} has failed: {}", name_, rounds_.first,
                            cluster_.run.name, failure));
}

bool ClusterReader::is_history_settled() {
  const auto is_unsettled = [](const LogLayout& log) { return log.is_feed && log.tail.is_being_sealed(); };
  return !unchecked_ || std::ranges::none_of(session_->view().plan().logs, is_unsettled);
}

// While its cluster was not running, the folder may have been put back from a backup.
void ClusterReader::check_history(const Plan& plan) {
  std::optional<Plan> before = std::exchange(unchecked_, std::nullopt);
  if (!before || plan.options.rerun) return;
  const LogId log = plan.find_log(name_, is_feed_);
  const bool may_lag = unchecked_may_lag_ && plan.seen.includes(before->last_served()) &&
                       !has_cut_off(plan.logs[log], before->logs.at(log), rounds_.first);
  const std::vector<Round> ends = may_lag ? common_input_told(*before, plan) : common_input(*before, plan);
  if (ends.empty() || rounds_.first <= std::ranges::min(ends)) return;
  const Graph graph = stored_ ? stored_observation(cluster_.dir, cluster_.run)->graph() : session_->graph();
  const Round common = is_feed_ ? ends.at(log) : rounds_from_input(graph, ends)[graph.log(log).node];
  if (rounds_.first <= common) return;
  unchecked_ = std::move(before);  // Whoever asks again is refused again.
  throw Failure(fmt::format("{} now has another version of run {}, which lacks the input of rounds {} up to {}",
                            cluster_.dir, plan.name, std::max(common, first_), rounds_.first));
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
