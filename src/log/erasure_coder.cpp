#include "log/erasure_coder.hpp"

#include <isa-l/erasure_code.h>
#include <cstring>

namespace tidelock {
namespace {
constexpr std::size_t kTableBytes = 32;  // For each coefficient.
constexpr int kPadding = 0xA5;           // Zeros would look like a torn write.

using Bytes = std::vector<unsigned char>;
using Rows = std::vector<unsigned char*>;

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

}  // namespace

ErasureCoder::ErasureCoder(RunId run, LogId log, Epoch epoch, std::uint32_t frame_bytes, Code code) : code_(code) {
  for (Shard shard = 0; shard <= code.n; ++shard)
    formats_.emplace_back(run, log, epoch, code.shard_bytes(shard, frame_bytes), shard);
  if (code.is_mirror()) return;
  matrix_.resize(code.n * code.k);
  gf_gen_cauchy1_matrix(matrix_.data(), code.n, code.k);
  parity_tables_ = tables_for(std::span(matrix_).subspan(code.k * code.k), code.k);
}

std::vector<Frames> ErasureCoder::encode(const Frames& whole) const {
  if (code_.is_mirror()) return std::vector(code_.n, whole);
  const std::size_t shard_bytes = format(1).frame_bytes();
  const std::size_t stride = format(1).record_bytes();
  const std::size_t size = (whole.end() - whole.first) * stride;
  std::vector<Frames> shards;
  Rows rows;
  for (Shard shard = 1; shard <= code_.n; ++shard) shards.push_back({whole.first, format(shard), allocate(size, rows)});
  const auto finish = [&](std::size_t row, Round round) {
    auto* record = reinterpret_cast<std::byte*>(rows[row] + (round - whole.first) * stride);
    shards[row].format.finish(record, round, whole.commit_mark(round));
  };

  for (Round round = whole.first; round < whole.end(); ++round) {
    ByteView rest = whole.at(round);
    for (std::size_t row = 0; row < code_.k; ++row) {
      unsigned char* record = rows[row] + (round - whole.first) * stride;
      const std::size_t taken = std::min(shard_bytes, rest.size());
      std::memcpy(record, rest.data(), taken);
      std::memset(record + taken, kPadding, shard_bytes - taken);
      rest = rest.subspan(taken);
      finish(row, round);
    }
  }
  multiply(parity_tables_, {rows.begin(), rows.begin() + code_.k}, {rows.begin() + code_.k, rows.end()}, size);
  for (std::size_t row = code_.k; row < code_.n; ++row) {
    for (Round round = whole.first; round < whole.end(); ++round) finish(row, round);
  }
  return shards;
}

Frames ErasureCoder::decode(const std::map<Shard, Frames>& shards) const {
  const int k = code_.k;
  TL_ASSERT(std::ssize(shards) == k && !shards.contains(kWhole));
  const Frames& any = shards.begin()->second;
  Round count = kForever;
  Rows given;
  Bytes matrix;
  for (const auto& [shard, frames] : shards) {
    TL_ASSERT(frames.first == any.first);
    count = std::min(count, frames.end() - frames.first);
    given.push_back(reinterpret_cast<unsigned char*>(const_cast<std::byte*>(frames.records.data())));
    matrix.insert(matrix.end(), matrix_.begin() + (shard - 1) * k, matrix_.begin() + shard * k);
  }
  Bytes inverse(matrix.size());
  const bool inverted = gf_invert_matrix(matrix.data(), inverse.data(), k) == 0;
  TL_ASSERT(inverted);

  const std::size_t stride = format(1).record_bytes();
  Buffers data;
  Rows missing;
  Bytes missing_rows;
  for (Shard shard = 1; shard <= k; ++shard) {
    data.push_back(shards.contains(shard) ? shards.at(shard).records : allocate(count * stride, missing));
    if (!shards.contains(shard))
      missing_rows.insert(missing_rows.end(), inverse.begin() + (shard - 1) * k, inverse.begin() + shard * k);
  }
  if (!missing.empty()) multiply(tables_for(missing_rows, k), given, missing, count * stride);

  const RecordFormat& whole = format(kWhole);
  const std::size_t shard_bytes = format(1).frame_bytes();
  return {any.first, whole, Buffer::build(count * whole.record_bytes(), [&](std::span<std::byte> records) {
            for (Round i = 0; i < count; ++i) {
              std::byte* record = &records[i * whole.record_bytes()];
              for (std::size_t at = 0; at < whole.frame_bytes(); at += shard_bytes) {
                std::memcpy(record + at, data[at / shard_bytes].data() + i * stride,
                            std::min(shard_bytes, whole.frame_bytes() - at));
              }
              whole.finish(record, any.first + i, any.commit_mark(any.first + i));
            }
          })};
}

}  // namespace tidelock
