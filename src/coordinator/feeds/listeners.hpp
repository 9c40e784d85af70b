// Keeps Plan::listed: for each feed that has a receiver, the machines that may have samples which its log lacks.
//
//   unlisted  -> listening   It is beside the input node, or is tried in place of a listener that is not good enough.
//   listening -> closing     Enough others hear; or it was tried in vain; or the run takes no more input.
//   closing   -> listening   It was closed only to free its port for a new command, or is wanted again.
//   closing   -> unlisted    Its receiver has gone, and the log has all that it kept.
//   unlisted  -> closing     It reports unlogged samples.
//
// Only a machine that the packets can reach is tried (cluster/stream_home.hpp). One that is down is unlisted once the
// log has reached the samples of another that hears. None of this waits for the feed to be open.
// journal/observatory/the-list-of-receivers.md has the reasons.
#pragma once

#include "coordinator/facts/progress.hpp"
#include "coordinator/facts/run_reports.hpp"

namespace tidelock {

// What a feed would lose with one failure.
enum class Guard : std::uint8_t {
  enough,        // It has the second receiver that it should have, if any.
  one_receiver,  // Samples would be lost with a machine,
  one_rack,      // or with a rack.
};

class Listeners {
 public:
  static constexpr Duration kPatience = 3s;  // For a receiver to start, and to hear what another does.

  void steer(Plan& plan, const Graph& graph, const RunReports& reports, const Progress& progress, Time now);

  // The machines that hear the stream, and have done since before the oldest sample that the log lacks.
  std::vector<MachineId> covering(LogId feed) const;
  Guard guard_of(const Plan& plan, const RunReports& reports, LogId feed) const;
  // For how long some sample has waited to be logged, as far as this coordinator has seen.
  Duration waited(LogId feed) const;
  // Of a run that has been told to stop: its logs have all that was heard, or the rest is to stay on the machines.
  bool have_finished(const Plan& plan, const RunReports& reports) const;

 private:
  class Step;

  // Once the log reaches `end`, it has all that had been heard at that time.
  struct Mark {
    Time at;
    Round end = 0;
    Epoch epoch = 0;
    bool is_of_samples = false;  // A receiver that hears had some. One that has just begun holds all of them back.
  };
  struct Memory {
    Time caught_up_at;                   // Of the last mark that was reached, or when this began to watch.
    bool has_caught_up = false;          // Some mark has been reached.
    Time reached_samples_at = -kNever;   // Of the last that was of samples.
    std::optional<Mark> mark;            // The next.
    std::map<MachineId, Time> tried_at;  // When each was last made to listen.
    // Since when each listener has heard, but for short silences that all had.
    std::map<MachineId, Time> hears_since;
    MachineId restarting = kNoMachine;
    std::map<MachineId, Time> down_at;
    MachineId on_trial = kNoMachine;  // Listed by this coordinator beside enough others, and never seen to hear.
  };

  std::map<LogId, Memory> feeds_;
  Time now_{};
  Time stopping_since_ = kNever;
};

// It has been told to stop, and goes on until its receivers have been closed and their last samples logged.
inline bool is_stopping(const Plan& plan) { return is_logging(plan.state) && plan.is_told_to_stop(); }

// Whether it has more than the part of a round in which its stream ended.
bool has_unlogged_rounds(const ReceiverReport& report, Round committed);

// For how long a wait is to have room, unless the user says: an hour, or what fills a tenth of the fullest disk.
std::uint32_t default_bridge_s(const Plan& plan, const Graph& graph, const RunReports& reports);
// By machine: what its receivers write in that time.
std::vector<double> bridge_bytes(const Plan& plan, const Graph& graph);
// The same for the busiest of so many machines, before any has been listed.
double bridge_bytes_each(const RunOptions& options, const Graph& graph, std::size_t machines);

}  // namespace tidelock
