// What a client asks of the coordinator. Each request can be repeated harmlessly.
#pragma once

#include "cluster/status.hpp"

namespace tidelock {

enum class Verb : std::uint8_t {
  status,
  submit,
  stop,
  seal,  // The operator accepts that a log ends at what the machines that are up have of it.
  set_standing,
  rebalance,
};

struct Request {
  static constexpr std::uint8_t kType = 4;
  Verb verb = Verb::status;
  std::uint64_t submission = 0;
  BlobName graph;
  RunOptions options;
  bool same_run_only = false;  // Never replace a finished observation with a new one.
  LogId log = 0;
  Epoch epoch = 0;
  std::string machine;
  Standing standing = Standing::in_service;
  TL_FIELDS(verb, submission, graph, options, same_run_only, log, epoch, machine, standing)
};

// Comes once the plan in etcd shows what was asked for.
struct Answer {
  static constexpr std::uint8_t kType = 5;
  std::string refusal;
  Status status;
  TL_FIELDS(refusal, status)
};

}  // namespace tidelock
