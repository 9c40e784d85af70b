// A command's workers: some beside it, and perhaps some on every machine. It keeps each going through any failure.
//
// A machine that says that it is unable is not asked again. Only the workers here have the last word: if one of them is
// unable, that is thrown from the loop. So a machine's trouble costs time, and never the job.
#pragma once

#include <deque>

#include "archive/worker_messages.hpp"
#include "client/cluster_view.hpp"

namespace tidelock::archive {

class Workers {
 public:
  enum class State { away, starting, ready, unable };
  struct Worker {
    MachineId machine = kNoMachine;
    std::function<ConnectionPtr()> connect;
    ConnectionPtr connection;
    State state = State::away;
    Time since = -kNever;  // It was started, or last heard.
    unsigned deaths = 0;

    bool is_here() const { return machine == kNoMachine; }
  };

  Workers(Loop& loop, Job job);

  void add_here(unsigned count, const std::function<ConnectionPtr()>& start);
  void add_machines(unsigned count_on_each, ClusterView& view);

  Loop& loop() const { return loop_; }
  std::deque<Worker>& all() { return workers_; }
  // Ends its process, and starts another in a while.
  void replace(Worker& worker);
  // It is ready, or may well be in a moment.
  bool is_expected(const Worker& worker) const;

  std::function<void(Worker&)> on_change;  // Of its state.
  std::function<void(Worker&, const Message&)> on_message;
  std::function<void(const Worker&, const std::string& reason)> on_unable;

 private:
  void start_absent();
  void hear(Worker& worker, const Message& message);
  void enter(Worker& worker, State state);

  Loop& loop_;
  Job job_;
  const ClusterView* view_ = nullptr;  // If any work on other machines.
  std::deque<Worker> workers_;
  Ticker ticker_;
};

}  // namespace tidelock::archive
