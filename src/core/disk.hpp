// One machine's folder, as the protocols are handed it. Paths are relative, and folders appear as needed.
// Operations run in the background, in any order; their callbacks run on the loop, never inside the call.
#pragma once

#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "core/buffer.hpp"
#include "core/error.hpp"
#include "core/loop.hpp"
#include "core/machine.hpp"

namespace tidelock {

enum class DiskResult {
  ok,
  full,    // Some of the bytes may be there. The same write may be tried again.
  failed,  // A write or a sync failed. No callback is given this: see stop_if_failed().
};

// After a failed sync, another try could report success without being durable. So every Disk throws this out of the
// loop, whichever file it was and whether or not anyone still waits for it.
inline void stop_if_failed(DiskResult result, const std::string& path) {
  if (result != DiskResult::failed) return;
  throw Failure("cannot write or sync " + path + "; this machine stops, and others take its work");
}

inline constexpr Duration kFullDiskRetry = 500ms;

// Room that one run asks to have set aside. It gets all of it or none.
struct RoomRequest {
  std::uint64_t bytes = 0;
  std::uint64_t leaving_bytes = 0;  // What must still be free afterwards.
  std::uint64_t used_bytes = 0;     // Of that room, by its files. It is set aside again when they go.
  std::uint64_t lent_bytes = 0;     // Likewise, but other writes wait until it is.
};
using RoomRequests = std::map<RunId, RoomRequest>;

// Bytes that a writer is about to write. They count as taken for as long as it holds this, and it may lower them.
using Booking = std::shared_ptr<std::uint64_t>;

struct FileInfo {
  std::string name;
  std::uint64_t size = 0;
};

class Disk {
 public:
  using Done = std::function<void(DiskResult)>;
  virtual ~Disk() = default;

  // The files directly in `folder`, by name. What an earlier process left unsynced in them is durable on return.
  // It blocks, so it is for start-up.
  virtual std::vector<FileInfo> list(const std::string& folder) = 0;
  virtual std::vector<std::string> list_folders(const std::string& folder) = 0;
  // Whether a file below `folder` is being written or replaced, and so may yet appear in a list, or change.
  virtual bool is_writing_in(const std::string& folder) = 0;

  // The files' sizes, in that order; 0 for one that is missing.
  virtual void measure(std::vector<std::string> paths, std::function<void(std::vector<std::uint64_t>)> done) = 0;
  // Gives fewer bytes if the file is shorter, missing or unreadable. Does not wait behind writes.
  virtual void read(const std::string& path, std::uint64_t offset, std::size_t size,
                    std::function<void(Buffer)> done) = 0;
  // The same, from the medium itself and not from any cache of it.
  virtual void read_afresh(const std::string& path, std::uint64_t offset, std::size_t size,
                           std::function<void(Buffer)> done) {
    read(path, offset, size, std::move(done));
  }
  // A hint that the file's first `size` bytes will not be read soon, so that a cache can use their memory again.
  virtual void evict(const std::string& /*path*/, std::uint64_t /*size*/) {}
  // Creates the file if need be. On `ok`, the bytes and the file's name are durable. Until then a power cut may leave
  // any of the sectors as they were, and the file at any size between the old and the new.
  virtual void write(const std::string& path, std::uint64_t offset, Buffers bytes, Done done) = 0;
  // The same, for bytes that will not be read soon. If they end the file, fewer than `slack` zeros may follow them.
  virtual void write_uncached(const std::string& path, std::uint64_t offset, Buffers bytes, std::size_t slack,
                              Done done) = 0;
  // The same as write(), and it may take the room that is kept.
  virtual void write_in_kept_room(const std::string& path, std::uint64_t offset, Buffers bytes, Done done) {
    write(path, offset, std::move(bytes), std::move(done));
  }
  // The same as write(), but the disk counts as full if that leaves the logs next to nothing.
  virtual void write_leaving_room(const std::string& path, std::uint64_t offset, Buffers bytes, Done done) {
    write(path, offset, std::move(bytes), std::move(done));
  }
  // Replaces the whole file, durably: a power cut leaves the old content or the new.
  virtual void replace(const std::string& path, Buffers bytes, Done done) = 0;
  // The same, for a few bytes that change many times a second. A read that is under way may get some of each.
  virtual void replace_often(const std::string& path, Buffers bytes, Done done) {
    replace(path, std::move(bytes), std::move(done));
  }
  // Gives the file a second name, durably. It does nothing if there is no such file, or the name is in use.
  virtual void link(const std::string& existing, const std::string& path, Done done) = 0;

  // A power cut may bring the file back. Later calls on the same path see it gone.
  virtual void remove(const std::string& path) = 0;
  // The same for all below it, once what is under way there has ended. What is written there later waits for it.
  virtual void remove_folder(const std::string& folder) = 0;
  // Room is freed as fast as it is being used, and beyond that at no more than this rate, if one is given. Says how
  // many bytes have been freed beyond that since it was last called.
  virtual std::uint64_t pace_removals(std::optional<double> /*bytes_per_s*/) { return 0; }

  // Sets that room aside, and a little for small files. Other writes find the disk full unless all that has been
  // granted is there. Call it again and again, with all requests that still stand.
  virtual void keep_room(const RoomRequests& /*requests*/) {}
  virtual std::uint64_t free_bytes() = 0;  // A recent figure.
  // The age of the oldest operation that the medium has been given and has not finished. Time in a queue is left out.
  virtual Duration longest_wait() = 0;
  struct Written {
    std::uint64_t given_bytes = 0;  // Ever.
    std::uint64_t done_bytes = 0;
  };
  const Written& written() const { return written_; }

  // Null unless that leaves so much free, beyond all other bookings.
  Booking book(std::uint64_t bytes, std::uint64_t leaving_bytes) {
    std::erase_if(bookings_, [](const Booking& booking) { return booking.use_count() == 1; });
    std::uint64_t booked = bytes;
    for (const Booking& booking : bookings_) booked += *booking;
    const std::uint64_t free = free_bytes();
    if (bytes > 0 && (booked > free || free - booked < leaving_bytes)) return nullptr;
    return bookings_.emplace_back(std::make_shared<std::uint64_t>(bytes));
  }

 protected:
  Written written_;

 private:
  std::vector<Booking> bookings_;
};

}  // namespace tidelock
