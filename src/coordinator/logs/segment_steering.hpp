// Keeps a segment at its full redundancy, by saying who is to hold what. The holders fetch it for themselves.
#pragma once

#include "cluster/directive.hpp"
#include "coordinator/facts/survey.hpp"
#include "coordinator/logs/ensembles.hpp"

namespace tidelock {

class SegmentSteering {
 public:
  SegmentSteering(Plan& plan, const RunReports& reports, Ensembles& ensembles)
      : plan_(plan), reports_(reports), ensembles_(ensembles) {}

  void steer(LogId log, Segment& segment);
  // The further holders that it needs, as far as there are machines for them.
  std::vector<Holder> recruit(LogId log, const Segment& segment, const Survey& survey);
  void note_losses(LogId log, Rounds rounds, const Survey& survey);

  // Whether any of them is up, and has yet to say what it makes of the present plan.
  bool awaited(const std::vector<Holder>& holders) const;

  CopiesByMachine pressing_repairs;  // Of the segments that it has steered; see RunDirective.

 private:
  std::vector<Holder> strays(LogId log, const Segment& segment) const;
  std::vector<Holder> recruit_seconds(LogId log, const Segment& segment, const Survey& survey);
  std::uint32_t bytes_of(LogId log, const Segment& segment, Shard shard) const {
    return segment.code.shard_bytes(shard, plan_.logs[log].frame_bytes);
  }
  bool has_room(MachineId id, LogId log, const Segment& segment, Shard shard, const Survey& survey) const {
    return reports_.has_room_to_repair(id, copy_bytes(plan_.logs[log], segment.code, shard, survey.kept_rounds));
  }
  bool replace_cramped(LogId log, Segment& segment, const Survey& survey);
  bool is_needless(const Holder& holder, const Survey& survey) const;

  Plan& plan_;
  const RunReports& reports_;
  Ensembles& ensembles_;
};

}  // namespace tidelock
