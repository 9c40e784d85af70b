#include "log/fanout.hpp"

#include <fmt/format.h>

#include "clock/periods.hpp"
#include "log/shifts.hpp"

namespace tidelock {
namespace {
constexpr Duration kBusyPeriod = 20ms;
constexpr Duration kQuietPeriod = 250ms;
constexpr Duration kLagWindow = 1s;
// In each window. Under overload some member is always the slowest, but not by so much.
constexpr Duration kMostHeldUp = 200ms;
constexpr Duration kSlowestPatience = 10ms;  // After that it is worth a second sync on the others to go on without it.
constexpr Round kLeastBacklog = 4;
constexpr int kLeastLagPercent = 10;  // That is worth reporting.
constexpr std::size_t kMirrorMemoryBytes = 16 * kMiB;

// A mirror's head reads from its own disk's cache. A coded one has no whole frames there, and would have to ask k
// machines.
std::size_t memory_for(const Tail& tail, const Directory& directory, const LogTuning& tuning) {
  if (tail.ensemble.code.is_mirror()) return kMirrorMemoryBytes;
  const auto is_beside = [&](const LogLayout& log) { return log.is_feed && log.tail.head() == tail.head(); };
  return tuning.memory_bytes / std::max<std::size_t>(1, std::ranges::count_if(directory.logs, is_beside));
}

}  // namespace

Fanout::Fanout(LogAccess access, const LogTuning& tuning, LogId log, Tail tail, Replica& replica, Witness& witness,
               const Round& committed, const Round& furthest_read, Task on_change)
    : access_(access),
      tail_(std::move(tail)),
      coder_(std::make_shared<ErasureCoder>(access.directory.run, log, tail_.epoch,
                                            access.directory.logs[log].frame_bytes, tail_.ensemble.code)),
      replica_(replica),
      witness_(witness),
      committed_(committed),
      furthest_read_(furthest_read),
      on_change_(std::move(on_change)),
      most_backlog_(std::max<Round>(kLeastBacklog, tuning.backlog_bytes / frame_bytes())),
      has_spare_memory_(tuning.has_spare_memory),
      end_(tail_.first),
      sent_end_(tail_.first),
      recent_(memory_for(tail_, access.directory, tuning)),
      ticker_(access.loop, kQuietPeriod, [this] { tick(); }) {
  // Only a forged plan can ask for this, and to obey would give one round two values.
  if (replica.synced_end() != 0) throw Failure("the plan opens an epoch of a log that this machine has written before");
  for (const Member& member : std::span(tail_.ensemble.members).subspan(1)) {
    links_.emplace_back(access, member.machine,
                        Replicate{access.directory.run, log, tail_.epoch, tail_.first, 0, member.incarnation},
                        on_change_);
  }
}

void Fanout::connect() { std::ranges::for_each(links_, &MemberLink::connect); }

Round Fanout::synced_end(std::size_t member) const {
  return member == 0 ? std::max(tail_.first, replica_.synced_end()) : links_[member - 1].synced_end();
}

// Of those that are still sent anything.
std::size_t Fanout::slowest() const {
  std::size_t slowest = laggard_ == 0 ? 1 : 0;
  for (std::size_t member = slowest + 1; member <= links_.size(); ++member) {
    if (member != laggard_ && synced_end(member) < synced_end(slowest)) slowest = member;
  }
  return slowest;
}

bool Fanout::backlog_is_full() const { return end_ - synced_end(slowest()) >= most_backlog_; }

void Fanout::append(const Buffers& frames) {
  const std::size_t bytes = Buffer::total_size(frames);
  const Round first = std::exchange(end_, end_ + bytes / frame_bytes());
  const auto code = [coder = coder_, first, frames, committed = committed_] {
    return coder->make(first, frames, committed);
  };
  access_.loop.do_or_share(bytes, code, life_.guard([this](Coded batch) { distribute(std::move(batch)); }));
  if (backlog_is_full()) ticker_.set_period(kBusyPeriod);
}

void Fanout::distribute(Coded batch) {
  const Round first = batch.whole.first;
  early_.emplace(first, std::move(batch));
  while (const auto next = early_.extract(sent_end_)) {
    const auto& [whole, shards] = next.mapped();
    for (std::size_t member = 0; member < shards.size(); ++member) {
      if (member == laggard_) continue;
      member == 0 ? replica_.store(shards[0]) : links_[member - 1].send_records(shards[member]);
    }
    recent_.add(whole);
    sent_end_ = whole.end();
  }
  shed();
}

std::array<Round, Code::kWidest> Fanout::synced_ends(bool needs_plan) const {
  std::array<Round, Code::kWidest> ends{};
  for (std::size_t member = 0; member <= links_.size(); ++member) {
    const bool has_plan = member == 0 ? has_plan_ : links_[member - 1].has_plan();
    if (has_plan || !needs_plan) ends[member] = synced_end(member);
  }
  std::ranges::sort(ends, std::greater());
  return ends;
}

// Against the middle member, so that a head that is itself slow to send blames nobody.
void Fanout::add_member_lags(std::vector<MemberLag>& lags) const {
  const Round middle = synced_ends(false)[tail_.ensemble.code.n / 2];
  for (std::size_t member = 0; member <= links_.size(); ++member) {
    const Round behind = std::min(most_backlog_, middle - std::min(middle, synced_end(member)));
    const auto percent = static_cast<std::uint8_t>(100 * behind / most_backlog_);
    if (percent >= kLeastLagPercent) lags.push_back({tail_.ensemble.members[member].machine, percent});
  }
}

Round Fanout::quorum_end(bool is_tail) const {
  const auto ends = synced_ends(is_tail);
  return ends[tail_.ensemble.code.w - 1];
}

Round Fanout::witnessed_end() const {
  const Code code = tail_.ensemble.code;
  if (code.is_mirror()) return kForever;
  std::array<Round, Code::kWidest> marks{witness_.synced(replica_.place().log)};
  for (std::size_t member = 1; member <= links_.size(); ++member) marks[member] = links_[member - 1].witnessed();
  std::ranges::sort(marks, std::greater());
  return std::max(marks[code.w - 1], synced_ends(false)[code.n - 1]);
}

void Fanout::seek_witnesses(Round end) {
  if (end <= std::max(to_witness_, witnessed_end())) return;
  to_witness_ = end;
  // One that has yet to make up for the last time is not waited for again.
  if (synced_ends(false)[links_.size()] < asked_to_witness_) return ask_witnesses();
  if (std::exchange(awaits_slowest_, true)) return;
  // Members finish a large batch further apart.
  const auto batches =
      static_cast<int>(std::min<Round>(kMostPeriodFactor, (end - witnessed_end()) * frame_bytes() / kLogBatchBytes));
  const int turns = std::max(batches, shifts_for(access_.directory, tail_.ensemble));
  access_.loop.after(kSlowestPatience * turns, life_.guard([this, end] {
    awaits_slowest_ = false;
    witnessed_end() < end ? ask_witnesses() : seek_witnesses(std::exchange(to_witness_, 0));
  }));
}

void Fanout::ask_witnesses() {
  if (to_witness_ <= asked_to_witness_) return;
  asked_to_witness_ = to_witness_;
  witness_.raise(replica_.place().log, to_witness_);
  for (std::size_t member = 1; member <= links_.size(); ++member) {
    if (member != laggard_) links_[member - 1].ask_to_witness(to_witness_);
  }
}

void Fanout::send_probe(std::uint64_t probe) {
  for (std::size_t member = 1; member <= links_.size(); ++member) {
    if (member != laggard_) links_[member - 1].send_probe(probe);
  }
}

bool Fanout::has_quorum_for(std::uint64_t probe) const {
  const auto has_answered = [&](const MemberLink& link) { return link.probe_answered() >= probe; };
  return 1 + std::ranges::count_if(links_, has_answered) >= tail_.ensemble.code.w;
}

RecentRecords Fanout::bequeath(Round end) {
  recent_.truncate(tail_.ensemble.code.is_mirror() ? 0 : end);
  return std::move(recent_);
}

void Fanout::inherit(RecentRecords earlier) {
  if (earlier.end() == tail_.first && std::min(recent_.first(), sent_end_) == tail_.first)
    recent_.inherit(std::move(earlier));
}

// A coded log keeps what its node has yet to read, and what a rewind would read again. To decode those from shards
// would slow a run just when it is behind.
void Fanout::shed() {
  const Round cushion = recent_.most_bytes() / 8 / frame_bytes();
  const Round read = tail_.ensemble.code.is_mirror() ? kForever : furthest_read_ - std::min(furthest_read_, cushion);
  const bool may_grow =
      recent_.is_overfull() && !access_.directory.ended() && has_spare_memory_ != nullptr && has_spare_memory_();
  recent_.shed(std::min(committed_, read), may_grow ? read : kForever, access_.loop.now());
}

void Fanout::tick() {
  shed();
  const Time now = access_.loop.now();
  if (now - held_up_since_ > kLagWindow) std::tie(held_up_, held_up_since_) = std::pair(0ms, now);
  if (!backlog_is_full()) return ticker_.set_period(held_up_ > 0ms ? kBusyPeriod : kQuietPeriod);
  // If all is committed, the others are idle, and only one member is being waited for.
  if (committed_ < end_ || laggard_ || (held_up_ += kBusyPeriod) < kMostHeldUp) return;
  laggard_ = slowest();
  if (laggard_ != 0) links_[*laggard_ - 1].cut_off();
  on_change_();
}

std::string Fanout::notice() const {
  std::vector<MachineId> full;
  for (std::size_t member = 0; member <= links_.size(); ++member) {
    if (member == 0 ? replica_.disk_full() || witness_.disk_full() : links_[member - 1].disk_full())
      full.push_back(tail_.ensemble.members[member].machine);
  }
  if (full.empty() || full.size() + (laggard_ ? 1 : 0) < tail_.ensemble.code.veto()) return {};
  return fmt::format("the disk of machine {} is full; nothing more is acknowledged until there is room",
                     access_.directory.machines[full.front()].name);
}

}  // namespace tidelock
