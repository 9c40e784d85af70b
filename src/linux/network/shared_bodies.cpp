#include "linux/network/shared_bodies.hpp"

#include <fmt/format.h>
#include <sys/mman.h>
#include <sys/resource.h>
#include <sys/stat.h>

#include <atomic>
#include <cstring>
#include <filesystem>

#include "core/bulk_copy.hpp"
#include "core/wire.hpp"
#include "linux/keys/cluster_key.hpp"
#include "linux/os/host_id.hpp"
#include "linux/os/shared_memory.hpp"

namespace tidelock {
namespace {

constexpr const char* kName = "tidelock-bodies";
constexpr std::size_t kSlotBytes = 256 * kKiB;
constexpr std::size_t kSlots = 128;  // A writer's whole window. The lowest are used first, and the rest take no memory.
constexpr std::size_t kLeastSharedBytes = 4 * kKiB;
constexpr int kSeals = F_SEAL_SHRINK | F_SEAL_GROW | F_SEAL_SEAL;  // So that touching it can raise no signal.

struct Region {
  Digest secret;
  std::atomic<bool> is_accepted;
  std::array<std::atomic<bool>, kSlots> is_busy;  // Set by the sender, and cleared by the receiver.
  alignas(4096) std::array<std::byte, kSlots * kSlotBytes> slots;
};

struct Offer {
  static constexpr std::uint8_t kType = 1;
  HostId host = 0;
  std::int32_t pid = 0;
  std::int32_t fd = -1;  // If the sender has no memory to share.
  std::string secret;
  TL_FIELDS(host, pid, fd, secret)
};

// Ends the head of each later message. With no bytes, the body has come with it.
struct Place {
  std::uint32_t slot = 0;
  std::uint32_t bytes = 0;

  std::size_t slots() const { return (bytes + kSlotBytes - 1) / kSlotBytes; }
  void mark(Region& region, bool is_busy) const {
    for (std::size_t i = 0; i < slots(); ++i) region.is_busy[slot + i].store(is_busy, std::memory_order_release);
  }
};

Region& region_in(const Mapping& mapping) { return *reinterpret_cast<Region*>(mapping.bytes().data()); }
std::string_view text_of(const Digest& digest) { return {reinterpret_cast<const char*>(digest.data()), digest.size()}; }

HostId host() {
  static const HostId id = this_host();
  return id;
}

std::unique_ptr<Mapping> map_or_null(Fd fd) {
  try {
    return std::make_unique<Mapping>(std::move(fd));
  } catch (const Failure&) {
    return nullptr;
  }
}

std::unique_ptr<Mapping> make_region() {
  rlimit largest_file{};  // To pass it would raise a signal.
  if (getrlimit(RLIMIT_FSIZE, &largest_file) < 0 || largest_file.rlim_cur < sizeof(Region)) return nullptr;
  Fd fd(memfd_create(kName, MFD_CLOEXEC | MFD_ALLOW_SEALING));
  if (!fd || ftruncate(fd.get(), sizeof(Region)) < 0 || fcntl(fd.get(), F_ADD_SEALS, kSeals) < 0) return nullptr;
  return map_or_null(std::move(fd));
}

// In another container, or once the sender has gone, those numbers lead to somebody else's file, which is not opened.
std::unique_ptr<Mapping> open_region(const Offer& offer) {
  if (offer.host != host()) return nullptr;
  const Fd found(open(fmt::format("/proc/{}/fd/{}", offer.pid, offer.fd).c_str(), O_PATH | O_CLOEXEC));
  const std::string path = fmt::format("/proc/self/fd/{}", found.get());
  std::error_code ignored;
  if (std::filesystem::read_symlink(path, ignored) != fmt::format("/memfd:{} (deleted)", kName)) return nullptr;
  Fd fd(open(path.c_str(), O_RDWR | O_CLOEXEC | O_NONBLOCK));
  const int seals = fcntl(fd.get(), F_GET_SEALS);
  struct stat info {};
  if (seals < 0 || (seals & kSeals) != kSeals || fstat(fd.get(), &info) < 0 || info.st_size != sizeof(Region))
    return nullptr;
  auto mapping = map_or_null(std::move(fd));
  return mapping && text_of(region_in(*mapping).secret) == offer.secret ? std::move(mapping) : nullptr;
}

class Layer : public Endpoint {
 public:
  explicit Layer(ConnectionPtr inner) : inner_(std::move(inner)), may_write_(inner_->may_write()) {
    inner_->on_message = [this](Message message) { receive(std::move(message)); };
    inner_->on_progress = [this] { report_progress(); };
    inner_->on_close = [this](const std::string& reason) { close(reason); };
  }
  void send(std::uint8_t type, Buffer head, Buffers body) override {
    if (inner_) inner_->send(type, std::move(head), std::move(body));
  }
  std::size_t queued_bytes() const override { return inner_ ? inner_->queued_bytes() : 0; }
  bool may_write() const override { return may_write_; }

