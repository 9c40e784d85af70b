// One stream's samples, as an agent sees them: those in the ring, and those on the shelf.
//
// The service moves samples from one to the other, and the shelf is listed only now and then. To miss a sample on its
// way would be to deny having it. So what was seen in the ring counts as held until a later listing has ended. If some
// left the ring unseen, nothing more counts as settled until then. A listing does not count while the service
// is still writing samples for which the ring had no more room.
#pragma once

#include "linux/os/worker_pool.hpp"
#include "linux/streams/sample_ring.hpp"
#include "linux/streams/shelf.hpp"

namespace tidelock {

class StreamReader {
 public:
  StreamReader(Loop& loop, WorkerPool& workers, std::filesystem::path memory, std::shared_ptr<StreamShelf> shelf);

  // A receiver that was started for another opening is about to be ended, and so its pid is not given.
  StreamState look(bool is_open, std::uint64_t opening, const ByteSet& needed, Round from = 0);
  void read(ByteSpan span, std::function<void(std::vector<SampleSpan>)> done);
  void tick();
  bool is_reading() const { return readings_ > 0; }  // From the shelf.

 private:
  struct Reading;

  void find_ring();
  ByteSet look_at_ring();
  void list();
  void read_shelf(const std::shared_ptr<Reading>& reading);

  Loop& loop_;
  WorkerPool& workers_;
  std::filesystem::path memory_;
  std::unique_ptr<SampleRing> ring_;
  std::shared_ptr<StreamShelf> shelf_;
  ByteSet seen_;                // In the ring, since the last listing that has ended began,
  ByteSet seen_lately_;         // and since the last one began.
  std::uint64_t seen_end_ = 0;  // The stretches below this number have been seen whole.
  std::uint64_t misses_ = 1;    // How often some left unseen,
  std::uint64_t listed_misses_ = 0;
  std::uint64_t listed_shelved_end_ = 0;
  Round settled_ = 0;
  bool is_listing_ = false;
  Time list_at_ = -kNever;
  Time read_at_{};
  int readings_ = 0;
  std::optional<Time> failing_since_;  // Reads of the shelf.
  std::string shelf_failure_;
  std::string ring_failure_;  // While it cannot be told whether there is one.
  std::string trouble_;
  Lifetime life_;
};

}  // namespace tidelock
