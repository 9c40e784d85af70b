#include "graph/capacity.hpp"

#include <algorithm>

namespace tidelock {
namespace {

constexpr double kNsPerWireFrame = 5;
// Of what an undeclared wire carries both ways together. A card has a half, and a tunnel on the machine's cores has
// all.
constexpr double kMostOneWay = 0.75;
// Agents do not say how much memory they have. Any has this much, and beyond that it is shared out by cores.
constexpr double kSafeBytesPerCore = 512.0 * kMiB;
constexpr double kMemorySlack = 1.25;
constexpr double kNsPerExcessMemoryByte = 0.01;
constexpr double kNsPerExcessByteIn = 200;

double sixth_power(double value) {
  const double cube = value * value * value;
  return cube * cube;
}

}  // namespace

// Machines on one host have a fast wire between them, but share a disk.
const Capacity::Prices Capacity::kOnOneHost{.ns_per_wire_byte = 0.4, .ns_per_disk_byte = 4, .round_trip_ns = 100e3};
const Capacity::Prices Capacity::kOnANetwork{.ns_per_wire_byte = 5, .ns_per_disk_byte = 1, .round_trip_ns = 200e3};

// Unless they say otherwise, larger machines have faster networks, but not in proportion.
Capacity::Capacity(double cores, double share, Wire wire, double disk_mb_s, bool on_one_host, double fair_memory_bytes)
    : cores_(share * cores),
      wire_speed_(std::sqrt(cores_)),
      prices_(on_one_host ? kOnOneHost : kOnANetwork),
      ns_per_byte_in_(prices_.ns_per_wire_byte / (kMostOneWay * wire_speed_)),
      ns_per_byte_out_(ns_per_byte_in_),
      ample_memory_bytes_(std::max(kSafeBytesPerCore * cores_, kMemorySlack * fair_memory_bytes)) {
  if (disk_mb_s > 0) prices_.ns_per_disk_byte = 1000 / disk_mb_s;
  if (wire.mean() == 0) return;
  ns_per_byte_in_ = 1e9 / wire.in;
  ns_per_byte_out_ = 1e9 / wire.out;
  const double bytes_per_ns = (wire.in + wire.out) / 1e9;
  // Its cores did keep up with that, perhaps while it had them all, so a byte cannot cost more than this.
  prices_.ns_per_wire_byte = std::min(prices_.ns_per_wire_byte, cores / bytes_per_ns);
  wire_speed_ = prices_.ns_per_wire_byte * bytes_per_ns;
}

double Capacity::network_ns(const Load& load) const {
  return kNsPerWireFrame * load.wire_frames + prices_.ns_per_wire_byte * load.wire_bytes();
}

double Capacity::wire_ns(const Load& load) const {
  return std::max(ns_per_byte_in_ * load.bytes_in, ns_per_byte_out_ * load.bytes_out);
}

double Capacity::round_ns(const Load& load) const {
  const double network = network_ns(load);
  return std::max({(load.work_ns + network) / cores_, network / wire_speed_, wire_ns(load),
                   prices_.ns_per_disk_byte * load.disk_bytes});
}

double Capacity::strain(const Load& load) const {
  const double network = network_ns(load);
  const double swapping_ns = kNsPerExcessMemoryByte * std::max(0.0, load.memory_bytes - ample_memory_bytes_);
  const double funnel_ns = kNsPerExcessByteIn * std::max(0.0, load.bytes_in - ample_bytes_in_);
  return cores_ *
         (sixth_power((load.work_ns + network) / cores_) + sixth_power(network / wire_speed_) +
          sixth_power(ns_per_byte_in_ * load.bytes_in) + sixth_power(ns_per_byte_out_ * load.bytes_out) +
          sixth_power(prices_.ns_per_disk_byte * load.disk_bytes) + sixth_power(swapping_ns) + sixth_power(funnel_ns));
}

}  // namespace tidelock
