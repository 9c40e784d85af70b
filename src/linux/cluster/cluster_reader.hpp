// Reads a feed or an output in order: from the agents, or from the folders while a cluster in --dir is not running.
#pragma once

#include "client/read_client.hpp"
#include "linux/cluster/client_session.hpp"
#include "linux/disk/stored_reader.hpp"

namespace tidelock {

class ClusterReader {
 public:
  static constexpr Round kItsStart = UINT64_MAX;  // As a first round: 0, or where a guest, replay or import begins.

  // `pause` runs now and then during any wait, and may throw.
  ClusterReader(
      ClusterLocation cluster, std::string name, bool is_feed, Rounds rounds, bool follow, Task pause = [] {});

  std::size_t frame_bytes() const { return frame_bytes_; }
  Round first() const { return first_; }
  void begin_with_what_is_kept();  // As in ReadClient.
  // Blocks. Gives nothing at the end.
  std::optional<Frames> next();

 private:
  Round start_in(const Plan& plan) const;
  void open();
  void ask_for_more();
  void await_restart();
  void refuse_failed_end();
  bool is_history_settled();
  void check_history(const Plan& plan);

  ClusterLocation cluster_;
  std::string name_;
  bool is_feed_;
  Rounds rounds_;  // Those not yet given out.
  bool follow_;
  Task pause_;
  std::size_t frame_bytes_ = 0;
  Round first_;
  std::optional<Plan>
      unchecked_;  // Under which rounds were given out, until the present plan is known to have them too.
  bool unchecked_may_lag_ = false;
  std::optional<ClientSession> session_;
  std::optional<Ticker> pauses_;
  std::optional<ReadClient> live_;
  std::optional<std::optional<Frames>> answer_;
  std::optional<StoredReader> stored_;
};

}  // namespace tidelock
