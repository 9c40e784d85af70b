// Runs this machine's nodes of one run, generation after generation. Each generation begins at most one cell here,
// beside those that live on.
#pragma once

#include "agent/cell/cut_taker.hpp"
#include "agent/cell/data_path.hpp"
#include "agent/cell/supervisor.hpp"
#include "agent/snapshots/auditor.hpp"
#include "agent/snapshots/recorder.hpp"
#include "cluster/directive.hpp"

namespace tidelock {

class Runner {
 public:
  // `on_news` runs when the coordinator should hear at once. `spent` is the last generation that an earlier runner of
  // this process began. It is not begun again, since the other machines' nodes have gone on in it.
  Runner(LogAccess access, Host& host, const Plan& plan, const Lenders& lenders, std::shared_ptr<const Graph> graph,
         CheckpointStore& checkpoints, StretchStore& stretches, Generation spent, Task on_news);

  Generation started() const { return started_; }

  Duration schedule_age() const;  // Since round 0 was due; 0 until it has been told.

  // Does whatever the plan and the checkpoint store now allow.
  void follow_plan();
  void obey(const RunDirective& directive, Incarnation coordinator);
  Round rewind_point(NodeId node) const { return cut_taker_.rewind_point(node); }
  void pump();
  void report(RunReport& report);
  // The share of its scheduled rate that the run has missed since this was last asked, if it is behind.
  double shortfall();

 private:
  // When round 0 was due, on this machine's clock.
  struct Schedule {
    std::int64_t origin_unix_ns = 0;  // The plan's, and the coordinator whose word it is.
    Incarnation coordinator = 0;
    Time origin = kNever;
  };

  struct Occasion {
    std::int64_t period = 0;
    bool computes = false;
    Incarnation coordinator = 0;
    bool operator==(const Occasion&) const = default;
  };

  // It is remembered from when its processes are started until the generation after its end.
  struct Cell {
    std::map<PartId, std::vector<NodeId>> nodes;
    std::unique_ptr<DataPath> path;  // While it runs.
    Generation last = 0;             // That it began in, or went on into.
    bool broken = false;

    bool is_sound() const { return path && !broken; }
  };

  std::vector<DataPath*> paths() const;
  void end_cell(Generation began, Cell& cell);
  void enter_generation();
  void begin_cell(Cell& cell);
  bool can_begin(const Cell& cell) const;
  void note_broken(Generation began);
  void keep_schedule(Duration age, Incarnation coordinator);
  bool has_lenders() const;
  void record(const Snapshot& record);
  void record_the_end();
  void go_on_auditing(const RunDirective& directive);
  void report_audit(RunReport& report) const;
  void output_refused(Generation began, LogId log, const Refused& refused);
  void output_differs(LogId log, Round round);
  void note_fetched(const DataPath& path);
  void report_cells(RunReport& report);
  void report_links(RunReport& report);
  void fail(std::string reason, FailureCause cause);
  void fall_short(Shortage shortage);

  LogAccess access_;
  Host& host_;
  const Plan& plan_;
  const Lenders& lenders_;
  std::shared_ptr<const Graph> graph_;
  CutShape shape_;
  CheckpointStore& checkpoints_;
  Task on_news_;

  Supervisor supervisor_;
  std::map<Generation, Cell> cells_;  // By when they began.
  Recorder recorder_;
  Findings findings_;
  std::optional<Auditor> auditor_;  // For each generation of an audit.
  bool has_end_to_record_ = false;
  Generation entered_ = 0;            // The last whose plan it has acted on,
  Generation started_ = 0;            // the last in which all its cells have begun,
  Generation broken_ = 0;             // and the last that cannot go on without a rewind.
  std::optional<Shortage> shortage_;  // What the generation that it last entered could not get.
  std::string failure_;
  FailureCause failure_cause_;
  std::uint64_t failed_submission_ = 0;
  std::uint64_t failed_under_ = 0;  // The plan's `orders` then.
  std::optional<Occasion> links_reported_on_;
  LinkReport links_;                // With their peaks over all generations.
  std::map<LogId, Round> fetched_;  // Likewise, since the failure that makes it evidence also ends the generation.
  CutTaker cut_taker_;
  Schedule schedule_;
  std::pair<Time, Round> last_paced_;
  Lifetime life_;
};

}  // namespace tidelock
