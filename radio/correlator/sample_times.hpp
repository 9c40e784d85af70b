// From a round of a feed or an output to the time of its voltages, and from a trigger's events to the rounds to dump.
#pragma once

#include <utility>

#include "radio/correlator/correlator.hpp"
#include "radio/correlator/events.hpp"

namespace tidelock::radio {

// Of a node that is `lag` rounds from the antennas, behind filter banks that hold back so many samples.
SampleClock sample_clock(const Observation& observation, double round_s, Round lag, std::size_t held_back);

class SampleTimes {
 public:
  SampleTimes(const Graph& graph, const std::string& log);  // Throws BadInput.

  // Of the round's first sample. A cell or an integration that leaves over several rounds has one time in all of them.
  double seconds(Round round) const { return clock_.seconds(first_of_group(round)); }
  SampleClock::Utc utc(Round round) const { return clock_.utc(first_of_group(round)); }

  // The antennas' rounds that an event asks for, up to `longest_s` each way, with all that the filter banks drew on.
  Rounds span_of(const Event& event, Round round, double longest_s) const;

 private:
  Round first_of_group(Round round) const { return round < lag_ ? round : round - (round - lag_) % group_; }

  SampleClock clock_;
  Round lag_ = 0;
  Round group_ = 1;
  double margin_s_ = 0;
};

// Events that are dumped together: one, and all that follow while its own span is still being sampled.
struct Burst {
  std::vector<std::pair<Round, Event>> events;  // By round of the output.
  Rounds span;                                  // Of the antennas.
};

// The bursts depend on nothing but the events, so whoever begins at settled() finds the same ones as its forerunner.
class BurstFinder {
 public:
  BurstFinder(const SampleTimes& times, double longest_s, Round first)
      : times_(times), longest_s_(longest_s), next_(first) {}

  std::optional<Burst> add(const Event& event);  // That of the next round. It gives the burst that is complete with it.
  const std::optional<Burst>& open() const { return open_; }
  std::optional<Burst> finish() { return std::exchange(open_, std::nullopt); }
  Round settled() const { return open_ ? open_->events[0].first : next_; }  // No burst to come has an earlier round.

 private:
  SampleTimes times_;
  double longest_s_;
  Round next_;
  std::optional<Burst> open_;
  Round closes_at_ = 0;  // A round of the antennas.
};

}  // namespace tidelock::radio
