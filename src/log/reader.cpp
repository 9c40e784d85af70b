#include "log/reader.hpp"

#include <fmt/format.h>

namespace tidelock {
namespace {
constexpr Duration kRetry = 15ms;
constexpr std::size_t kMostAsked = 4;
}  // namespace

std::optional<std::string> LogReader::obstacle(Round round) const {
  if (!layout().keeps({round, round + 1})) {
    return fmt::format("{} starts at round {}: earlier rounds were trimmed", layout().title(), layout().trimmed);
  }
  if (layout().lost.covers({round, round + 1})) {
    return fmt::format("{} has lost every copy of rounds {}", layout().title(), layout().lost.to_string());
  }
  return std::nullopt;
}

void LogReader::read(Rounds wanted, std::function<void(Frames)> done) {
  TL_ASSERT(!busy() && !wanted.empty());
  wanted_ = wanted;
  done_ = std::move(done);
  access_.loop.post(life_.guard([this] { attempt(); }));
}

void LogReader::note_committed(Round end) {
  const bool awaits_head = busy() && fetcher_.busy() && wanted_.first >= committed_;
  committed_ = std::max(committed_, end);
  access_.note_told(log_, end);
  if (awaits_head && wanted_.first < end) fetcher_.give_up_on_source();  // Any holder will do now.
}

void LogReader::attempt() {
  const RunId run = access_.directory.run;
  if (obstacle(wanted_.first)) {
    return std::exchange(done_, nullptr)({wanted_.first, RecordFormat(run, log_, 0, layout().frame_bytes), {}});
  }
  note_committed(layout().tail.first);
  const Segment segment = layout().segment_of(wanted_.first);
  const bool follow = wanted_.first >= committed_;
  has_followed_ = follow;
  if (segment.holders.empty()) return access_.loop.after(kRetry, life_.guard([this] { attempt(); }));  // It is idle.
  const Round end = follow ? kForever : std::min(committed_, segment.rounds.end);
  // A head may still have lost rounds in memory. Whether a reader stops at them must not depend on that.
  const Round kept_end = layout().kept(wanted_).reach(wanted_.first);
  const Rounds rounds =
      wanted_.within({segment.rounds.first, std::min({end, kept_end, layout().lost.next(wanted_.first)})});
  const auto take = [this](const Frames& frames, Duration pause) {
    if (!frames.records.empty()) return std::exchange(done_, nullptr)(frames);
    access_.loop.after(pause, life_.guard([this] { attempt(); }));
  };
  if (!follow)
    return gatherer_.gather(segment, rounds, kWhole, [take](const Frames& frames, Round) { take(frames, kRetry); });
  fetcher_.fetch({run, log_, segment.epoch, rounds, true}, {layout().tail.head()},
                 [this, take](const Fetched& answer, const Frames& frames) {
                   note_committed(answer.committed);
                   take(frames, answer.from_head ? 0ms : kRetry);
                 });
}

void LogReader::ask_end(std::function<void(std::optional<End>)> done) {
  const Tail& tail = layout().tail;
  // The plan has an idle log's end, but a machine must confirm it, or a restored etcd could pass part off as the whole.
  std::vector sources{tail.head()};
  const std::vector<Member>& members = tail.ensemble.members;
  if (tail.state == TailState::open && unanswered_ % 2 == 1 && members.size() > 1)
    sources = {members[1 + unanswered_ / 2 % (members.size() - 1)].machine};
  const std::vector<Machine>& machines = access_.directory.machines;
  for (MachineId id = 0; tail.state == TailState::idle && id < machines.size() && sources.size() < kMostAsked; ++id) {
    if (machines[id].up) sources.push_back(id);
  }
  fetcher_.fetch(
      {access_.directory.run, log_, tail.epoch, {}, true}, sources,
      [this, sure = layout().least_sure_end(), done = std::move(done)](const Fetched& answer, const Frames&) {
        note_committed(answer.committed);
        unanswered_ = answer.from_head ? 0 : unanswered_ + 1;
        const bool known = answer.from_head && answer.committed >= sure;
        done(known ? std::optional(End{answer.committed, answer.last}) : std::nullopt);
      });
}

}  // namespace tidelock
