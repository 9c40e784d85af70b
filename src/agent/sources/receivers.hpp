// One machine's part in the feeds of a run that have receivers. It keeps a stream for each feed that it is listed for,
// answers those feeds' collectors, and runs the collector of each feed whose head is here. Any other feed has a
// collector while it has volunteers, and with --flag-silent a stand-in while none of those is live.
//
// Streams and bookmarks outlive this, so a recovery or a restart of the agent costs no sample.
#pragma once

#include "agent/sources/collector.hpp"
#include "agent/sources/stand_in.hpp"
#include "cluster/cluster_map.hpp"
#include "cluster/directive.hpp"
#include "cluster/report.hpp"
#include "cluster/stream_home.hpp"
#include "graph/sampling.hpp"
#include "log/service.hpp"

namespace tidelock {

class Receivers {
 public:
  // The owner updates `plan` in place, and calls follow() when the logs have followed it. `streams` may be null.
  Receivers(LogAccess access, Streams* streams, const Plan& plan, LogService& logs);

  void follow(const std::shared_ptr<const Graph>& graph);
  void note_other_runs(const ClusterMap& map);
  void obey(const RunDirective& directive);
  void adopt(ConnectionPtr connection, const Message& first);  // Its first message is a Pull, or Volunteering.
  void report(RunReport& report) const;

 private:
  // Another run's receiver on this host, which cannot share its port, and whose feed is open.
  struct Rival {
    RunId run = 0;
    LogId feed = 0;
    std::string feed_name;
    std::string command;
  };
  struct Feed {
    Feed(LogAccess access, Streams& streams, LogId feed) : own(access, streams, feed) {}
    FeedStreams own;
    std::optional<Collector> collector;
    std::uint64_t token = 0;  // The collector's, or 0 if it is only for volunteers.
    std::optional<StandIn> stand_in;
    Time closed_since = kNever;
    RunId yielded_to = 0;  // The rival that has its port.
  };
  struct Session {
    ConnectionPtr connection;
    bool is_busy = false;
    Lifetime life;
  };

  Feed& feed_of(LogId id);
  FeedList list_of(LogId id) const;
  bool is_its_stream_on(MachineId machine, LogId id, const StreamHome& home) const;
  FeedList suppliers_of(LogId id) const;
  StreamJob job_of(LogId id) const;
  void learn_sampling();
  void take_up_streams();
  void take_up_antennas();
  void look();
  void steer_stream(LogId id, Feed& feed);
  bool leads(LogId id) const { return is_logging(plan_.state) && plan_.logs[id].tail.head() == access_.self; }
  void start_collector(LogId id, Feed& feed);
  void steer_collector(LogId id, Feed& feed);
  void steer_stand_in(LogId id, Feed& feed);
  void welcome(ConnectionPtr connection, const Volunteering& volunteering);
  RunId rival_of(LogId id, const Feed& feed) const;
  void answer(Session& session, const Message& message);

  LogAccess access_;
  Streams* streams_;
  const Plan& plan_;
  LogService& logs_;
  std::shared_ptr<const Graph> graph_;
  bool needs_sampling_ = false;
  std::optional<Sampling> sampling_;
  std::optional<std::int64_t> start_;
  std::uint64_t taken_up_for_ = 0;  // The submission.
  std::vector<Rival> rivals_;
  std::multimap<std::string, MachineId> listed_by_others_;  // By the receiver's command.
  std::set<std::string> with_standbys_;                     // The commands of other runs.
  std::set<MachineId> set_aside_;
  std::map<LogId, Feed> feeds_;
  Sessions<Session> sessions_;
  std::optional<Ticker> ticker_;  // Once there have been feeds.
  Lifetime life_;
};

// For the runs of which the machine has no share. Those that are closed get no more samples, and those that are deleted
// keep none. `map` must be in its normal phase.
void retire_streams(Streams& streams, const ClusterMap& map);

}  // namespace tidelock
