// What has been seen on the drives of one round of one epoch.
#pragma once

#include "hunt/spread.hpp"
#include "log/file_name.hpp"
#include "log/record.hpp"

namespace tidelock::sim {

RecordFormat format_of(RunId run, const LogFileName& file, std::uint32_t frame_bytes);

class Sighting {
 public:
  // False if that shard has been seen with other bytes.
  bool add(std::size_t machine, const LogFileName& file, std::uint32_t frame_bytes, ByteView bytes,
           bool is_packed = false);

  const Spread& spread() const { return spread_; }
  bool survives(std::size_t losses) const { return spread_.survives(k_, losses); }
  bool is_coded() const { return k_ > 1; }
  // As far as can be told without decoding, which is left to the readers to check.
  bool fits(ByteView frame) const;

 private:
  // Of the frame's own bytes, which leaves out the padding.
  std::size_t own_bytes(Shard shard, std::size_t frame_bytes) const;

  std::uint8_t k_ = 1;
  bool is_packed_ = false;
  Spread spread_;
  std::array<std::uint32_t, Code::kWidest + 1> sums_{};  // By shard.
};

}  // namespace tidelock::sim
