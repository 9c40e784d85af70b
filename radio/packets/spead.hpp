// SPEAD-64-48, the protocol of MeerKAT's instruments. A heap is a set of items, in one packet or in several.
#pragma once

#include <map>

#include "radio/packets/datagram.hpp"

namespace tidelock::radio {

inline constexpr std::uint64_t kSpeadValueMask = (std::uint64_t{1} << 48) - 1;

struct SpeadItem {
  std::uint32_t id = 0;
  bool immediate = true;  // Otherwise `value` is an offset in the heap's payload.
  std::uint64_t value = 0;
};

struct Heap {
  std::optional<std::uint64_t> immediate(std::uint32_t id) const;
  ByteView addressed(std::uint32_t id) const;  // Empty if there is no such item.

  std::vector<SpeadItem> items;
  ByteView payload;
};

class HeapAssembler {
 public:
  // The heap that this packet completes, which is good until the next call.
  const Heap* take(const Datagram& datagram, Tally& tally);
  void note_wanted() { wanted_ = latest_; }  // That heap is.
  // It has part of a heap that the same sender began after the last that was wanted.
  bool has_begun_more() const;

 private:
  struct Key {
    IpAddress sender;
    UdpAddress destination;
    std::uint64_t counter = 0;
    std::uint64_t size = 0;
    auto operator<=>(const Key&) const = default;
  };
  struct Partial {
    Time began{};
    std::uint64_t serial = 0;
    std::vector<SpeadItem> items;
    std::map<std::uint64_t, Buffer> parts;  // By offset. They do not overlap.
    std::size_t bytes = 0;

    std::size_t memory() const;
  };
  const Heap* join(const Key& key, std::uint64_t offset, Time arrival, Tally& tally);
  Partial remove(Key key);

  std::map<Key, Partial> partials_;
  std::map<std::uint64_t, Key> by_serial_;
  std::uint64_t serial_ = 0;
  std::size_t memory_ = 0;
  Key latest_;
  std::optional<Key> wanted_;
  Heap heap_;
  Buffer joined_;
};

// A whole heap in one packet.
Buffer make_spead_packet(std::uint64_t counter, std::span<const SpeadItem> items, ByteView payload);

}  // namespace tidelock::radio
