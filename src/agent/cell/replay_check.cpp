#include "agent/cell/replay_check.hpp"

namespace tidelock {
namespace {

constexpr Round kLongestTrial = Round{1} << 20;
constexpr Duration kTrialPeriod = 1s;

Rounds rounds_of(const ReplayCheck::Prints::value_type& prints) {
  return {prints.first, prints.first + prints.second.size()};
}

std::optional<std::uint32_t> find(const ReplayCheck::Prints& all, Round round) {
  for (const auto& prints : all) {
    if (rounds_of(prints).contains(round)) return prints.second[round - prints.first];
  }
  return std::nullopt;
}

void add(ReplayCheck::Prints& all, Round round, std::uint32_t fingerprint) {
  const auto before = std::ranges::find(all, round, [](const auto& prints) { return rounds_of(prints).end; });
  (before != all.end() ? before->second : all[round]).push_back(fingerprint);
}

std::map<MachineId, RoundSet> records_by_machine(const std::vector<Shelf>& shelves, NodeId node) {
  std::map<MachineId, RoundSet> records;
  for (const Shelf& shelf : shelves) {
    if (std::ranges::binary_search(shelf.nodes, node)) records[shelf.machine].add(shelf.stretches);
  }
  return records;
}

}  // namespace

ReplayCheck::ReplayCheck(Loop& loop, Network& network, const Plan& plan, Subject subject,
                         const std::vector<Shelf>& shelves, Prints& trials, Listener listener)
    : loop_(loop),
      subject_(std::move(subject)),
      sealed_end_(plan.logs[subject_.log].tail.first),
      end_(plan.ended() ? plan.logs[subject_.log].owed_end : plan.end_of(subject_.node)),
      unread_(records_by_machine(shelves, subject_.node)),
      trials_(trials),
      listener_(std::move(listener)),
      fetches_(loop, network, plan, std::bind_front(&ReplayCheck::take, this)) {
  std::erase_if(trials_, [&](const auto& prints) { return !subject_.rounds.overlaps(rounds_of(prints)); });
}

Round ReplayCheck::examine(Rounds written) {
  for (next_ = std::max(next_, written.first); !is_over_; ++next_) {
    const Round round = subject_.rounds.next(next_);
    if (is_trial() && round >= std::min(end_, *trial_first_ + kLongestTrial)) return end_trial(), next_;
    next_ = std::max(next_, std::min(round, written.end));
    if (next_ >= written.end) break;
    const Verdict verdict = judge(next_);
    if (verdict == Verdict::same) continue;
    if (verdict == Verdict::different) is_over_ = true, listener_.on_difference(next_);
    if (verdict == Verdict::unrecorded) give_up_soon();
    if (verdict != Verdict::unknown) break;
    if (!is_trial() && written.first < next_) break;  // What has passed goes to the log first.
    if (!is_trial()) begin_trial();
    add(trials_, next_, subject_.fingerprint(next_));
  }
  return next_;
}

ReplayCheck::Verdict ReplayCheck::judge(Round round) {
  const StretchId own = subject_.stretches.containing(round);
  if (is_reading({own, own + 1}) || is_reading(partial_records({own, own + 1})) || is_reading({kUnfinished, kPartial}))
    return Verdict::awaited;
  const std::uint32_t fingerprint = subject_.fingerprint(round);
  bool is_recorded = false;
  for (const StretchRecord& record : records_) {
    if (!record.rounds.contains(round)) continue;
    if (record.fingerprint(round) != fingerprint) return Verdict::different;
    is_recorded = true;
  }
  if (is_recorded) return Verdict::same;
  if (subject_.away.covers({round, round + 1})) return Verdict::unrecorded;
  if (const auto tried = find(trials_, round)) return *tried == fingerprint ? Verdict::same : Verdict::different;
  const auto has_tried_the_tail = [&](const auto& prints) {
    return rounds_of(prints).end > sealed_end_ && rounds_of(prints).end <= round;
  };
  return !is_trial() && std::ranges::any_of(trials_, has_tried_the_tail) ? Verdict::same : Verdict::unknown;
}

// Asks for the next of those records, unless all have been read.
bool ReplayCheck::is_reading(Rounds ids) {
  const auto holder = std::ranges::find_if(unread_, [&](const auto& each) { return each.second.overlaps(ids); });
  if (holder == unread_.end()) return false;
  if (!std::exchange(is_asking_, true))
    fetches_.want({{record_key(holder->second.next(ids.first)), holder->first, {subject_.node}}});
  return true;
}

// After a failure it asks again only with the next shelves.
void ReplayCheck::take(const SnapshotOrder& order, const std::optional<std::vector<Snapshot>>& records) {
  if (!records || records->empty() || records->front().cut != order.cut) return;
  const StretchRecord record = open_record(records->front());
  std::erase_if(records_, [&](const StretchRecord& each) { return each.rounds.end <= next_; });
  records_.push_back({record.rounds, Buffer::copy_of(record.fingerprints.view())});
  const Rounds id{stretch_of(order.cut), stretch_of(order.cut) + 1};
  const bool is_partial = id.first >= kPartial;  // Then its copies are all alike.
  if (is_partial) partials_read_.add(id);
  for (auto& [machine, ids] : unread_) {
    if (is_partial || machine == order.source) ids.remove(id);
  }
  is_asking_ = false;
  loop_.post(life_.guard(listener_.on_record));
}

// The last cell's partial records come only once it is over. This one's have only rounds that it has let pass.
void ReplayCheck::note_shelves(const std::vector<Shelf>& shelves) {
  auto before = std::exchange(unread_, records_by_machine(shelves, subject_.node));
  for (auto& [machine, ids] : unread_) {
    before[machine].add(partials_read_.missing({kPartial, kForever}));
    ids = ids.within(before[machine]);
  }
  if (std::exchange(is_asking_, false) || stuck_at_ == next_) listener_.on_record();
}

Rounds ReplayCheck::unrecorded_from(Round round) const {
  const StretchId next = subject_.stretches.containing(round) + 1;
  const StretchId last = subject_.stretches.containing(sealed_end_);
  StretchId recorded = last + 1;
  for (const auto& [machine, ids] : unread_) {
    const StretchId partial = ids.next(partial_records({next, last}).first);
    recorded = std::min({recorded, ids.next(next), partial == kForever ? kForever : stretch_of_partial(partial)});
  }
  Round end = std::min(sealed_end_, subject_.stretches.end_of(recorded - 1));
  for (const StretchRecord& record : records_) {
    if (record.rounds.first > round) end = std::min(end, record.rounds.first);
  }
  return {round, end};
}

// A partial record may be on its way to a disk, and what has passed is on its way to the log.
void ReplayCheck::give_up_soon() {
  if (std::exchange(stuck_at_, next_) == next_) return;
  loop_.after(kTrialPeriod, life_.guard([this, round = next_] {
    if (next_ != round || is_over_) return;
    if (judge(round) != Verdict::unrecorded) return stuck_at_.reset();
    is_over_ = true;
    listener_.on_unrecorded(unrecorded_from(round));
  }));
}

void ReplayCheck::begin_trial() {
  trial_first_ = next_;
  if (next_ < sealed_end_) end_ = std::min(end_, sealed_end_);
  watch_trial();
}

// An abandoned tail's ceiling may be far off, but what it saved unseen is a moment's worth. Any other trial ends early
// only if it stands, as at input that is lost.
void ReplayCheck::watch_trial() {
  loop_.after(kTrialPeriod, life_.guard([this, before = next_] {
    trial_first_ >= sealed_end_ || next_ == before ? end_trial() : watch_trial();
  }));
}

void ReplayCheck::end_trial() {
  if (!std::exchange(is_over_, true)) listener_.on_trial_over();
}

}  // namespace tidelock
