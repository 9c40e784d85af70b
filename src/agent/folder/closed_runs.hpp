// Watches the logs' files of the runs that have been closed. Status goes by what was found when such a run was last
// open, so one that has lost a file since must be opened again.
#pragma once

#include "log/file_watch.hpp"

namespace tidelock {

class ClosedRuns {
 public:
  ClosedRuns(Loop& loop, Disk& disk) : disk_(disk), ticker_(loop, FileWatch::kPeriod, [this] { look(); }) {}

  void watch(RunId run, std::vector<FileInfo> files) { runs_[run] = {std::move(files)}; }
  void forget(RunId run) { runs_.erase(run); }
  // The first few.
  std::vector<RunId> lacking_files() const {
    constexpr std::size_t kMost = 4;
    std::vector<RunId> lacking;
    for (const auto& [id, run] : runs_) {
      if (run.lacks_files && lacking.size() < kMost) lacking.push_back(id);
    }
    return lacking;
  }

 private:
  struct Run {
    std::vector<FileInfo> files;
    bool lacks_files = false;
  };

  void look() {
    if (looking_) return;
    std::vector<std::string> paths;
    std::vector<std::pair<RunId, std::uint64_t>> expected;
    const auto [from, skipped] = std::exchange(cursor_, {});
    for (auto run = runs_.lower_bound(from); run != runs_.end() && cursor_.first == 0; ++run) {
      const std::vector<FileInfo>& files = run->second.files;
      for (std::size_t i = run->first == from ? skipped : 0; i < files.size() && cursor_.first == 0; ++i) {
        paths.push_back(files[i].name);
        expected.emplace_back(run->first, files[i].size);
        if (paths.size() == FileWatch::kFilesPerTurn) cursor_ = {run->first, i + 1};
      }
    }
    looking_ = !paths.empty();
    if (!looking_) return;
    disk_.measure(std::move(paths), life_.guard([this, expected](const std::vector<std::uint64_t>& sizes) {
      looking_ = false;
      for (std::size_t i = 0; i < sizes.size(); ++i) {
        const auto [run, size] = expected[i];
        if (sizes[i] < size && runs_.contains(run)) runs_.at(run).lacks_files = true;
      }
    }));
  }

  Disk& disk_;
  std::map<RunId, Run> runs_;
  std::pair<RunId, std::size_t> cursor_;
  bool looking_ = false;
  Ticker ticker_;
  Lifetime life_;
};

}  // namespace tidelock
