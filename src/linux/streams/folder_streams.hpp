// The Streams on Linux, in a machine's folder; see stream_places.hpp. A machine that has none pays nothing.
#pragma once

#include <map>

#include "linux/streams/old_spools.hpp"
#include "linux/streams/stream_places.hpp"
#include "linux/streams/stream_reader.hpp"
#include "linux/streams/stream_texts.hpp"

namespace tidelock {

class FolderStreams final : public Streams {
 public:
  // Takes in the spools of earlier releases. Throws Failure.
  FolderStreams(Loop& loop, std::filesystem::path machine_folder);
  ~FolderStreams() override;

  StreamId name_of(const StreamJob& job) const override;
  std::vector<StreamId> list() override;
  void open(const StreamJob& job, RunId run, LogId feed) override;
  void close(StreamId id, RunId run, LogId feed) override;
  StreamState look_from(StreamId id, Round byte) override;
  void read(StreamId id, ByteSpan span, std::function<void(std::vector<SampleSpan>)> done) override;
  void mark(StreamId id, const Bookmark& bookmark) override;
  void unmark(StreamId id, RunId run, LogId feed) override;
  std::vector<Bookmark> bookmarks(StreamId id) override;
  void leave_room(std::uint64_t bytes) override { room_bytes_ = bytes; }

  const StreamPlaces& places();  // Throws Failure.
  void tick();                   // It does so itself, often enough.
  Task on_tick = [] {};          // While there are streams.

 private:
  struct Stream {
    JobFile job;
    BookmarkFile marks;
    bool has_damaged_marks = false;  // Nothing is deleted until one is set again.
    ByteSet needed;
    std::optional<StreamReader> reader;
    bool is_told = true;                          // The files in memory are up to date.
    Time save_at = kNever;                        // Those on the disk.
    bool is_saving = false;                       // Or being removed.
    std::shared_ptr<std::atomic<bool>> is_spent;  // While it is being removed. Any change clears it.
    std::optional<OldSpool> spool;                // Its samples are read there, until the disk has room to move them.
  };
  using Texts = std::vector<std::pair<std::string, std::string>>;

  Stream& change(StreamId id, Duration saved_within);
  void tend(StreamId id, Stream& stream);
  void open_reader(StreamId id, Stream& stream);
  void move_in(StreamId id, Stream& stream);
  void tell(StreamId id, Stream& stream);
  void save(StreamId id, Stream& stream);
  void remove(StreamId id, Stream& stream);
  void tell_room();
  static Texts texts_of(const Stream& stream);

  Loop& loop_;
  std::filesystem::path folder_;
  std::optional<StreamPlaces> places_;
  WorkerPool readers_;
  std::optional<WorkerPool> writer_;
  std::map<StreamId, Stream> streams_;
  std::optional<std::uint64_t> room_bytes_;
  std::optional<std::uint64_t> told_room_bytes_;
  std::optional<std::uint64_t> saved_room_bytes_;
  std::optional<Ticker> ticker_;
  std::string trouble_;
  Lifetime life_;
};

}  // namespace tidelock
