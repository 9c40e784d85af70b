#pragma once

#include <queue>
#include <tuple>
#include <vector>

#include "core/loop.hpp"

namespace tidelock::sim {

class Process;

struct Event {
  Process* process = nullptr;  // Null for what happens outside any process.
  Task task;
};

// Earliest first, and in the order pushed among equals. Events stay in their slots while the heap moves small keys.
class EventQueue {
 public:
  bool empty() const { return heap_.empty(); }
  Time next_time() const { return heap_.top().time; }

  void push(Time time, Event event) {
    if (free_slots_.empty()) {
      free_slots_.push_back(slots_.size());
      slots_.emplace_back();
    }
    slots_[free_slots_.back()] = std::move(event);
    heap_.push({time, pushed_++, free_slots_.back()});
    free_slots_.pop_back();
  }

  Event pop() {
    free_slots_.push_back(heap_.top().slot);
    heap_.pop();
    return std::move(slots_[free_slots_.back()]);
  }

 private:
  struct Key {
    Time time;
    std::uint64_t order;
    std::size_t slot;
    bool operator>(const Key& other) const { return time != other.time ? time > other.time : order > other.order; }
  };

  std::priority_queue<Key, std::vector<Key>, std::greater<>> heap_;
  std::vector<Event> slots_;
  std::vector<std::size_t> free_slots_;
  std::uint64_t pushed_ = 0;
};

}  // namespace tidelock::sim
