// A guest follows the feeds of another run, its host, and logs none of them again. In all else it is an ordinary run.
// The host knows only of its pins: see journal/observatory/shared-feeds.md.
#pragma once

#include <algorithm>
#include <optional>

#include "core/codec.hpp"
#include "core/machine.hpp"

namespace tidelock {

struct Guest {
  RunId host = 0;
  std::string host_name;
  std::vector<std::string> feeds;  // Those of the host that it follows, sorted.
  Round from = 0;                  // The first round of its outputs.
  Round lead = 0;                  // How much earlier its first cut is.
  // When the host's round 0 was sampled, and how many follow in a second. Nothing unless the host's graph says so.
  std::optional<std::int64_t> start;
  double rate = 0;
  // How much earlier it begins, so that all its input has reached its outputs; see graph/late_start.hpp. In one that
  // was stored without this, each stage starts with its node.
  Round stage_lead = kForever;
  RunId after = 0;  // The run whose orders it went on with.
  TL_FIELDS(host, host_name, feeds, from, lead, start, rate, stage_lead, after)
  bool operator==(const Guest&) const = default;

  void check() const {
    well_formed(from < kForever && lead < kForever && std::ranges::is_sorted(feeds), "an absurd guest");
  }
  Round cut() const { return from - std::min(from, lead); }
  Round begins() const { return from - std::min(from, stage_lead); }
  bool follows(const std::string& feed) const { return std::ranges::binary_search(feeds, feed); }
};

}  // namespace tidelock
