#include "radio/packets/selector.hpp"

#include <fmt/format.h>

#include <utility>

#include "core/checksum.hpp"

namespace tidelock::radio {
namespace {

constexpr std::size_t kMostOrigins = 1024;
constexpr std::size_t kMostListed = 16;
constexpr std::size_t kFingerprints = 32768;
constexpr std::size_t kFingerprintBytes = 256;
constexpr int kContradiction = 64;                // It is forgotten after this many packets.
constexpr int kMostDiscord = 3 * kContradiction;  // A packet or two may have been wrongly stamped.

}  // namespace

Selector::Selector(Declaration declaration, std::unique_ptr<Depacketiser> format)
    : declaration_(std::move(declaration)), format_(std::move(format)) {
  format_->keep_to(declaration_.station);
}

void Selector::narrow_to(const Origin& digitiser) {
  declaration_.senders = {digitiser.sender};
  format_->keep_to(declaration_.station = digitiser.station);
}

std::optional<Samples> Selector::take(const Datagram& datagram, Tally& tally) {
  if (!declaration_.senders.empty() && std::ranges::count(declaration_.senders, datagram.sender) == 0)
    return tally.leave_out(&Tally::foreign, "it is from --sender " + datagram.sender.text());
  const auto covers = [&](const UdpAddress& address) { return address.covers(datagram.destination); };
  if (!declaration_.addresses.empty() && std::ranges::none_of(declaration_.addresses, covers))
    return tally.leave_out(&Tally::foreign, "it is sent --to " + datagram.destination.text());
  std::optional<Samples> samples = format_->take(datagram, tally);
  if (!samples) return {};

  auto heard = packets_.find(samples->origin);
  if (heard == packets_.end()) {
    has_heard_several_ |= !packets_.empty() && !count_as_one(packets_.begin()->first, samples->origin);
    if (packets_.size() == kMostOrigins) packets_.clear(), recent_.clear();
    heard = packets_.emplace(samples->origin, 0).first;
  }
  ++heard->second;
  const bool contradicts = packets_.size() > 1 && contradicts_another(*samples, heard->first);
  discord_ = std::clamp(discord_ + (contradicts ? kContradiction : -1), 0, kMostDiscord + kContradiction);
  if (discord_ <= kMostDiscord) return samples;
  has_heard_several_ = true;
  return tally.leave_out(&Tally::foreign,
                         "two streams with other samples fit the options; give --sender, --station and one address");
}

// A station may be heard by several paths, and a digitiser that is named may send to any of its declared addresses.
bool Selector::count_as_one(const Origin& one, const Origin& other) const {
  const bool names_addresses = declaration_.addresses.size() > (declaration_.names_a_digitiser() ? 0 : 1);
  return one.station == other.station && (one.sender == other.sender || declaration_.names_a_digitiser()) &&
         (one.destination == other.destination || names_addresses);
}

bool Selector::contradicts_another(const Samples& samples, const Origin& origin) {
  const ByteView values = samples.values.view().first(std::min(samples.values.size(), kFingerprintBytes));
  if (values.empty() || values.front() == kFlagByte) return false;  // Clipping is judged for each origin by itself.
  recent_.resize(kFingerprints);
  const Fingerprint own{samples.position, &origin, checksum(values)};
  const Fingerprint other =
      std::exchange(recent_[static_cast<std::size_t>(samples.position / samples.size) % kFingerprints], own);
  if (other.position != own.position || other.origin == nullptr || other.checksum == own.checksum) return false;
  // Among addresses that were listed as one stream's, it is only a wrong stamp.
  return other.origin->sender != origin.sender || other.origin->station != origin.station ||
         (other.origin->destination != origin.destination && declaration_.addresses.size() <= 1);
}

std::string Selector::heard() const {
  std::vector<std::pair<Origin, std::uint64_t>> streams(packets_.begin(), packets_.end());
  std::ranges::stable_sort(streams, std::greater(), [](const auto& stream) { return stream.second; });
  std::vector<std::string> listed;
  for (const auto& [origin, packets] : streams) {
    if (listed.size() == kMostListed) {
      listed.push_back(fmt::format("and {} more", streams.size() - kMostListed));
      break;
    }
    listed.push_back(fmt::format("--station {} --sender {} --to {} ({} packet{})", origin.station, origin.sender.text(),
                                 origin.destination.text(), packets, packets == 1 ? "" : "s"));
  }
  return fmt::format("{}", fmt::join(listed, "; "));
}

}  // namespace tidelock::radio
