#include "archive/series.hpp"

#include <fmt/format.h>

#include "core/checksum.hpp"
#include "core/sample_coder.hpp"

namespace tidelock::archive {
namespace {

std::string_view line_of(const Buffer& hashes, std::uint64_t index) {
  return hashes.text().substr(index * kHashLineBytes, kHashLineBytes - 1);
}

}  // namespace

StoredPiece::StoredPiece(const Files& files, const std::string& series_path, const Series& series, std::uint64_t index)
    : files_(&files),
      path_(piece_path(series_path, series.piece(index).first)),
      block_bytes_(series.block_rounds * series.record_bytes),
      raw_bytes_(series.piece(index).count() * series.record_bytes),
      starts_{0} {
  const std::uint64_t blocks = series.blocks_in(index);
  const std::optional<std::uint64_t> packed_bytes = files.size(packed_path(path_));
  if (!packed_bytes) {
    for (std::uint64_t block = 1; block <= blocks; ++block)
      starts_.push_back(std::min(raw_bytes_, block * block_bytes_));
    return;
  }
  path_ = packed_path(path_);
  index_bytes_ = blocks * sizeof(std::uint32_t);
  std::vector<std::uint32_t> sizes(blocks);
  const Buffer listed = files.read(path_, *packed_bytes - std::min(*packed_bytes, index_bytes_), index_bytes_);
  copy_bytes(listed.view(), std::as_writable_bytes(std::span(sizes)).data());
  for (const std::uint32_t size : sizes) starts_.push_back(starts_.back() + size);
}

Buffer StoredPiece::block(std::uint64_t index) const {
  const std::uint64_t size = std::min(block_bytes_, raw_bytes_ - index * block_bytes_);
  const std::uint64_t stored_size = starts_[index + 1] - starts_[index];
  if (stored_size > size) return {};
  const Buffer stored = files_->read(path_, starts_[index], stored_size);
  if (stored_size == size) return stored;
  bool is_whole = false;
  const Buffer block = Buffer::build(
      size, [&](std::span<std::byte> to) { is_whole = SampleCoder::best().unpack(stored.view(), to) == stored_size; });
  return is_whole ? block : Buffer();
}

SeriesReader::SeriesReader(const Archive& archive, const std::string& path, std::size_t record_bytes)
    : archive_(archive),
      path_(path),
      series_(archive.series(path, record_bytes)),
      piece_hashes_(archive.read(hashes_path(path))) {}

void SeriesReader::open_piece(Round round) {
  if (!series_.rounds().contains(round)) damaged(path_, fmt::format("lacks round {}", round));
  const std::uint64_t index = series_.piece_of(round);
  const Rounds piece = series_.piece(index);
  const std::string path = piece_path(path_, piece.first);
  const std::size_t list_bytes = series_.blocks_in(index) * kHashLineBytes;
  archive_.check_size(hashes_path(path), list_bytes);
  piece_ = {};
  if (series_.stored) {
    stored_.emplace(archive_.files(), path_, series_, index);
    archive_.check_size(stored_->path(), stored_->bytes());
  }
  const Buffer hashes = archive_.files().read(hashes_path(path), 0, list_bytes);
  if (sha256(hashes.view()) != line_of(piece_hashes_, index)) damaged(hashes_path(path), "has changed");
  piece_ = piece;
  block_hashes_ = hashes;
}

std::string_view SeriesReader::hash_around(Round round) {
  if (!piece_.contains(round)) open_piece(round);
  return line_of(block_hashes_, (round - piece_.first) / series_.block_rounds);
}

ByteView SeriesReader::at(Round round) {
  if (!held_.contains(round)) {
    const std::string_view hash = hash_around(round);
    const Rounds rounds = series_.block_around(round);
    if (!stored_) damaged(path_, "has no frames");
    const Buffer block = stored_->block((rounds.first - piece_.first) / series_.block_rounds);
    if (block.size() != rounds.count() * series_.record_bytes || sha256(block.view()) != hash) {
      damaged(stored_->path(), fmt::format("has changed, within rounds {} to {}", rounds.first, rounds.end - 1));
    }
    held_ = rounds;
    block_ = block;
  }
  return block_.view().subspan((round - held_.first) * series_.record_bytes, series_.record_bytes);
}

void check_everything(const Archive& archive, Rounds rounds) {
  const Manifest& manifest = archive.manifest();
  std::map<std::string, FileEntry> files = manifest.files;
  for (const Checkpoint& each : manifest.checkpoints) {
    if (!rounds.contains(each.round())) files.erase(each.file);
  }
  for (const Fingerprints& each : manifest.fingerprints) {
    if (rounds.within({each.first, each.end}).empty()) files.erase(each.file);
  }
  for (const auto& [path, entry] : files) archive.read(path);
  for (const auto& [path, series] : manifest.series) {
    SeriesReader reader(archive, path, series.record_bytes);
    const Rounds own = rounds.within(series.rounds());
    for (Round round = own.first; round < own.end; round = series.block_around(round).end) {
      series.stored ? void(reader.at(round)) : void(reader.hash_around(round));
    }
  }
}

bool is_sound(const Files& files, const std::string& series_path, const Series& series, std::uint64_t index,
              std::string_view hash) {
  const Rounds piece = series.piece(index);
  const std::string path = piece_path(series_path, piece.first);
  const std::size_t blocks = series.blocks_in(index);
  const Buffer hashes = files.read(hashes_path(path), 0, blocks * kHashLineBytes + 1);
  if (sha256(hashes.view()) != hash) return false;
  if (!series.stored) return true;
  const StoredPiece stored(files, series_path, series, index);
  if (files.size(stored.path()) != stored.bytes()) return false;
  for (std::size_t block = 0; block < blocks; ++block) {
    if (sha256(stored.block(block).view()) != line_of(hashes, block)) return false;
  }
  return true;
}

PieceWriter::PieceWriter(Files& files, const std::string& series_path, const Series& series, std::uint64_t index,
                         bool may_pack)
    : files_(files),
      series_(series),
      left_(series.piece(index)),
      path_(piece_path(series_path, left_.first)),
      is_packed_(may_pack) {}

// A block that does not shrink is stored as it is, which its size shows.
void PieceWriter::store(const Buffer& block) {
  std::optional<ByteView> packed;
  if (is_packed_)
    packed = SampleCoder::best().pack_surely(block.view(), block.size() - 1 - block.size() / 32, scratch_);
  if (!draft_) {
    is_packed_ = packed.has_value();
    draft_ = files_.draft(is_packed_ ? packed_path(path_) : path_);
  }
  const ByteView stored = packed.value_or(block.view());
  if (is_packed_) packed_sizes_.push_back(static_cast<std::uint32_t>(stored.size()));
  draft_->append({nullptr, stored});
}

void PieceWriter::append(ByteView record) {
  TL_ASSERT(record.size() == series_.record_bytes && !is_full());
  block_.append(reinterpret_cast<const char*>(record.data()), record.size());
  if ((++left_.first - series_.first) % series_.block_rounds != 0 && !is_full()) return;
  const Buffer block(nullptr, std::as_bytes(std::span(block_)));
  hashes_ += sha256(block.view()) + "\n";
  if (series_.stored) store(block);
  block_.clear();
}

std::string PieceWriter::finish() {
  TL_ASSERT(is_full());
  const Buffer hashes(std::move(hashes_));
  if (!packed_sizes_.empty()) draft_->append({nullptr, std::as_bytes(std::span(packed_sizes_))});
  if (draft_) draft_->commit();
  files_.write(hashes_path(path_), hashes);
  return sha256(hashes.view());
}

}  // namespace tidelock::archive
