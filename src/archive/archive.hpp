// An archive's files. Nothing comes out of them that has not just been checked against its hash.
#pragma once

#include "archive/files.hpp"
#include "archive/manifest.hpp"

namespace tidelock::archive {

// Whatever reads throws BadInput, which names the file that has changed.
class Archive {
 public:
  explicit Archive(Files& files);                                                              // One that exists.
  Archive(Files& files, Manifest manifest) : files_(files), manifest_(std::move(manifest)) {}  // A new one.

  const Manifest& manifest() const { return manifest_; }
  std::string sha256() const;  // Of the manifest, and so of everything.

  Buffer read(const std::string& path) const;
  // Throws unless it has these records.
  const Series& series(const std::string& path, std::size_t record_bytes) const;
  void check_everything() const;

  void add(const std::string& path, const Buffer& bytes);
  void add(Checkpoint checkpoint) { manifest_.checkpoints.push_back(std::move(checkpoint)); }
  // What was added becomes part of the archive.
  void commit();

 private:
  friend class SeriesReader;
  friend class SeriesWriter;

  void check_size(const std::string& path, std::uint64_t bytes) const;

  Files& files_;
  Manifest manifest_;
};

// Holds one block at a time.
class SeriesReader {
 public:
  SeriesReader(const Archive& archive, const std::string& path, std::size_t record_bytes);

  const Series& series() const { return series_; }
  std::string_view hash_of(std::uint64_t block) const;
  ByteView at(Round round);  // Valid until the next call.

 private:
  const Files& files_;
  std::string path_;
  Series series_;
  Buffer hashes_;
  Rounds held_;
  Buffer block_;
};

class SeriesWriter {
 public:
  SeriesWriter(Archive& archive, std::string path, Round first, std::size_t record_bytes, bool stored = true);

  void append(ByteView record);
  void finish();  // Adds it to the archive.

 private:
  void end_block();

  Archive& archive_;
  std::string path_;
  Series series_;
  std::string hashes_;
  std::string block_;
};

}  // namespace tidelock::archive
