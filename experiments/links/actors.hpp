// The two kinds of process. Both run until they are killed.
#pragma once

#include "drivers.hpp"
#include "graph/reference_run.hpp"
#include "graph/stage_state.hpp"

namespace tidelock::prototype {

[[noreturn]] inline void relay(const World& world, Actor& actor, std::span<Wire> wires, Driver& driver) {
  for (;;) {
    actor.bell.waiting_for = kAnything;
    if (!actor.park_if_halted()) {
      driver.wait();
      continue;
    }
    for (Wire& wire : wires) wire.resume(*world.generation);
  }
}

// Runs greedily. It has a driver only if it owns sockets.
class Node {
 public:
  Node(const World& world, NodeId id, Driver* driver)
      : world_(world), id_(id), spec_(world.graph.nodes[id]), actor_(world.nodes[id]), driver_(driver) {
    stage_ = built_in_stages().find(spec_.stage)->make(setup_of(world.graph, id));
    for (const LinkId link : spec_.inputs) inputs_.push_back({nullptr, world.graph.links[link].frame_bytes});
    for (const LinkId link : spec_.links) ports_.push_back({nullptr, world.graph.links[link].frame_bytes});
    for (const std::uint32_t output : spec_.outputs) {
      ports_.push_back(outputs_.emplace_back(1, world.graph.outputs[output].frame_bytes)[0]);
    }
  }

  [[noreturn]] void run() {
    for (restore();;) {
      if (actor_.park_if_halted()) restore();
      const auto [end, blockers] = limit();
      blockers == kAwake ? take_turn(end) : sleep(blockers);
    }
  }

 private:
  static constexpr Round kLongestTurn = 32;

  Round delay(LinkId link) const { return world_.graph.links[link].delay; }

  std::pair<Round, Reasons> limit() const {
    std::pair<Round, Reasons> limit{round_ + kLongestTurn, kAwake};
    const auto note = [&](Round end, Reasons reason) {
      limit = {std::min(limit.first, end), limit.second | (end <= round_ ? reason : kAwake)};
    };
    for (const LinkId link : spec_.inputs) note(world_.receiving[link]->written, world_.receiving[link]->frames_reason);
    for (const LinkId link : spec_.links) {
      note(world_.sending[link]->room_end() - delay(link), world_.sending[link]->room_reason);
    }
    return limit;
  }

  void sleep(Reasons blockers) {
    actor_.bell.waiting_for = blockers;
    if (actor_.bell.strike_off(actor_.halted != 0 ? kAnything : ~limit().second)) return;
    driver_ != nullptr ? driver_->wait() : actor_.sleep_on_bell();
  }

  void take_turn(Round end) {
    while (round_ < end) {
      run_round();
      if (round_ == world_.shape.round_at(id_, actor_.cut + world_.cut_every)) checkpoint();
    }
    actor_.round = round_;
    for (const LinkId link : spec_.inputs) world_.receiving[link]->publish_read(round_);
    for (const LinkId link : spec_.links) world_.sending[link]->publish_written(round_ + delay(link));
    if (driver_ != nullptr && limit().second == kAwake) driver_->flush();  // Otherwise its sleep will.
  }

  void run_round() {
    for (std::size_t i = 0; i < spec_.inputs.size(); ++i)
      inputs_[i].data = world_.receiving[spec_.inputs[i]]->slot(round_);
    for (std::size_t i = 0; i < spec_.links.size(); ++i) {
      ports_[i].data = world_.sending[spec_.links[i]]->slot(round_ + delay(spec_.links[i]));
    }
    stage_->step({round_, inputs_, ports_});
    for (std::size_t i = 0; i < outputs_.size(); ++i) check(spec_.outputs[i], outputs_[i][0].as<std::byte>());
    ++round_;
  }

  void check(std::uint32_t output, ByteView frame) const {
    const std::size_t index = round_ * world_.graph.outputs.size() + output;
    if (index >= world_.checksums.size()) return;
    if (checksum(frame) != world_.checksums[index]) throw Failure("wrong bytes in round " + std::to_string(round_));
    if (round_ == world_.checked[output]) ++world_.checked[output];
  }

  void checkpoint() {
    const Round cut = actor_.cut + world_.cut_every;
    Piece& piece = world_.piece(id_, cut);
    piece.cut = 0;
    world_.for_held_frames(id_, cut, [](auto slot, auto kept, auto bytes) { std::memcpy(kept, slot, bytes); });
    std::ranges::copy(save_state(*stage_).view(), piece.state.begin());
    actor_.cut = piece.cut = cut;
  }

  void restore() {
    round_ = world_.shape.round_at(id_, actor_.cut);
    if (actor_.cut != 0) TL_ASSERT(restore_state(*stage_, world_.piece(id_, actor_.cut).state));
  }

  const World& world_;
  NodeId id_;
  const NodeSpec& spec_;
  Actor& actor_;
  Driver* driver_;
  std::unique_ptr<Stage> stage_;
  std::vector<InputFrame> inputs_;
  std::vector<PortFrame> ports_;
  std::vector<FrameRing> outputs_;
  Round round_ = 0;
};

}  // namespace tidelock::prototype
