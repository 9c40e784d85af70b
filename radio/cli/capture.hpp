// A file of captured packets, in pcap or pcapng, as tcpdump and Wireshark write them.
#pragma once

#include "linux/os/fd.hpp"
#include "radio/packets/link_layer.hpp"

struct pcap;

namespace tidelock::cli {

// A capture's bytes, which may come through a pipe.
class CaptureFile {
 public:
  static constexpr std::size_t kMostSpooledBytes = 256 * kMiB;

  explicit CaptureFile(const std::string& name);  // "-" is standard input.
  // Reads a pipe into memory, so that it can be read twice. False if it is too long, and only its beginning is there.
  bool spool();
  bool can_be_read_twice() const;
  const std::string& name() const { return name_; }
  const std::string& path() const { return path_; }

 private:
  std::string name_;
  std::string path_;
  Fd spooled_;
};

// Throws BadInput.
class Capture {
 public:
  explicit Capture(const CaptureFile& file);
  ~Capture();
  // Reads no more of a pipe, which then ends with what has been read. False if it is no pipe.
  bool close_pipe();
  // Whether next() can answer without waiting for a pipe.
  bool is_ready();
  // Good until the next call. Nothing for a packet that is no datagram, or at the end.
  std::optional<radio::Datagram> next(radio::Tally& tally, const radio::OnCut& on_cut = {});
  bool has_ended() const { return has_ended_; }

 private:
  class ReadAhead;

  std::string path_;
  std::shared_ptr<pcap> file_;
  radio::LinkLayer layer_;
  std::shared_ptr<ReadAhead> ahead_;  // Of a pipe.
  bool has_ended_ = false;
};

}  // namespace tidelock::cli
