#include "radio/correlator/sample_times.hpp"

#include <gtest/gtest.h>

#include <random>

#include "graph/graph_file.hpp"
#include "radio/correlator/design.hpp"

namespace tidelock::radio {
namespace {

Graph graph_from(std::int64_t start) {
  Design design = {.layout = spiral_layout(2, 10)};
  design.observation.start = start;
  design.observation.bandwidth_hz = 2.048e6;  // A round lasts 1 ms.
  return parse_graph(write_graph(design), "the graph", built_in_stages());
}

TEST(SampleTimes, ALeapSecondIsNotCountedInUtc) {
  constexpr std::int64_t kYear2017 = 1483228800;
  const SampleTimes times(graph_from(kYear2017 - 10), "ant0");
  EXPECT_EQ(times.utc(9500).time_since_epoch(), kYear2017 * 1s - 500ms);
  EXPECT_EQ(times.utc(12000).time_since_epoch(), kYear2017 * 1s + 1s);
}

TEST(SampleTimes, AnEventGetsNoMoreThanTheLongestAndNothingForWhatIsNoNumber) {
  const SampleTimes times(graph_from(1798761600), "ant0");
  const Rounds span = times.span_of({NAN, INFINITY}, 5000, 2);
  EXPECT_NEAR(span.first, 5000, 1);
  EXPECT_NEAR(span.end, 7001, 1);
  EXPECT_EQ(times.span_of({1e30, -1}, 5, 2).first, 0);
  EXPECT_FALSE((Event{NAN, -1}.has_happened()));
}

TEST(BurstFinder, WhoeverBeginsWhereAnotherHasSettledFindsTheSameBursts) {
  const SampleTimes times(graph_from(1798761600), "ant0");
  std::mt19937 random(1);  // NOLINT(cert-msc*)
  std::vector<Event> events(3000);
  for (Event& event : events) {
    if (random() % 40 == 0) event = {0.01F, static_cast<float>(random() % 90) / 1000};
  }
  std::set<Round> bookmarks;
  const auto bursts_from = [&](Round first) {
    std::map<Round, std::tuple<std::size_t, Round, Round>> found;
    BurstFinder finder(times, 10, first);
    for (Round round = first; round <= events.size(); ++round) {
      if (const auto burst = round < events.size() ? finder.add(events[round]) : finder.finish())
        found[burst->events[0].first] = {burst->events.size(), burst->span.first, burst->span.end};
      if (first == 0) bookmarks.insert(finder.settled());
    }
    return found;
  };
  const auto all = bursts_from(0);
  std::ptrdiff_t count = 0;
  for (const auto& [round, burst] : all) count += static_cast<std::ptrdiff_t>(std::get<0>(burst));
  EXPECT_EQ(count, std::ranges::count_if(events, &Event::has_happened));
  EXPECT_LT(all.size(), count);
  for (const Round first : std::set(bookmarks))
    EXPECT_EQ(bursts_from(first), decltype(all)(all.lower_bound(first), all.end())) << first;
}

}  // namespace
}  // namespace tidelock::radio
