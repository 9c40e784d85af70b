// The round loop around one stage, in turns. Whoever drives it calls begin_turn, end_turn and perhaps sleeps; the two
// are apart so that a simulator can let time pass between them.
#pragma once

#include <optional>

#include "clock/clock.hpp"
#include "link/loans.hpp"
#include "node/assignment.hpp"
#include "node/control_block.hpp"
#include "node/fingerprint_ring.hpp"

namespace tidelock {

// Until the node's bell has no reasons left, or `until`.
struct Sleep {
  Time until = kNever;
};

class Node {
 public:
  using HeldFrames = std::span<const ByteView>;  // In their rings.
  // Makes a snapshot of the frames and the stage's state, and gives it to the agent. Both change once this returns.
  // A stretch's record is made in the same way.
  using Checkpointer = std::function<void(Round cut, HeldFrames frames, Stage& stage)>;

  Node(NodeSetup setup, const StageType& type, SharedMemory& control, Checkpointer checkpointer);

  // Makes the stage, which can be done while the snapshot is still on its way.
  void prepare();
  // Starts a generation from its cut. Both a first start and a rewind.
  void assign(Assignment assignment, RegionPtr region, ByteView snapshot, Time now);
  // Lets go of the generation's shared memory, which the next may need the room of.
  void leave();
  bool superseded() const { return region_->header().superseded.load(); }
  Bell& bell() const { return region_->bell(assignment_.bell); }

  // Runs the rounds that are due and possible, and says how many.
  Round begin_turn(Time now);
  // Shows them to the neighbours. If the node should sleep, its bell is set when this returns.
  std::optional<Sleep> end_turn(Time now);

 private:
  // How far the links and the barrier let the node go, and which of them is the tightest.
  struct Limit {
    Round round = kForever;
    Hold hold = Hold::finished;
    std::uint32_t end = 0;
    Reasons blockers = kAwake;  // All that keep it from its next round.
  };

  void restore(ByteView snapshot);
  ClockSite site() const;
  Limit limit() const;
  Gauge& port_gauge(std::size_t port) { return gauges_[inputs_.size() + port]; }
  LinkReading read_links();
  void tick(Time now);
  void run_rounds(Round end);
  Round unbroken_rounds(Round end) const;
  void run_unbroken(Round end);
  Round next_step_rounds(Round end) const;
  void find_next_cut();
  void checkpoint_if_wanted();
  void checkpoint(Round cut, ByteView heading);
  void publish();

  NodeSetup setup_;
  const StageType& type_;
  ControlBlock& control_;
  Fingerprints* fingerprints_;
  FingerprintRing written_;
  Checkpointer checkpointer_;
  std::unique_ptr<Stage> stage_;
  bool stage_is_used_ = false;

  Assignment assignment_;
  RegionPtr region_;
  std::vector<Ring> inputs_;
  std::vector<Ring> ports_;
  std::optional<Ring> outlet_;
  std::optional<Loans> loans_;
  std::vector<InputFrame> input_frames_;
  std::vector<PortFrame> port_frames_;
  std::vector<Gauge> gauges_;  // Inputs, then ports.
  std::optional<Clock> clock_;

  Round round_ = 0;
  Round published_ = 0;
  Round stretch_end_ = 0;
  Round cut_round_ = kForever;    // In which the next snapshot is due.
  Round goal_ = 0;                // Of the present tick.
  std::optional<Round> died_in_;  // Where this node's last process had got to, if there was one.
  Tick tick_;
  Time turn_began_{};
};

}  // namespace tidelock
