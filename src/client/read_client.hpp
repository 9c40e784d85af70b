// Reads a log's saved rounds, gap-free and in order, through any failure.
#pragma once

#include "client/control_call.hpp"
#include "cluster/paged_value.hpp"
#include "log/range_reader.hpp"

namespace tidelock {

class ReadClient {
 public:
  // With `follow` it waits for more until the observation ends. Otherwise it stops at what is saved now.
  ReadClient(ClusterView& view, LogId log, Rounds rounds, bool follow);

  // For one who asked for all that is kept: if trimming gets there before it, it begins where that has left off.
  void begin_with_what_is_kept() { may_begin_later_ = true; }

  Round position() const { return rounds_.first; }
  const std::string& failure() const { return failure_; }  // Of the graph, if that is why it ends short.
  // Gives the next frames, or nothing at the end. Throws Failure from the loop if a round can never be read.
  void next(std::function<void(std::optional<Frames>)> done);

 private:
  void watch();
  void ask_coordinator();
  void read_progress_note();
  void learn_end();
  void give_up_in_time();
  void watch_catching_up(const Status& status);
  void go_on();
  void hand_over();

  ClusterView& view_;
  LogId log_;
  Rounds rounds_;
  bool follow_;
  bool may_begin_later_ = false;
  bool end_known_ = false;
  std::string failure_;
  RangeReader reader_;
  LogReader prober_;
  bool probing_ = false;
  int failed_probes_ = 0;
  int standing_statuses_ = 0;  // In a row, in which no node has moved while it waits for the output to catch up.
  std::unique_ptr<ControlCall> call_;
  Round committed_ = 0;                // As the coordinator said.
  std::optional<Generation> done_in_;  // Likewise.
  std::function<void(std::optional<Frames>)> done_;
  std::optional<Frames> held_;
  Time held_since_{};
  bool has_given_ = false;
  std::optional<Epoch> given_in_;  // The last tail that it has given frames of.
  Time asked_at_{};
  Time ask_status_at_{};
  Ticker ticker_;
  std::optional<PagedValue> progress_;
  Lifetime life_;
};

}  // namespace tidelock
