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
  // Good until the next call. Nothing at the end.
  std::optional<radio::Datagram> next(radio::Tally& tally);

 private:
  std::string path_;
  std::unique_ptr<pcap, void (*)(pcap*)> file_;
  radio::LinkLayer layer_;
};

}  // namespace tidelock::cli
