// The one place that says "identical". To have found no difference is not enough: what was compared must cover what is
// claimed. See journal/archives/verdicts-from-evidence.md.
#pragma once

#include "cluster/compared.hpp"
#include "graph/graph.hpp"

namespace tidelock {

// That every output, run again from one checkpoint, has the same bytes in these rounds.
struct Claim {
  Rounds span;
  std::vector<Rounds> ran;  // By node: the rounds that it was to run for that.
};

class Verdict {
 public:
  static Verdict different(const std::string& where) { return {Kind::different, "different: " + where, where}; }
  // For a re-run in which nothing differed.
  static Verdict judge(const Graph& graph, const Claim& claim, const Compared& compared);

  bool is_identical() const { return kind_ == Kind::identical; }
  bool is_different() const { return kind_ == Kind::different; }
  const std::string& headline() const { return headline_; }
  const std::string& reason() const { return reason_; }    // Why it is not identical.
  const std::string& grounds() const { return grounds_; }  // Whole lines, on why it is.

 private:
  enum class Kind : std::uint8_t { identical, different, unknown };
  Verdict(Kind kind, std::string headline, std::string reason, std::string grounds = {})
      : kind_(kind), headline_(std::move(headline)), reason_(std::move(reason)), grounds_(std::move(grounds)) {}

  Kind kind_;
  std::string headline_;
  std::string reason_;
  std::string grounds_;
};

}  // namespace tidelock
