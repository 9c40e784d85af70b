// Sees one client's request through. It is applied to every proposal until etcd's map shows it, so that it needs no
// memory of what became of the last.
#pragma once

#include "coordinator/cluster_state.hpp"

namespace tidelock {

class RequestHandler {
 public:
  RequestHandler(Loop& loop, ClusterState& state, Request request)
      : loop_(loop), state_(state), request_(std::move(request)), asked_at_(loop.now()) {}

  struct Outcome {
    enum class Kind { pending, done, refused, failed };
    Kind kind = Kind::pending;
    std::string reason;
  };
  // Changes `next`, which follows from `map`.
  Outcome apply(const ClusterMap& map, Proposal& next);

  // Takes a refusal back, which has not been sent.
  void reconsider() { outcome_ = {}; }

  Task on_news;  // It has more to do.

  const Request& request() const { return request_; }
  RunId run() const { return request_.run; }  // That the answer's status is to be of.
  Duration age() const { return loop_.now() - asked_at_; }

 private:
  bool has_closed(const ClusterMap& map) const;
  std::optional<OrderBook::Subject> subject(const ClusterMap& map) const;
  std::optional<std::string> name_of(RunId run, const ClusterMap& map) const;
  bool has_been_carried_out(const ClusterMap& map) const;
  Outcome try_in_turn(const ClusterMap& map, Proposal& next);
  void rank_before(RunId later, const ClusterMap& map, Proposal& next) const;
  Outcome try_once(const ClusterMap& map, Proposal& next);
  Outcome apply_to_run(const Plan& plan, const ClusterMap& map, Proposal& next);
  Outcome apply_submit(const ClusterMap& map, Proposal& next);
  bool awaits_opening(RunId run, const ClusterMap& map);
  Outcome apply_to_pins(const Plan& plan, OpenRun& run, const ClusterMap& map, Proposal& next);
  Outcome apply_unpin(const Plan& plan, const ClusterMap& map, Proposal& next);
  Outcome apply_pin(const Plan& plan, OpenRun& run, const ClusterMap& map, Proposal& next);
  std::optional<Outcome> vet_lenders(const ClusterMap& next, bool is_resumed);
  std::optional<Outcome> vet_room(const Plan* plan, const ClusterMap& next);
  std::optional<Outcome> vet_deletion(const Plan& plan, const ClusterMap& map);
  std::optional<Outcome> vet_samples(const Plan& plan, const ClusterMap& map);
  void look_for_graph();
  Outcome apply_standing(const ClusterMap& map, Proposal& next);
  Outcome apply_rebalance(const ClusterMap& map, Proposal& next);
  Outcome apply_pause(const ClusterMap& map, Proposal& next);
  void begin_anew_if_overruled(const Plan& plan, const ClusterMap& map);
  Outcome await_disks(const Plan& plan, const ClusterMap& map);

  Loop& loop_;
  ClusterState& state_;
  Request request_;
  Time asked_at_;
  Outcome outcome_;
  bool has_recovered_ = false;
  std::uint64_t stop_order_ = UINT64_MAX;                 // As first proposed. Any later order stands in for it.
  std::optional<std::pair<Sequence, Time>> carried_out_;  // In which version of the plan, and when.
  std::optional<std::pair<std::uint64_t, Position>> last_submission_;  // The plan's at the last look, and its stamp.
  std::optional<Sequence> host_version_;                               // In which a guest's host has the order too.
  std::unique_ptr<GraphCache> graph_;                                  // Of a new run that asks for room.
  bool has_seen_graph_ = false;
  bool looking_for_graph_ = false;
  Lifetime life_;
};

}  // namespace tidelock
