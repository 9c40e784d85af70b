#pragma once

#include <optional>
#include <string>

#include "log/record.hpp"

namespace tidelock {

// A log file holds consecutive records and nothing else. Its name says which.
struct LogFileName {
  LogId log = 0;
  Epoch epoch = 0;
  Round first = 0;
  Shard shard = kWhole;
  std::uint8_t k = 1;  // Of the code, if it has a shard. It gives the size of the records.
  Slot slot = kFullSlot;
  Round after = 0;  // If not 0: the file of so many records just before it was whole and synced when this was made.

  static std::string folder(RunId run);
  static std::optional<LogFileName> parse(const std::string& name);
  std::string path(RunId run) const;
  RecordFormat format(RunId run, std::uint32_t frame_bytes) const {  // Of its records, once they are widened.
    return {run, log, epoch, Code{k}.shard_bytes(shard, frame_bytes), shard};
  }
  Round count(std::uint64_t file_bytes, std::uint32_t frame_bytes) const {
    return file_bytes / format(0, frame_bytes).narrowed(slot).record_bytes();
  }
};

}  // namespace tidelock
