#include "client/read_client.hpp"

#include <fmt/format.h>

#include "coordinator/facts/progress.hpp"
#include "core/codec.hpp"

namespace tidelock {
namespace {
constexpr Duration kWatchPeriod = 50ms;
constexpr Duration kCoordinatorPatience = 2s;
constexpr int kMostFailedProbes = 200;     // Ten seconds, which is longer than a failover.
constexpr int kMostStandingStatuses = 30;  // They come once a second.
}  // namespace

ReadClient::ReadClient(ClusterView& view, LogId log, Rounds rounds, bool follow)
    : view_(view),
      log_(log),
      rounds_(rounds),
      follow_(follow),
      reader_(view.access(), log),
      prober_(view.access(), log),
      ticker_(view.loop(), kWatchPeriod, [this] { watch(); }) {
  if (!view.cluster().open.contains(view.plan().run)) view.hurry();
  if (!follow) learn_end();
}

void ReadClient::next(std::function<void(std::optional<Frames>)> done) {
  done_ = std::move(done);
  asked_at_ = view_.loop().now();
  go_on();
}

void ReadClient::go_on() {
  if (!done_ || held_) return;
  if (rounds_.empty()) return std::exchange(done_, nullptr)(std::nullopt);
  const Rounds wanted = follow_ || end_known_ ? rounds_ : rounds_.within({0, committed_});
  if (reader_.busy() || wanted.empty()) return;
  reader_.read(wanted, [this](const Frames& frames) {
    const Round trimmed = view_.plan().logs[log_].trimmed;
    if (frames.records.empty() && may_begin_later_ && !has_given_ && trimmed > rounds_.first) {
      rounds_.first = trimmed;
      return view_.loop().post(life_.guard([this] { go_on(); }));
    }
    if (frames.records.empty()) throw Failure(reader_.obstacle(rounds_.first).value_or("a round cannot be read"));
    held_ = frames;
    held_since_ = view_.loop().now();
    hand_over();
  });
}

// An output that is made again may get other input, if a feed is sealed short meanwhile. It stays in its epoch, so only
// a plan that was read after these frames came can show whether they follow from those that were given before.
void ReadClient::hand_over() {
  const Plan& plan = view_.plan();
  const LogLayout& log = plan.logs[log_];
  const bool enters_tail =
      given_in_ != log.tail.epoch &&
      RecordFormat(plan.run, log_, log.tail.epoch, log.frame_bytes).is_sound(held_->first, held_->records, 0);
  if (enters_tail && has_given_ && log.catching_up() && plan.logs.front().is_feed) {
    if (!view_.read_since(held_since_)) return;
    view_.check_run_exists();
  }
  if (enters_tail) given_in_ = log.tail.epoch;
  has_given_ = true;
  // While the output gets nearer to a ceiling, its end will be known in time.
  if (log.catching_up() && log.least_sure_end() < kForever) failed_probes_ = 0;
  const Frames frames = *std::exchange(held_, std::nullopt);
  rounds_.first = frames.end();
  if (done_) std::exchange(done_, nullptr)(frames);
}

void ReadClient::watch() {
  view_.check_run_exists();
  if (held_) return hand_over();
  const Time now = view_.loop().now();
  if (!done_ || now - asked_at_ < kWatchPeriod) return;
  view_.hurry();
  if (!follow_ || !view_.plan().expects_more(log_)) learn_end();
  // While the log has no head, only the coordinator can say how much of it may be read.
  if (now - asked_at_ < 1s || now < ask_status_at_) return;
  ask_status_at_ = now + kCoordinatorPatience;
  call_ ? read_progress_note() : ask_coordinator();
}

void ReadClient::ask_coordinator() {
  call_ = std::make_unique<ControlCall>(view_, Request{.run = view_.plan().run}, [this](const Answer& answer) {
    call_.reset();
    ask_status_at_ = view_.loop().now() + 1s;
    if (answer.status.run != view_.plan().run || log_ >= answer.status.logs.size()) return;
    if (answer.status.state == RunState::done) done_in_ = answer.status.generation;
    // Another epoch's rounds must not be sought in this one, which may have other bytes for them, never acknowledged.
    if (answer.status.logs[log_].epoch != view_.plan().logs[log_].tail.epoch) return;
    committed_ = answer.status.logs[log_].committed;
    reader_.note_committed(committed_);
    watch_catching_up(answer.status);
    go_on();
  });
}

// What an abandoned tail had saved is in no segment, so it is never called lost, though its input may be.
void ReadClient::watch_catching_up(const Status& status) {
  const LogLayout& log = view_.plan().logs[log_];
  const Rounds owed{std::max(log.tail.first, prober_.committed()), std::min(committed_, log.least_sure_end())};
  const auto moves = [](const NodeStatus& node) { return node.report.pid != 0 && node.report.rate > 0; };
  if (follow_ || !owed.contains(rounds_.first) || std::ranges::any_of(status.nodes, moves))
    return void(standing_statuses_ = 0);
  if (++standing_statuses_ < kMostStandingStatuses) return;
  throw Failure(
      fmt::format("{} may have more from round {} on, once that is computed again, but the graph stands still; see "
                  "`tidelock status`",
                  log.title(), rounds_.first));
}

// The coordinator may be on the very machine that this client is cut off from. What it leaves in etcd is a second old.
void ReadClient::read_progress_note() {
  const std::string key = progress_key(view_.plan().run);
  if (!progress_ || progress_->key() != key) progress_.emplace(view_.store(), key);
  progress_->get(life_.guard([this](const std::optional<Stored>& stored) {
    if (!stored || stored->value.empty()) return;
    const auto progress = decode<Progress>(stored->value);
    if (progress.run != view_.plan().run || log_ >= progress.logs.size()) return;
    if (progress.logs[log_].epoch != view_.plan().logs[log_].tail.epoch) return;
    committed_ = std::max(committed_, progress.logs[log_].committed);
    reader_.note_committed(committed_);
    go_on();
  }));
}

// Status gives only a lower bound, and to end there in silence would pass part of the log off as all of it.
void ReadClient::give_up_in_time() {
  if (follow_ || ++failed_probes_ < kMostFailedProbes || rounds_.first < committed_) return;
  throw Failure(fmt::format("{} may have more from round {} on, but its machines cannot say; see `tidelock status`",
                            view_.plan().logs[log_].title(), rounds_.first));
}

void ReadClient::learn_end() {
  if (end_known_ || std::exchange(probing_, true)) return;
  prober_.ask_end([this](std::optional<LogReader::End> answer) {
    probing_ = false;
    const Plan& plan = view_.plan();
    // When a run stops, frames of output may be on their way to the disks, and a follower is owed those too.
    const bool must_be_last = follow_ && !plan.logs[log_].is_feed;
    std::optional<Round> end;
    if (follow_ && plan.expects_more(log_)) return;  // It has been resumed meanwhile.
    if (answer && (answer->last || !must_be_last)) end = answer->committed;
    // With no word from any machine, the plan may be from an etcd that has gone back to before a resumption.
    // It surely is if the head has more than the plan allows for.
    const bool is_confirmed = answer ? answer->committed <= plan.options.rounds : done_in_ == plan.generation;
    const bool is_whole = is_confirmed && plan.most_rounds == plan.options.rounds && !plan.logs[log_].tail.recovered &&
                          plan.logs[log_].least_sure_end() <= plan.options.rounds;
    if (plan.state == RunState::done && !plan.logs[log_].is_feed && (end || is_whole)) {
      end = std::max(end.value_or(0), plan.options.rounds);
    }
    if (!end) return give_up_in_time();
    end_known_ = true;
    if (plan.failed() && *end < plan.options.rounds) failure_ = plan.failure;
    rounds_.end = std::min(rounds_.end, *end);
    go_on();
  });
}

}  // namespace tidelock
