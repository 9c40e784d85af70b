// Hands a receiver the packets of a socket or of a capture, and says what became of them.
#pragma once

#include <nlohmann/json_fwd.hpp>

#include "linux/os/event_loop.hpp"
#include "radio/cli/capture.hpp"
#include "radio/cli/packet_flags.hpp"
#include "radio/cli/udp.hpp"

namespace tidelock::cli {

class Intake {
 public:
  // Packets gather in the kernel from now on.
  Intake(const PacketFlags& flags, bool logs);

  // Until the capture ends, the last round that is wanted is settled, or a signal asks it to stop. Throws BadInput,
  // from the loop and before the receiver has been given any packet, if it is not clear which stream is meant.
  void start(EventLoop& loop, radio::Receiver& receiver);
  radio::Position reached() const { return survey_ ? survey_->reached : receiver_->sequencer().reached(); }
  // A capture is read no further while this holds.
  void pause_while(std::function<bool()> is_busy) { is_busy_ = std::move(is_busy); }
  // The next file may have the rest of a capture's last round, if that ends below this one. So it is left unfinished.
  void leave_open_below(Round round) { open_below_ = round; }
  // Every live packet that came before this has been taken. It stands still while the interface is missing or down.
  Time listened_at() const { return listened_at_; }
  Time cut_off_at() const { return cut_off_at_; }  // When that was last so.
  void end();
  bool ended() const { return ended_; }
  bool interrupted() const { return interrupted_; }

  nlohmann::ordered_json counts() const;
  // A line on standard error, if something went wrong since the last. Returns that line.
  std::string report_trouble();
  // The last line. Throws BadInput if a capture was damaged or of no use.
  void report_end();

 private:
  // A look at which streams there are, which takes no samples.
  struct Survey {
    void take(const radio::Datagram& datagram);

    radio::Selector selector;
    Time began{};
    radio::Tally tally;
    radio::Position reached = 0;
    radio::Position bytes = 0;
  };

  void listen();
  void await_packets();
  void check_interface();
  void survey();
  void read_socket();
  bool has_judged_all_before_the_stop(Time now);
  bool wants_more_of_capture();
  void read_capture();
  std::string summary() const;

  const PacketFlags& flags_;
  std::optional<UdpListeners> listeners_;
  std::optional<CaptureFile> file_;
  std::optional<Capture> capture_;
  std::optional<Survey> survey_;
  bool lacks_declaration_ = false;  // And nothing shows that only one stream will come.
  EventLoop* loop_ = nullptr;
  radio::Receiver* receiver_ = nullptr;
  std::vector<Watch> watches_;  // None while packets are flowing, and are read by the clock.
  Duration gathering_{};
  Time listened_at_{};
  Time cut_off_at_{};
  bool is_cut_off_ = false;
  bool has_had_packets_ = false;  // Since the last check of the interface.
  std::optional<Ticker> interface_checker_;
  std::optional<Ticker> ticker_;
  std::function<bool()> is_busy_ = [] { return false; };
  Round open_below_ = 0;
  std::optional<Time> done_at_;  // When a capture came to `--until`.
  std::optional<Time> stop_at_;  // When a signal asked a live one to stop.
  bool ended_ = false;
  bool adds_nothing_ = false;  // The feed was at `--until` from the start.
  bool interrupted_ = false;
  std::string damage_;
  std::uint64_t troubles_ = 0;
  std::uint64_t taken_ = 0;
  std::uint64_t others_ = 0;
  bool advised_ = false;
};

}  // namespace tidelock::cli
