// One machine's receivers in the simulator, and what they keep. They outlive its agent, but not a power cut.
//
// A command's first word says what it does: `broken` never starts, `deaf` hears nothing, `alone` shares no port, and
// any other works. Its last word names the antenna. Samples follow from their place, so only the places are stored.
#pragma once

#include <map>
#include <set>

#include "core/streams.hpp"
#include "world/world.hpp"

namespace tidelock::sim {

class SimStreams final : public Streams {
 public:
  static std::byte sample_at(Round byte) { return static_cast<std::byte>(scramble(byte) & 0x7F); }  // Never a flag.

  explicit SimStreams(Computer& computer) : computer_(computer) {}
  void serve(Process& agent) { agent_ = &agent; }

  // For whoever plays the antennas. tick() is due every few milliseconds.
  void tick();
  bool deliver(const std::string& antenna, ByteSpan packet);  // Says whether a receiver took it.
  void kill_receivers(Duration time);                         // They start again after so long.
  void freeze_receivers(Duration time) { frozen_until_ = now() + time; }
  bool is_absent(const std::string& antenna) const;
  std::size_t count_running(const std::string& command) const;
  Duration proof_time{};   // For so long a receiver that has started hears, and holds everything back.
  Duration ending_time{};  // For so long one that has been closed goes on, even if it is opened again.
  Duration read_time{};    // Of its disk, which does one read at a time.
  bool can_listen = true;  // Otherwise every receiver fails to start.
  std::uint64_t bytes_read() const { return bytes_read_; }
  std::function<void(const std::string& antenna, const ByteSet&)> on_lost;     // With a process, or the power.
  std::function<void(const std::string& antenna, const ByteSet&)> on_deleted;  // Since no bookmark has them.

  StreamId name_of(const StreamJob& job) const override;
  std::vector<StreamId> list() override;
  void open(const StreamJob& job, RunId run, LogId feed) override;
  void close(StreamId stream, RunId run, LogId feed) override;
  StreamState look_from(StreamId stream, Round byte) override;
  void read(StreamId stream, ByteSpan span, std::function<void(std::vector<SampleSpan>)> done) override;
  void mark(StreamId stream, const Bookmark& bookmark) override;
  void unmark(StreamId stream, RunId run, LogId feed) override;
  std::vector<Bookmark> bookmarks(StreamId stream) override;
  void leave_room(std::uint64_t bytes) override { room_to_leave_ = bytes; }
  std::uint64_t room_to_leave() const { return room_to_leave_; }

 private:
  using User = std::pair<RunId, LogId>;
  struct Stream {
    std::string command;
    std::set<User> users;
    std::map<User, Bookmark> marks;
    std::map<User, Bookmark> durable_marks;
    StreamState state;                             // As its receiver last wrote it.
    std::deque<std::pair<Time, ByteSpan>> queued;  // Heard, and not yet settled.
    Round durable_end = 0;                         // What it holds below this is on the disk,
    Round next_durable_end = 0;                    // and below this it soon will be.
    bool is_running = false;
    int starts = 0;
    Time starts_at{};
    Time ends_at = kNever;
    Time trusts_at{};
    Time heard_at{};  // Or when it started.
    Time wrote_at{};

    std::string antenna() const { return command.substr(command.rfind(' ') + 1); }
  };

  Time now() const { return computer_.world().now(); }
  void run_receiver(Stream& stream);
  void end_receiver(Stream& stream, Duration pause);
  void lose_memory(Stream& stream);
  void delete_unwanted(Stream& stream);

  Computer& computer_;
  Process* agent_ = nullptr;
  std::map<StreamId, Stream> streams_;
  std::uint64_t power_cuts_ = 0;
  Time frozen_until_{};
  Time synced_at_{};
  std::uint64_t room_to_leave_ = 0;
  std::uint64_t bytes_read_ = 0;
  Time reads_end_at_{};
};

}  // namespace tidelock::sim
