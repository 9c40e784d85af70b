// etcd, as the protocols are handed it: linearizable keys with compare-and-swap. Every call gets its callback, on the
// loop and within a few seconds, never inside the call. Calls may overtake each other.
#pragma once

#include <functional>
#include <optional>
#include <string>

#include "core/buffer.hpp"

namespace tidelock {

using Revision = std::int64_t;  // Grows with every write to a key.
inline constexpr Revision kAbsent = 0;
inline constexpr Revision kAnyRevision = -1;

struct Stored {
  Revision revision = kAbsent;
  Buffer value;
};

enum class PutResult {
  ok,
  conflict,
  unknown,  // No answer. The write may have happened, or may happen yet.
};

class Store {
 public:
  static constexpr std::size_t kMaxValueBytes = std::size_t{1} << 20;
  virtual ~Store() = default;

  // Gives nothing if there was no answer. Leaves the value out if its revision is still `known`.
  virtual void get(const std::string& key, Revision known, std::function<void(std::optional<Stored>)> done) = 0;
  // Writes if the key is at `expected`, which may be kAbsent or kAnyRevision.
  virtual void put(const std::string& key, Buffer value, Revision expected,
                   std::function<void(PutResult, Revision)> done) = 0;
};

}  // namespace tidelock
