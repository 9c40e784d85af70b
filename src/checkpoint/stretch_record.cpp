#include "checkpoint/stretch_record.hpp"

#include "core/error.hpp"

namespace tidelock {

std::vector<std::byte> begin_record(Rounds rounds, std::span<const std::uint32_t> fingerprints) {
  TL_ASSERT(fingerprints.size() == rounds.count());
  std::vector<std::byte> bytes(sizeof rounds + fingerprints.size_bytes());
  std::memcpy(bytes.data(), &rounds, sizeof rounds);
  std::ranges::copy(std::as_bytes(fingerprints), bytes.begin() + sizeof rounds);
  return bytes;
}

Snapshot make_record(StretchId id, NodeId node, ByteView beginning, ByteView snapshot) {
  const Buffer bytes = Buffer::join(Buffers{Buffer(nullptr, beginning), Buffer(nullptr, snapshot)});
  return {record_key(id), node, checksum(bytes.view()), bytes};
}

StretchRecord open_record(const Snapshot& record) {
  Rounds rounds;
  well_formed(record.bytes.size() >= sizeof rounds, "a record without its rounds");
  std::memcpy(static_cast<void*>(&rounds), record.bytes.data(), sizeof rounds);
  const Buffer rest = record.bytes.slice(sizeof rounds);
  well_formed(rounds.count() <= rest.size() / sizeof(std::uint32_t), "a record without its fingerprints");
  const std::size_t bytes = rounds.count() * sizeof(std::uint32_t);
  return {rounds, rest.slice(0, bytes), rest.slice(bytes)};
}

}  // namespace tidelock
