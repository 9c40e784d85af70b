// Picks a feed's packets out of all that come. Which those are is declared, and never guessed from which of two came
// first, or most: a receiver that has just started would guess otherwise than the one before it.
#pragma once

#include <algorithm>
#include <map>

#include "radio/packets/datagram.hpp"
#include "radio/vdif/rivalry.hpp"

namespace tidelock::radio {

// A part that is empty admits any.
struct Declaration {
  std::vector<IpAddress> senders;
  std::optional<std::uint64_t> station;
  std::vector<UdpAddress> addresses;

  bool names(const IpAddress& sender) const {
    return std::ranges::any_of(senders, [&](const IpAddress& each) { return each == sender || each.is_any(); });
  }
  bool names(const UdpAddress& destination) const {
    return std::ranges::any_of(addresses, [&](const UdpAddress& address) { return address.covers(destination); });
  }
  bool names_a_digitiser() const { return (!senders.empty() && !senders.front().is_any()) || station.has_value(); }
  // Any host can send any station's number, so only this shows a stranger that is alone on the address.
  bool names_its_senders() const { return !senders.empty() && names_a_digitiser(); }
  bool is_complete() const {  // No two origins can fit it.
    return senders.size() == 1 && !senders.front().is_any() && station && !addresses.empty() &&
           !addresses.front().host.is_any();
  }
};

class Selector {
 public:
  Selector(Declaration declaration, std::unique_ptr<Depacketiser> format);
  Selector copy() const { return {declaration_, format_->copy()}; }  // It has heard no stream.

  void note_position(Position of_the_stream) { format_->note_position(reached_ = of_the_stream); }
  // Accounts for a datagram that gives no samples of the declared stream.
  std::optional<Samples> take(const Datagram& datagram, Tally& tally);
  std::optional<Samples> take_next_part(Tally& tally) { return judge(format_->next_part(), tally); }
  // What it would make of one, from which it learns nothing.
  std::optional<Samples> try_out(const Datagram& datagram, Tally& tally) const;
  // Where the last that it took contradicted an earlier one, if it did.
  std::optional<Position> disputed() const { return disputed_; }
  // They have done so lately, so samples that it gives now may yet meet their rivals.
  bool has_two_streams() const { return rivalry_.has_two_streams(); }
  void narrow_to(const Origin& digitiser);

  const Declaration& declaration() const { return declaration_; }
  Depacketiser& format() const { return *format_; }
  // What it has admitted differs in something that the declaration leaves open, or has contradicted itself.
  bool has_heard_several() const { return has_heard_several_; }
  bool has_heard_one_origin() const { return heard_.size() == 1; }
  std::string heard() const;  // On one line, as the options that would declare each stream.

 private:
  struct Heard {
    std::size_t source = 0;  // The same for origins that were declared as one stream's.
    std::uint64_t packets = 0;
  };

  bool admits(const Datagram& datagram, Tally& tally) const;
  std::optional<Samples> judge(std::optional<Samples> samples, Tally& tally);
  bool count_as_one(const Origin& one, const Origin& other) const;
  Heard& note_origin(const Origin& origin);

  Declaration declaration_;
  std::unique_ptr<Depacketiser> format_;
  std::map<Origin, Heard> heard_;
  Rivalry rivalry_;
  std::optional<Position> disputed_;
  Position reached_ = -kFar;
  bool has_heard_several_ = false;
};

}  // namespace tidelock::radio
