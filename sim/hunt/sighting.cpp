#include "hunt/sighting.hpp"

#include "core/checksum.hpp"

namespace tidelock::sim {

RecordFormat format_of(RunId run, const LogFileName& file, std::uint32_t frame_bytes) {
  return file.format(run, frame_bytes);
}

std::size_t Sighting::own_bytes(Shard shard, std::size_t frame_bytes) const {
  const std::size_t shard_bytes = Code{k_}.shard_bytes(shard, frame_bytes);
  return std::min(shard_bytes, frame_bytes - std::min(frame_bytes, (shard - 1) * shard_bytes));
}

bool Sighting::add(std::size_t machine, const LogFileName& file, std::uint32_t frame_bytes, ByteView bytes,
                   bool is_packed) {
  k_ = std::max(k_, file.k);
  const Shard shard = file.shard;
  is_packed_ |= is_packed && shard != kWhole;
  const std::uint32_t sum =
      checksum(shard == kWhole || shard > k_ ? bytes : bytes.first(own_bytes(shard, frame_bytes)));
  const bool is_same = spread_.on[shard] == 0 || sums_[shard] == sum;
  spread_.on[shard] |= 1U << machine;
  sums_[shard] = sum;
  return is_same;
}

bool Sighting::fits(ByteView frame) const {
  ByteView rest = frame;
  for (Shard shard = 1; shard <= k_ && !is_packed_; ++shard) {
    const std::size_t own = own_bytes(shard, frame.size());
    if (spread_.on[shard] != 0 && sums_[shard] != checksum(rest.first(own))) return false;
    rest = rest.subspan(own);
  }
  return spread_.on[kWhole] == 0 || sums_[kWhole] == checksum(frame);
}

}  // namespace tidelock::sim
