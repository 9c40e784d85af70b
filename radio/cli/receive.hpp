// The ways in which `tidelock receive` is run. Each returns the exit code, or throws BadInput or Failure.
#pragma once

#include <filesystem>

#include "cli/common/cluster_options.hpp"
#include "client/volunteer.hpp"
#include "linux/cluster/client_session.hpp"
#include "radio/cli/intake.hpp"

namespace tidelock::cli {

struct ReceiveOptions {
  ClusterOptions cluster;
  std::string node;
  PacketFlags packets;
  bool json = false;
};

// For `tidelock receivers`. `memory` is the stream's folder there.
int receive_for_job(const PacketFlags& flags, const std::filesystem::path& memory);
// These two volunteer to the feed's head.
int receive_by_hand(const ReceiveOptions& options);
int receive_capture(const ReceiveOptions& options);

// What those two share.
class ReceiveSession {
 public:
  explicit ReceiveSession(const ReceiveOptions& given);

  // Nothing if the head has not said so in that time. Throws Failure if the run has ended.
  std::optional<Round> find_end(Duration patience);
  // Also until the run ends. A cluster in a folder is given as long to come back as the samples can be held.
  void run_until(const std::function<bool()>& done, const Task& each_second);
  void note_room_to_wait() { alive_at_ = client.loop().now(); }
  // Says on standard output how much is durable.
  void print_progress(const Volunteer& volunteer, std::uint64_t held_bytes);
  void report_end();  // Throws Failure if the run has failed.
  bool is_run_done() { return unheard_end_.value_or(plan().state) == RunState::done; }
  bool is_under_way() { return !unheard_end_ && plan().under_way(); }
  const Plan& plan() { return client.view().plan(); }

  const ReceiveOptions& options;
  ClientSession client;
  Intake intake;
  const LogId feed;
  const std::size_t frame_bytes;
  const Graph graph;

 private:
  Time alive_at_;
  Duration began_;
  std::optional<RunState> unheard_end_;  // By the folder of a cluster that has gone.
  Round found_end_ = 0;
  Round acked_ = 0;  // As last printed.
  std::string notice_;
};

}  // namespace tidelock::cli
