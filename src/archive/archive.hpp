// An archive's files. Nothing comes out of them that has not just been checked against its hash.
#pragma once

#include <functional>

#include "archive/files.hpp"
#include "archive/manifest.hpp"

namespace tidelock::archive {

// Throws BadInput unless somebody who is believed has vouched for this manifest.
using Trust = std::function<void(const Files&, const Buffer& manifest)>;
// Writes what a Trust looks for.
using Signer = std::function<void(Files&, const Buffer& manifest)>;

// Checkpoints and fingerprints whose files have been written, for the manifest.
struct Records {
  std::vector<Checkpoint> checkpoints;
  std::vector<Fingerprints> fingerprints;
  std::map<std::string, FileEntry> files;
  TL_FIELDS(checkpoints, fingerprints, files)
};

// Whatever reads throws BadInput, which names the file that has changed.
class Archive {
 public:
  Archive(Files& files, const Trust& trust);                                                   // One that exists.
  Archive(Files& files, Manifest manifest) : files_(files), manifest_(std::move(manifest)) {}  // A new one.

  Files& files() const { return files_; }
  const Manifest& manifest() const { return manifest_; }
  const std::string& sha256() const { return sha256_; }  // Of the manifest, and so of everything. Once committed.

  Buffer read(const std::string& path) const;
  // Throws unless it has these records.
  const Series& series(const std::string& path, std::size_t record_bytes) const;
  void check_size(const std::string& path, std::uint64_t bytes) const;

  void add(const std::string& path, const Buffer& bytes);
  // Its pieces have been written, and these are their hashes.
  void add(const std::string& path, const Series& series, const std::vector<std::string>& pieces);
  void add(const Records& records);
  void vouch_for(std::vector<std::string> code) { manifest_.vouched = std::move(code); }
  // What was added becomes part of the archive.
  void commit(const Signer& signer);

 private:
  Files& files_;
  Manifest manifest_;
  std::string sha256_;
};

[[noreturn]] void damaged(const std::string& path, std::string_view how);

}  // namespace tidelock::archive
