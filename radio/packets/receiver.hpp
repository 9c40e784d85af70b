// From one digitiser's datagrams to a backlog of its feed. It is handed the packets and their times, and reads no
// clock.
#pragma once

#include "radio/packets/omissions.hpp"
#include "radio/packets/quarantine.hpp"

namespace tidelock::radio {

struct ReceiverOptions {
  std::size_t round_bytes = 4096;
  Round from = 0;
  SequencerOptions sequence;
  Declaration stream;
  bool live = true;             // Otherwise the packets can wait, and whoever reads them keeps the backlog short.
  bool awaits_a_rival = false;  // With its first packets.
};

// Throws BadInput unless a capture has had just one stream so far.
inline void insist_on_one_stream(const Selector& selector) {
  if (!selector.has_heard_several()) return;
  if (selector.has_heard_one_origin()) {
    throw BadInput("the capture has two streams with other samples for the same time, and both are " +
                   selector.heard() + "; part them with a filter of tcpdump's, such as `src port`");
  }
  throw BadInput("the capture has several streams; say which is the feed's, with --station, --sender and --to: " +
                 selector.heard());
}

class Receiver {
 public:
  Receiver(const ReceiverOptions& options, std::unique_ptr<Depacketiser> format)
      : options_(options),
        selector_(options.stream, std::move(format)),
        backlog_(options.round_bytes, options.from, options.live ? options.sequence.hold_bytes() : SIZE_MAX),
        sequencer_(options.sequence, options.live, backlog_, tally_),
        quarantine_(options.live, options.awaits_a_rival, selector_, sequencer_, backlog_, tally_) {}
  Receiver(const Receiver&) = delete;

  // Throws BadInput if a capture cannot be followed any further.
  void take(const Datagram& datagram) {
    selector_.note_position(quarantine_.reached());
    const std::uint64_t malformed = tally_.malformed;
    std::optional<Samples> samples = selector_.take(datagram, tally_);
    if (!options_.live && tally_.malformed > malformed) omissions_.note_malformed(datagram);
    pass_on(std::move(samples), datagram);
    while (selector_.format().has_more_parts()) pass_on(selector_.take_next_part(tally_), datagram);
  }

  const Selector& selector() const { return selector_; }
  Omissions& omissions() { return omissions_; }
  Quarantine& quarantine() { return quarantine_; }
  Sequencer& sequencer() { return sequencer_; }
  Backlog& backlog() { return backlog_; }
  Tally& tally() { return tally_; }
  double bytes_per_s() const { return options_.sequence.bytes_per_s; }
  const SequencerOptions& sequence() const { return options_.sequence; }
  std::string advice() const { return selector_.format().advice(); }

 private:
  void pass_on(std::optional<Samples> samples, const Datagram& datagram) {
    if (!options_.live && samples) omissions_.note_read(*samples);
    if (!samples) quarantine_.add({}, datagram.arrival);
    if (!options_.live) insist_on_one_stream(selector_);
    if (!samples) return;
    // Only `unpack` listens with none declared, since it logs nothing.
    if (options_.live && !selector_.declaration().names_a_digitiser()) selector_.narrow_to(samples->origin);
    quarantine_.add(std::move(samples), datagram.arrival);
  }

  ReceiverOptions options_;
  Selector selector_;
  Tally tally_;
  Omissions omissions_{selector_};
  Backlog backlog_;
  Sequencer sequencer_;
  Quarantine quarantine_;
};

}  // namespace tidelock::radio