 private:
  virtual void receive(Message message) = 0;
  void release() override { inner_.reset(); }

  ConnectionPtr inner_;
  bool may_write_;
};

class Giver final : public Layer {
 public:
  explicit Giver(ConnectionPtr inner) : Layer(std::move(inner)), mapping_(make_region()) {
    const Digest secret = random_digest();
    if (mapping_) region_in(*mapping_).secret = secret;
    const Offer offer{host(), getpid(), mapping_ ? mapping_->fd() : -1, std::string(text_of(secret))};
    Layer::send(Offer::kType, encode(offer), {});
  }

  void send(std::uint8_t type, Buffer head, Buffers body) override {
    const Place place = find_room(Buffer::total_size(body));
    if (place.bytes > 0) {
      Region& region = region_in(*mapping_);
      BulkCopy{place.bytes}(std::exchange(body, {}), &region.slots[place.slot * kSlotBytes]);
      place.mark(region, true);
    }
    const auto fill = [&](std::span<std::byte> to) {
      std::memcpy(copy_bytes(head.view(), to.data()), &place, sizeof place);
    };
    Layer::send(type, Buffer::build(head.size() + sizeof place, fill), std::move(body));
  }

 private:
  bool is_accepted() const { return mapping_ && region_in(*mapping_).is_accepted; }

  Place find_room(std::size_t bytes) const {
    if (bytes < kLeastSharedBytes || bytes > kSlots * kSlotBytes || !is_accepted()) return {};
    Place place{0, static_cast<std::uint32_t>(bytes)};
    for (std::uint32_t slot = 0; slot < kSlots; ++slot) {
      if (region_in(*mapping_).is_busy[slot].load(std::memory_order_acquire)) place.slot = slot + 1;
      if (slot + 1 - place.slot == place.slots()) return place;
    }
    return {};
  }

  // A peer that answers has seen the offer, unless it spoke first, which none does.
  void receive(Message message) override {
    if (!is_accepted()) mapping_.reset();
    deliver(std::move(message));
  }

  std::unique_ptr<Mapping> mapping_;
};

class Taker final : public Layer {
 public:
  using Layer::Layer;

 private:
  void receive(Message message) override {
    if (!std::exchange(has_offer_, true)) {
      mapping_ = open_region(expect<Offer>(message));
      if (mapping_) region_in(*mapping_).is_accepted = true;
      return;
    }
    Place place;
    well_formed(message.head.size() >= sizeof place, "a message does not say where its body is");
    const std::size_t head_bytes = message.head.size() - sizeof place;
    std::memcpy(&place, message.head.data() + head_bytes, sizeof place);
    deliver({message.type, message.head.slice(0, head_bytes), place.bytes > 0 ? body_at(place) : message.body});
  }

  // It may outlive the connection, and be dropped on any thread.
  Buffer body_at(Place place) const {
    well_formed(mapping_ && place.slot + place.slots() <= kSlots, "a body outside the shared memory");
    Region& region = region_in(*mapping_);
    well_formed(region.is_busy[place.slot].load(std::memory_order_acquire), "a body that was never shared");
    const auto free = [mapping = mapping_, place](const void*) { place.mark(region_in(*mapping), false); };
    return {std::shared_ptr<const void>(&region, free), {&region.slots[place.slot * kSlotBytes], place.bytes}};
  }

  bool has_offer_ = false;
  std::shared_ptr<Mapping> mapping_;
};

}  // namespace

ConnectionPtr share_bodies(ConnectionPtr inner) { return std::make_unique<Giver>(std::move(inner)); }
ConnectionPtr accept_shared_bodies(ConnectionPtr inner) { return std::make_unique<Taker>(std::move(inner)); }

}  // namespace tidelock
