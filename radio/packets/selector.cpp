#include "radio/packets/selector.hpp"

#include <fmt/format.h>

#include <utility>

namespace tidelock::radio {
namespace {

constexpr std::size_t kMostOrigins = 1024;
constexpr std::size_t kMostListed = 16;

}  // namespace

Selector::Selector(Declaration declaration, std::unique_ptr<Depacketiser> format)
    : declaration_(std::move(declaration)), format_(std::move(format)) {
  format_->keep_to(declaration_.station);
}

void Selector::narrow_to(const Origin& digitiser) {
  declaration_.senders = {digitiser.sender};
  format_->keep_to(declaration_.station = digitiser.station);
}

bool Selector::admits(const Datagram& datagram, Tally& tally) const {
  if (!declaration_.senders.empty() && !declaration_.names(datagram.sender))
    return tally.leave_out(&Tally::foreign, "it is from --sender " + datagram.sender.text()), false;
  if (!declaration_.addresses.empty() && !declaration_.names(datagram.destination))
    return tally.leave_out(&Tally::foreign, "it is sent --to " + datagram.destination.text()), false;
  return true;
}

std::optional<Samples> Selector::try_out(const Datagram& datagram, Tally& tally) const {
  if (!admits(datagram, tally)) return {};
  const std::unique_ptr<Depacketiser> format = format_->copy();
  format->note_position(reached_);
  return format->take(datagram, tally);
}

std::optional<Samples> Selector::take(const Datagram& datagram, Tally& tally) {
  disputed_.reset();
  if (!admits(datagram, tally)) return {};
  return judge(format_->take(datagram, tally), tally);
}

std::optional<Samples> Selector::judge(std::optional<Samples> samples, Tally& tally) {
  disputed_.reset();
  if (!samples) return {};
  Heard& heard = note_origin(samples->origin);
  if (samples->is_first_part) ++heard.packets;
  if (rivalry_.contradicts(samples->position, samples->values.view(), reached_, heard.source))
    disputed_ = samples->position;
  if (!disputed_ || !has_two_streams()) return samples;
  has_heard_several_ = true;
  if (!samples->is_first_part) return {};
  return tally.leave_out(
      &Tally::foreign,
      has_heard_one_origin()
          ? "one sender has two streams with other samples; give each its own thread or address"
          : "two streams with other samples fit the options; give --sender, --station and one address");
}

Selector::Heard& Selector::note_origin(const Origin& origin) {
  if (const auto known = heard_.find(origin); known != heard_.end()) return known->second;
  has_heard_several_ |= !heard_.empty() && !count_as_one(heard_.begin()->first, origin);
  if (heard_.size() == kMostOrigins) heard_.clear();
  const auto same = std::ranges::find_if(heard_, [&](const auto& other) {
    return other.first.sender == origin.sender && other.first.station == origin.station &&
           declaration_.addresses.size() > 1;
  });
  const std::size_t source = same != heard_.end() ? same->second.source : heard_.size();
  return heard_[origin] = {.source = source};
}

// A station may be heard from all the senders that are named, and a digitiser that is named may send to any of its
// declared addresses.
bool Selector::count_as_one(const Origin& one, const Origin& other) const {
  const bool names_addresses = declaration_.addresses.size() > (declaration_.names_a_digitiser() ? 0 : 1);
  return one.station == other.station && (one.sender == other.sender || declaration_.names_its_senders()) &&
         (one.destination == other.destination || names_addresses);
}

std::string Selector::heard() const {
  std::vector<std::pair<Origin, std::uint64_t>> streams;
  for (const auto& [origin, heard] : heard_) streams.emplace_back(origin, heard.packets);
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
