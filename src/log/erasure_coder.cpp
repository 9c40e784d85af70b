#include "log/erasure_coder.hpp"

#include <isa-l/erasure_code.h>
#include <spdlog/spdlog.h>

#include <bit>
#include <cstring>

#include "core/sample_coder.hpp"

namespace tidelock {
namespace {
constexpr std::size_t kTableBytes = 32;  // For each coefficient.
constexpr int kPadding = 0xA5;           // Zeros would look like a torn write.
constexpr std::size_t kBlockBytes = 128 * kKiB;
constexpr std::size_t kLeastPackedFrameBytes = 512;  // The shards of a smaller one are mostly trailers and rounding.

using Bytes = std::vector<unsigned char>;
using Rows = std::vector<unsigned char*>;

std::byte* as_bytes(unsigned char* row) { return reinterpret_cast<std::byte*>(row); }

// A block stays in the cache through all passes. In one pass, a checksum would stall on bytes that were just stored.
Round block_rounds(const RecordFormat& whole) { return std::bit_ceil(whole.fit(kBlockBytes)); }

Bytes tables_for(std::span<const unsigned char> rows, int k) {
  Bytes tables(kTableBytes * rows.size());
  ec_init_tables(k, static_cast<int>(rows.size()) / k, const_cast<unsigned char*>(rows.data()), tables.data());
  return tables;
}

// Over whole records, trailers and all, so that a batch takes one call. What comes of the trailers is of no use.
void multiply(const Bytes& tables, Rows from, Rows to, std::size_t size) {
  ec_encode_data(static_cast<int>(size), static_cast<int>(from.size()), static_cast<int>(to.size()),
                 const_cast<unsigned char*>(tables.data()), from.data(), to.data());
}

// To be filled through `rows`, before anybody else sees it.
Buffer allocate(std::size_t size, Rows& rows) {
  return Buffer::build(
      size, [&](std::span<std::byte> bytes) { rows.push_back(reinterpret_cast<unsigned char*>(bytes.data())); });
}

struct PackedHeader {
  std::uint32_t part_bytes = 0;
  std::uint32_t checksum = 0;
};
constexpr std::size_t kLeastPartBytes = sizeof(PackedHeader::part_bytes);  // So the first shard has all of that.

// The k parts, one after another. Nothing unless each would be shorter than a shard.
std::optional<ByteView> pack(const Frames& whole, Round round, std::size_t k, std::size_t shard_bytes) {
  thread_local std::vector<std::byte> scratch;
  thread_local std::vector<std::byte> parts;
  const std::size_t most_bytes = k * (shard_bytes - std::min<std::size_t>(shard_bytes, 8));
  if (!whole.format.is_packed(whole.records, round - whole.first) || most_bytes <= sizeof(PackedHeader)) return {};
  const ByteView frame = whole.at(round);
  const auto packed = SampleCoder::best().pack_surely(frame, most_bytes - sizeof(PackedHeader), scratch);
  if (!packed) return {};
  const std::size_t part_bytes = std::max(kLeastPartBytes, (sizeof(PackedHeader) + packed->size() + k - 1) / k);
  const PackedHeader header{static_cast<std::uint32_t>(part_bytes), whole.format.checksum_in(frame.data())};
  parts.resize(std::max(parts.size(), k * shard_bytes));
  std::byte* end = copy_bytes(*packed, copy_bytes(std::as_bytes(std::span(&header, 1)), parts.data()));
  std::fill(end, parts.data() + k * part_bytes, std::byte{kPadding});
  return std::span(parts).first(k * part_bytes);
}

// From the first k shards' records at that offset. Gives the checksum that the frame's record must have, or else 0.
std::uint32_t unpack(const Buffers& shards, std::size_t offset, std::size_t shard_bytes, std::span<std::byte> frame) {
  thread_local std::vector<std::byte> parts;
  std::uint32_t part_bytes = 0;
  std::memcpy(&part_bytes, shards[0].data() + offset, sizeof part_bytes);
  if (part_bytes < kLeastPartBytes || part_bytes > shard_bytes) return 0;
  parts.resize(std::max(parts.size(), shards.size() * shard_bytes));
  std::byte* end = parts.data();
  for (const Buffer& shard : shards) end = copy_bytes(shard.view().subspan(offset, part_bytes), end);
  PackedHeader header;
  std::memcpy(static_cast<void*>(&header), parts.data(), sizeof header);
  return SampleCoder::best().unpack({parts.data() + sizeof header, end}, frame) ? header.checksum : 0;
}

}  // namespace

ErasureCoder::ErasureCoder(RunId run, LogId log, Epoch epoch, std::uint32_t frame_bytes, Code code) : code_(code) {
  for (Shard shard = 0; shard <= code.n; ++shard)
    formats_.emplace_back(run, log, epoch, code.shard_bytes(shard, frame_bytes), shard);
  if (code.is_mirror()) return;
  matrix_.resize(code.n * code.k);
  gf_gen_cauchy1_matrix(matrix_.data(), code.n, code.k);
  parity_tables_ = tables_for(std::span(matrix_).subspan(code.k * code.k), code.k);
}

// Makes the shards of a batch, a block at a time. They leave the cache narrowed.
class ErasureCoder::Spreader {
 public:
  Spreader(const ErasureCoder& coder, const Frames& whole)
      : coder_(coder), whole_(whole), full_(coder.format(1)), narrow_(full_.narrowed(kLeastSlot)) {
    const std::size_t size = (whole.end() - whole.first) * full_.record_bytes();
    for (Shard shard = 1; shard <= coder.code_.n; ++shard) shards_.push_back(allocate(size, rows_));
  }

