#include "radio/stages/orders.hpp"

#include <gmock/gmock.h>

#include <cstring>
#include <random>

#include "graph/graph_file.hpp"
#include "graph/reference_run.hpp"
#include "graph/stage_state.hpp"
#include "radio/correlator/design.hpp"
#include "radio/correlator/earlier_orders.hpp"
#include "radio/stages/radio.hpp"

namespace tidelock::radio {
namespace {

using testing::HasSubstr;
using testing::ThrowsMessage;

// For a round that has passed, one that is still to come, or none.
ControlFrame random_order(std::mt19937& random, Round round) {
  const Round from = random() % 3 == 0 ? 0 : round - std::min<Round>(round, 40) + random() % 120;
  const auto value = static_cast<double>(random() % 50);
  if (random() % 16 == 0) {
    const Scan scan = {from, {value, -30}, 0, random() % 4 == 0 ? Intent::idle : Intent::target};
    return std::bit_cast<ControlFrame>(ScheduleChange{ScheduleChange::kTag, random() % 4 == 0 ? 2U : 1U, scan});
  }
  const auto input = static_cast<std::uint16_t>(random() % 3 - 1);
  const auto fields = static_cast<std::uint16_t>(1 + random() % 8);
  const std::uint64_t channel = fields == Correction::kChannels ? random() % 4 : 0;
  return std::bit_cast<ControlFrame>(
      Correction{Correction::kTag, input, fields, from, value, -value, value * 1e-9, value * 1e-12, channel, 3});
}

struct Obedient final : Stage {
  void step(const Step& /*step*/) override {}
  void state(State& state) override {
    calibration.state(state);
    schedule.state(state);
  }
  void obey(const LoggedOrder& order) {
    calibration.receive(order.correction());
    schedule.receive(order.schedule_change(), order.round);
    calibration.at(order.round);
    schedule.at(order.round);
  }

  Calibration calibration{0, 4};
  Schedule schedule{{{{"schedule", "8 target a 1 0\n24 target b 2 0\n900 target c 3 0"}, {"integration", 24}}}};
};

TEST(OrderHistory, BringsANewStageToWhereOneIsThatHeardEveryOrderAndStaysSmall) {
  std::mt19937 random;
  OrderHistory history;
  Obedient live;
  for (Round round = 0; round < 20'000; ++round) {
    const LoggedOrder order = {round, random_order(random, round)};
    live.obey(order);
    if (round % 24 == 0) {
      Obedient late;
      catch_up(late.calibration, history.orders());
      catch_up(late.schedule, history.orders());
      late.obey(order);
      ASSERT_TRUE(save_state(late) == save_state(live)) << round;
    }
    history.receive(order.frame, round);
  }
  EXPECT_LT(history.orders().size(), 3000U);
}

class EarlierOrders : public testing::Test {
 protected:
  void run(Round cut, const std::function<Correction(Round)>& order_in) {
    ReferenceRun run(source_, built_in_stages(), [&](LogId feed, Round round, std::span<std::byte> frame) {
      std::ranges::fill(frame, std::byte{});
      if (feed == 0) std::ranges::copy(std::bit_cast<ControlFrame>(order_in(round)), frame.begin());
    });
    while (run.round() < cut + setup_of(source_, label_).get("lag")) run.step();
    state_ = save_state(run.stage(label_));
  }
  auto passing_on(Round cut) {
    return [this, cut] {
      pass_on_orders(
          source_, cut, [&](NodeId) { return state_; }, graph_);
    };
  }

  Graph source_ = parse_graph(write_graph({.layout = spiral_layout(2, 9), .channels = 4, .control = true}), "graph",
                              built_in_stages());
  Graph graph_ = source_;
  NodeId label_ = static_cast<NodeId>(source_.nodes.size() - 1);
  Buffer state_;
};

TEST_F(EarlierOrders, GoOnlyToTheStagesThatTheyAreFor) {
  run(10, [](Round round) { return Correction{round == 9 ? Correction::kTag : 0, 1, Correction::kGain}; });
  passing_on(10)();
  std::vector<std::string> told;
  for (NodeId node = 0; node < graph_.nodes.size(); ++node) {
    if (!orders_of(setup_of(graph_, node)).empty()) told.push_back(graph_.nodes[node].name);
  }
  EXPECT_THAT(told, testing::ElementsAre("filter_ant1", "label"));
  EXPECT_THAT(passing_on(11), ThrowsMessage<BadInput>(HasSubstr("other rounds")));
}

TEST_F(EarlierOrders, AreAllKeptHoweverManyAreStillToCome) {
  run(20'000, [](Round round) { return Correction{Correction::kTag, 0, Correction::kGain, 10'000 + round}; });
  passing_on(20'000)();
  EXPECT_GE(orders_of(setup_of(graph_, label_)).size(), 10'000U);
}

TEST_F(EarlierOrders, TheLabelOfAnOlderGraphGoesOnFromACheckpointThatLacksWhenItSettled) {
  const auto make = [&] { return built_in_stages().find("label")->make(setup_of(source_, label_)); };
  const std::size_t older_bytes = save_state(*make()).size() - sizeof(Round);
  source_.nodes[label_].params["settling"] = std::int64_t{1};
  EXPECT_EQ(save_state(*make()).size(), older_bytes);
  const Buffer state = save_state(*make());
  const Label label{.design = design_of(setup_of(source_, label_))};
  EXPECT_NE(memmem(state.data(), state.size(), &label, offsetof(Label, scan)), nullptr);
  EXPECT_TRUE(restore_state(*make(), save_state(*make()).view()));
}

TEST(WaitingOrders, NoneIsDroppedHoweverManyAreStillToCome) {
  Obedient stage;
  for (Round round = 0; round < 20'000; round += 2) {
    const Round from = 24 * (1000 + round);
    stage.obey(
        {round, std::bit_cast<ControlFrame>(Correction{Correction::kTag, 0, Correction::kGain, from, 0.5 * from})});
    const Scan scan = {from, {1, -30}, 0, Intent::target};
    stage.obey({round + 1, std::bit_cast<ControlFrame>(ScheduleChange{ScheduleChange::kTag, 1, scan})});
  }
  EXPECT_EQ(stage.calibration.at(24 * 30'000).gain, 12 * 20'998);
  EXPECT_EQ(stage.schedule.at(24 * 30'000).from, 24 * 20'998);
}

TEST_F(EarlierOrders, AreRefusedIfTheRunsStagesAreOlderThanTheKeepingOfThem) {
  for (NodeSpec& node : source_.nodes) node.params.erase("orders");
  EXPECT_THAT(passing_on(10), ThrowsMessage<BadInput>(HasSubstr("--from 0")));
}

}  // namespace
}  // namespace tidelock::radio
