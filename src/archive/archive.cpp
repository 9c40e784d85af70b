#include "archive/archive.hpp"

#include <fmt/format.h>

#include "core/checksum.hpp"

namespace tidelock::archive {
namespace {

constexpr std::size_t kBlockBytes = 1 * kMiB;
constexpr std::size_t kMaxManifestBytes = 64 * kMiB;

[[noreturn]] void damaged(const std::string& path, std::string_view how) {
  throw BadInput(fmt::format("the archive is damaged: {} {}; restore it from another copy", path, how));
}

// As sha256sum prints it.
Buffer seal_of(const Buffer& manifest) {
  return Buffer(fmt::format("{}  {}\n", tidelock::sha256(manifest.view()), kManifestPath));
}

}  // namespace

Archive::Archive(Files& files) : files_(files) {
  const auto size = files.size(kManifestPath);
  if (!size)
    throw BadInput(fmt::format("that folder has no {}; make an archive with `tidelock export`", kManifestPath));
  const Buffer json = files.read(kManifestPath, 0, std::min<std::uint64_t>(*size, kMaxManifestBytes));
  if (files.read(hashes_path(kManifestPath), 0, kKiB) != seal_of(json)) {
    damaged(kManifestPath, "does not match " + hashes_path(kManifestPath));
  }
  manifest_ = parse_manifest(json.text());
}

std::string Archive::sha256() const { return tidelock::sha256(Buffer(to_json(manifest_)).view()); }

void Archive::check_size(const std::string& path, std::uint64_t bytes) const {
  const auto size = files_.size(path);
  if (!size) damaged(path, "is missing");
  if (*size != bytes) damaged(path, fmt::format("has {} bytes, not {}", *size, bytes));
}

Buffer Archive::read(const std::string& path) const {
  const auto entry = manifest_.files.find(path);
  if (entry == manifest_.files.end()) damaged(path, "is not in the manifest");
  check_size(path, entry->second.bytes);
  Buffer bytes = files_.read(path, 0, entry->second.bytes);
  if (tidelock::sha256(bytes.view()) != entry->second.sha256) damaged(path, "has changed");
  return bytes;
}

const Series& Archive::series(const std::string& path, std::size_t record_bytes) const {
  const auto entry = manifest_.series.find(path);
  if (entry == manifest_.series.end()) damaged(path, "is not in the manifest");
  if (entry->second.record_bytes != record_bytes) damaged(path, "does not fit the graph");
  return entry->second;
}

void Archive::check_everything() const {
  for (const auto& [path, entry] : manifest_.files) read(path);
  for (const auto& [path, series] : manifest_.series) {
    if (!series.stored) continue;
    check_size(path, series.rounds().count() * series.record_bytes);
    SeriesReader reader(*this, path, series.record_bytes);
    for (std::uint64_t block = 0; block < series.blocks(); ++block) reader.at(series.block(block).first);
  }
}

void Archive::add(const std::string& path, const Buffer& bytes) {
  files_.append(path, bytes);
  manifest_.files[path] = {bytes.size(), tidelock::sha256(bytes.view())};
}

void Archive::commit() {
  const Buffer json(to_json(manifest_));
  files_.commit(kManifestPath, json);
  files_.commit(hashes_path(kManifestPath), seal_of(json));
}

SeriesReader::SeriesReader(const Archive& archive, const std::string& path, std::size_t record_bytes)
    : files_(archive.files_),
      path_(path),
      series_(archive.series(path, record_bytes)),
      hashes_(archive.read(hashes_path(path))) {}

std::string_view SeriesReader::hash_of(std::uint64_t block) const {
  return hashes_.text().substr(block * kHashLineBytes, kHashLineBytes - 1);
}

ByteView SeriesReader::at(Round round) {
  if (!held_.contains(round)) {
    if (!series_.rounds().contains(round)) damaged(path_, fmt::format("lacks round {}", round));
    const std::uint64_t index = series_.block_of(round);
    const Rounds rounds = series_.block(index);
    const std::size_t size = rounds.count() * series_.record_bytes;
    const Buffer block = files_.read(path_, (rounds.first - series_.first) * series_.record_bytes, size);
    if (block.size() != size || sha256(block.view()) != hash_of(index)) {
      damaged(path_, fmt::format("has changed, within rounds {} to {}", rounds.first, rounds.end - 1));
    }
    held_ = rounds;
    block_ = block;
  }
  return block_.view().subspan((round - held_.first) * series_.record_bytes, series_.record_bytes);
}

SeriesWriter::SeriesWriter(Archive& archive, std::string path, Round first, std::size_t record_bytes, bool stored)
    : archive_(archive),
      path_(std::move(path)),
      series_{first, first, record_bytes, std::max<Round>(1, kBlockBytes / record_bytes), stored} {
  if (stored) archive_.files_.append(path_, {});
}

void SeriesWriter::append(ByteView record) {
  TL_ASSERT(record.size() == series_.record_bytes);
  block_.append(reinterpret_cast<const char*>(record.data()), record.size());
  if ((++series_.end - series_.first) % series_.block_rounds == 0) end_block();
}

void SeriesWriter::end_block() {
  const Buffer block(nullptr, std::as_bytes(std::span(block_)));
  hashes_ += sha256(block.view()) + "\n";
  if (series_.stored) archive_.files_.append(path_, block);
  block_.clear();
}

void SeriesWriter::finish() {
  if (!block_.empty()) end_block();
  archive_.add(hashes_path(path_), Buffer(std::move(hashes_)));
  archive_.manifest_.series[path_] = series_;
}

}  // namespace tidelock::archive
