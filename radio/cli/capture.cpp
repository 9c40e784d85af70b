#include "radio/cli/capture.hpp"

#include <dlfcn.h>
#include <fcntl.h>
#include <fmt/format.h>
#include <pcap/pcap.h>
#include <sys/mman.h>

#include <filesystem>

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

pcap* open_capture(const CaptureFile& capture) {
  std::array<char, PCAP_ERRBUF_SIZE> error = {};
  if (pcap* file = LIBPCAP(pcap_open_offline)(capture.path().c_str(), error.data())) return file;
  throw BadInput(fmt::format("cannot read {} as a packet capture: {}", capture.name(), error.data()));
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

CaptureFile::CaptureFile(const std::string& name) : name_(name), path_(name == "-" ? "/dev/stdin" : name) {
  if (!can_be_read_twice()) path_ = name;
}

bool CaptureFile::can_be_read_twice() const {
  std::error_code unreadable;
  return path_ != "-" && std::filesystem::is_regular_file(path_, unreadable);
}

bool CaptureFile::spool() {
  const Fd pipe(path_ == "-" ? dup(STDIN_FILENO) : open(path_.c_str(), O_RDONLY | O_CLOEXEC));
  spooled_ = Fd(or_fail(memfd_create("capture", MFD_CLOEXEC), "make room for the capture"));
  path_ = fmt::format("/proc/self/fd/{}", spooled_.get());
  std::vector<std::byte> chunk(kMiB);
  for (std::size_t bytes = 0; bytes <= kMostSpooledBytes;) {
    const ssize_t got = pipe ? TEMP_FAILURE_RETRY(read(pipe.get(), chunk.data(), chunk.size())) : -1;
    if (got < 0) throw BadInput(fmt::format("cannot read {} as a packet capture: {}", name_, error_text()));
    if (got == 0) return true;
    write_fully(spooled_.get(), ByteView(chunk).first(got));
    bytes += got;
  }
  return false;
}

Capture::Capture(const CaptureFile& file)
    : path_(file.name()),
      file_(open_capture(file), LIBPCAP(pcap_close)),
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
