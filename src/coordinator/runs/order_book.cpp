#include "coordinator/runs/order_book.hpp"

#include "core/checksum.hpp"

namespace tidelock {
namespace {
constexpr std::size_t kMostEntries = 4096;
}  // namespace

// Any other two may be taken in either order, so that commands which run side by side all succeed.
bool OrderBook::Entry::undoes(const Entry& later) const {
  if (rank >= later.rank || run_name != later.run_name) return false;
  switch (verb) {
    case Verb::submit:
      return later.verb == Verb::stop || later.verb == Verb::remove || (later.verb == verb && later.wish != wish);
    case Verb::stop:
    case Verb::seal: return later.verb == Verb::submit;
    case Verb::remove: return later.verb != verb;  // Without a later stop or unpin, it may have been refused.
    case Verb::pin: return later.verb == Verb::unpin && later.item == item;
    case Verb::unpin: return later.verb == Verb::pin && later.item == item;
    case Verb::set_standing: return later.verb == verb && later.item == item && later.wish != wish;
    case Verb::recover: return later.verb == verb && later.machines > machines;
    default: return false;
  }
}

void OrderBook::enter(const Request& order, const std::string& run_name) {
  if (entries_.contains(order.ticket)) return;
  entries_[order.ticket] = {order.verb,
                            run_name,
                            order.verb == Verb::set_standing ? order.machine : order.name,
                            sha256(encode(std::tie(order.meaning, order.options, order.standing)).view()),
                            order.options.machines,
                            {!order.is_carried_over, order.ticket}};
  if (entries_.size() > kMostEntries) entries_.erase(entries_.begin());
}

void OrderBook::note_proposed(const Request& order, Position map) {
  if (const auto own = entries_.find(order.ticket); own != entries_.end()) own->second.proposed_on = map;
}

bool OrderBook::may_yet_be_written(const Request& order, Position map) const {
  return entries_.contains(order.ticket) && entries_.at(order.ticket).proposed_on == map;
}

bool OrderBook::is_overtaken(const Request& order) const {
  const auto own = entries_.find(order.ticket);
  if (own == entries_.end()) return true;
  return std::ranges::any_of(entries_, [&](const auto& other) { return own->second.undoes(other.second); });
}

bool OrderBook::is_submitted_after(const std::string& run_name, const Request& order) const {
  const Rank rank{!order.is_carried_over, order.ticket};
  return std::ranges::any_of(entries_, [&](const auto& other) {
    return other.second.verb == Verb::submit && other.second.rank > rank && other.second.run_name == run_name;
  });
}

bool OrderBook::may_yet_be_undone(const Request& order, Position map) const {
  const auto own = entries_.find(order.ticket);
  if (own == entries_.end()) return false;
  return std::ranges::any_of(entries_, [&](const auto& earlier) {
    return earlier.second.proposed_on == map && earlier.second.undoes(own->second);
  });
}

}  // namespace tidelock
