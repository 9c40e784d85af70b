// A file of captured packets, in pcap or pcapng, as tcpdump and Wireshark write them.
#pragma once

#include "radio/packets/link_layer.hpp"

struct pcap;

namespace tidelock::cli {

// Throws BadInput.
class Capture {
 public:
  explicit Capture(const std::string& path);  // "-" is standard input.
  // Good until the next call. Nothing at the end.
  std::optional<radio::Datagram> next(radio::Tally& tally);

 private:
  std::string path_;
  std::unique_ptr<pcap, void (*)(pcap*)> file_;
  radio::LinkLayer layer_;
};

}  // namespace tidelock::cli
