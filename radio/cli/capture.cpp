#include "radio/cli/capture.hpp"

#include <dlfcn.h>
#include <fcntl.h>
#include <fmt/format.h>
#include <pcap/pcap.h>
#include <sys/mman.h>

#include <condition_variable>
#include <deque>
#include <filesystem>
#include <mutex>
#include <utility>

#include "linux/os/thread.hpp"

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

struct Record {
  ByteView bytes;
  Time captured{};
};

std::optional<Record> read_record(pcap* file, const std::string& path) {
  static const auto next_packet = LIBPCAP(pcap_next_ex);
  pcap_pkthdr* header = nullptr;
  const u_char* bytes = nullptr;
  const int result = next_packet(file, &header, &bytes);
  if (result == PCAP_ERROR_BREAK) return {};
  if (result != 1) throw BadInput(fmt::format("{} is damaged: {}", path, LIBPCAP(pcap_geterr)(file)));
  return Record{std::as_bytes(std::span(bytes, header->caplen)),
                std::chrono::seconds(header->ts.tv_sec & 0xFFFFFFFF) + std::chrono::microseconds(header->ts.tv_usec)};
}

}  // namespace

// libpcap can only block on a pipe. So that is read by a thread, and the loop goes on logging and hearing signals.
class Capture::ReadAhead {
 public:
  void fill(pcap* file, const std::string& path) {
    std::exception_ptr damage;
    try {
      while (const auto record = read_record(file, path)) {
        Copy copy{{record->bytes.begin(), record->bytes.end()}, record->captured};
        std::unique_lock lock(mutex_);
        has_room_.wait(lock, [&] { return bytes_ < kMostBytes || has_ended_; });
        if (has_ended_) return;
        bytes_ += sizeof(Copy) + copy.bytes.size();
        filled_.push_back(std::move(copy));
      }
    } catch (const BadInput&) {
      damage = std::current_exception();
    }
    end(damage);
  }

  void end(std::exception_ptr damage) {
    const std::scoped_lock lock(mutex_);
    if (!std::exchange(has_ended_, true)) damage_ = std::move(damage);
    has_room_.notify_one();
  }

  bool is_ready() {
    if (!taken_.empty()) return true;
    const std::scoped_lock lock(mutex_);
    taken_.swap(filled_);
    bytes_ = 0;
    has_room_.notify_one();
    return !taken_.empty() || has_ended_;
  }

  std::optional<Record> next() {
    TL_ASSERT(is_ready());
    if (taken_.empty() && damage_) std::rethrow_exception(damage_);
    if (taken_.empty()) return {};
    current_ = std::move(taken_.front());
    taken_.pop_front();
    return Record{current_.bytes, current_.captured};
  }

 private:
  static constexpr std::size_t kMostBytes = 8 * kMiB;

  struct Copy {
    std::vector<std::byte> bytes;
    Time captured{};
  };

  std::mutex mutex_;
  std::condition_variable has_room_;
  std::deque<Copy> filled_;
  std::size_t bytes_ = 0;
  bool has_ended_ = false;
  std::exception_ptr damage_;
  std::deque<Copy> taken_;  // These two are the loop's own.
  Copy current_;
};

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
      layer_(layer_of(LIBPCAP(pcap_datalink)(file_.get()))) {
  if (file.can_be_read_twice()) return;
  ahead_ = std::make_shared<ReadAhead>();
  // Detached, since it may be waiting for input that never comes.
  start_thread("capture", [ahead = ahead_, pipe = file_, path = path_] { ahead->fill(pipe.get(), path); }).detach();
}

Capture::~Capture() { close_pipe(); }

bool Capture::close_pipe() {
  if (ahead_) ahead_->end({});
  return ahead_ != nullptr;
}

bool Capture::is_ready() { return !ahead_ || ahead_->is_ready(); }

std::optional<radio::Datagram> Capture::next(radio::Tally& tally, const radio::OnCut& on_cut) {
  const auto record = ahead_ ? ahead_->next() : read_record(file_.get(), path_);
  has_ended_ = !record;
  auto datagram = record ? radio::datagram_in(layer_, record->bytes, tally, on_cut) : std::nullopt;
  if (datagram) datagram->arrival = record->captured;
  return datagram;
}

}  // namespace tidelock::cli
