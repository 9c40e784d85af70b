// Puts every small history before choose_end. model/ shows that the rule is right whatever the order of events; this
// shows that the code is that rule, also for codes too wide to model.
#include <fmt/format.h>
#include <gtest/gtest.h>

#include "coordinator/logs/seal.hpp"

namespace tidelock {
namespace {

constexpr Epoch kEpoch = 4;
constexpr Round kFirst = 100;

enum class Fate : std::uint8_t { absent, running, restarted, old, wiped };
constexpr std::array kFateNames{"absent", "running", "restarted", "old", "wiped"};

// What one member did before the seal, and what became of it.
struct Past {
  Fate fate = Fate::absent;
  Round synced_end = kFirst;
  RoundSet sound;
  RoundSet decayed;

  std::size_t faults() const { return (fate >= Fate::old ? 1 : 0) + decayed.count(); }
  bool remembers() const { return fate == Fate::running || faults() == 0; }
};

std::vector<RoundSet> subsets_of(Rounds rounds) {
  std::vector<RoundSet> subsets(1);
  for (Round round = rounds.first; round < rounds.end; ++round) {
    for (RoundSet subset : std::vector(subsets)) {
      subset.add({round, round + 1});
      subsets.push_back(subset);
    }
  }
  return subsets;
}

std::vector<Past> every_past(Round sent_end) {
  std::vector<Past> pasts;
  const auto add_with_decay = [&](const Past& past) {
    pasts.push_back(past);
    for (Round round = kFirst; round < sent_end; ++round) {
      if (!past.sound.overlaps({round, round + 1})) continue;
      pasts.push_back(past);
      pasts.back().sound.remove({round, round + 1});
      pasts.back().decayed.add({round, round + 1});
    }
  };
  for (Round end = kFirst; end <= sent_end; ++end) {
    pasts.push_back({Fate::absent, end});
    pasts.push_back({Fate::wiped, end});
    // Any of the later rounds may be there too: left by a torn write, or rebuilt since the fence.
    for (RoundSet sound : subsets_of({end, sent_end})) {
      sound.add({kFirst, end});
      add_with_decay({Fate::running, end, sound});
      add_with_decay({Fate::restarted, end, sound});
    }
    for (const RoundSet& kept : subsets_of({kFirst, sent_end})) {
      if (!kept.covers({kFirst, end})) pasts.push_back({Fate::old, end, kept});
    }
  }
  return pasts;
}

class Histories {
 public:
  Histories(Code code, Round rounds, bool recovered)
      : code_(code),
        recovered_(recovered),
        log_{.tail = {.epoch = kEpoch, .first = kFirst, .ensemble = {.code = code}}},
        pasts_(every_past(kFirst + rounds)) {}

  // The members after the head are interchangeable, so their pasts are taken in one order only.
  void check_all(std::size_t from = 0) {
    // Empty disks can be told, so however many there are, they must not pass for the end of the log.
    if ((!within_fault_model() && faults() > count(Fate::wiped)) || testing::Test::HasFailure()) return;
    if (history_.size() == code_.n) return check_with_every_mark();
    for (std::size_t i = from; i < pasts_.size(); ++i) {
      history_.push_back(&pasts_[i]);
      check_all(history_.size() == 1 ? 0 : i);
      history_.pop_back();
    }
  }

  std::size_t checked() const { return checked_; }

 private:
  std::ptrdiff_t count(Fate fate) const { return std::ranges::count(history_, fate, &Past::fate); }

  std::ptrdiff_t faults() const {
    std::size_t total = 0;
    for (const Past* past : history_) total += past->faults();
    return static_cast<std::ptrdiff_t>(total);
  }

  std::ptrdiff_t allowance() const { return code_.w - code_.k - count(Fate::absent); }
  bool within_fault_model() const { return faults() <= std::min(code_.w - code_.k, 2); }  // However many are absent.
  bool head_knows() const { return history_[0]->fate == Fate::running && !recovered_; }

  // With all of the allowance absent, one member that has restarted is too much, since its disk may be old.
  bool may_wait() const {
    if (recovered_)
      return faults() > 0 || (count(Fate::running) < static_cast<int>(code_.veto()) && count(Fate::absent) > 0);
    if (code_ == Code{1, 4, 5} && count(Fate::absent) <= 1 && within_fault_model()) return false;
    const bool has_none_to_spare = allowance() == 0 || (code_.is_mirror() && count(Fate::absent) > 0);
    return !head_knows() && (faults() > allowance() || (has_none_to_spare && count(Fate::restarted) > 0));
  }

