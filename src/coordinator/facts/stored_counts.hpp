// The copy in etcd of Progress or of LinkCounts: what the last coordinator left, and what this one leaves for the next.
#pragma once

#include <deque>

#include "cluster/paged_value.hpp"
#include "core/codec.hpp"
#include "core/loop.hpp"
#include "core/store.hpp"

namespace tidelock {

template <class Counts>
class StoredCounts {
 public:
  StoredCounts(Loop& loop, Store& store, std::string key) : loop_(loop), key_(store, std::move(key)) { load(); }

  const std::optional<Counts>& inherited() const { return inherited_; }  // Nothing until etcd has answered.
  const Counts& stored() const { return stored_; }
  Time saved_at() const { return saved_at_; }

  // `done` runs once etcd has this or something later, and stored() is what it has; or once it has failed to answer.
  // Without `done`, etcd is not asked unless there is something to write. One write is under way at a time.
  void save(const Counts& counts, Task done = {}) {
    saved_at_ = loop_.now();
    next_ = counts;
    waiting_.push_back(std::move(done));
    write();
  }

 private:
  void load() {
    key_.get(life_.guard([this](const std::optional<Stored>& stored) {
      if (!stored) return loop_.after(100ms, life_.guard([this] { load(); }));
      take(*stored);
      inherited_ = stored_;
    }));
  }

  void take(const Stored& stored) {
    revision_ = stored.revision;
    if (std::exchange(value_, stored.value) == stored.value) return;
    stored_ = stored.value.empty() ? Counts{} : decode<Counts>(stored.value);
  }

  // By compare-and-swap, and never below what is there, or a deposed coordinator could put the marks back.
  void write() {
    if (waiting_.empty() || std::exchange(writing_, true)) return;
    next_.raise_to(stored_);
    const Buffer value = encode(next_);
    if (value == value_) {
      return std::ranges::any_of(waiting_, &Task::operator bool) ? look(waiting_.size()) : finish(waiting_.size());
    }
    sent_ = next_;
    key_.put(value, revision_,
             life_.guard([this, value, served = waiting_.size()](PutResult result, Revision revision) {
               if (result == PutResult::conflict) return reload(served);
               if (result == PutResult::ok) std::tie(revision_, value_, stored_) = std::tie(revision, value, sent_);
               finish(served);
             }));
  }

  // Another coordinator may have written more.
  void look(std::size_t served) {
    key_.get(life_.guard([this, served](const std::optional<Stored>& stored) {
      if (stored && stored->revision != kAbsent) take(*stored);
      finish(served);
    }));
  }

  void reload(std::size_t served) {
    key_.get(life_.guard([this, served](const std::optional<Stored>& stored) {
      if (stored) take(*stored);
      if (stored && revision_ == kAbsent)
        revision_ = kAnyRevision;  // What is there is not ours, and is hidden from us.
      finish(stored ? 0 : served);
    }));
  }

  void finish(std::size_t served) {
    for (; served > 0; --served) {
      const Task done = std::move(waiting_.front());
      waiting_.pop_front();
      if (done) done();
    }
    writing_ = false;
    write();
  }

  Loop& loop_;
  PagedValue key_;
  std::optional<Counts> inherited_;
  Counts stored_;
  Buffer value_;  // The same, encoded.
  Revision revision_ = kAbsent;
  Counts next_;
  Counts sent_;
  std::deque<Task> waiting_;
  bool writing_ = false;
  Time saved_at_{};
  Lifetime life_;
};

}  // namespace tidelock
