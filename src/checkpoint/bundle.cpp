#include "checkpoint/bundle.hpp"

#include <cstring>
#include <utility>

#include "core/codec.hpp"

namespace tidelock {
namespace {

constexpr std::uint32_t kFormatVersion = 1;

struct Preamble {
  std::uint32_t version = kFormatVersion;
  std::uint32_t index_bytes = 0;
  std::uint32_t index_sum = 0;
};

struct Entry {
  Round cut = 0;
  NodeId node = 0;
  std::uint32_t sum = 0;
  std::uint64_t size = 0;
  TL_FIELDS(cut, node, sum, size)
};

struct Index {
  RunId run = 0;
  std::vector<Entry> entries;
  TL_FIELDS(run, entries)
};

}  // namespace

Buffers make_bundle(RunId run, const std::vector<Snapshot>& snapshots) {
  Index index{family_of(run), {}};
  Buffers parts(2);
  for (const Snapshot& snapshot : snapshots) {
    index.entries.push_back({snapshot.cut, snapshot.node, snapshot.sum, snapshot.bytes.size()});
    if (!snapshot.bytes.empty()) parts.push_back(snapshot.bytes);
  }
  parts[1] = encode(index);
  const Preamble preamble{kFormatVersion, static_cast<std::uint32_t>(parts[1].size()), checksum(parts[1].view())};
  parts[0] = Buffer::copy_of(std::as_bytes(std::span(&preamble, 1)));
  return parts;
}

void BundleReader::read_index(ByteView so_far) {
  Preamble preamble;
  if (so_far.size() < sizeof preamble) return;
  std::memcpy(static_cast<void*>(&preamble), so_far.data(), sizeof preamble);
  if (so_far.size() - sizeof preamble < preamble.index_bytes) return;
  const ByteView encoded = so_far.subspan(sizeof preamble, preamble.index_bytes);
  checked_ = start_ = sizeof preamble + encoded.size();
  if (preamble.version != kFormatVersion || checksum(encoded) != preamble.index_sum) return;
  try {
    const auto index = decode<Index>(Buffer(nullptr, encoded));
    if (index.run != family_of(run_)) return;
    for (const Entry& entry : index.entries) places_.push_back({{entry.cut, entry.node, entry.sum}, entry.size});
  } catch (const Malformed&) {
    return;
  }
}

void BundleReader::check(ByteView so_far) {
  if (checked_ == 0) read_index(so_far);
  for (; next_ < places_.size(); ++next_) {
    Place& place = places_[next_];
    const std::size_t end = start_ + std::min<std::uint64_t>(place.size, so_far.size() - start_);
    sum_ = checksum(so_far.subspan(checked_, end - checked_), sum_);
    checked_ = end;
    if (end - start_ < place.size) return;
    place.offset = std::exchange(start_, end);
    place.sound = std::exchange(sum_, ~0U) == place.snapshot.sum;
  }
}

std::vector<Snapshot> BundleReader::snapshots(const Buffer& bundle) {
  check(bundle.view());
  std::vector<Snapshot> snapshots;
  for (const Place& place : places_) {
    if (place.sound) snapshots.emplace_back(place.snapshot).bytes = bundle.slice(place.offset, place.size);
  }
  return snapshots;
}

}  // namespace tidelock