  void check_with_every_mark() {
    std::vector<Round> ends;
    std::vector<Holding> holdings;
    std::vector<Testimony> members;
    Coverage coverage(code_);
    holdings.reserve(code_.n);
    for (const Past* past : history_) {
      const Shard shard = code_.shard_of(members.size());
      const bool same_process = past->fate <= Fate::running;
      holdings.push_back({.copies = {{kEpoch, past->sound, shard}},
                          .fenced = true,
                          .synced_end = same_process ? past->synced_end : kFirst,
                          .decayed = past->decayed});
      members.push_back({past->fate == Fate::absent ? nullptr : &holdings.back(), same_process && !recovered_,
                         past->fate != Fate::wiped, past->fate == Fate::running && recovered_});
      ends.push_back(past->synced_end);
      coverage.add(shard, past->sound);
    }
    std::ranges::sort(ends, std::greater());
    const Round most_acknowledged = ends[code_.w - 1];
    const RoundSet readable = coverage.readable();
    for (Round mark = kFirst; mark <= most_acknowledged; ++mark) {
      // A head that is left says how much it acknowledged. Any other may have gone as far as it could.
      holdings[0].committed = head_knows() ? mark : 0;
      const auto check_it = [&](Round acknowledged) {
        const auto last = choose_end(log_, members, readable, head_knows() ? 0 : mark, Trust::none);
        check(last, mark, head_knows() ? mark : acknowledged, readable);
      };
      if (code_.is_mirror() || head_knows()) {
        check_it(most_acknowledged);
        continue;
      }
      // Any one member may have missed the witnesses' mark, and one that restarts with a fault has lost it.
      for (Round witnessed = std::max(mark, ends.back()); witnessed <= most_acknowledged; ++witnessed) {
        const bool is_needed = witnessed > ends.back();
        for (std::size_t missed = 0; missed < (is_needed ? code_.n : 1); ++missed) {
          if (missed > 1 && history_[missed] == history_[missed - 1]) continue;
          for (std::size_t i = 0; i < code_.n; ++i)
            holdings[i].witnessed = is_needed && i != missed && history_[i]->remembers() ? witnessed : 0;
          check_it(witnessed);
        }
      }
    }
  }

  void check(const std::optional<Rounds>& last, Round mark, Round acknowledged, const RoundSet& readable) {
    ++checked_;
    if (!last) {
      EXPECT_TRUE(may_wait()) << "it waits: " << describe(mark);
      return;
    }
    EXPECT_GE(last->end, acknowledged) << "it cuts off an acknowledged round: " << describe(mark);
    if (!within_fault_model()) return;
    if (recovered_ && count(Fate::absent) > 0) {
      EXPECT_GE(last->end, readable.reach(mark)) << "it cuts off what a lost seal may have shown: " << describe(mark);
    }
    EXPECT_LE(last->first, mark) << "it shows a round without copying it: " << describe(mark);
    EXPECT_TRUE(readable.covers({mark, last->end})) << "it takes in what cannot be read: " << describe(mark);
    EXPECT_TRUE(!head_knows() || last->empty()) << "it copies although the head knows the end: " << describe(mark);
  }

  std::string describe(Round mark) const {
    std::string text = fmt::format("k {}, w {}, commit mark {}", code_.k, code_.w, mark);
    for (const Past* past : history_) {
      text += fmt::format("\n  {}, synced to {}, has [{}], decayed [{}]", kFateNames[static_cast<int>(past->fate)],
                          past->synced_end, past->sound.to_string(), past->decayed.to_string());
    }
    return text;
  }

  Code code_;
  bool recovered_;
  LogLayout log_;
  std::vector<Past> pasts_;
  std::vector<const Past*> history_;  // By member.
  std::size_t checked_ = 0;
};

void check_every_history(Code code, Round rounds, bool recovered = false) {
  Histories histories(code, rounds, recovered);
  histories.check_all();
  EXPECT_GT(histories.checked(), 0);
  testing::Test::RecordProperty(fmt::format("histories_of_{}", code.n), std::to_string(histories.checked()));
}

TEST(SealHistories, AMirrorKeepsEveryAcknowledgedRoundAndWaitsOnlyWhenItMust) {
  check_every_history({1, 2, 2}, 3);
  check_every_history({1, 2, 3}, 3);
}

TEST(SealHistories, ThreeWholeCopiesOutlastTwoOldDisksThoughTheThirdIsAway) {
  check_every_history({1, 3, 3}, 2);
  check_every_history({1, 3, 4}, 2);
}

TEST(SealHistories, FiveWholeCopiesOutlastTwoOldDisksAndNeverWaitForOneThatIsAway) {
  check_every_history({1, 4, 5}, 2);
}

TEST(SealHistories, AfterARecoveryAMirrorWaitsOnlyIfTooFewOfItsProcessesAreLeft) {
  check_every_history({1, 2, 2}, 3, true);
  check_every_history({1, 2, 3}, 3, true);
}

TEST(SealHistories, TheNarrowestCodeKeepsEveryAcknowledgedRoundAndWaitsOnlyWhenItMust) {
  check_every_history({2, 4, 5}, 2);
}

TEST(SealHistories, TheWidestCodeKeepsAnAcknowledgedRoundAndWaitsOnlyWhenItMust) {
  check_every_history(Code::choose(true, Code::kWidest), 1);
}

}  // namespace
}  // namespace tidelock
