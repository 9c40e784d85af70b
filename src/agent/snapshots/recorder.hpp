// Gathers the records that this machine's nodes leave, so that one file has a stretch of a cell's in one part.
#pragma once

#include "checkpoint/stretch_store.hpp"

namespace tidelock {

class Recorder {
 public:
  explicit Recorder(StretchStore& store) : store_(store) {}

  // `company` are the nodes that it is to wait for, itself among them.
  void add(const Snapshot& record, const std::vector<NodeId>& company) {
    const StretchId id = stretch_of(record.cut);
    if (store_.has(id, record.node)) return;
    // After a rewind it comes again, and perhaps with fewer fingerprints.
    waiting_.try_emplace({id, record.node}, record);
    const auto is_in = [&](NodeId node) { return waiting_.contains({id, node}) || store_.has(id, node); };
    if (!std::ranges::all_of(company, is_in)) return;
    std::vector<Snapshot> records;
    for (const NodeId node : company) {
      const auto entry = waiting_.extract({id, node});
      if (entry) records.push_back(std::move(entry.mapped()));
    }
    store_.add(std::move(records));
  }

  // Waits for no more.
  void flush() {
    std::map<StretchId, std::vector<Snapshot>> files;
    for (const auto& [key, record] : std::exchange(waiting_, {})) files[key.first].push_back(record);
    for (auto& [id, records] : files) store_.add(std::move(records));
  }

 private:
  StretchStore& store_;
  std::map<std::pair<StretchId, NodeId>, Snapshot> waiting_;
};

}  // namespace tidelock
