// Reading and writing a record for each round; see Series in archive/manifest.hpp.
#pragma once

#include "archive/archive.hpp"

namespace tidelock::archive {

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
  PieceWriter(Files& files, const std::string& series_path, const Series& series, std::uint64_t index);

  void append(ByteView record);
  bool is_full() const { return left_.empty(); }
  std::string finish();  // Makes it durable, and gives its hash.

 private:
  Files& files_;
  Series series_;
  Rounds left_;
  std::string path_;
  std::unique_ptr<Draft> draft_;  // Null if only the hashes are stored.
  std::string hashes_;
  std::string block_;
};

}  // namespace tidelock::archive
