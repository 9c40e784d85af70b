// Keeps one stream's receiver running for as long as its job is open.
#pragma once

#include "linux/os/process.hpp"
#include "linux/streams/sample_ring.hpp"
#include "linux/streams/stream_texts.hpp"

namespace tidelock {

class KeptReceiver {
 public:
  KeptReceiver(EventLoop& loop, std::filesystem::path memory) : loop_(loop), memory_(std::move(memory)) {}

  // With no job, it is asked to end. Throws Failure if the process cannot be started.
  void tick(const JobFile* job, const SampleRing* ring);
  bool is_running() const { return state_ != State::resting; }
  const std::string& trouble() const { return trouble_; }  // How the last one ended, until another listens.

 private:
  enum class State : std::uint8_t {
    resting,  // It has no process.
    running,
    ending,  // It has been asked to write what it has, and to exit.
  };

  void start(const JobFile& job);
  void watch(const SampleRing* ring);
  void end(const SampleRing* ring);
  void read_errors();
  void note_exit(ExitStatus status);

  EventLoop& loop_;
  std::filesystem::path memory_;
  State state_ = State::resting;
  Time since_{};
  std::uint64_t opening_ = 0;
  Duration rest_{};
  Time pulse_at_{};
  int ticks_without_pulse_ = 0;  // Not a time, since the whole machine may have been frozen.
  std::unique_ptr<Process> process_;
  Fd errors_;
  std::string unfinished_line_;
  std::string last_line_;
  std::string trouble_;
};

}  // namespace tidelock
