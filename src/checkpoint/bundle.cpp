#include "checkpoint/bundle.hpp"

#include <cstring>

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

Buffers make_bundle(RunId run, const std::vector<Piece>& pieces) {
  Index index{run, {}};
  Buffers parts(2);
  for (const Piece& piece : pieces) {
    index.entries.push_back({piece.cut, piece.node, piece.sum, piece.bytes.size()});
    if (!piece.bytes.empty()) parts.push_back(piece.bytes);
  }
  parts[1] = encode(index);
  const Preamble preamble{kFormatVersion, static_cast<std::uint32_t>(parts[1].size()), checksum(parts[1].view())};
  parts[0] = Buffer::copy_of(std::as_bytes(std::span(&preamble, 1)));
  return parts;
}

std::vector<Piece> open_bundle(RunId run, const Buffer& bundle) {
  Preamble preamble;
  if (bundle.size() < sizeof preamble) return {};
  std::memcpy(static_cast<void*>(&preamble), bundle.data(), sizeof preamble);
  const Buffer encoded = bundle.slice(sizeof preamble, preamble.index_bytes);
  if (preamble.version != kFormatVersion || checksum(encoded.view()) != preamble.index_sum) return {};
  Index index;
  try {
    index = decode<Index>(encoded);
  } catch (const Malformed&) {
    return {};
  }
  if (index.run != run) return {};

  std::vector<Piece> pieces;
  Buffer rest = bundle.slice(sizeof preamble + encoded.size());
  for (const Entry& entry : index.entries) {
    if (entry.size > rest.size()) break;
    const Piece piece{entry.cut, entry.node, entry.sum, rest.slice(0, entry.size)};
    rest = rest.slice(entry.size);
    if (checksum(piece.bytes.view()) == piece.sum) pieces.push_back(piece);
  }
  return pieces;
}

}  // namespace tidelock
