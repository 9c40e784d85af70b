#include "archive/series.hpp"

#include <fmt/format.h>

#include "core/checksum.hpp"

namespace tidelock::archive {
namespace {

std::string_view line_of(const Buffer& hashes, std::uint64_t index) {
  return hashes.text().substr(index * kHashLineBytes, kHashLineBytes - 1);
}

}  // namespace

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
  if (series_.stored) archive_.check_size(path, piece.count() * series_.record_bytes);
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
    const std::string path = piece_path(path_, piece_.first);
    const std::size_t size = rounds.count() * series_.record_bytes;
    const Buffer block = archive_.files().read(path, (rounds.first - piece_.first) * series_.record_bytes, size);
    if (block.size() != size || sha256(block.view()) != hash) {
      damaged(path, fmt::format("has changed, within rounds {} to {}", rounds.first, rounds.end - 1));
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
  if (files.size(path) != piece.count() * series.record_bytes) return false;
  const std::size_t block_bytes = series.block_rounds * series.record_bytes;
  for (std::size_t block = 0; block < blocks; ++block) {
    if (sha256(files.read(path, block * block_bytes, block_bytes).view()) != line_of(hashes, block)) return false;
  }
  return true;
}

PieceWriter::PieceWriter(Files& files, const std::string& series_path, const Series& series, std::uint64_t index)
    : files_(files),
      series_(series),
      left_(series.piece(index)),
      path_(piece_path(series_path, left_.first)),
      draft_(series.stored ? files.draft(path_) : nullptr) {}

void PieceWriter::append(ByteView record) {
  TL_ASSERT(record.size() == series_.record_bytes && !is_full());
  block_.append(reinterpret_cast<const char*>(record.data()), record.size());
  if ((++left_.first - series_.first) % series_.block_rounds != 0 && !is_full()) return;
  const Buffer block(nullptr, std::as_bytes(std::span(block_)));
  hashes_ += sha256(block.view()) + "\n";
  if (draft_) draft_->append(block);
  block_.clear();
}

std::string PieceWriter::finish() {
  TL_ASSERT(is_full());
  const Buffer hashes(std::move(hashes_));
  if (draft_) draft_->commit();
  files_.write(hashes_path(path_), hashes);
  return sha256(hashes.view());
}

}  // namespace tidelock::archive
