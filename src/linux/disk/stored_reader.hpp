// Reads a feed or an output in order, from the folders of a cluster that has stopped.
#pragma once

#include <fmt/format.h>

#include "linux/disk/stored_log.hpp"

namespace tidelock {

class StoredReader {
 public:
  // Throws BadInput.
  StoredReader(const std::filesystem::path& dir, const std::string& name, bool is_feed, Rounds rounds,
               const RunChoice& run = {})
      : plan_(stored_plan(dir, run)), id_(plan_.find_log(name, is_feed)), log_(dir, plan_, id_), rounds_(rounds) {}

  const Plan& plan() const { return plan_; }
  bool has_more() const { return !rounds_.within({0, sure_end()}).empty(); }
  std::size_t frame_bytes() const { return plan_.logs[id_].frame_bytes; }

  // Nothing at the end. Throws Failure at a round that is lost or in doubt, and at an end that may not be the true one.
  std::optional<Frames> next() {
    if (const Rounds saved = rounds_.within({0, sure_end()}); !saved.empty()) {
      const Frames frames = log_.read(saved);
      rounds_.first = frames.end();
      return frames;
    }
    if (const Rounds doubtful = rounds_.within({0, log_.end()}); !doubtful.empty()) {
      throw Failure(
          fmt::format("rounds {} to {} of {} are on too few disks to show that they were acknowledged; start the "
                      "cluster to settle that, or give --to {}",
                      doubtful.first, doubtful.end - 1, plan_.logs[id_].title(), sure_end()));
    }
    if (!rounds_.empty()) log_.check_end_is_known();
    return std::nullopt;
  }

 private:
  // An output's later rounds come from acknowledged input, and so are right whether or not they were saved.
  Round sure_end() const { return plan_.logs[id_].is_feed ? log_.saved_end() : log_.end(); }

  Plan plan_;
  LogId id_;
  StoredLog log_;
  Rounds rounds_;  // Those not yet given out.
};

}  // namespace tidelock
