// Reading and writing a record for each round; see Series in archive/manifest.hpp.
#pragma once

#include "archive/archive.hpp"

namespace tidelock::archive {

// The blocks of one piece's file. A piece of a feed is packed if its first block shrinks, and then has another name.
class StoredPiece {
 public:
  StoredPiece(const Files& files, const std::string& series_path, const Series& series, std::uint64_t index);

  const std::string& path() const { return path_; }
  std::uint64_t bytes() const { return starts_.back() + index_bytes_; }  // That its file must have.
  Buffer block(std::uint64_t index) const;                               // Unchecked. Nothing if it cannot be unpacked.

 private:
  const Files* files_;
  std::string path_;
  std::uint64_t block_bytes_;
  std::uint64_t raw_bytes_;
  std::uint64_t index_bytes_ = 0;      // Only a packed one has an index.
  std::vector<std::uint64_t> starts_;  // Of each block, and then the end of the last.
};

// Holds one block at a time, and reads nothing of the pieces that it is not asked for.
class SeriesReader {
 public:
  SeriesReader(const Archive& archive, const std::string& path, std::size_t record_bytes);

  const Series& series() const { return series_; }
  // Both are valid until the next call.
  std::string_view hash_around(Round round);  // Of its block.
  ByteView at(Round round);

 private:
  void open_piece(Round round);

  const Archive& archive_;
  std::string path_;
  Series series_;
  Buffer piece_hashes_;
  Rounds piece_;
  Buffer block_hashes_;
  std::optional<StoredPiece> stored_;
  Rounds held_;
  Buffer block_;
};

// Reads all that the archive has of these rounds, and with them all its other files. Throws BadInput.
void check_everything(const Archive& archive, Rounds rounds);

// Whether a piece's files are what PieceWriter wrote, when it gave that hash. It reads all of them.
bool is_sound(const Files& files, const std::string& series_path, const Series& series, std::uint64_t index,
              std::string_view hash);

class PieceWriter {
 public:
  PieceWriter(Files& files, const std::string& series_path, const Series& series, std::uint64_t index,
              bool may_pack = false);

  void append(ByteView record);
  bool is_full() const { return left_.empty(); }
  std::string finish();  // Makes it durable, and gives its hash.

 private:
  void store(const Buffer& block);

  Files& files_;
  Series series_;
  Rounds left_;
  std::string path_;
  bool is_packed_;                // Or may be, until it has the first block.
  std::unique_ptr<Draft> draft_;  // From then on, unless only the hashes are stored.
  std::vector<std::uint32_t> packed_sizes_;
  std::vector<std::byte> scratch_;
  std::string hashes_;
  std::string block_;
};

}  // namespace tidelock::archive