  // Each block follows on from the last.
  void spread(Rounds block) {
    const Round done = block.first - whole_.first;
    const std::size_t size = block.count() * full_.record_bytes();
    Rows rows = rows_;
    if (narrow_.frame_bytes() == full_.frame_bytes()) {
      for (unsigned char*& row : rows) row += done * full_.record_bytes();
      return void(code(block, rows));
    }
    thread_local Bytes scratch;
    scratch.resize(std::max(scratch.size(), rows.size() * size));
    for (std::size_t row = 0; row < rows.size(); ++row) rows[row] = &scratch[row * size];
    if (const Slot slot = code(block, rows); slot > narrow_.frame_bytes()) {
      const RecordFormat before = std::exchange(narrow_, full_.narrowed(slot));
      for (unsigned char* row : rows_) before.move_records(as_bytes(row), done, narrow_, as_bytes(row));
    }
    for (std::size_t row = 0; row < rows.size(); ++row) {
      full_.move_records(as_bytes(rows[row]), block.count(), narrow_,
                         as_bytes(rows_[row]) + done * narrow_.record_bytes());
    }
  }

  std::vector<Frames> shards() const {
    std::vector<Frames> shards;
    for (const Buffer& records : shards_) {
      const RecordFormat format = coder_.format(shards.size() + 1).narrowed(narrow_.frame_bytes());
      shards.push_back({whole_.first, format, format.slice(records, 0, whole_.end() - whole_.first)});
    }
    return shards;
  }

 private:
  static constexpr Slot kLeastSlot = 4;

  // Into full records. Gives a slot that holds them.
  Slot code(Rounds block, const Rows& rows) const {
    const std::size_t k = coder_.code_.k;
    const std::size_t stride = full_.record_bytes();
    std::size_t most_part_bytes = 0;
    std::vector<bool> is_packed;
    for (Round round = block.first; round < block.end; ++round) {
      const std::optional<ByteView> packed = pack(whole_, round, k, full_.frame_bytes());
      is_packed.push_back(packed.has_value());
      ByteView rest = packed.value_or(whole_.at(round));
      const std::size_t part_bytes = packed ? packed->size() / k : full_.frame_bytes();
      most_part_bytes = std::max(most_part_bytes, part_bytes);
      for (std::size_t row = 0; row < k; ++row) {
        unsigned char* record = rows[row] + (round - block.first) * stride;
        const std::size_t taken = std::min(part_bytes, rest.size());
        std::memcpy(record, rest.data(), taken);
        std::memset(record + taken, kPadding, stride - taken);
        rest = rest.subspan(taken);
      }
    }
    const auto parity = rows.begin() + coder_.code_.k;
    multiply(coder_.parity_tables_, {rows.begin(), parity}, {parity, rows.end()}, block.count() * stride);
    for (Round round = block.first; round < block.end; ++round) {
      const Round mark = whole_.commit_mark(round);
      for (unsigned char* row : rows)
        full_.mark(as_bytes(row) + (round - block.first) * stride, round, mark, is_packed[round - block.first]);
    }
    for (std::size_t row = 0; row < rows.size(); ++row) coder_.format(row + 1).finish(as_bytes(rows[row]), block);
    return static_cast<Slot>(most_part_bytes / kLeastSlot + 1) * kLeastSlot;  // With a byte of the padding.
  }

