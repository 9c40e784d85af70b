// Sends the packets of antennas that cannot wait to the machines' receivers, and judges what the latest run makes of
// them.
//
//   `sampled`  Each byte of the log is the antenna's, or a flag for one that it has sampled.
//   `held`     None is flagged that a listed machine had, unless that was out of reach for as long as it is awaited.
//   `wanted`   No sample is deleted unless the log has it.
#pragma once

#include "cluster/sim_cluster.hpp"

namespace tidelock::sim {

class Sky {
 public:
  struct Antenna {
    double bytes_per_s = 0;
    std::size_t packet_bytes = 0;
    Duration lateness{};
    Duration burst_period{};  // With 0 it sends steadily.
    bool is_dead = false;     // What it samples meanwhile is lost.
    std::function<bool(const SimMachine&, ByteSpan packet)> reaches = [](const SimMachine&, ByteSpan) { return true; };
  };

  explicit Sky(SimCluster& cluster);                                   // Once it has all its machines.
  Antenna& add(const std::string& feed_name, const Antenna& antenna);  // Its round 0 is sampled now.
  Antenna& antenna(const std::string& feed_name) { return feeds_.at(feed_name); }
  Round sent(const std::string& feed_name) const { return feeds_.at(feed_name).sent; }  // In bytes.

  void judge_frame(LogId log, Round round, ByteView frame);  // Of those that are committed, in any order.
  const ByteSet& flagged(const std::string& feed_name) const { return feeds_.at(feed_name).flagged; }
  const ByteSet& heard(const std::string& feed_name) const { return feeds_.at(feed_name).heard; }  // By any receiver.
  std::function<bool(LogId, Round)> is_saved = [](LogId, Round) { return true; };

 private:
  struct Debt {
    ByteSet held;  // Heard while it was listed, as it has been ever since.
    Duration away_for{};
    bool is_excused = false;
  };
  struct Feed : Antenna {
    Time began_at{};
    Round sent = 0;
    ByteSet heard;
    ByteSet flagged;
    ByteSet deleted;
    std::map<std::string, Debt> debts;  // By machine.
  };

  std::optional<LogId> log_of(const std::string& feed_name) const;
  void tick();
  void send(const std::string& name, Feed& feed);
  bool note_standing(const std::string& name, Debt& debt, SimMachine& machine);
  void judge_deletion(const std::string& name, const ByteSet& bytes);

  SimCluster& cluster_;
  std::map<std::string, Feed> feeds_;
  Lifetime life_;
};

}  // namespace tidelock::sim
