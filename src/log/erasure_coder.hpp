// Turns an epoch's records into shards and back, by ISA-L's Reed-Solomon code.
//
// Each frame is coded by itself. So a shard's records have a fixed size and one for each round, like any others, and a
// quiet feed has no part-filled stripe to wait for.
//
// A frame of samples is packed first. What is then spread is the size of its parts, the whole record's checksum and the
// packed bytes, cut into k equal parts, each of which is padded to a shard's size. So all n shards end in a run.
#pragma once

#include <map>
#include "log/record.hpp"

namespace tidelock {

class ErasureCoder {
 public:
  ErasureCoder(RunId run, LogId log, Epoch epoch, std::uint32_t frame_bytes, Code code);

  const RecordFormat& format(Shard shard) const { return formats_.at(shard); }
  struct Coded {
    Frames whole;
    std::vector<Frames> shards;  // By member of the ensemble, and narrowed to one slot.
  };
  // The head's records, which ask to be packed if that can pay. Each part has whole frames.
  Coded make(Round first, const Buffers& frames, Round committed) const;

  // By member of the ensemble, at their full size.
  std::vector<Frames> encode(const Frames& whole) const;
  Frames encode(const Frames& whole, Shard shard) const {
    return shard == kWhole ? whole : encode(whole).at(shard - 1);
  }
  // The whole frames, or another shard, from k shards that begin at the same round, as far as the shortest goes.
  // It ends before a packed frame that does not come out with its own checksum.
  Frames decode(const std::map<Shard, Frames>& shards, Shard wanted = kWhole) const;

 private:
  class Spreader;

  // For each of `wanted`, the k factors that make it out of those shards.
  std::vector<unsigned char> factors(const std::map<Shard, Frames>& shards, std::span<const Shard> wanted) const;

  Code code_;
  std::vector<RecordFormat> formats_;  // By shard.
  std::vector<unsigned char> matrix_;  // n rows of k. Any k of them can be inverted.
  std::vector<unsigned char> parity_tables_;
};

}  // namespace tidelock
