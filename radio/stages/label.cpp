// label: joins the engines' slices behind a Label, which says what they are.
//
//   inputs  each engine's slice, in order of frequency; then, with `control`, the control feed: a ControlFrame
//   ports   a Label and all the slices, the same on each
//   params  those of a Schedule; `lag`; `cell_rounds`; `design` and `graph_checksum`, for the Label; `control`;
//   `orders`: see orders.hpp; `settling`, the
//           rounds that it takes to fill a new filter bank's ring; `begins`, the antennas' round before which all is
//           labelled idle; and, only for those who read the graph, `polarisations`, `mount`, `telescope`, `dish` or
//           each antenna's `dishes`, in metres, `feed_angles`, in degrees, the round at which the delay model
//           `expires` and `irreplaceable`, and the attendant's `lead` and `flag_silent`, in seconds
#include <algorithm>
#include <cstring>
#include <numeric>

#include "radio/stages/cells.hpp"
#include "radio/stages/orders.hpp"
#include "radio/stages/radio.hpp"
#include "radio/stages/round_by_round.hpp"

namespace tidelock::radio {
namespace {

std::size_t count_engines(const Setup& setup) {
  return setup.input_bytes.size() - (setup.get<bool>("control") ? 1 : 0);
}

class Labeller : public Stage {
 public:
  explicit Labeller(const Setup& setup)
      : lag_(setup.get("lag")),
        late_(cell_rounds(setup) - 1),
        integration_(setup.get("integration")),
        settling_(setup.params.contains("settling") ? setup.get("settling") : 0),
        begins_(value_or<std::int64_t>(setup, "begins", 0)),
        engines_(count_engines(setup)),
        label_{.design = design_of(setup)},
        schedule_(setup),
        history_(orders_of(setup)) {
    catch_up(schedule_, history_.orders());
  }

  void step(const Step& step) override {
    if (step.round >= lag_) follow_schedule(step.round - lag_, step.inputs.subspan(engines_));
    label_.round = step.round;
    for (const PortFrame& port : step.ports) {
      std::memcpy(port.data, &label_, sizeof label_);
      std::byte* to = port.data + sizeof label_;
      for (const InputFrame& slice : step.inputs.first(engines_)) to = std::copy_n(slice.data, slice.size, to);
    }
  }

  void state(State& state) override {
    history_.state(state);  // First, where a replay looks for it.
    if (settling_ > 1) {
      state(label_, summing_, settled_at_);
    } else {
      // A graph from before `settling` has checkpoints with no room for it, but the label's round is spare.
      if (settled_at_ != 0 && settled_at_ != kUnknown) label_.round = settled_at_ | kMark;
      state(label_, summing_);
      settled_at_ = label_.round < lag_ ? kUnknown : (label_.round & kMark) != 0 ? label_.round & ~kMark : 0;
    }
    schedule_.state(state);
  }

 private:
  // The slices that leave are those of the integration before the one that is being summed.
  void follow_schedule(Round round, std::span<const InputFrame> control) {
    for (const InputFrame& frame : control) {
      schedule_.receive(frame.as<ScheduleChange>()[0], round);
      history_.receive(frame.as<ControlFrame>()[0], round);
    }
    if (settled_at_ == kUnknown) settled_at_ = round == 0 ? 0 : round + settling_;
    if (round < late_) return;
    round -= late_;
    if (round % integration_ == 0) label_.scan = summing_;
    summing_ = schedule_.at(round);
    // In a replay that starts late, such an integration lacks samples that it would have had from round 0.
    if (round - round % integration_ < std::max(settled_at_, begins_)) summing_ = {};
  }

  static constexpr Round kUnknown = UINT64_MAX;
  static constexpr Round kMark = Round{1} << 63;

  const Round lag_;
  const Round late_;  // By which the engines are behind the control feed. It is less than an integration.
  const Round integration_;
  const Round settling_;
  const Round begins_;
  const std::size_t engines_;
  Label label_;
  Scan summing_;
  Round settled_at_ = kUnknown;
  Schedule schedule_;
  OrderHistory history_;
};

void check(const Setup& setup) {
  scans_of(setup);
  cell_rounds(setup);
  orders_of(setup);
  const double lead = setup.get<double>("lead");
  const double silent = setup.get<double>("flag_silent");
  require(lead > 0 && lead <= 3600 && (silent == 0 || (silent >= 1 && silent <= 1e6)),
          "give lead in seconds, up to 3600, and flag_silent as 0 or from 1 s on");
  if (setup.get<bool>("control")) check_control_input(setup.input_bytes.back());
  const auto slices = std::span(setup.input_bytes).first(count_engines(setup));
  const std::size_t total = std::reduce(slices.begin(), slices.end(), sizeof(Label));
  for (const std::size_t bytes : setup.port_bytes) {
    require(bytes == total,
            "give each port a frame for a label and all the slices, " + std::to_string(total) + " bytes");
  }
}

}  // namespace

StageType label_type() {
  return {.name = "label",
          .inputs = {1},
          .ports = {1},
          .params = Schedule::parameters({lag_parameter(),
                                          cell_rounds_parameter(),
                                          orders_parameter(),
                                          {"design", Kind::integer, std::nullopt, 0, UINT32_MAX},
                                          {"graph_checksum", Kind::integer, 0, 0, UINT32_MAX},
                                          {"settling", Kind::integer, 1, 0, 1 << 30},
                                          {"begins", Kind::integer, 0, 0, INT64_MAX},
                                          {"control", Kind::boolean, false},
                                          {"polarisations", Kind::integer, 1, 1, 2},
                                          {"mount", Kind::text, std::string("alt-az")},
                                          {"telescope", Kind::text, std::string()},
                                          {"dish", Kind::real, 1.0},
                                          {"dishes", Kind::reals, std::vector<double>{}},
                                          {"feed_angles", Kind::reals, std::vector<double>{0, 90}},
                                          {"expires", Kind::integer, 0, 0, INT64_MAX},
                                          {"irreplaceable", Kind::boolean, false},
                                          {"lead", Kind::real, 0.5},
                                          {"flag_silent", Kind::real, 0.0}}),
          .check = check,
          .make = make<RoundByRound<Labeller>>,
          .most_rounds = kMostRounds};
}

}  // namespace tidelock::radio
