// Catches a stage that is not deterministic, the first time that a replay shows it.
#pragma once

#include <fmt/format.h>

#include "graph/fingerprint.hpp"
#include "node/assignment.hpp"
#include "node/control_block.hpp"

namespace tidelock {

struct Nondeterminism : Failure {
  using Failure::Failure;
};

inline void audit_round(const NodeSetup& node, Fingerprints& record, const Step& step, Round round) {
  const std::uint32_t inputs = fingerprint(step.inputs, round - step.round);
  const std::uint32_t ports = fingerprint(step.ports, round - step.round);
  Fingerprint& first = record[round % record.size()];
  if (first.round_plus_one != round + 1) {
    // The process may be killed between any two of these.
    first.round_plus_one = 0;
    std::atomic_signal_fence(std::memory_order_seq_cst);
    first.inputs = inputs;
    first.ports = ports;
    std::atomic_signal_fence(std::memory_order_seq_cst);
    first.round_plus_one = round + 1;
  } else if (first.inputs != inputs) {
    throw Nondeterminism(fmt::format(
        "node {} is not deterministic: on a replay, node {} got other bytes in round {}",
        node.writers.empty() ? "upstream" : fmt::format("{}", fmt::join(node.writers, " or ")), node.spec.name, round));
  } else if (first.ports != ports) {
    throw Nondeterminism(fmt::format("node {} is not deterministic: on a replay, it wrote other bytes in round {}",
                                     node.spec.name, round));
  }
}

// Call after each step. Throws Nondeterminism, before anyone else has seen the frames.
inline void audit(const NodeSetup& node, Fingerprints& record, const Step& step) {
  for (Round round = step.round; round < step.round + step.rounds; ++round) audit_round(node, record, step, round);
}

}  // namespace tidelock
