#include "radio/packets/omissions.hpp"

namespace tidelock::radio {
namespace {

constexpr std::size_t kMostRoutes = 4096;
constexpr std::size_t kLongestHeaderBytes = 96;

Rounds bytes_of(const Samples& samples) {
  return {static_cast<Round>(std::max<Position>(samples.position, 0)),
          static_cast<Round>(std::max<Position>(samples.end(), 0))};
}

}  // namespace

void Omissions::note_cut(const Datagram& start, std::size_t whole_bytes) {
  if (start.payload.size() < kLongestHeaderBytes) return note(start, kWitnesses);
  std::vector<std::byte> padded(start.payload.begin(), start.payload.end());
  padded.resize(whole_bytes);
  Tally tally;
  const auto samples = selector_.try_out({padded, start.arrival, start.sender, start.destination}, tally);
  if (!samples && tally.foreign == 0) note(start, kWitnesses);
  if (!samples || samples->values.empty()) return;
  if (samples->origin.station == last_origin_.value_or(samples->origin).station) suspected_.add(bytes_of(*samples));
}

void Omissions::note(const Datagram& datagram, Position weight) {
  if (unread_.size() == kMostRoutes) unread_.clear();
  unread_[{datagram.sender, datagram.destination}] += weight;
  read_since_ = 0;
}

bool Omissions::has_unread_of(const Origin& origin) const {
  return std::ranges::any_of(unread_, [&](const auto& entry) {
    const auto& [sender, destination] = entry.first;
    const Declaration& declared = selector_.declaration();
    return entry.second >= kWitnesses && (sender == origin.sender || declared.names(sender)) &&
           (destination.covers(origin.destination) || declared.names(destination));
  });
}

void Omissions::note_read(const Samples& samples) {
  const Rounds bytes = bytes_of(samples);
  if (bytes.first > 0 && has_unread_of(samples.origin))
    suspected_.add({last_origin_ ? last_end_ : bytes.first - 1, bytes.first});
  if (samples.is_first_part && ++read_since_ >= selector_.format().lanes()) unread_.clear();
  read_.add(bytes);
  last_origin_ = samples.origin;
  last_end_ = bytes.end;
}

std::optional<Position> Omissions::first() const {
  RoundSet suspected = suspected_;
  if (last_origin_ && has_unread_of(*last_origin_)) suspected.add({last_end_, read_.reach(last_end_) + 1});
  suspected.remove(read_);
  return suspected.empty() ? std::nullopt : std::optional(static_cast<Position>(suspected.next(0)));
}

}  // namespace tidelock::radio
