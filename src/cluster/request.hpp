// What a client asks of the coordinator. Each request can be repeated harmlessly.
#pragma once

#include "cluster/order.hpp"
#include "cluster/status.hpp"

namespace tidelock {

struct Request {
  static constexpr std::uint8_t kType = 4;
  Verb verb = Verb::status;
  RunId run = 0;  // In a question, 0 is the one that was submitted last, and in a rebalance all.

  std::uint64_t submission = 0;  // Random. It becomes the id of a new run.
  std::string name;
  BlobName graph;
  std::string meaning;
  RunOptions options;  // A recovery heeds its `machines`.

  std::optional<LogId> log;
  Epoch epoch = 0;
  std::string machine;  // In a question: release it, if it is drained and no longer needed.
  Standing standing = Standing::in_service;
  Rounds span;  // Of a pin, which goes by `name`.
  bool leased = false;
  std::uint64_t term = 0;  // In which it was first sent.
  Sequence known = 0;
  std::optional<std::string> links_of;  // The answer is to have only the links that are written on that machine.
  Incarnation to = 0;                   // The coordinator. Its address may lead to another cluster's by now.
  bool forgets_disk = false;            // The machine is up with another. Once that is done, no record shows it.
  std::uint64_t call = 0;               // Random, and the same each time that one order is sent.
  std::uint32_t resends = 0;
  bool with_telling_links = false;  // Besides those of `links_of`; see cluster/by_stage.hpp.
  Ticket ticket;                    // Of an order.
  bool is_carried_over = false;     // That is an earlier coordinator's.
  bool gives_up_samples = false;    // Of a removal: samples that wait for the run, or are kept for it, may go too.
  bool keeps_retention = false;     // Of a resumption. Another may have changed it since `options` were filled in.
  TL_FIELDS(verb, run, submission, name, graph, meaning, options, log, epoch, machine, standing, span, leased, term,
            known, links_of, to, forgets_disk, call, resends, with_telling_links, ticket, is_carried_over,
            gives_up_samples, keeps_retention)

  // It must name its run. Sent again, to this coordinator or the next, "the latest" could be another.
  bool is_an_order_for_a_run() const {
    return verb == Verb::stop || verb == Verb::seal || verb == Verb::remove || verb == Verb::pin ||
           verb == Verb::unpin || verb == Verb::confirm || (verb == Verb::open && log);
  }
  bool only_reads() const {
    return verb == Verb::status || verb == Verb::list || verb == Verb::plan || verb == Verb::ticket ||
           (verb == Verb::open && !log);
  }
  bool needs_ticket() const { return !only_reads() && verb != Verb::open && verb != Verb::pause; }
};

// For `links_of`. Links can be nine tenths of a status, so whoever asks again and again should do without.
inline constexpr const char* kNoLinks = "";

inline constexpr const char* kNeedsRecovery =
    "etcd is empty, or older than the disks; nothing is served until `tidelock recover` has rebuilt it";
inline constexpr const char* kCannotStart =
    "that run cannot start while the recovery lacks two disks or more; see `tidelock status`";
// The value of a coordinator's pulse, once it has heard every machine that the record shows as up.
inline constexpr const char* kFullPulse = "+";
inline constexpr const char* kReadOnlyKey = "this key is read-only";

// Comes once etcd shows what was asked for, and the disks too if it ended or deleted a run.
struct Answer {
  static constexpr std::uint8_t kType = 5;
  std::string refusal;
  Status status;
  std::string failure;  // It was a fair request, but could not be seen through.
  Buffer cluster;       // With `plan`: the cluster's record and the run's plan, as etcd last gave them.
  Buffer plan;
  Revision pulse = kAbsent;          // With a status or a plan: the last that it wrote. A copy of etcd lacks that.
  std::vector<Incarnation> unheard;  // With a plan: the record's agents that have never reported to it.
  Ticket ticket;
  bool needs_full_key = false;  // That is why it was refused.
  TL_FIELDS(refusal, status, failure, cluster, plan, pulse, unheard, ticket, needs_full_key)
};

}  // namespace tidelock
