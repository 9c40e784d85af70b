// A live run comes first. Its nodes get the processor before a re-run's, but disks, the network and the agents know no
// such order. So, as LEDBAT does for a background transfer, a re-run goes faster until it sees the live runs' delay
// rise above what it is without any queue, and then gives way.
#pragma once

#include "clock/rest.hpp"
#include "coordinator/facts/progress.hpp"

namespace tidelock {

// What a delay is when nothing adds to it. Batches and reports make it jump about, so that is the least of its recent
// means, and not of its values. Input that comes in bursts makes it swing much further. A queue then shows as a rise of
// its troughs, or of its peaks.
struct UsualDelay {
  struct Swing {
    Duration trough = kNever;
    Duration peak = -kNever;
  };

  std::optional<Duration> mean;
  Duration least = kNever;
  Duration watched{};  // The swing that is under way.
  Swing current;
  Swing last;
  std::optional<Swing> usual;

  Duration excess(Duration delay, Duration elapsed);
  void forget() { least = kNever, usual.reset(); }
};

// How much later a live run's output is than it need be.
class Lateness {
 public:
  void update(Time now, const Plan& plan, const Graph& graph, const CutShape& shape, const Rest& rest,
              const Progress& progress, Duration schedule_age, Duration feed_lag);
  Duration excess() const { return excess_; }

 private:
  Duration excess_wait(Time now, Duration wait, Duration elapsed);

  Time updated_at_{};
  Time feeds_on_time_at_ = -kNever;
  double fed_ = 0;      // The rounds that are due, and that every feed has had acknowledged,
  Time fed_at_{};       // and when that last changed.
  UsualDelay backlog_;  // From a round's input being acknowledged to its output being saved,
  UsualDelay wait_;     // and from its being due to that acknowledgement.
  Duration excess_{};
};

class RerunPace {
 public:
  // `front` is the furthest cut that any of its nodes has reached. `excess` is nothing unless a live run is under way.
  void update(Time now, Round front, Round stride, std::optional<Duration> excess);
  Round ceiling() const { return ceiling_; }

 private:
  Time updated_at_{};
  double rate_ = 0;  // Rounds a second; 0 while nothing holds it back.
  double allowed_ = 0;
  double owed_ = 0;  // Where the least pace would have taken it.
  Round ceiling_ = 0;
};

}  // namespace tidelock
