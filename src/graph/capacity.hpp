// A machine, as placement imagines it. journal/frames/placement.md says where the figures come from.
#pragma once

#include <cmath>

#include "graph/load.hpp"

namespace tidelock {

// What a machine's network carries, in bytes a second. 0 is unknown.
struct Wire {
  double in = 0;
  double out = 0;

  double mean() const { return (in + out) / 2; }
};

class Capacity {
 public:
  // It gets only that share of its cores.
  Capacity(double cores, double share, Wire wire, double disk_mb_s, bool on_one_host, double fair_memory_bytes);

  // From here on, each further byte that it takes in counts for many.
  void limit_intake(double bytes) { ample_bytes_in_ = bytes; }

  double bytes_per_ns() const { return wire_speed_ / prices_.ns_per_wire_byte; }  // In and out together.
  double round_trip_ns() const { return prices_.round_trip_ns; }
  bool has_memory_for(const Load& load) const { return load.memory_bytes <= ample_memory_bytes_; }
  double network_ns(const Load& load) const;  // Of one core.
  double wire_ns(const Load& load) const;     // What its busier direction needs.
  double round_ns(const Load& load) const;    // What the slowest of processor, wire and disk needs.
  // What placement lowers, summed over the machines. It is a high power of those times, so that the busiest machine
  // counts for most and yet any relief counts for something.
  double strain(const Load& load) const;

 private:
  struct Prices {
    double ns_per_wire_byte;  // Of one core, at each end.
    double ns_per_disk_byte;
    double round_trip_ns;
  };
  static const Prices kOnOneHost;
  static const Prices kOnANetwork;

  double cores_;
  double wire_speed_;  // How many cores' worth of network_ns() its wire can carry, in and out together.
  Prices prices_;
  double ns_per_byte_in_;
  double ns_per_byte_out_;
  double ample_memory_bytes_;
  double ample_bytes_in_ = INFINITY;
};

}  // namespace tidelock
