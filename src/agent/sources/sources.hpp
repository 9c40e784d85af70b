// Keeps a source running for each feed that has one, if its head or its standby is on this machine. Noise under
// --synthetic, the attendant, and a command that the graph names are all sources.
//
// A source either is a client that writes to its feed itself, or prints frames. Each start gets a new token, which
// fences all before it, and begins at the round that the head has got to. A live receiver needs no such round,
// so it is started while its feed is closed too, and keeps the samples in a spool on this machine's disk.
#pragma once

#include "agent/sources/source_pace.hpp"
#include "agent/sources/source_pump.hpp"
#include "cluster/cluster_map.hpp"
#include "cluster/report.hpp"
#include "log/service.hpp"

namespace tidelock {

class Sources {
  struct Job {
    std::string command;
    std::vector<LogId> feeds;      // One, except that a single process makes all the noise.
    std::uint64_t submission = 0;  // Of that one, which reads the run's options once.
    bool attends = false;          // It writes to other feeds too, so it is needed even when its own is complete.
    auto operator<=>(const Job&) const = default;
  };
  // What the head here has had from it.
  struct Supply {
    Time began_at{};  // When the head came here.
    Epoch epoch = 0;
    Round committed = 0;
    Round samples = 0;  // Rounds that were committed in that epoch, and not flagged.
    Time last_at = -kNever;
    Time awaited_since{};  // Since then the head could have taken samples, and has been sent none.
    bool is_starved = false;
  };
  struct State {
    std::unique_ptr<SourceProcess> process;
    std::optional<SourcePump> pump;
    std::uint64_t token = 0;
    std::uint64_t spool = 0;
    bool inherits_spool = false;
    bool has_held = false;     // Any rounds, under any of its processes.
    bool has_printed = false;  // With no pump to take it.
    bool has_stood_by = false;
    bool has_supplied = false;
    bool prints = false;  // So it cannot stand by, whatever it says.
    Round first = 0;
    bool follows_a_receiver = false;       // See SourceReport.
    std::optional<std::int64_t> reached;   // The last that is known of how far it has got.
    std::optional<std::int64_t> ended_at;  // Of the last one that got anywhere.
    bool always_ends_there = false;
    SourcePace pace;
    Time started_at{};
    Time closed_since = kNever;  // Its feed takes no input.
    Time heard_at{};             // When it last did not say that it lacks packets.
    Time warm_at = -kNever;      // When it last said that it has them.
    Time restart_at = -kNever;
    std::optional<Time> outdated_at;  // When its command was changed, or the head last came or went since.
    bool is_dismissed = false;
    bool leads = false;
    bool led_with_samples = false;  // The last time that it did.
    Time untried_since{};           // When it was started, or a while after it last had the head and supplied nothing.
    Duration pause{};
    int frozen_looks = 0;
    Supply supply;
    std::string failure;
  };

 public:
  using Jobs = std::map<Job, State>;

  // The owner updates `plan` in place, and calls follow() when the logs have followed it.
  Sources(LogAccess access, Host& host, const Plan& plan, LogService& logs, ScheduleAge schedule_age);

  void follow(const Graph& graph);
  // A feed that waits must not keep a port from one that is open.
  void note_other_runs(const ClusterMap& map);
  void leave_room(std::uint64_t bytes);  // To the spools, the disk is full when so much is free.
  void restart_outdated(LogId feed);
  std::vector<SourceReport> report() const;

  // A recovery ends all else that a machine does for a run, but receivers hold samples that nobody else has. So they
  // are handed from one owner to the next, and are killed only if that has no use for them.
  Jobs release_receivers();
  void adopt(Jobs receivers);

 private:
  bool is_head(LogId feed) const { return plan_.logs[feed].tail.head() == access_.self; }
  bool is_receiving(const Job& job, const State& state) const;
  bool is_mute(const Job& job, const State& state) const;
  void make_way_for_standby(const Job& job, const State& state);
  bool may_linger(const Job& job, const State& state) const;
  bool awaits_predecessor(const Job& job) const;
  bool is_only_kept(LogId feed) const;
  bool may_start(const Job& job, const State& state) const;
  std::string spool_path(LogId feed, std::uint64_t number) const;
  void find_spools();
  void drop_spools();
  void drop_outdated();
  void look();
  void start(const Job& job, State& state);
  bool is_live() const;
  void watch(const Job& job, State& state);
  void watch_supply(LogId feed, State& state);
  void note_failure(const Job& job, State& state, std::string failure);
  std::string complaint(const Job& job, const State& state, LogId feed) const;

  LogAccess access_;
  Host& host_;
  const Plan& plan_;
  LogService& logs_;
  ScheduleAge schedule_age_;
  Jobs jobs_;
  // Each has a number, since one that was dropped may take long to go.
  std::map<LogId, std::uint64_t> spools_;
  std::set<LogId>
      unclaimed_spools_;  // An earlier agent or submission left them, and no source has been started on them.
  std::uint64_t leaving_bytes_ = 0;
  std::set<std::string> others_addresses_;  // At which open feeds of other runs listen on this host.
  std::uint64_t submission_ = 0;
  std::optional<std::int64_t> start_time_;
  double sampling_rate_ = 0;      // In rounds. The run may have another.
  std::optional<Ticker> ticker_;  // While there are jobs.
};

}  // namespace tidelock
