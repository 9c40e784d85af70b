// The copy of Progress in etcd: what the last coordinator left, and what this one leaves for the next.
#pragma once

#include "coordinator/progress.hpp"
#include "core/codec.hpp"

namespace tidelock {

class ProgressNote {
 public:
  ProgressNote(Loop& loop, Store& store) : loop_(loop), store_(store) { load(); }

  const std::optional<Progress>& inherited() const { return inherited_; }  // Nothing until etcd has answered.
  Time saved_at() const { return saved_at_; }

  // `done` runs once etcd has this or something later, or has failed to answer. One write is under way at a time.
  void save(
      const Progress& progress, Task done = [] {}) {
    saved_at_ = loop_.now();
    next_ = encode(progress);
    waiting_.push_back(std::move(done));
    write();
  }

 private:
  void load() {
    store_.get(kProgressKey, kAbsent, life_.guard([this](const std::optional<Stored>& stored) {
      if (!stored) return loop_.after(100ms, life_.guard([this] { load(); }));
      inherited_ = stored->value.empty() ? Progress{} : decode<Progress>(stored->value);
    }));
  }

  void write() {
    if (waiting_.empty() || std::exchange(writing_, true)) return;
    store_.put(kProgressKey, next_, kAnyRevision,
               life_.guard([this, served = std::exchange(waiting_, {})](PutResult, Revision) {
                 writing_ = false;
                 for (const Task& done : served) done();
                 write();
               }));
  }

  Loop& loop_;
  Store& store_;
  std::optional<Progress> inherited_;
  Buffer next_;
  std::vector<Task> waiting_;
  bool writing_ = false;
  Time saved_at_{};
  Lifetime life_;
};

}  // namespace tidelock
