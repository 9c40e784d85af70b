#include "radio/packets/rivals.hpp"

#include <cstring>

#include "core/checksum.hpp"
#include "radio/packets/backlog.hpp"

namespace tidelock::radio {
namespace {

constexpr int kProof = 4;  // A packet or two may have been damaged, or wrongly stamped.
constexpr int kMostMisses = 8;

// It is not one value, or one pattern, over and over.
bool varies(const Samples& samples) {
  const ByteView values = samples.values.view();
  for (std::size_t period = 1; 2 * period <= values.size(); ++period) {
    if (std::memcmp(values.data(), values.data() + period, values.size() - period) == 0) return false;
  }
  return true;
}

}  // namespace

Rival rival_by_sender(const Signature& signature) { return checksum(signature.sender.bytes); }

Rival rival_by_destination(const Signature& signature) {
  return checksum(signature.destination.bytes, rival_by_sender(signature) ^ signature.port);
}

bool are_kin(const Signature& one, const Signature& other) {
  return one.sender == other.sender && one.station == other.station && one.size == other.size &&
         one.bytes_per_s == other.bytes_per_s;
}

bool agree(const Samples& one, const Samples& other) {
  const Position first = std::max(one.position, other.position);
  const Position count = std::min(one.end(), other.end()) - first;
  if (count <= 0 || one.values.empty() || other.values.empty()) return true;
  return std::ranges::equal(one.values.view().subspan(first - one.position, count),
                            other.values.view().subspan(first - other.position, count),
                            [](std::byte a, std::byte b) { return a == b || a == kFlagByte || b == kFlagByte; });
}

// True once it is proved that they are two streams.
bool Rivals::Comparison::take(const Samples& samples, bool is_own) {
  if (samples.values.empty()) return false;
  if (kept && kept_is_own == is_own) {
    if (samples.position < kept->position) kept = samples;  // The one that it kept may be a stray from far ahead.
    return false;
  }
  if (!kept || samples.position >= kept->end()) {
    // Heaps that are dealt out overlap only by a wrong stamp, and those must not add up.
    if (kept && samples.may_be_dealt && differences > 0 && ++misses > kMostMisses) differences = 0;
    return kept = samples, kept_is_own = is_own, false;
  }
  if (samples.end() <= kept->position) return false;
  misses = 0;
  differences = agree(*kept, samples) ? 0 : differences + 1;
  // Any two streams agree while they are muted, or flagged.
  has_agreed = differences == 0 && (has_agreed || (varies(*kept) && varies(samples)));
  kept.reset();
  return differences >= kProof;
}

void Rivals::note_own(const Samples& samples) {
  for (auto each = comparisons_.begin(); each != comparisons_.end();) {
    const bool is_proved = each->second.take(samples, true);
    if (is_proved && proved_.size() < kMost) proved_.insert(each->first);
    each = is_proved ? comparisons_.erase(each) : std::next(each);
  }
}

void Rivals::note_other(const Samples& samples, Rival rival) {
  if (proved_.contains(rival) || proved_.size() == kMost) return;
  if (comparisons_.size() == kMost && !comparisons_.contains(rival)) comparisons_.erase(comparisons_.begin());
  if (comparisons_[rival].take(samples, false)) proved_.insert(rival), comparisons_.erase(rival);
}

bool Rivals::doubts(Rival rival) const {
  const auto comparison = comparisons_.find(rival);
  return proved_.size() == kMost || proved_.contains(rival) ||
         (comparison != comparisons_.end() && comparison->second.differences > 0);
}

}  // namespace tidelock::radio
