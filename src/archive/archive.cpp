#include "archive/archive.hpp"

#include <fmt/format.h>

#include "core/checksum.hpp"

namespace tidelock::archive {
namespace {

constexpr std::size_t kMaxManifestBytes = 16'384 * kMiB;  // A year of one checkpoint a second.

// As sha256sum prints it. It tells damage from forgery, and proves nothing.
Buffer hash_line(const std::string& hash) { return Buffer(fmt::format("{}  {}\n", hash, kManifestPath)); }

}  // namespace

void damaged(const std::string& path, std::string_view how) {
  throw BadInput(fmt::format("the archive is damaged: {} {}; restore it from another copy", path, how));
}

Archive::Archive(Files& files, const Trust& trust) : files_(files) {
  const auto size = files.size(kManifestPath);
  if (!size) {
    throw BadInput(
        fmt::format("that folder has no {}; make an archive with `tidelock export`, or finish it by running that again",
                    kManifestPath));
  }
  if (*size > kMaxManifestBytes) damaged(kManifestPath, "is larger than any export makes it");
  const Buffer json = files.read(kManifestPath, 0, *size);
  sha256_ = tidelock::sha256(json.view());
  if (files.read(hashes_path(kManifestPath), 0, kKiB) != hash_line(sha256_)) {
    damaged(kManifestPath, "does not match " + hashes_path(kManifestPath));
  }
  trust(files, json);
  manifest_ = parse_manifest(json.text());
}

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

void Archive::add(const std::string& path, const Buffer& bytes) {
  files_.write(path, bytes);
  manifest_.files[path] = {bytes.size(), tidelock::sha256(bytes.view())};
}

void Archive::add(const std::string& path, const Series& series, const std::vector<std::string>& pieces) {
  std::string lines;
  for (const std::string& hash : pieces) lines += hash + "\n";
  TL_ASSERT(lines.size() == series.pieces() * kHashLineBytes);
  add(hashes_path(path), Buffer(std::move(lines)));
  manifest_.series[path] = series;
  for (std::uint64_t index = 0; index < series.pieces() && series.stored && !manifest_.has_packed_pieces; ++index)
    manifest_.has_packed_pieces = files_.size(packed_path(piece_path(path, series.piece(index).first))).has_value();
}

void Archive::add(const Records& records) {
  auto& all = manifest_.checkpoints;
  for (const Checkpoint& each : records.checkpoints)
    all.insert(std::ranges::upper_bound(all, each.round(), {}, &Checkpoint::round), each);
  std::ranges::copy(records.fingerprints, std::back_inserter(manifest_.fingerprints));
  manifest_.files.insert(records.files.begin(), records.files.end());
}

void Archive::commit(const Signer& signer) {
  const Buffer json(to_json(manifest_));
  if (json.size() > kMaxManifestBytes) throw Failure("that is too much for one archive; export it in spans");
  sha256_ = tidelock::sha256(json.view());
  signer(files_, json);
  files_.write(hashes_path(kManifestPath), hash_line(sha256_));
  files_.write(kManifestPath, json);
}

}  // namespace tidelock::archive
