#include "node/node.hpp"

#include <cstring>

#include "clock/ticks.hpp"
#include "graph/stage_state.hpp"
#include "node/audit.hpp"

namespace tidelock {
namespace {

constexpr auto kRelaxed = std::memory_order_relaxed;
constexpr Duration kLongestSleep = 200ms;  // The agent may move the schedule.
constexpr double kMostSlack = 4096;

// Only the node writes its counters, so they need no atomic addition.
void count(std::atomic<std::uint64_t>& counter) { counter.store(counter.load(kRelaxed) + 1, kRelaxed); }

}  // namespace

Node::Node(NodeSetup setup, const StageType& type, SharedMemory& control, Checkpointer checkpointer)
    : setup_(std::move(setup)),
      type_(type),
      control_(control.at<ControlBlock>(0)),
      fingerprints_(setup_.audited ? &control.at<Fingerprints>(sizeof(ControlBlock)) : nullptr),
      written_(control, setup_.audited, setup_.stretches()),
      checkpointer_(std::move(checkpointer)) {
  for (const std::size_t size : setup_.input_bytes) input_frames_.push_back({nullptr, size});
  for (const std::size_t size : setup_.port_bytes) port_frames_.push_back({nullptr, size});
  if (control_.generation != 0) died_in_ = control_.round;
}

void Node::prepare() {
  control_.busy = Busy::making;
  if (!stage_) stage_ = type_.make({setup_.spec.params, setup_.input_bytes, setup_.port_bytes});
  control_.busy = Busy::no;
}

void Node::leave() {
  inputs_.clear();
  ports_.clear();
  outlet_.reset();
  loans_.reset();
  region_.reset();
}

void Node::assign(Assignment assignment, RegionPtr region, ByteView snapshot, Time now) {
  leave();
  assignment_ = std::move(assignment);
  region_ = std::move(region);
  for (const RingEnd& end : assignment_.inputs) inputs_.emplace_back(*region_, end.ring);
  for (const RingEnd& end : assignment_.ports) ports_.emplace_back(*region_, end.ring);
  loans_.emplace(*region_);
  if (assignment_.outlet && assignment_.outlet->holds_back) outlet_.emplace(*region_, assignment_.outlet->ring);
  round_ = published_ = goal_ = assignment_.cut == 0 ? 0 : assignment_.cut + setup_.cut_offset;
  stretch_end_ = setup_.stretches().end_of(setup_.stretches().containing(round_));
  written_.restart_at(round_);
  control_.cut_taken = assignment_.cut;
  control_.generation = assignment_.generation;

  const bool blank = assignment_.cut == 0 || assignment_.blank;
  control_.busy = Busy::making;
  if (std::exchange(stage_is_used_, true) && blank) stage_.reset();
  prepare();
  if (!blank) restore(snapshot);
  gauges_.clear();
  const auto add_gauge = [&](Gauge::End side, const RingEnd& end) {
    gauges_.emplace_back(side, end.ring.bound(), resting_frames(end.rest, end.ring.bound(), assignment_.clock.rate));
  };
  for (const RingEnd& end : assignment_.inputs) add_gauge(Gauge::End::reader, end);
  for (const RingEnd& end : assignment_.ports) add_gauge(Gauge::End::writer, end);
  clock_.emplace(assignment_.clock, site(), round_, now);
  publish();
}

void Node::restore(ByteView snapshot) {
  for (std::size_t port = 0; port < ports_.size(); ++port) {
    const RingEnd& end = assignment_.ports[port];
    for (Round frame = round_ + end.delay - end.held; frame < round_ + end.delay; ++frame) {
      TL_ASSERT(snapshot.size() >= end.ring.frame_bytes);
      std::memcpy(ports_[port].slot(frame), snapshot.data(), end.ring.frame_bytes);
      snapshot = snapshot.subspan(end.ring.frame_bytes);
    }
  }
  control_.busy = Busy::restoring;
  if (!restore_state(*stage_, snapshot)) throw Failure("the stage's state() lists other fields than when it was saved");
  control_.busy = Busy::no;
}

void Node::find_next_cut() {
  cut_round_ = kForever;
  const Round period = std::min(control_.cut_period.load(kRelaxed), kForever);  // So that no sum below wraps round.
  if (period == 0) return;
  const Round first = std::max(round_ - std::min(round_, setup_.cut_offset), control_.cut_taken.load(kRelaxed) + 1);
  const Round cut = (first + period - 1) / period * period;
  if (cut <= control_.cut_limit.load(kRelaxed)) cut_round_ = cut + setup_.cut_offset;
}

void Node::checkpoint_if_wanted() {
  if (round_ == stretch_end_) {
    const StretchId id = setup_.stretches().containing(round_ - 1);
    stretch_end_ += setup_.stride;
    checkpoint(record_key(id), written_.begin_record(id));
  }
  if (round_ != cut_round_) return;
  control_.cut_taken = round_ - setup_.cut_offset;
  checkpoint(round_ - setup_.cut_offset, {});
  find_next_cut();
}

// The frames that a link holds at the cut are the last that this node wrote, so they are still in their slots.
void Node::checkpoint(Round cut, ByteView heading) {
  std::vector<ByteView> frames{heading};
  for (std::size_t port = 0; port < ports_.size(); ++port) {
    const RingEnd& end = assignment_.ports[port];
    for (Round frame = round_ + end.delay - end.held; frame < round_ + end.delay;) {
      frame += frames.emplace_back(ports_[port].run(frame, round_ + end.delay)).size() / end.ring.frame_bytes;
    }
  }
  control_.busy = Busy::saving;
  checkpointer_(cut, frames, *stage_);
  control_.busy = Busy::no;
}

ClockSite Node::site() const {
  ClockSite site{kMostSlack, kForever, assignment_.nodes_per_core, assignment_.replays_to, assignment_.lead, kForever};
  for (const auto* ends : {&assignment_.inputs, &assignment_.ports}) {
    for (const RingEnd& end : *ends) {
      site.slack = std::min(site.slack, end.ring.bound() / 2.0);
      if (!end.is_link) continue;
      site.least_lead = std::min<Round>({site.least_lead, end.delay, end.ring.bound() - end.delay});
      site.least_rest = std::min<Round>({site.least_rest, end.rest, end.ring.bound() - end.rest});
    }
  }
  return site;
}

Node::Limit Node::limit() const {
  Limit limit{.round = assignment_.end, .blockers = round_ < assignment_.end ? kAwake : kClock};
  const auto note = [&](Round round, Hold hold, std::uint32_t end, Reasons reason) {
    // When a branch's outlet is full its inputs are empty too, and it is the outlet that status should name.
    const bool wins_ties = hold == Hold::port && assignment_.outlet && limit.hold == Hold::input;
    if (round < limit.round || (wins_ties && round == limit.round)) limit = {round, hold, end, limit.blockers};
    if (round <= round_) limit.blockers |= reason;
  };
  for (std::uint32_t i = 0; i < inputs_.size(); ++i) {
    note(inputs_[i].written(), Hold::input, i, inputs_[i].place().frames_reason);
  }
  for (std::uint32_t i = 0; i < ports_.size(); ++i) {
    note(ports_[i].room_end() - assignment_.ports[i].delay, Hold::port, i, ports_[i].place().room_reason);
  }
  if (assignment_.clock.pacing == Pacing::barrier) note(region_->header().gate.load(), Hold::barrier, 0, kGate);
  const Round ceiling = region_->header().ceiling.load() + setup_.cut_offset;
  note(ceiling, Hold::ceiling, 0, kGate);
  // Towards the end of the run the outlet stops moving, and every node still has to get there.
  if (const Round room_end = outlet_ ? outlet_->room_end() : kForever; room_end < std::min(assignment_.end, ceiling)) {
    note(room_end - std::min(room_end, assignment_.outlet->lag), Hold::outlet, 0, kGate);
  }
  limit.round = std::max(limit.round, round_);
  return limit;
}

LinkReading Node::read_links() {
  LinkReading reading;
  if (assignment_.clock.pacing != Pacing::elastic) return reading;
  for (std::size_t i = 0; i < inputs_.size(); ++i) {
    if (assignment_.inputs[i].is_link) gauges_[i].read(inputs_[i].occupancy(), inputs_[i].writer_beacon(), reading);
  }
  for (std::size_t i = 0; i < ports_.size(); ++i) {
    if (assignment_.ports[i].is_link) port_gauge(i).read(ports_[i].occupancy(), ports_[i].reader_beacon(), reading);
  }
  return reading;
}

void Node::tick(Time now) {
  const Round possible = limit().round;
  const Time origin(region_->header().schedule_origin_ns.load(kRelaxed));
  tick_ = clock_->tick({now, origin, round_, possible, read_links(), Duration(control_.feed_lag_ns.load(kRelaxed))});
  const Round due = std::min({tick_.due, assignment_.end, round_ + clock_->rounds_per_tick()});
  goal_ = std::min(due, possible);
  count(control_.ticks);
  if (possible < due) count(control_.stalled_ticks);
  const Steering steering = possible < due && steers(clock_->steering()) ? Steering::held_up : clock_->steering();
  control_.steering.store(assignment_.outlet ? Steering::in_branch : steering, kRelaxed);
}

Round Node::begin_turn(Time now) {
  bell().waiting_for.store(kAwake, kRelaxed);
  control_.hold.store(Hold::none, kRelaxed);
  turn_began_ = now;
  if (round_ >= goal_) tick(now);

  find_next_cut();
  checkpoint_if_wanted();
  const Round end = std::min(goal_, round_ + clock_->rounds_per_turn());
  if (round_ < end) run_rounds(end);
  return round_ - published_;
}

void Node::run_rounds(Round end) {
  for (Ring& ring : inputs_) loans_->follow(ring);
  for (std::size_t i = 0; i < ports_.size(); ++i) {
    loans_->borrow(ports_[i], end + assignment_.ports[i].delay, bell().seat.core);
  }
  while (round_ < end) run_unbroken(round_ + unbroken_rounds(end));
}

// Until a ring wraps, each frame follows the one before.
Round Node::unbroken_rounds(Round end) const {
  Round rounds = end - round_;
  for (const Ring& ring : inputs_) rounds = std::min(rounds, ring.slots_before_wrap(round_));
  for (std::size_t i = 0; i < ports_.size(); ++i) {
    rounds = std::min(rounds, ports_[i].slots_before_wrap(round_ + assignment_.ports[i].delay));
  }
  return rounds;
}

void Node::run_unbroken(Round end) {
  for (std::size_t i = 0; i < inputs_.size(); ++i) input_frames_[i].data = inputs_[i].slot(round_);
  for (std::size_t i = 0; i < ports_.size(); ++i) {
    port_frames_[i].data = ports_[i].slot(round_ + assignment_.ports[i].delay);
  }
  while (round_ < end) {
    const Step step{round_, input_frames_, port_frames_, type_.most_rounds > 1 ? next_step_rounds(end) : 1};
    control_.busy.store(Busy::stepping, kRelaxed);
    if (round_ >= assignment_.stage_starts) {
      stage_->step(step);
    } else {
      for (const PortFrame& frame : port_frames_) std::memset(frame.data, 0, frame.size * step.rounds);
    }
    control_.busy.store(Busy::no, kRelaxed);
    if (fingerprints_ != nullptr) audit(setup_, *fingerprints_, step);
    written_.add(step);
    control_.round.store(round_ += step.rounds, std::memory_order_release);
    checkpoint_if_wanted();
    for (InputFrame& frame : input_frames_) frame = frame.later(step.rounds);
    for (PortFrame& frame : port_frames_) frame = frame.later(step.rounds);
  }
}

// A step ends at a cut. Where the last process died, rounds go one by one: a stage that crashes is known by its doing
// so in the same round each time.
Round Node::next_step_rounds(Round end) const {
  const Round most = std::min<Round>(type_.most_rounds, kMostRoundsInAStep);
  end = std::min({end, cut_round_, stretch_end_});
  if (round_ < assignment_.stage_starts) end = std::min(end, assignment_.stage_starts);
  if (died_in_ && round_ < *died_in_ + most) end = std::min(end, std::max(*died_in_, round_ + 1));
  return std::min(end - round_, most);
}

// Credits first, so that a link from a node to itself is never seen to hold too much.
void Node::publish() {
  const Floor& floor = clock_->floor();
  for (std::size_t i = 0; i < inputs_.size(); ++i) inputs_[i].publish_read(round_, gauges_[i].stamp(floor));
  for (std::size_t i = 0; i < ports_.size(); ++i)
    ports_[i].publish_written(round_ + assignment_.ports[i].delay, port_gauge(i).stamp(floor));
  for (Ring& ring : inputs_) loans_->give_back_if_drained(ring);
  for (Ring& ring : ports_) ring.notify_reader();
  for (Ring& ring : inputs_) ring.notify_writer();
  if (assignment_.clock.pacing == Pacing::barrier) {
    bell().round = round_;
    region_->notify(kRelayBell, kAnything);
  }
  published_ = round_;
}

std::optional<Sleep> Node::end_turn(Time now) {
  if (round_ > published_) {
    clock_->note_work(round_ - published_, now - turn_began_);
    publish();
    control_.capacity.store(static_cast<float>(clock_->capacity()), kRelaxed);
  }
  const bool on_time = round_ >= tick_.due && round_ < assignment_.end && tick_.next > now;
  const Limit tightest = on_time ? Limit{round_, Hold::clock, 0, kClock} : limit();
  if (tightest.round > round_) return std::nullopt;

  control_.hold.store(tightest.hold, kRelaxed);
  control_.held_by.store(tightest.end, kRelaxed);
  bell().waiting_for = tightest.blockers;
  // The agent or a neighbour may have moved before it could see the bell.
  const Reasons still = superseded() ? kAwake : on_time ? kClock : limit().blockers;
  if (bell().strike_off(~still)) return std::nullopt;
  return Sleep{on_time ? std::min(tick_.next, now + kLongestSleep) : kNever};
}

}  // namespace tidelock
