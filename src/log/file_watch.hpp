// Notices files that have been deleted or cut short, long before the scrub comes to read them. Their replicas then
// forget those rounds, status says so, and the repairer fetches them again.
#pragma once

#include "log/repairer.hpp"

namespace tidelock {

class FileWatch {
 public:
  static constexpr Duration kPeriod = 1s;
  static constexpr std::size_t kFilesPerTurn = 4096;

  FileWatch(const LogHost& host, HeldLogs& logs)
      : disk_(host.disk), logs_(logs), ticker_(host.access.loop, kPeriod, [this] { look(); }) {}

 private:
  using Key = std::pair<LogId, CopyId>;
  using Batch = std::vector<std::pair<Key, KeptFile>>;

  Batch next_batch() {
    Batch batch;
    const auto [from, round] = std::exchange(cursor_, {});
    for (auto& [log, held] : logs_) {
      for (auto& [id, replica] : held.replicas()) {
        replica.check_written_files();
        const Key key{log, id};
        if (key < from) continue;
        for (KeptFile& file : replica.kept_files(key == from ? round : 0, kFilesPerTurn - batch.size()))
          batch.emplace_back(key, std::move(file));
      }
    }
    if (batch.size() == kFilesPerTurn) cursor_ = {batch.back().first, batch.back().second.rounds.end};
    return batch;
  }

  void look() {
    if (looking_) return;
    Batch batch = next_batch();
    std::vector<std::string> paths;
    for (const auto& [key, file] : batch) paths.push_back(file.expected.name);
    looking_ = !paths.empty();
    if (!looking_) return;
    disk_.measure(std::move(paths),
                  life_.guard([this, batch = std::move(batch)](const std::vector<std::uint64_t>& sizes) {
                    looking_ = false;
                    for (std::size_t i = 0; i < batch.size(); ++i) {
                      const auto& [key, file] = batch[i];
                      if (Replica* replica = logs_.at(key.first).replica(key.second))
                        replica->note_size(file, sizes[i]);
                    }
                  }));
  }

  Disk& disk_;
  HeldLogs& logs_;
  std::pair<Key, Round> cursor_;
  bool looking_ = false;
  Ticker ticker_;
  Lifetime life_;
};

}  // namespace tidelock
