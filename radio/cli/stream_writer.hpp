// Moves what a live receiver has settled into its stream's ring, and says there whether it hears the antenna.
#pragma once

#include "linux/streams/sample_ring.hpp"
#include "radio/cli/intake.hpp"

namespace tidelock::cli {

class StreamWriter {
 public:
  // `memory` is the stream's folder there, and `opening` its job's. Throws Failure if the stream has a writer.
  StreamWriter(Loop& loop, const std::filesystem::path& memory, const Intake& intake, radio::Receiver& receiver,
               std::uint64_t opening = 0);

  ~StreamWriter();  // Writes the last samples too.

  bool is_done() const { return intake_.ended() && receiver_.backlog().bytes() == 0; }

 private:
  void write();
  bool is_hearing(Time now) const;

  Loop& loop_;
  const Intake& intake_;
  radio::Receiver& receiver_;
  std::uint64_t opening_;
  SampleRingWriter ring_;
  radio::Position seasoned_;  // Settled since the last writing, so a rival of its packets has had time to come.
  Time heard_at_;
  Duration packet_time_{};
  std::uint64_t packet_bytes_ = 0;
  std::uint64_t overflowed_ = 0;  // Packets that the backlog had no room for,
  std::uint64_t dropped_bytes_;   // and what the ring had not.
  Ticker ticker_;
};

}  // namespace tidelock::cli
