#include "linux/network/dial_queue.hpp"

namespace tidelock {
namespace {
constexpr std::size_t kMostAtOnce = 256;  // A quarter of what a listener holds.
}  // namespace

DialQueue::Ticket DialQueue::join(const Address& address, Lane lane, Task on_turn) {
  const auto line = lines_.try_emplace({address, lane}).first;
  const auto place = line->second.waiting.insert(line->second.waiting.end(), std::move(on_turn));
  advance(line->second);
  return {nullptr, life_.guard([this, line, place](void*) {
            (*place ? line->second.waiting : line->second.started).erase(place);
            advance(line->second);
            if (line->second.started.empty()) lines_.erase(line);
          })};
}

std::size_t DialQueue::under_way(const Address& address, Lane lane) const {
  const auto line = lines_.find({address, lane});
  return line == lines_.end() ? 0 : line->second.started.size();
}

void DialQueue::advance(Line& line) {
  while (!line.waiting.empty() && line.started.size() < kMostAtOnce) {
    loop_.post(std::exchange(line.waiting.front(), nullptr));
    line.started.splice(line.started.end(), line.waiting, line.waiting.begin());
  }
}

}  // namespace tidelock
