#include "radio/cli/capture.hpp"

#include <dlfcn.h>
#include <fmt/format.h>
#include <pcap/pcap.h>

namespace tidelock::cli {
namespace {

// Linked in, libpcap and the seven libraries behind it would be loaded by every node, at 3 ms each time.
void* symbol(const char* name) {
  static void* const library = dlopen("libpcap.so.0.8", RTLD_NOW);
  void* found = library != nullptr ? dlsym(library, name) : nullptr;
  if (found == nullptr) throw Failure("reading a capture needs libpcap; on Debian, install libpcap0.8");
  return found;
}
#define LIBPCAP(function) reinterpret_cast<decltype(&function)>(symbol(#function))

pcap* open_capture(const std::string& path) {
  std::array<char, PCAP_ERRBUF_SIZE> error = {};
  if (pcap* file = LIBPCAP(pcap_open_offline)(path.c_str(), error.data())) return file;
  throw BadInput(fmt::format("cannot read {} as a packet capture: {}", path, error.data()));
}

radio::LinkLayer layer_of(int type) {
  switch (type) {
    case DLT_EN10MB: return radio::LinkLayer::ethernet;
    case DLT_LINUX_SLL: return radio::LinkLayer::cooked;
    case DLT_LINUX_SLL2: return radio::LinkLayer::cooked_2;
    case DLT_RAW:
    case DLT_IPV4:
    case DLT_IPV6: return radio::LinkLayer::none;
    default:
      throw BadInput(
          fmt::format("the capture is of {}, not of Ethernet", LIBPCAP(pcap_datalink_val_to_description_or_dlt)(type)));
  }
}

}  // namespace

Capture::Capture(const std::string& path)
    : path_(path),
      file_(open_capture(path), LIBPCAP(pcap_close)),
      layer_(layer_of(LIBPCAP(pcap_datalink)(file_.get()))) {}

std::optional<radio::Datagram> Capture::next(radio::Tally& tally) {
  static const auto next_packet = LIBPCAP(pcap_next_ex);
  for (;;) {
    pcap_pkthdr* header = nullptr;
    const u_char* bytes = nullptr;
    const int result = next_packet(file_.get(), &header, &bytes);
    if (result == PCAP_ERROR_BREAK) return {};
    if (result != 1) throw BadInput(fmt::format("{} is damaged: {}", path_, LIBPCAP(pcap_geterr)(file_.get())));
    auto datagram = radio::datagram_in(layer_, std::as_bytes(std::span(bytes, header->caplen)), tally);
    if (!datagram) continue;
    datagram->arrival =
        std::chrono::seconds(header->ts.tv_sec & 0xFFFFFFFF) + std::chrono::microseconds(header->ts.tv_usec);
    return datagram;
  }
}

}  // namespace tidelock::cli
