// Gets a segment's committed rounds, whole or as one shard, from whatever its holders have: a copy of just that, or a
// whole one, or else any k shards at once.
#pragma once

#include <map>
#include <set>
#include "log/erasure_coder.hpp"
#include "log/fetcher.hpp"

namespace tidelock {

class Gatherer {
 public:
  // There are no frames if the holders that answered were not enough. Then none before `next_held` would be either.
  using Done = std::function<void(Frames, Round next_held)>;

  Gatherer(LogAccess access, LogId log) : access_(access), log_(log), direct_(access) {}

  static Round most_rounds(const LogLayout& layout, Code code);  // That one call gives.
  // From the start of `rounds`, as many as one message can hold.
  void gather(Segment segment, Rounds rounds, Shard wanted, Done done);
  bool has_decoded() const { return has_decoded_; }  // In the last call.

 private:
  Fetch request(Shard shard) const { return {access_.directory.run, log_, segment_.epoch, rounds_, false, shard}; }
  bool is_patient_repair() const { return wanted_ != kWhole && !access_.urgent; }
  ErasureCoder coder() const;
  void ask_for_copy(Shard shard, const Task& otherwise);
  void ask_for_shards();
  void ask_another();
  std::map<Shard, Frames> stop_asking();  // Gives the shards that have come.
  void finish(const Frames& frames);

  LogAccess access_;
  LogId log_;
  Segment segment_;
  Rounds rounds_;
  Shard wanted_ = kWhole;
  MachineId last_resort_ = kNoMachine;  // The head, if it has yet to be asked.
  Done done_;
  Round next_held_ = kForever;
  bool has_decoded_ = false;
  Fetcher direct_;
  std::map<Shard, Fetcher> fetchers_;  // They keep their connections from one call to the next.
  std::vector<Shard> unasked_;         // The best last.
  std::map<Shard, Frames> shards_;
  std::set<Shard> slow_;  // They have lost a race, and are asked last from then on.
  Lifetime hedge_;
  Lifetime life_;
};

}  // namespace tidelock
