#include "radio/packets/spead.hpp"

namespace tidelock::radio {
namespace {

constexpr std::uint64_t kMagic = 0x530402060000;  // With the version, and the widths of an id and a value.
constexpr std::size_t kWordBytes = 8;
enum StandardItem : std::uint32_t { kCounter = 1, kHeapSize, kOffset, kLength };

// What a flood of unfinished heaps can make a receiver keep.
constexpr std::size_t kMostMemory = 64 * kMiB;
constexpr std::size_t kOverheadBytes = 256;  // Of a heap, and of a part.
constexpr std::size_t kMostParts = 256;
constexpr std::size_t kMostItems = 1024;
constexpr std::size_t kMostHeapBytes = 256 * kKiB;
// A digitiser that restarts counts its heaps from 1 again, and the parts of two heaps must never be joined.
constexpr Duration kPartialLifetime = 1s;

bool parse_packet(ByteView packet, Heap& parsed) {
  if (packet.size() < kWordBytes || big_endian(packet, 0, 6) != kMagic) return false;
  const std::size_t header_bytes = kWordBytes * (1 + big_endian(packet, 6, 2));
  if (packet.size() < header_bytes) return false;
  parsed.items.clear();
  for (std::size_t at = kWordBytes; at < header_bytes; at += kWordBytes) {
    const std::uint64_t word = big_endian(packet, at, kWordBytes);
    parsed.items.push_back({static_cast<std::uint32_t>(word >> 48 & 0x7FFF), word >> 63 != 0, word & kSpeadValueMask});
  }
  const auto length = parsed.immediate(kLength);
  if (!length || *length > packet.size() - header_bytes) return false;
  parsed.payload = packet.subspan(header_bytes, *length);
  return true;
}

}  // namespace

std::optional<std::uint64_t> Heap::immediate(std::uint32_t id) const {
  const auto item = std::ranges::find(items, id, &SpeadItem::id);
  return item != items.end() && item->immediate ? std::optional(item->value) : std::nullopt;
}

// An item has no length of its own. It reaches to the next.
ByteView Heap::addressed(std::uint32_t id) const {
  const auto item = std::ranges::find(items, id, &SpeadItem::id);
  if (item == items.end() || item->immediate || item->value > payload.size()) return {};
  std::uint64_t end = payload.size();
  for (const SpeadItem& other : items) {
    if (!other.immediate && other.value > item->value) end = std::min(end, other.value);
  }
  return payload.subspan(item->value, end - item->value);
}

const Heap* HeapAssembler::take(const Datagram& datagram, Tally& tally) {
  if (!parse_packet(datagram.payload, heap_)) {
    return tally.leave_out(&Tally::malformed, "it is not a packet of SPEAD-64-48"), nullptr;
  }
  const auto counter = heap_.immediate(kCounter);
  const auto size = heap_.immediate(kHeapSize);
  const auto offset = heap_.immediate(kOffset);
  if (!counter || !size || !offset || *size > kMostHeapBytes || *offset + heap_.payload.size() > *size) {
    return tally.leave_out(&Tally::malformed, "it does not fit in its heap, or the heap is too large"), nullptr;
  }
  latest_ = {datagram.sender, datagram.destination, *counter, *size};
  if (heap_.payload.size() == *size) return &heap_;
  return join(latest_, *offset, datagram.arrival, tally);
}

bool HeapAssembler::has_begun_more() const {
  return wanted_ && std::ranges::any_of(partials_, [&](const auto& partial) {
           return partial.first.sender == wanted_->sender && partial.first.counter > wanted_->counter;
         });
}

std::size_t HeapAssembler::Partial::memory() const {
  return bytes + (1 + parts.size()) * kOverheadBytes + items.size() * sizeof(SpeadItem);
}

HeapAssembler::Partial HeapAssembler::remove(Key key) {
  Partial partial = std::move(partials_.extract(key).mapped());
  by_serial_.erase(partial.serial);
  memory_ -= partial.memory();
  return partial;
}

// A heap that is never finished needs no count here. It leaves a gap, which is counted.
const Heap* HeapAssembler::join(const Key& key, std::uint64_t offset, Time arrival, Tally& tally) {
  while (memory_ > kMostMemory) remove(by_serial_.begin()->second);
  if (partials_.contains(key) && arrival - partials_.at(key).began > kPartialLifetime) remove(key);
  const auto [entry, is_new] = partials_.try_emplace(key, Partial{arrival, ++serial_});
  Partial& partial = entry->second;
  if (is_new) by_serial_[partial.serial] = key, memory_ += partial.memory();

  const auto next = partial.parts.lower_bound(offset);
  const bool overlaps =
      (next != partial.parts.end() && next->first < offset + heap_.payload.size()) ||
      (next != partial.parts.begin() && std::prev(next)->first + std::prev(next)->second.size() > offset);
  if (overlaps) return ++tally.stale, nullptr;
  std::erase_if(heap_.items, [](const SpeadItem& item) { return item.id <= kLength; });
  if (heap_.payload.empty() || partial.parts.size() == kMostParts ||
      partial.items.size() + heap_.items.size() > kMostItems) {
    return tally.leave_out(&Tally::malformed, "it is empty, or its heap has too many packets or items"), nullptr;
  }
  memory_ -= partial.memory();
  // A sender may repeat the items in every packet.
  for (const SpeadItem& item : heap_.items) {
    if (std::ranges::count(partial.items, item.id, &SpeadItem::id) == 0) partial.items.push_back(item);
  }
  partial.parts.emplace(offset, Buffer::copy_of(heap_.payload));
  partial.bytes += heap_.payload.size();
  memory_ += partial.memory();
  if (partial.bytes < key.size) return nullptr;

  Buffers parts;
  for (const auto& [at, part] : partial.parts) parts.push_back(part);
  joined_ = Buffer::join(parts);
  heap_ = {remove(key).items, joined_.view()};
  return &heap_;
}

Buffer make_spead_packet(std::uint64_t counter, std::span<const SpeadItem> items, ByteView payload) {
  std::vector<SpeadItem> all = {{kCounter, true, counter},
                                {kHeapSize, true, payload.size()},
                                {kOffset, true, 0},
                                {kLength, true, payload.size()}};
  all.insert(all.end(), items.begin(), items.end());
  return Buffer::build(kWordBytes * (1 + all.size()) + payload.size(), [&](std::span<std::byte> packet) {
    auto to = packet.begin();
    const auto put = [&](std::uint64_t word) {
      for (int shift = 56; shift >= 0; shift -= 8) *to++ = static_cast<std::byte>(word >> shift);
    };
    put(kMagic << 16 | all.size());
    for (const SpeadItem& item : all) {
      put(std::uint64_t{item.immediate} << 63 | std::uint64_t{item.id} << 48 | (item.value & kSpeadValueMask));
    }
    copy_bytes(payload, std::to_address(to));
  });
}

}  // namespace tidelock::radio
