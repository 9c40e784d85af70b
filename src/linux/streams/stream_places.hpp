// Where one machine's streams lie. Each has a folder on the disk, under `streams`, and one in memory, under /dev/shm.
//
// The agent, the service and the receivers talk through the one in memory, so a disk that is slow or full stops no
// stream. The disk has the pieces, and the copies of jobs and bookmarks from which memory is filled after a boot.
#pragma once

#include <filesystem>

#include "core/loop.hpp"
#include "core/streams.hpp"
#include "linux/os/fd.hpp"

namespace tidelock {

inline constexpr const char* kStreamsFolder = "streams";
// Tells a receiver which stream it is to write: it has the path of the stream's folder in memory.
inline constexpr const char* kStreamVariable = "TIDELOCK_STREAM";

// For small files in memory. The first gives nothing if there is no such file. The second replaces it at one stroke.
std::optional<std::string> read_text(const std::filesystem::path& path);
bool write_text(const std::filesystem::path& path, const std::string& text);

// Gives what went wrong, if anything. One stream's trouble, or one part's, must not stop the others.
std::string attempt(const Task& work);

std::vector<StreamId> streams_in(const std::filesystem::path& folder);

class StreamPlaces {
 public:
  // Fills the memory with what it lacks, and frees that of machines' folders which have gone. Throws Failure.
  explicit StreamPlaces(const std::filesystem::path& machine_folder);
  // The last user frees the memory, unless it has samples that the disk has not.
  ~StreamPlaces();
  StreamPlaces(const StreamPlaces&) = delete;

  const std::filesystem::path& disk() const { return disk_; }
  const std::filesystem::path& memory() const { return memory_; }
  std::filesystem::path disk(StreamId stream) const;
  std::filesystem::path memory(StreamId stream) const;
  bool has_lost_its_disk() const;    // The machine's folder was deleted, or another is in its place.
  bool has_lost_its_memory() const;  // As systemd may do when the user logs out.
  void fill_memory() const;

 private:
  bool has_samples_in_memory() const;

  std::filesystem::path disk_;
  std::filesystem::path memory_;
  Fd use_;  // A shared lock on that.
};

}  // namespace tidelock
