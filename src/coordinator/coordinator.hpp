// The agent that, for now, decides for the cluster. It compares the plan with what the agents report, writes the next
// plan to etcd, and hands it round. It is on the path of no round, and any agent can take its place.
#pragma once

#include "coordinator/event_history.hpp"
#include "coordinator/plan_patches.hpp"
#include "coordinator/plan_room.hpp"
#include "coordinator/progress_note.hpp"
#include "coordinator/run_steering.hpp"
#include "coordinator/schedule.hpp"
#include "core/sessions.hpp"

namespace tidelock {

// The plan as this process knows it. It only ever moves forward.
class PlanHolder {
 public:
  virtual const Plan& plan() const = 0;
  virtual Revision revision() const = 0;
  virtual const Buffer& encoded_plan() const = 0;
  // May destroy the coordinator, so it must be the last thing that one does.
  virtual void learn(const Stored& stored) = 0;

 protected:
  ~PlanHolder() = default;
};

class Coordinator {
 public:
  Coordinator(Loop& loop, Network& network, Store& store, PlanHolder& holder, GraphCache& graphs,
              Incarnation presumed_dead, std::size_t most_plan_bytes);
  ~Coordinator();

  void on_new_plan();

 private:
  struct Session {
    ConnectionPtr connection;
    std::optional<Machine> machine;  // An agent's.
    bool owed_directive = false;
    Revision plan_sent = kAbsent;
    std::optional<Request> request;  // A client's.
    Time asked_at{};
    Lifetime life;
  };

  void receive(Session& session, const Message& message);
  void hear(Session& session, Report report);
  void send_plan(Session& session);
  void step_soon();
  void step();
  bool follow_graph(const Plan& plan);
  void propose(const Plan& next);
  void direct_agents(const Plan& seen);
  void answer_clients();
  bool has_store() const;
  bool warming_up(const Plan& seen) const;
  Status status();
  void pulse();

  Loop& loop_;
  Network& network_;
  Store& store_;
  PlanHolder& holder_;
  GraphCache& graphs_;
  PlanRoom room_;
  Incarnation self_;
  FailureDetector detector_;
  EventHistory history_;
  Sessions<Session> sessions_;
  ProgressNote note_;
  PlanPatches patches_;
  Schedule schedule_;
  std::unique_ptr<RunSteering> run_;
  RunId steered_run_ = 0;
  bool proposing_ = false;
  bool step_due_ = false;
  int store_calls_ = 0;
  Time began_at_;
  Time store_heard_at_;
  Ticker steps_;
  Ticker pulses_;
  Lifetime life_;
};

}  // namespace tidelock
