#include "coordinator/runs/order_book.hpp"

#include "core/checksum.hpp"

namespace tidelock {
namespace {

constexpr std::size_t kMostEntries = 4096;
constexpr std::size_t kMostRecorded = 64;  // Every write to etcd carries them.

std::uint64_t hash_of(const auto& value) {
  return std::stoull(sha256(encode(value).view()).substr(0, 16), nullptr, 16);
}
std::uint64_t hash_of(const std::string& name) { return name.empty() ? 0 : hash_of(std::tie(name)); }

}  // namespace

void remember(const TakenOrder& order, std::vector<TakenOrder>& orders) {
  const auto twin = std::ranges::find_if(orders, [&](const TakenOrder& other) {
    return other.verb == order.verb && other.run == order.run && other.item == order.item &&
           other.other_run == order.other_run && other.other_pin == order.other_pin;
  });
  if (twin != orders.end() && twin->ticket >= order.ticket) return;
  if (twin != orders.end()) orders.erase(twin);
  orders.insert(std::ranges::upper_bound(orders, order.ticket, {}, &TakenOrder::ticket), order);
  if (orders.size() > kMostRecorded) orders.erase(orders.begin());
}

// Any other two may be taken in either order, so that commands which run side by side all succeed.
bool OrderBook::Entry::undoes(const Entry& later) const {
  if (rank() >= later.rank()) return false;
  if (run != later.run) {
    const bool is_one_pin =
        (other_run == later.run && other_pin == later.item) || (later.other_run == run && later.other_pin == item);
    if (verb == Verb::pin) return later.verb == Verb::unpin && is_one_pin;
    if (verb == Verb::unpin) return later.verb == Verb::pin && is_one_pin;
    return verb == Verb::remove && later.other_run == run && run != 0;
  }
  switch (verb) {
    case Verb::submit:
      return later.verb == Verb::stop || later.verb == Verb::remove || (later.verb == verb && later.wish != wish);
    case Verb::stop:
    case Verb::seal: return later.verb == Verb::submit;
    case Verb::remove: return later.verb != verb;  // Without a later stop or unpin, it may have been refused.
    case Verb::pin: return later.verb == Verb::unpin && later.item == item;
    case Verb::unpin: return later.verb == Verb::pin && later.item == item;
    case Verb::set_standing: return later.verb == verb && later.item == item && later.wish != wish;
    case Verb::recover: return later.verb == verb && later.wish > wish;
    default: return false;
  }
}

// The map's position goes back when etcd is lost, and the clock may. So a ticket has its place in the book at once, and
// the next is drawn beyond all that are known.
Ticket OrderBook::draw(const ClusterRecord& map, Duration unix_time) {
  Ticket last = entries_.empty() ? Ticket{} : entries_.rbegin()->first;
  if (!map.orders.empty()) last = std::max(last, map.orders.back().ticket);
  const auto now_us = static_cast<std::uint64_t>(std::max(unix_time, 0ns) / 1us);
  drawn_ = std::max({now_us, map.last_order + 1, drawn_ + 1, last.number + 1});
  const Ticket ticket{std::max(map.history.now(), last.drawn_at), drawn_};
  entries_.try_emplace(ticket);
  if (entries_.size() > kMostEntries) entries_.erase(entries_.begin());
  return ticket;
}

void OrderBook::enter(const Request& order, const Subject& subject) {
  if (const auto own = entries_.find(order.ticket); own != entries_.end() && own->second.ticket == order.ticket) {
    if (subject.other_run.empty()) return;  // A pin's other half is known only while its run is open, and has it.
    own->second.other_run = hash_of(subject.other_run);
    own->second.other_pin = hash_of(subject.other_pin);
    return;
  }
  const std::uint64_t item = hash_of(order.verb == Verb::set_standing ? order.machine : order.name);
  const std::uint64_t wish = order.verb == Verb::recover
                                 ? order.options.machines
                                 : hash_of(std::tie(order.meaning, order.options, order.standing));
  entries_[order.ticket] = {{order.ticket, order.verb, hash_of(subject.run), item, wish, hash_of(subject.other_run),
                             hash_of(subject.other_pin)},
                            !order.is_carried_over};
  if (entries_.size() > kMostEntries) entries_.erase(entries_.begin());
}

void OrderBook::note_proposed(const Request& order, Position map) {
  if (const auto own = entries_.find(order.ticket); own != entries_.end()) own->second.proposed_on = map;
}

bool OrderBook::may_yet_be_written(const Request& order, Position map) const {
  return entries_.contains(order.ticket) && entries_.at(order.ticket).proposed_on == map;
}

// A lease is renewed again and again, and no other command gives orders about it.
bool OrderBook::record(const Request& order, const ClusterRecord& map, ClusterRecord& next) const {
  const auto own = entries_.find(order.ticket);
  if (own == entries_.end() || order.leased || order.verb == Verb::recover) return true;
  remember(own->second, next.orders);
  std::vector<TakenOrder> with_it = map.orders;
  remember(own->second, with_it);
  return with_it == map.orders;
}

bool OrderBook::is_overtaken(const Request& order, const ClusterRecord& map) const {
  const auto own = entries_.find(order.ticket);
  if (own == entries_.end()) return true;
  if (order.is_carried_over) {
    if (map.orders.size() >= kMostRecorded && order.ticket < map.orders.front().ticket) return true;
    if (std::ranges::any_of(map.orders, [&](const TakenOrder& other) { return own->second.undoes({other}); }))
      return true;
  }
  return std::ranges::any_of(entries_, [&](const auto& other) { return own->second.undoes(other.second); });
}

bool OrderBook::is_submitted_after(const std::string& run_name, const Request& order, const ClusterRecord& map) const {
  const Rank rank{!order.is_carried_over, order.ticket};
  const std::uint64_t run = hash_of(run_name);
  const auto does = [&](const Entry& other) {
    return other.verb == Verb::submit && other.rank() > rank && other.run == run && run != 0;
  };
  return std::ranges::any_of(entries_, [&](const auto& other) { return does(other.second); }) ||
         std::ranges::any_of(map.orders, [&](const TakenOrder& other) { return does({other}); });
}

bool OrderBook::may_yet_be_undone(const Request& order, Position map) const {
  const auto own = entries_.find(order.ticket);
  if (own == entries_.end()) return false;
  return std::ranges::any_of(entries_, [&](const auto& earlier) {
    return earlier.second.proposed_on == map && earlier.second.undoes(own->second);
  });
}

}  // namespace tidelock
