#include "radio/vdif/rivalry.hpp"

#include <algorithm>
#include <utility>

#include "core/checksum.hpp"

namespace tidelock::radio {
namespace {

constexpr std::size_t kFingerprints = 32768;
constexpr std::int64_t kOfTwoSources = 64;  // A contradiction is forgotten after this many other packets.
constexpr std::int64_t kOfOneSource = 8;
constexpr std::int64_t kAbreast = 128;        // Packets, within which either of two may have overtaken the other.
constexpr std::int64_t kLongestBurst = 1024;  // Of streams that take turns.

}  // namespace

bool Rivalry::contradicts(Position position, ByteView values, Position reached, std::size_t source) {
  if (values.empty() || values.front() == kFlagByte) return false;  // Clipping is judged for each path by itself.
  recent_.resize(kFingerprints);
  const Fingerprint own{position, count_++, source, checksum(values)};
  const Fingerprint other =
      std::exchange(recent_[static_cast<std::size_t>(position / std::ssize(values)) % kFingerprints], own);
  const std::int64_t between = own.count - other.count;
  // A stamp that had jumped ahead, and was not believed, says nothing against the true packet.
  const bool competes = other.source != source || between <= kAbreast || position < reached || has_two_streams();
  if (other.position != position || other.checksum == own.checksum || !competes) {
    discord_ = std::max<std::int64_t>(0, discord_ - 1);
    return false;
  }
  discord_ += other.source != source ? kOfTwoSources : kOfOneSource;
  if (has_two_streams()) discord_ = kMostDiscord + std::max(kOfTwoSources, between <= kLongestBurst ? 2 * between : 0);
  return true;
}

}  // namespace tidelock::radio
