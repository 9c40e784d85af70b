#include "coordinator/logs/seal.hpp"

#include <set>

namespace tidelock {
namespace {

class Hearing {
 public:
  // The rounds that are `kept` are never vetoed.
  Hearing(const Tail& tail, std::span<const Testimony> members, RoundSet kept = {})
      : code_(tail.ensemble.code), is_recovered_(tail.recovered), kept_(std::move(kept)) {
    TL_ASSERT(members.size() == code_.n);
    for (std::size_t i = 0; i < members.size(); ++i) {
      if (members[i].holding != nullptr)
        answers_.push_back({members[i], *members[i].holding->copy_of(tail.epoch, code_.shard_of(i))});
      forgotten_ += members[i].holding == nullptr && members[i].is_forgotten ? 1 : 0;
    }
  }

  // A member that has run since the epoch opened shows that its head was of this wire version, and sought witnesses.
  void take_one_sure_denial() { takes_one_sure_denial_ = true; }

  std::size_t absent() const { return code_.n - answers_.size(); }
  bool has_too_many_new_disks() const { return answers_.size() - count(&Answer::same_disk) + code_.k > code_.w; }

  // The first round from there on that cannot have been acknowledged.
  std::optional<Round> first_vetoed(Round from) const {
    std::set<Round> edges{from};
    for (const Rounds run : kept_.runs()) edges.insert(run.end);
    for (const Answer& answer : answers_) {
      edges.insert({answer.holding->synced_end, answer.holding->witnessed});
      for (const RoundSet* set : {&answer.sound, &answer.holding->decayed}) {
        for (const Rounds run : set->runs()) edges.insert({run.first, run.end});
      }
    }
    const auto found = std::find_if(edges.lower_bound(from), edges.end(),
                                    [&](Round round) { return kept_.reach(round) == round && is_vetoed(round); });
    return found == edges.end() ? std::nullopt : std::optional(*found);
  }

  // Whether more disks have gone back than the code allows for, since they lack a round that was committed. How much
  // more they once had is then unknown.
  bool has_forgotten(Round committed) const {
    const auto reaches = [&](const Answer& answer) {
      return std::max(answer.sound.end(), answer.holding->decayed.end()) >= committed;
    };
    return count(&Answer::same_process) < code_.veto() && count(reaches) < code_.k;
  }

 private:
  struct Answer : Testimony {
    const RoundSet& sound;
  };

  std::size_t count(auto is_so) const {
    return std::ranges::count_if(answers_, [&](const Answer& each) { return std::invoke(is_so, each); });
  }

  bool is_vetoed(Round round) const {
    const Rounds it{round, round + 1};
    const auto has_decayed = [&](const Answer& answer) { return answer.holding->decayed.overlaps(it); };
    const std::size_t sure =
        count([&](const Answer& answer) { return answer.same_process && round >= answer.holding->synced_end; });
    const std::size_t unsure = count([&](const Answer& answer) {
      return !answer.same_process && !answer.sound.overlaps(it) && !has_decayed(answer);
    });
    // The faults that can be seen use up the allowance.
    const std::ptrdiff_t old = allowance() - std::ptrdiff_t(count(has_decayed));
    // A disk whose label has decayed along with the record is one fault, and not two.
    const std::size_t wiped = count([&](const Answer& answer) { return !answer.same_disk && !has_decayed(answer); });
    const auto denials = [&](std::ptrdiff_t old_disks) {
      return sure + unsure - std::min<std::size_t>(unsure, std::max<std::ptrdiff_t>(old_disks, wiped));
    };
    if (denials(old) >= code_.veto()) return true;
    if (takes_one_sure_denial_ && sure > 0 && absent() > 0 && needed_every_member(round)) return true;
    // One denial is enough for a round that needed every member. But the heads of wire version 8 sought no witnesses,
    // so a full veto is still asked for, with one old disk fewer. That leaves at least one denial that is true.
    return absent() > 0 && allowance() > 1 && needed_every_member(round) && denials(old - 1) >= code_.veto();
  }

  // How many of those that answer may have lost what they had. A machine that has been forgotten is one of the losses,
  // but never the last. Nor any where one denial is a veto, since old disks could then end the segment by themselves.
  std::ptrdiff_t allowance() const {
    const auto losses = static_cast<std::ptrdiff_t>(code_.losses());
    return std::max<std::ptrdiff_t>(1, losses - (code_.veto() == 1 ? 0 : forgotten_));
  }

  // A seal that etcd has lost took rounds in without any witness.
  bool needed_every_member(Round round) const {
    if (code_.is_mirror() || is_recovered_) return false;
    // One that has the mark, or cannot read its marks, says nothing either way.
    const auto lacks_mark = [&](const Answer& answer) { return answer.holding->witnessed <= round; };
    const std::size_t restarted = count([&](const Answer& each) { return lacks_mark(each) && !each.same_process; });
    const std::size_t set_aside = std::max<std::size_t>(allowance(), answers_.size() - count(&Answer::same_disk));
    return count(lacks_mark) - std::min(restarted, set_aside) >= code_.veto();
  }

  Code code_;
  bool is_recovered_;
  bool takes_one_sure_denial_ = false;
  std::ptrdiff_t forgotten_ = 0;
  RoundSet kept_;
  std::vector<Answer> answers_;
};

std::optional<Rounds> end_shown_by(const Hearing& hearing, const LogLayout& log, const RoundSet& readable,
                                   Round committed) {
  const std::optional<Round> end = hearing.first_vetoed(committed);
  const bool accounted_for = committed <= std::max({log.tail.first, log.trimmed, log.lost.end()});
  if (!end || (!accounted_for && hearing.has_forgotten(committed))) return std::nullopt;
  // These may have been acknowledged, and have decayed since. That is a loss to report, and not a torn tail to drop.
  const RoundSet unreadable = readable.missing({committed, *end});
  // But new disks cannot deny even rounds that only one member ever had, and that their writer could send again.
  if (!unreadable.empty() && (hearing.absent() > 0 || hearing.has_too_many_new_disks())) return std::nullopt;
  return Rounds{std::max(committed, unreadable.end()), *end};
}

}  // namespace

std::optional<Rounds> choose_end(const LogLayout& log, std::span<const Testimony> members, const RoundSet& readable,
                                 Round committed, Trust trust) {
  committed = std::max(committed, log.tail.first);
  for (const Testimony& member : members)
    committed = std::max(committed, member.holding == nullptr ? 0 : member.holding->committed);
  if (members[0].holding != nullptr && members[0].same_process) return Rounds{committed, committed};
  if (trust == Trust::operator_) return Rounds{committed, readable.reach(committed)};

  Hearing hearing(log.tail, members);
  if (const auto last = end_shown_by(hearing, log, readable, committed)) return last;
  hearing.take_one_sure_denial();  // Only now, since it may drop rounds that could have been taken in.
  if (const auto last = end_shown_by(hearing, log, readable, committed)) return last;
  if (std::ranges::none_of(members, &Testimony::outlived_etcd)) return std::nullopt;

  std::vector<Testimony> remembering(members.begin(), members.end());
  for (Testimony& member : remembering) member.same_process = member.outlived_etcd;
  RoundSet kept;
  kept.add({committed, readable.reach(committed)});
  return end_shown_by(Hearing(log.tail, remembering, kept), log, readable, committed);
}

}  // namespace tidelock
