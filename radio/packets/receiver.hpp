// From one digitiser's datagrams to a backlog of its feed. It is handed the packets and their times, and reads no
// clock.
#pragma once

#include "radio/packets/sequencer.hpp"

namespace tidelock::radio {

struct ReceiverOptions {
  std::size_t round_bytes = 4096;
  Round from = 0;
  SequencerOptions sequence;
  bool live = true;  // Otherwise the packets can wait, and whoever reads them keeps the backlog short.
  // The packets to heed, if not all.
  std::optional<IpAddress> sender;
  std::optional<std::uint16_t> port;
  std::optional<std::uint64_t> station;
};

class Receiver {
 public:
  Receiver(const ReceiverOptions& options, std::unique_ptr<Depacketiser> format)
      : options_(options),
        format_(std::move(format)),
        backlog_(options.round_bytes, options.from, options.live ? options.sequence.hold_bytes() : SIZE_MAX,
                 static_cast<Position>(options.sequence.bytes_per_s * to_seconds(kOutage))),
        sequencer_(options.sequence, options.live, backlog_, tally_) {}
  Receiver(const Receiver&) = delete;

  void take(const Datagram& datagram) {
    format_->note_position(backlog_.end());
    if (datagram.sender != options_.sender.value_or(datagram.sender) ||
        datagram.port != options_.port.value_or(datagram.port)) {
      tally_.leave_out(&Tally::foreign, "it is from another --sender, or to another --port");
    } else if (auto samples = format_->take(datagram, tally_)) {
      if (const auto station = samples->signature.station; station != options_.station.value_or(station))
        return void(tally_.leave_out(&Tally::foreign, "it is of --station " + std::to_string(station)));
      const Time arrival = options_.live ? datagram.arrival : steadied(samples->signature, datagram.arrival);
      sequencer_.add(std::move(*samples), arrival);
    }
  }

  Sequencer& sequencer() { return sequencer_; }
  Backlog& backlog() { return backlog_; }
  Tally& tally() { return tally_; }
  double bytes_per_s() const { return options_.sequence.bytes_per_s; }
  std::string advice() const { return format_->advice(); }

 private:
  struct Clock {
    Time latest = -kNever;
    Duration set_back{};
  };

  // The clock of the host that made a capture may have been set back. Each stream is judged by itself, since a capture
  // of several interfaces has theirs in turns.
  Time steadied(const Signature& signature, Time stamped) {
    constexpr Duration kMostDisorder = 200ms;
    constexpr std::size_t kMostStreams = 1024;
    if (clocks_.size() > kMostStreams) clocks_.clear();
    if (!clocks_.contains(signature)) {
      const auto kin = std::ranges::find_if(clocks_, [&](const auto& each) { return are_kin(each.first, signature); });
      clocks_[signature].set_back = kin != clocks_.end() ? kin->second.set_back : Duration{};
    }
    Clock& clock = clocks_[signature];
    if (stamped + clock.set_back + kMostDisorder < clock.latest) clock.set_back = clock.latest - stamped;
    return clock.latest = std::max(clock.latest, stamped + clock.set_back);
  }

  ReceiverOptions options_;
  std::unique_ptr<Depacketiser> format_;
  Tally tally_;
  Backlog backlog_;
  Sequencer sequencer_;
  std::map<Signature, Clock> clocks_;
};

}  // namespace tidelock::radio
