// A SHA-256 that is worked out on another thread, a few megabytes behind what it has been given.
#pragma once

#include <future>

#include "core/checksum.hpp"
#include "core/types.hpp"

namespace tidelock::radio {

class BackgroundSha256 {
 public:
  void add(ByteView bytes) {
    gathered_.insert(gathered_.end(), bytes.begin(), bytes.end());
    if (gathered_.size() < kBatchBytes) return;
    await();
    std::swap(gathered_, batch_);
    gathered_.clear();
    hashing_ = std::async(std::launch::async, [this] { sha256_.add(batch_); });
  }

  std::string so_far() {
    await();
    sha256_.add(gathered_);
    gathered_.clear();
    return sha256_.so_far();
  }

 private:
  static constexpr std::size_t kBatchBytes = 4 * kMiB;

  void await() {
    if (hashing_.valid()) hashing_.get();
  }

  Sha256 sha256_;
  std::vector<std::byte> gathered_;
  std::vector<std::byte> batch_;
  std::future<void> hashing_;  // Last, so that it has ended before anything that it uses goes.
};

}  // namespace tidelock::radio
