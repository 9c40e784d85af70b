// etcd, as the protocols are handed it: linearizable keys with compare-and-swap. Every call gets its callback, on the
// loop and within a few seconds, never inside the call. Calls may overtake each other.
#pragma once

#include <functional>
#include <map>
#include <optional>
#include <string>
#include <vector>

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

// A write that goes along with a compare-and-swap.
struct Change {
  enum class Kind {
    put,
    remove,
    remove_prefix,
    require,  // Changes nothing, but it is a conflict if the key is absent.
  };
  Kind kind = Kind::put;
  std::string key;
  Buffer value;
};

struct Scan {
  std::string prefix;
  Revision since = kAbsent;  // Only what was written after this.
  std::string after;         // Only the keys beyond this one.
  std::size_t most = 1024;
};

struct Page {
  Revision revision = kAbsent;  // Of the whole store.
  std::map<std::string, Buffer> values;
  std::string next;  // The next page's `after`, or empty if this is the last.
};

class Store {
 public:
  static constexpr std::size_t kMaxValueBytes = std::size_t{1} << 20;  // Of one write, with all that goes along.
  static constexpr std::size_t kMostChanges = 4000;
  using Written = std::function<void(PutResult, Revision)>;

  virtual ~Store() = default;

  // Gives nothing if there was no answer. Leaves the value out if its revision is still `known`.
  virtual void get(const std::string& key, Revision known, std::function<void(std::optional<Stored>)> done) = 0;
  virtual void scan(const Scan& scan, std::function<void(std::optional<Page>)> done) = 0;
  // Writes if the key is at `expected`, which may be kAbsent or kAnyRevision, and makes the other changes in the same
  // instant. No two of them may change one key.
  virtual void commit(const std::string& key, Buffer value, Revision expected, std::vector<Change> also,
                      Written done) = 0;

  // Whether its old revisions have been found to pile up, since nobody compacts it.
  virtual bool is_overgrown() const { return false; }

  void put(const std::string& key, Buffer value, Revision expected, Written done) {
    commit(key, std::move(value), expected, {}, std::move(done));
  }
};

}  // namespace tidelock
