#include "radio/packets/rivals.hpp"

#include "radio/packets/backlog.hpp"

namespace tidelock::radio {
namespace {

constexpr int kProof = 4;  // A packet or two may have been damaged, or wrongly stamped.

// Clipping is judged for each sender by itself, so flags do not count.
bool agree(std::byte one, std::byte other) { return one == other || one == kFlagByte || other == kFlagByte; }

}  // namespace

// True once it is proved that they are two streams.
bool Rivals::Comparison::take(const Samples& samples) {
  if (samples.values.empty()) return false;
  if (kept && kept->signature == samples.signature) {
    if (samples.position < kept->position) kept = samples;  // The one that it kept may be a stray from far ahead.
    return false;
  }
  if (!kept || samples.position > kept->position) return kept = samples, false;
  if (samples.position < kept->position) return false;
  differences = std::ranges::equal(kept->values.view(), samples.values.view(), agree) ? 0 : differences + 1;
  kept.reset();
  return differences >= kProof;
}

void Rivals::note_own(const Samples& samples) {
  for (auto each = comparisons_.begin(); each != comparisons_.end();) {
    const bool is_proved = each->second.take(samples);
    if (is_proved && senders_.size() < kMost) senders_.insert(each->first);
    each = is_proved ? comparisons_.erase(each) : std::next(each);
  }
}

void Rivals::note_other(const Samples& samples) {
  const IpAddress& sender = samples.signature.sender;
  if (senders_.contains(sender) || senders_.size() == kMost) return;
  if (comparisons_.size() == kMost && !comparisons_.contains(sender)) comparisons_.erase(comparisons_.begin());
  if (comparisons_[sender].take(samples)) senders_.insert(sender), comparisons_.erase(sender);
}

}  // namespace tidelock::radio
