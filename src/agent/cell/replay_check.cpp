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

}  // namespace

ReplayCheck::ReplayCheck(Loop& loop, Network& network, const Plan& plan, Subject subject,
                         const std::vector<Shelf>& shelves, Prints& trials, Listener listener)
    : loop_(loop),
      subject_(std::move(subject)),
      sealed_end_(plan.logs[subject_.log].tail.first),
      end_(plan.ended() ? plan.logs[subject_.log].owed_end : plan.end_of(subject_.node)),
      shelves_(shelves),
      trials_(trials),
      listener_(std::move(listener)),
      fetches_(loop, network, plan, std::bind_front(&ReplayCheck::take, this)) {
  std::erase_if(trials_, [&](const auto& prints) { return !subject_.rounds.overlaps(rounds_of(prints)); });
  for (const Shelf& shelf : shelves) {
    if (std::ranges::binary_search(shelf.nodes, subject_.node)) unread_.add(shelf.stretches);
  }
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
    if (verdict != Verdict::unknown) break;
    if (!is_trial() && written.first < next_) break;  // What has passed goes to the log first.
    if (!is_trial()) begin_trial();
    add(trials_, next_, subject_.fingerprint(next_));
  }
  return next_;
}

ReplayCheck::Verdict ReplayCheck::judge(Round round) {
  std::optional<std::uint32_t> earlier = find(recorded_, round);
  // A run that ended within the stretch has left an unfinished record.
  while (!earlier) {
    const StretchId own = subject_.stretches.containing(round);
    const StretchId id = unread_.covers({own, own + 1}) ? own : unread_.next(kUnfinished);
    if (id == kForever) break;
    if (is_asking_ || ask_for(id)) return Verdict::awaited;
    unread_.remove({id, id + 1});
  }
  if (!earlier) earlier = find(trials_, round);
  if (earlier) return *earlier == subject_.fingerprint(round) ? Verdict::same : Verdict::different;
  const auto has_tried_the_tail = [&](const auto& prints) {
    return rounds_of(prints).end > sealed_end_ && rounds_of(prints).end <= round;
  };
  return !is_trial() && std::ranges::any_of(trials_, has_tried_the_tail) ? Verdict::same : Verdict::unknown;
}

// False if no machine has it any more.
bool ReplayCheck::ask_for(StretchId id) {
  std::vector<MachineId> holders;
  for (const Shelf& shelf : shelves_) {
    if (shelf.has(id, subject_.node)) holders.push_back(shelf.machine);
  }
  is_asking_ = !holders.empty();
  if (is_asking_) fetches_.want({{record_key(id), holders[failed_fetches_ % holders.size()], {subject_.node}}});
  return is_asking_;
}

// After a failure it asks again only with the next shelves.
void ReplayCheck::take(const SnapshotOrder& order, const std::optional<std::vector<Snapshot>>& records) {
  if (!records || records->empty() || records->front().cut != order.cut) return void(++failed_fetches_);
  const StretchRecord record = open_record(records->front());
  std::erase_if(recorded_, [&](const auto& prints) { return rounds_of(prints).end <= next_; });
  std::vector<std::uint32_t>& prints = recorded_[record.rounds.first];
  while (prints.size() < record.rounds.count())
    prints.push_back(record.fingerprint(record.rounds.first + prints.size()));
  unread_.remove({stretch_of(order.cut), stretch_of(order.cut) + 1});
  is_asking_ = false;
  loop_.post(life_.guard(listener_.on_record));
}

void ReplayCheck::note_shelves(std::vector<Shelf> shelves) {
  shelves_ = std::move(shelves);
  if (std::exchange(is_asking_, false)) listener_.on_record();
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
