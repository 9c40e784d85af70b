#include "log/gatherer.hpp"

namespace tidelock {
namespace {
constexpr Duration kHedgeAfter = 50ms;  // Then it asks all the others too, and takes the first k.
constexpr Duration kRepairsHedgeAfter = 400ms;
constexpr std::size_t kDecodedBytes = 4 * kLogBatchBytes;

std::vector<MachineId> machines_with(const Segment& segment, Shard shard) {
  std::vector<MachineId> machines;
  for (const Holder& holder : segment.holders) {
    if (holder.shard == shard) machines.push_back(holder.machine);
  }
  return machines;
}

}  // namespace

ErasureCoder Gatherer::coder() const {
  return {access_.directory.run, log_, segment_.epoch, access_.directory.logs[log_].frame_bytes, segment_.code};
}

Round Gatherer::most_rounds(const LogLayout& layout, Code code) {
  return RecordFormat(0, 0, 0, layout.frame_bytes).fit(code.is_mirror() ? kLogBatchBytes : kDecodedBytes);
}

void Gatherer::gather(Segment segment, Rounds rounds, Shard wanted, Done done) {
  TL_ASSERT(!done_);
  const LogLayout& layout = access_.directory.logs[log_];
  // The head has the latest rounds in its memory.
  const bool may_be_recent = layout.tail.state != TailState::idle && segment.rounds.end >= layout.tail.first;
  const bool asks_head = may_be_recent && !segment.code.is_mirror();
  wanted_ = wanted;
  // No network is fuller than a head's, and it gives a batch at a time. So a repair that can wait turns to it last, and
  // so does a node elsewhere that has a backlog. See journal/frames/four-faults-on-real-machines.md.
  const bool has_backlog_elsewhere = wanted == kWhole && access_.urgent && access_.self != layout.tail.head() &&
                                     rounds.count() >= most_rounds(layout, segment.code);
  const bool spares_head = is_patient_repair() || has_backlog_elsewhere;
  last_resort_ = asks_head && spares_head ? layout.tail.head() : kNoMachine;
  if (asks_head && !spares_head) segment.holders.push_back({layout.tail.head(), kWhole});
  segment_ = std::move(segment);
  rounds_ = rounds.within({0, rounds.first + most_rounds(layout, segment_.code)});
  done_ = std::move(done);
  next_held_ = kForever;
  const Task from_whole = [this] { ask_for_copy(kWhole, [this] { ask_for_shards(); }); };
  wanted == kWhole ? from_whole() : ask_for_copy(wanted, from_whole);
}

void Gatherer::ask_for_copy(Shard shard, const Task& otherwise) {
  const auto take = [this, shard, otherwise](const Fetched& answer, const Frames& frames) {
    next_held_ = std::min(next_held_, answer.next_held);
    if (frames.records.empty()) return otherwise();
    finish(shard == wanted_ ? frames : coder().encode(frames, wanted_));
  };
  direct_.fetch(request(shard), machines_with(segment_, shard), take, segment_.code);
}

void Gatherer::ask_for_shards() {
  for (Shard shard = segment_.code.n; shard > 0 && !segment_.code.is_mirror(); --shard) {
    if (shard != wanted_) unasked_.push_back(shard);  // The first k need no arithmetic.
  }
  std::stable_partition(unasked_.begin(), unasked_.end(), [&](Shard shard) { return slow_.contains(shard); });
  if (unasked_.empty()) return ask_another();
  for (std::size_t i = 0; i < segment_.code.k; ++i) ask_another();
  access_.loop.after(is_patient_repair() ? kRepairsHedgeAfter : kHedgeAfter, hedge_.guard([this] {
    while (!unasked_.empty()) ask_another();
  }));
}

void Gatherer::ask_another() {
  if (unasked_.empty()) {
    const std::size_t awaited = std::ranges::count_if(fetchers_, [](const auto& each) { return each.second.busy(); });
    if (shards_.size() + awaited >= segment_.code.k) return;
    const Task give_up = [this] { finish({rounds_.first, coder().format(wanted_), {}}); };
    if (last_resort_ == kNoMachine) return give_up();
    stop_asking();
    segment_.holders.push_back({std::exchange(last_resort_, kNoMachine), kWhole});
    return ask_for_copy(kWhole, give_up);
  }
  const Shard shard = unasked_.back();
  unasked_.pop_back();
  const auto take = [this, shard](const Fetched& answer, const Frames& frames) {
    next_held_ = std::min(next_held_, answer.next_held);
    if (frames.records.empty()) return ask_another();
    shards_.emplace(shard, frames);
    if (shards_.size() < segment_.code.k) return;
    const auto decode = [coder = coder(), shards = stop_asking(), wanted = wanted_] {
      return coder.decode(shards, wanted);
    };
    access_.loop.do_or_share(
        frames.records.size() * segment_.code.k, decode,
        life_.guard([this](const Frames& decoded) { std::exchange(done_, nullptr)(decoded, next_held_); }));
  };
  fetchers_.try_emplace(shard, access_)
      .first->second.fetch(request(shard), machines_with(segment_, shard), take, segment_.code);
}

std::map<Shard, Frames> Gatherer::stop_asking() {
  hedge_.renew();
  has_decoded_ = !shards_.empty();
  unasked_.clear();
  for (const auto& [shard, given] : shards_) slow_.erase(shard);
  for (const auto& [shard, fetcher] : fetchers_) {
    if (fetcher.busy()) slow_.insert(shard);
  }
  std::erase_if(fetchers_, [](const auto& each) { return each.second.busy(); });
  return std::exchange(shards_, {});
}

void Gatherer::finish(const Frames& frames) {
  stop_asking();
  std::exchange(done_, nullptr)(frames, next_held_);
}

}  // namespace tidelock
