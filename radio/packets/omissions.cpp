#include "radio/packets/omissions.hpp"

namespace tidelock::radio {
namespace {
constexpr std::size_t kMostRoutes = 4096;
}  // namespace

void Omissions::note(const Datagram& datagram, Position weight) {
  if (unread_.size() == kMostRoutes) unread_.clear();
  unread_[{datagram.sender, datagram.destination}] += weight;
}

bool Omissions::has_unread_of(const Origin& origin) const {
  return std::ranges::any_of(unread_, [&](const auto& entry) {
    const auto& [sender, destination] = entry.first;
    return entry.second >= kWitnesses && sender == origin.sender && destination.covers(origin.destination);
  });
}

void Omissions::note_read(const Samples& samples) {
  const Rounds bytes{static_cast<Round>(std::max<Position>(samples.position, 0)),
                     static_cast<Round>(std::max<Position>(samples.end(), 0))};
  if (bytes.first > 0 && has_unread_of(samples.origin))
    suspected_.add({last_origin_ ? last_end_ : bytes.first - 1, bytes.first});
  unread_.clear();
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