  const ErasureCoder& coder_;
  const Frames& whole_;
  const RecordFormat& full_;
  RecordFormat narrow_;  // Of all that has been spread.
  Rows rows_;
  Buffers shards_;
};

ErasureCoder::Coded ErasureCoder::make(Round first, const Buffers& frames, Round committed) const {
  const RecordFormat& whole = format(kWhole);
  const bool is_packed = !code_.is_mirror() && whole.frame_bytes() >= kLeastPackedFrameBytes;
  Rows records;
  Coded coded{
      {first, whole, allocate(Buffer::total_size(frames) / whole.frame_bytes() * whole.record_bytes(), records)}};
  std::optional<Spreader> spreader;
  if (!code_.is_mirror()) spreader.emplace(*this, coded.whole);
  const std::size_t block_bytes = block_rounds(whole) * whole.frame_bytes();
  Round next = first;
  for (const Buffer& part : frames) {
    for (std::size_t at = 0; at < part.size(); at += block_bytes) {
      const ByteView block = part.view().subspan(at, std::min(block_bytes, part.size() - at));
      const Rounds rounds{next, next + block.size() / whole.frame_bytes()};
      whole.fill(as_bytes(records[0]) + (next - first) * whole.record_bytes(), next, block, committed, is_packed);
      if (spreader) spreader->spread(rounds);
      next = rounds.end;
    }
  }
  coded.shards = spreader ? spreader->shards() : std::vector(code_.n, coded.whole);
  return coded;
}

std::vector<Frames> ErasureCoder::encode(const Frames& whole) const {
  if (code_.is_mirror()) return std::vector(code_.n, whole);
  Spreader spreader(*this, whole);
  const Round step = block_rounds(whole.format);
  for (Round first = whole.first; first < whole.end(); first += step)
    spreader.spread({first, std::min(first + step, whole.end())});
  std::vector<Frames> shards;
  for (const Frames& narrow : spreader.shards()) {
    const RecordFormat& full = format(shards.size() + 1);
    shards.push_back({whole.first, full, narrow.format.convert(narrow.records, full)});
  }
  return shards;
}

Bytes ErasureCoder::factors(const std::map<Shard, Frames>& shards, std::span<const Shard> wanted) const {
  const int k = code_.k;
  Bytes given;
  for (const auto& [shard, frames] : shards)
    given.insert(given.end(), matrix_.begin() + (shard - 1) * k, matrix_.begin() + shard * k);
  Bytes inverse(given.size());
  const bool inverted = gf_invert_matrix(given.data(), inverse.data(), k) == 0;
  TL_ASSERT(inverted);
  Bytes rows;
  for (const Shard shard : wanted) {
    for (int column = 0; column < k; ++column) {
      unsigned char& factor = rows.emplace_back();
      for (int i = 0; i < k; ++i) factor ^= gf_mul(matrix_[(shard - 1) * k + i], inverse[i * k + column]);
    }
  }
  return rows;
}

Frames ErasureCoder::decode(const std::map<Shard, Frames>& shards, Shard wanted) const {
  TL_ASSERT(shards.size() == code_.k && !shards.contains(kWhole));
  const RecordFormat& result = format(wanted);
  const Frames& any = shards.begin()->second;
  Round count = kForever;
  Rows given;
  for (const auto& [shard, frames] : shards) {
    TL_ASSERT(frames.first == any.first);
    count = std::min(count, frames.end() - frames.first);
    given.push_back(reinterpret_cast<unsigned char*>(const_cast<std::byte*>(frames.records.data())));
  }
  const std::size_t stride = format(1).record_bytes();
  const auto finish = [&](std::byte* records, Round from, Round to) {
    for (Round i = from; i < to; ++i)
      result.mark(records + i * result.record_bytes(), any.first + i, any.commit_mark(any.first + i),
                  any.format.is_packed(any.records, i));
    result.finish(records + from * result.record_bytes(), {any.first + from, any.first + to});
  };

  Buffers parts;
  std::vector<Shard> missing;
  Rows rows;
  const auto make = [&](Shard shard) { return missing.push_back(shard), allocate(count * stride, rows); };
  if (wanted != kWhole) parts.push_back(make(wanted));
  for (Shard shard = 1; wanted == kWhole && shard <= code_.k; ++shard)
    parts.push_back(shards.contains(shard) ? shards.at(shard).records : make(shard));
  if (!missing.empty()) multiply(tables_for(factors(shards, missing), code_.k), given, rows, count * stride);
  if (wanted != kWhole) return finish(as_bytes(rows[0]), 0, count), Frames{any.first, result, parts[0]};

  const std::size_t shard_bytes = format(1).frame_bytes();
  Round sound = count;
  const auto join = [&](std::span<std::byte> records) {
    for (Round from = 0, to = 0; from < count; from = to) {
      to = std::min(from + block_rounds(result), count);
      std::vector<std::pair<Round, std::uint32_t>> checksums;
      for (Round i = from; i < to; ++i) {
        const std::span frame = records.subspan(i * result.record_bytes(), result.frame_bytes());
        if (any.format.is_packed(any.records, i)) {
          checksums.emplace_back(i, unpack(parts, i * stride, shard_bytes, frame));
          continue;
        }
        for (std::size_t part = 0, at = 0; at < frame.size(); ++part, at += shard_bytes)
          std::memcpy(&frame[at], parts[part].data() + i * stride, std::min(shard_bytes, frame.size() - at));
      }
      finish(records.data(), from, to);
      for (const auto& [i, checksum] : checksums) {
        if (result.checksum_in(&records[i * result.record_bytes()]) != checksum) sound = std::min(sound, i);
      }
    }
  };
  const Buffer records = Buffer::build(count * result.record_bytes(), join);
  if (sound < count) spdlog::error("the shards of round {} are sound, but do not give its frame", any.first + sound);
  return {any.first, result, result.slice(records, 0, sound)};
}

}  // namespace tidelock
