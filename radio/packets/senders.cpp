#include "radio/packets/senders.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <string_view>
#include <utility>

namespace tidelock::radio {
namespace {

constexpr double kSettlingSeconds = 0.5;
constexpr std::size_t kMostSenders = 64;
constexpr std::size_t kFingerprints = 16384;
constexpr std::size_t kHashedBytes = 256;  // A header, and enough samples that no other antenna has the same.

}  // namespace

bool Senders::is_settled() const { return flowed_s_ >= kSettlingSeconds; }

bool Senders::knows(const IpAddress& sender) const { return std::ranges::count(known_, sender) > 0; }

bool Senders::admits(const Datagram& datagram, Tally& tally) {
  const std::size_t hash = std::hash<std::string_view>()(
      {reinterpret_cast<const char*>(datagram.payload.data()), std::min(datagram.payload.size(), kHashedBytes)});
  recent_.resize(kFingerprints);
  const Fingerprint twin = std::exchange(recent_[hash % kFingerprints], {hash, datagram.sender});
  const bool is_known = knows(datagram.sender);
  const bool shows_a_path = twin.hash == hash && datagram.payload.size() > VdifHeader::kLegacyBytes &&
                            is_known != knows(twin.sender) && known_.size() < kMostSenders;
  if (shows_a_path) known_.push_back(is_known ? twin.sender : datagram.sender);
  if (is_known || shows_a_path || !is_settled()) return true;
  tally.leave_out(
      &Tally::foreign,
      fmt::format("it is from --sender {}, and the stream has come from {}; name all that are the antenna's",
                  datagram.sender.text(), known_.front().text()));
  return false;
}

void Senders::note_flow(const IpAddress& sender, double seconds) {
  if (is_settled()) return;
  if (!knows(sender) && known_.size() < kMostSenders) known_.push_back(sender);
  flowed_s_ += seconds;
}

void Senders::note_contradiction() {
  if (is_settled()) return;
  known_.clear();
  flowed_s_ = 0;
}

}  // namespace tidelock::radio
