// Logs in memory that refuse gaps and other bytes, as real ones do. Nothing moves until deliver().
#pragma once

#include <list>

#include "radio/correlator/feeds.hpp"

namespace tidelock::radio {

struct FakeLog {
  std::size_t frame_bytes = 64;
  std::string bytes;  // All that its head has received.
  Round acked = 0;
  bool reachable = true;
  bool syncing = true;
};

class FakeFeeds {
 public:
  explicit FakeFeeds(const Correlator& correlator) {
    logs[correlator.control];
    for (const Input& input : correlator.inputs) logs[input.name].frame_bytes = correlator.transform.frame_bytes;
  }

  OpenFeed opener() {
    return
        [this](const std::string& feed, Round from) { return std::make_unique<Writer>(writers_, logs.at(feed), from); };
  }

  void deliver() {
    for (Writer* writer : writers_) writer->deliver();
    for (auto& [name, log] : logs) {
      if (log.syncing) log.acked = log.bytes.size() / log.frame_bytes;
    }
  }

  Progress progress() const {
    Progress progress;
    for (const auto& [name, log] : logs) progress.acked[name] = log.acked;
    return progress;
  }

  std::map<std::string, FakeLog> logs;

 private:
  class Writer : public FeedWriter {
   public:
    Writer(std::list<Writer*>& all, FakeLog& log, Round from) : all_(all), log_(log), first_(from), next_(from) {
      all_.push_back(this);
    }
    ~Writer() override { all_.remove(this); }

    Round end() const override { return next_ + unsent_.size() / log_.frame_bytes; }
    Round acked() const override { return std::max(first_, std::min(next_, log_.acked)); }
    Round room() const override { return acked() + 1000 - end(); }
    std::optional<Round> refused_at() const override { return refused_at_; }
    void push(Buffer frames) override { unsent_ += frames.text(); }

    void deliver() {
      const std::size_t size = log_.frame_bytes;
      if (!log_.reachable || refused_at_) return;
      if (next_ * size > log_.bytes.size()) refused_at_ = log_.bytes.size() / size;
      for (; !refused_at_ && !unsent_.empty(); unsent_.erase(0, size), ++next_) {
        if (next_ * size == log_.bytes.size()) log_.bytes.append(unsent_, 0, size);
        if (log_.bytes.compare(next_ * size, size, unsent_, 0, size) == 0) continue;
        refused_at_ = next_;
        return;
      }
    }

   private:
    std::list<Writer*>& all_;
    FakeLog& log_;
    Round first_;
    Round next_;
    std::string unsent_;
    std::optional<Round> refused_at_;
  };

  std::list<Writer*> writers_;
};

}  // namespace tidelock::radio
