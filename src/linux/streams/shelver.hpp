// Decides what becomes of one stream's samples. Those that no bookmark has are let go. Those that have waited for a
// second are written to the disk, and then let go, and while their feed waits so are all that follow, at once. If the
// disk takes no more and the ring is nearly full, the oldest are dropped and counted, so that a run which is keeping up
// does not starve behind one that waits.
#pragma once

#include "linux/os/worker_pool.hpp"
#include "linux/streams/sample_ring.hpp"
#include "linux/streams/shelf.hpp"
#include "linux/streams/stream_places.hpp"

namespace tidelock {

inline constexpr Duration kShelvingPeriod = 50ms;

class Shelver {
 public:
  Shelver(Loop& loop, const StreamPlaces& places, StreamId stream);

  void keep_in_memory_for(Duration time) { patience_ = std::max(patience_, time); }
  void tick();  // Throws Failure if the process lacks the means.
  const SampleRing* ring() const { return ring_.get(); }
  // The machine may be about to go off. So the last samples may take any room that is
  // left.
  void finish() { is_finishing_ = true; }
  bool is_done() const;  // After that: all is on the disk that can be.
  bool has_samples_in_memory() const { return ring_ && !ring_->stretches().empty(); }
  const std::string& trouble() const { return trouble_; }

 private:
  void read_bookmarks();
  bool does_a_feed_wait(Round end);
  void release(std::span<const SampleRing::Stretch>& stretches, const ByteSet& saved, bool has_writer);
  void write(const ByteSet& bytes);
  void tidy();

  Loop& loop_;
  std::filesystem::path memory_;
  std::unique_ptr<SampleRing> ring_;
  StreamShelf shelf_;
  Duration patience_;
  std::vector<Bookmark> bookmarks_;
  std::deque<std::pair<Time, Round>> ends_;  // Of the stream, as far back as the patience.
  ByteSet needed_;
  ByteSet due_;
  ByteSet writing_;
  ByteSet left_early_;  // Those of them that the ring had no more room for.
  int writes_ = 0;
  Time wrote_at_{};  // When a write last ended, or the first of those under way began.
  bool is_listed_ = false;
  bool is_tidying_ = false;
  Time tidied_at_ = -kNever;
  bool has_shed_ = false;
  bool is_finishing_ = false;
  bool has_failed_finally_ = false;
  std::string trouble_;  // Of the last write.
  WorkerPool workers_;
};

}  // namespace tidelock
