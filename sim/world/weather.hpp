// How the hardware behaves in one run, apart from the faults that a scenario injects by hand.
#pragma once

#include <map>

#include "core/network.hpp"
#include "world/random.hpp"

namespace tidelock::sim {

struct Latency {
  Duration least{};
  Duration jitter{};
  double spike_chance = 0;
  Duration longest_spike = 200ms;

  Duration draw(Random& random) const;
};

// The defaults are a healthy cluster. Any of it may be changed during a run.
struct Weather {
  Latency network{100us, 50us};                  // One way.
  std::uint64_t bytes_per_second = 1000 * kMiB;  // Of each direction of each connection.
  std::size_t socket_buffer_bytes = 64 * kKiB;   // On their way without counting as queued.
  double reset_chance = 0;                       // For each message.
  Duration longest_connection_timeout = 10s;     // A blocked connection lasts between a tenth of this and all of it.
  std::map<Lane, Duration> lane_delay;           // More, for one kind of connection.

  Latency disk{100us, 200us};  // Of each step: a read, a write, a sync.
  std::size_t sector_bytes = 64;

  Latency etcd{500us, 500us};      // One way.
  double etcd_silence_chance = 0;  // For each call.
  Duration etcd_timeout = 2s;

  std::uint64_t most_drift_ppm = 0;
  double busy_share = 0;  // Of the jobs that a loop could do itself, how many it shares with other cores.

  // Each kind of trouble is absent from many seeds, so that no kind always hides the others.
  static Weather draw(Random& random);
  // Ends spikes, resets and silences, so that a run can be expected to finish.
  void calm();
};

}  // namespace tidelock::sim
