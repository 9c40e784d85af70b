// People who pin, audit and replay the operators' runs, whatever is happening to those. Half of the audits have a
// stage that goes wrong in one round, which they must find.
#pragma once

#include "client/rerun_planner.hpp"
#include "operators/operator.hpp"

namespace tidelock::sim {

class Analyst {
 public:
  Analyst(SimCluster& cluster, Ledger& ledger, Operator& person, const Amnesia& amnesia, Tally& tally);

  // Each gives what it did, or nothing if it could not.
  std::string audit(const Account* source) { return rerun(source, true); }
  std::string replay(const Account* source) { return rerun(source, false); }
  std::string pin();
  std::string unpin();

  // Holds the re-runs in etcd's map against what they must find, or save.
  void judge_map();
  void check_pins(int copies);
  // Once all is calm, and every run is complete: the re-runs end, and each run and each pin is audited once more.
  void reckon();

 private:
  struct Job {
    const Account* source = nullptr;
    std::shared_ptr<const Graph> graph;
    RunOptions options;
    std::optional<Discrepancy> planted;
    bool accepted = false;
    bool ended = false;
    bool must_succeed = false;
    std::optional<std::uint64_t> strikes;  // Against etcd, when it was planned. None unless every disk had been heard.
  };
  struct Pinned {
    const Account* run = nullptr;
    std::string name;
    Pin pin;
  };

  std::string rerun(const Account* source, bool audit);
  enum class Occasion : std::uint8_t { in_doubt, sound, at_the_end };
  bool submit(const Account& source, const Status& status, const RerunWish& wish, Occasion occasion);
  bool has_met_a_loss_of_etcd(const Job& job) const { return job.strikes != amnesia_.strikes(); }
  void plant(Job& job, Graph& graph);
  void judge_verdict(const Plan& plan, const Job& job);
  void judge_outputs(const Plan& plan, const Job& job);
  void await_jobs();

  SimCluster& cluster_;
  Random& random_;
  Ledger& ledger_;
  Operator& operator_;
  const Amnesia& amnesia_;
  Tally& tally_;
  std::map<RunId, Job> jobs_;
  std::vector<Pinned> pins_;  // That have been confirmed, and that nobody has asked to remove.
  std::size_t pins_asked_for_ = 0;
};

}  // namespace tidelock::sim
