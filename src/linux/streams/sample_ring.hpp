// The newest samples of one stream, in a mapped file that outlasts every process.
//
// The receiver adds stretches at the end, the service releases them at the start, and any process may copy them. None
// takes a lock for that, so each may die or freeze at any moment. A reader copies first, and then looks whether the
// stretch was released meanwhile. Stretches lie in blocks, of which the lowest free one is used next. So the file has
// room for the whole of --hold, but takes only the memory that has been needed.
#pragma once

#include <atomic>
#include <filesystem>
#include <set>

#include "core/streams.hpp"
#include "linux/os/fd.hpp"

namespace tidelock {

class SampleRing {
 public:
  struct Stretch {
    std::uint64_t number = 0;
    ByteSpan span;
    std::uint64_t offset = 0;  // Among the blocks.
    Time begun_at{};
  };
  // The receiver's word.
  struct Pulse {
    Time at{};  // It has seen every packet that came before this.
    Time heard_at{};
    Round settled = 0;
    bool is_hearing = false;
    std::uint64_t opening = 0;  // Of its job; see JobFile. It is 0 once the receiver has been told to end.
  };

  // Null if there is none yet.
  static std::unique_ptr<SampleRing> find(const std::filesystem::path& path);
  SampleRing(const SampleRing&) = delete;
  ~SampleRing();

  bool is_deleted() const;  // As systemd may do when the user logs out. Only those who have it mapped still see it.
  Pulse pulse() const;
  Duration hold() const;                   // Its last writer's.
  int writer() const;                      // Its process, or 0 if it has none.
  std::vector<Stretch> stretches() const;  // Oldest first. The last may still grow.
  std::uint64_t first() const;             // The number of the oldest.
  std::uint64_t shelved_end() const;       // No stretch from this number on has left for the disk.
  bool awaits_disk() const;                // Some have left, and are still being written.
  std::uint64_t dropped_bytes() const;
  std::vector<SampleSpan> copy(const ByteSet& wanted) const;  // What it has of those, in order.

  // For the service.
  bool is_nearly_full(std::span<const Stretch> kept) const;
  void release_before(std::uint64_t number, bool any_is_shelved);
  void set_awaits_disk(bool awaits);
  void shed_memory();  // If it is empty and has no writer.
  void count_dropped(std::uint64_t bytes);

 private:
  friend class SampleRingWriter;
  struct Header;
  struct Entry;

  explicit SampleRing(Fd file);
  bool try_lock() const;
  Entry& entry(std::uint64_t number) const;
  void free_blocks(std::uint64_t first, std::uint64_t count) const;

  Fd file_;
  std::span<std::byte> memory_;
  Header* header_;
};

class SampleRingWriter {
 public:
  // Goes on with the ring that is there, if any. Throws Failure if that has a writer.
  SampleRingWriter(const std::filesystem::path& path, double bytes_per_s, Duration hold);

  SampleRing& ring() { return *ring_; }
  std::size_t add(Round first, ByteView values, Time now);  // Says how many it had room for.
  void tell(const SampleRing::Pulse& pulse);
  // Once its folder has been made again, a ring that was deleted goes on there, with the samples that it had.
  void renew_if_deleted();

 private:
  void reclaim();
  bool take_block();

  std::filesystem::path path_;
  double bytes_per_s_;
  ino_t folder_;
  std::unique_ptr<SampleRing> ring_;
  std::uint64_t reclaimed_end_ = 0;  // Of the stretches.
  std::set<std::uint64_t> free_;     // Blocks,
  std::uint64_t first_unused_ = 0;   // besides all from this one on.
  std::uint64_t offset_ = 0;         // Of the next byte,
  std::uint64_t room_ = 0;           // and what is left of its block.
};

}  // namespace tidelock
