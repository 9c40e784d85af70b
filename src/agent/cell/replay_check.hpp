// Lets a frame take the place of a saved one only if an earlier execution left the same fingerprint for its round.
//
// It is compared with every record that has the round, on every machine, since a later execution may have left some.
// If there is none, a round that an absent machine may bring back is left to that. Others are first run as a trial,
// whose frames are thrown away. The graph then starts again, in new processes, and is compared with the trial.
// journal/bugs/1460-erased-output-returns-with-other-bytes.md has the reasons.
#pragma once

#include "agent/snapshots/snapshot_fetches.hpp"

namespace tidelock {

// Of one output, in one cell.
class ReplayCheck {
 public:
  using Prints = std::map<Round, std::vector<std::uint32_t>>;  // Fingerprints of unbroken rounds, by the first.
  struct Subject {
    LogId log = 0;
    NodeId node = 0;
    Stretches stretches;
    RoundSet rounds;
    RoundSet away;                                    // No trial will do for these.
    std::function<std::uint32_t(Round)> fingerprint;  // Of a round whose frame is still in the output's ring.
  };
  struct Listener {
    Task on_record;  // It can go on.
    std::function<void(Round)> on_difference;
    Task on_trial_over;
    std::function<void(Rounds)> on_unrecorded;  // The first of them is `away`, so it cannot go on.
  };

  // `shelves` must be from before the cell began, or it might be compared with itself. `trials` outlive the cell.
  ReplayCheck(Loop& loop, Network& network, const Plan& plan, Subject subject, const std::vector<Shelf>& shelves,
              Prints& trials, Listener listener);

  const RoundSet& rounds() const { return subject_.rounds; }
  // Those are in the ring. Gives the end of the ones that may leave it: for the log, unless this is a trial.
  Round examine(Rounds written);
  bool is_trial() const { return trial_first_.has_value(); }
  void note_shelves(const std::vector<Shelf>& shelves);  // Call it again and again.

 private:
  enum class Verdict : std::uint8_t { same, different, unknown, awaited, unrecorded };

  Verdict judge(Round round);
  bool is_reading(Rounds ids);
  Rounds unrecorded_from(Round round) const;
  void give_up_soon();
  void take(const SnapshotOrder& order, const std::optional<std::vector<Snapshot>>& records);
  void begin_trial();
  void watch_trial();
  void end_trial();

  Loop& loop_;
  Subject subject_;
  Round sealed_end_;  // Later rounds are an abandoned tail's.
  Round end_;
  std::map<MachineId, RoundSet> unread_;  // The node's records.
  RoundSet partials_read_;
  std::vector<StretchRecord> records_;  // Without their snapshots.
  Prints& trials_;
  Listener listener_;
  Round next_ = 0;
  std::optional<Round> trial_first_;
  bool is_over_ = false;
  bool is_asking_ = false;
  std::optional<Round> stuck_at_;
  SnapshotFetches fetches_;
  Lifetime life_;
};

using ReplayChecks = std::map<LogId, ReplayCheck>;

}  // namespace tidelock
