// A process's use of its computer's drive, as weak as core/disk.hpp allows. An operation is a few steps with a random
// wait before each, so operations overtake each other, and a process can die between any two steps.
#pragma once

#include <list>

#include "core/kept_room.hpp"
#include "core/loop.hpp"
#include "world/drive.hpp"

namespace tidelock::sim {

class Process;

class ProcessDisk final : public Disk, private KeptRoom {
 public:
  explicit ProcessDisk(Process& process);

  std::vector<FileInfo> list(const std::string& folder) override;
  std::vector<std::string> list_folders(const std::string& folder) override;
  bool is_writing_in(const std::string& folder) override;
  void measure(std::vector<std::string> paths, std::function<void(std::vector<std::uint64_t>)> done) override;
  void read(const std::string& path, std::uint64_t offset, std::size_t size, std::function<void(Buffer)> done) override;
  // Throws BrokenInvariant if this process was told that a write to the file failed.
  void write(const std::string& path, std::uint64_t offset, Buffers bytes, Done done) override;
  void write_uncached(const std::string& path, std::uint64_t offset, Buffers bytes, std::size_t slack,
                      Done done) override;
  void write_in_kept_room(const std::string& path, std::uint64_t offset, Buffers bytes, Done done) override;
  void write_leaving_room(const std::string& path, std::uint64_t offset, Buffers bytes, Done done) override;
  void keep_room(const RoomRequests& requests) override;
  void replace(const std::string& path, Buffers bytes, Done done) override;
  void link(const std::string& existing, const std::string& path, Done done) override;
  void remove(const std::string& path) override;
  void remove_folder(const std::string& folder) override;
  std::uint64_t free_bytes() override { return drive_.free_bytes(); }
  Duration longest_wait() override;

 private:
  enum class Room : std::uint8_t { free, kept, plentiful };  // What a write may take.
  struct Write {
    std::string path;
    Drive::Name& name;
    Drive::FilePtr file;
    std::uint64_t offset;
    Buffer bytes;
    Done done;
    Room room;
    std::size_t written = 0;
  };
  using WritePtr = std::shared_ptr<Write>;

  template <class Result>
  std::function<void(Result)> timed(std::function<void(Result)> done);
  void later(Task step, Drive::Hang stopped_by = Drive::Hang::writes);
  Done checked(const std::string& path, Done done);
  std::uint64_t capacity_bytes() const override { return std::min(drive_.size_bytes_, drive_.capacity_bytes_); }
  Allocation allocate(std::uint64_t /*offset*/, std::uint64_t /*bytes*/) override { return Allocation::done; }
  bool truncate(std::uint64_t /*bytes*/) override { return true; }
  void start(const std::string& path, std::uint64_t offset, const Buffers& bytes, Room room, Done done);
  void copy_some(const WritePtr& write);
  void sync(const Write& write);

  Process& process_;
  Drive& drive_;
  std::list<Time> under_way_;       // Since when, oldest first.
  std::list<std::string> writing_;  // Paths.
  std::shared_ptr<std::function<std::uint64_t()>> kept_bytes_;
};

}  // namespace tidelock::sim
