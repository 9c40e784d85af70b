#include "operators/account.hpp"

#include "world/violation.hpp"

namespace tidelock::sim {

Account::Account(RunId run, std::shared_ptr<const Graph> graph, const Catalog& catalog)
    : logs(graph->log_count()),
      run_(run),
      graph_(std::move(graph)),
      shape_(cut_shape(*graph_)),
      reference_(*graph_, catalog, [this](LogId feed, Round round, std::span<std::byte> to) {
        std::ranges::copy(logs[feed].frames[round].view(), to.begin());
      }) {
  run_reference();
}

Round Account::first_unseen(LogId log) const {
  return std::ranges::find_if(logs[log].frames, &Buffer::empty) - logs[log].frames.begin();
}

bool Account::may_outlive_deletion() const {
  if (!deleted_knowing) return false;
  const auto is_unknown = [&](const Position& stamp) { return !deleted_knowing->seen.includes(stamp); };
  const auto has_unknown_rounds = [&](const auto& seal) {
    const auto [log, end] = seal.first;
    return is_unknown(seal.second) && end > deleted_knowing->ends.at(log);
  };
  return std::ranges::any_of(begun_in, is_unknown) || std::ranges::any_of(sealed_in, has_unknown_rounds);
}

void Account::compare(LogId log, Round round, ByteView frame, const char* who) {
  Buffer& first = logs[log].frames.at(round);
  if (first.empty()) first = Buffer::copy_of(frame);
  check(std::ranges::equal(first.view(), frame), "same-bytes", "{} has other bytes for round {} of {}", who, round,
        title(log));
}

void Account::confirm(LogId log, Round round, ByteView frame, const char* who) {
  compare(log, round, frame, who);
  logs[log].confirmed = std::max(logs[log].confirmed, round + 1);
  run_reference();
}

void Account::run_reference() {
  for (Round round = reference_.round(); round < kMostRounds; ++round) {
    for (LogId feed = 0; graph_->is_feed(feed); ++feed) {
      if (logs[feed].frames[round].empty()) return;
    }
    reference_.step();
    for (std::uint32_t output = 0; output < graph_->outputs.size(); ++output) {
      compare(graph_->log_of_output(output), round, reference_.output(output), "the reference");
    }
  }
}

bool Account::can_restart(const Stock& stock, int copies, PartId part) const {
  std::set<Round> cuts = stock.cuts();
  cuts.insert(0);
  return std::ranges::any_of(cuts, [&](Round cut) {
    for (NodeId node = 0; node < shape_.part.size() && cut > 0; ++node) {
      if (shape_.part[node] == part && stock.copies_of_snapshot(cut, node) < copies) return false;
    }
    for (LogId feed = 0; graph_->is_feed(feed); ++feed) {
      const NodeId node = graph_->log(feed).node;
      if (shape_.part[node] == part && logs[feed].trim_shown > shape_.round_at(node, cut)) return false;
    }
    return true;
  });
}

void Account::check_copies(const Stock& stock, int copies, const char* check_name) const {
  for (LogId log = 0; log < logs.size(); ++log) {
    for (Round round = logs[log].trim_ordered; round < std::min(logs[log].confirmed, logs[log].owed_from); ++round) {
      const int found = stock.copies_of_round(log, round, logs[log].frames[round].view());
      if (found < copies) check(false, check_name, "round {} of {} has {} copies", round, title(log), found);
    }
  }
  const int of_checkpoint = std::min(copies, 2);  // A mirror has a third copy, but is promised no third checkpoint.
  for (PartId part = 0; part < shape_.parts; ++part) {
    check(can_restart(stock, of_checkpoint, part), check_name, "{} has been trimmed, and no checkpoint has {} copies",
          name, of_checkpoint);
  }
}

}  // namespace tidelock::sim
