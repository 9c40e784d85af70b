// Finds what should move and does not. No cause need be known, so status is not clean under a fault that nobody
// foresaw.
//
// There is one rule. A thing that has work waiting has a position, and stands until that changes; one that has a rate
// to keep stands until it has made up for the time. Soon the machine that it waits at tries its paths with large
// packets (agent/session/prober.hpp), and after ten seconds it is a problem. See
// journal/recovery/status-by-progress.md.
#pragma once

#include "coordinator/runs/run_steering.hpp"

namespace tidelock {

struct Standstill {
  enum class Of : std::uint8_t {
    log,         // `id`'s head has rounds that it cannot commit.
    slow_log,    // It commits fewer than its schedule has, and a member is slow to receive.
    graph,       // Node `id` and its part have their input.
    checkpoint,  // Node `id`'s snapshot has been taken, and is not on enough disks.
    trim,        // It has been written to etcd, and not to the disks.
    trim_order,  // It has not been written to etcd.
  };
  Of of = Of::log;
  std::uint32_t id = 0;
  MachineId machine = 0;
};

class Standstills {
 public:
  static constexpr Duration kPatience = 10s;

  // `plan` is etcd's, and `next` what follows from it. `trimmed` is how far the disks know each log to be trimmed.
  void update(const Plan& plan, const Plan& next, const RunSteering& run, const RunReports& reports,
              std::span<const Round> trimmed, Time now);
  const std::vector<Standstill>& lasting() const { return lasting_; }
  bool involves(MachineId id) const { return involved_.contains(id); }  // Any that has begun, however lately.
  // A slow member that another machine could stand in for.
  std::optional<Accusation> accusation(const Plan& plan, const RunReports& reports) const;

  // Of one thing that has work waiting.
  struct Reading {
    Standstill what;
    std::uint32_t subject = 0;  // With `what.of`, it tells the thing from others.
    Round position = 0;
    double least_rate = 0;
    Duration usual{};  // How much longer it may take over one step.
  };

 private:
  struct Mark {
    Round position = 0;
    Duration stood{};
  };

  std::map<std::pair<Standstill::Of, std::uint32_t>, Mark> marks_;
  std::vector<Standstill> lasting_;
  std::set<MachineId> involved_;
  Time read_at_ = -kNever;
};

}  // namespace tidelock
