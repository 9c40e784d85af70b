#include "client/resumption.hpp"

#include "core/wire.hpp"

namespace tidelock {
namespace {
constexpr Duration kPeriod = 100ms;
constexpr std::uint32_t kTicksPerLoad = 10;
constexpr std::uint32_t kTicksPerRedial = 50;  // A call to a machine that had no power may hang.
constexpr std::uint32_t kTicksForRivals = 20;  // To answer, if the cluster has not been paused.
}  // namespace

Resumption::Resumption(Loop& loop, Network& network, Store& store, std::uint8_t wire_version,
                       std::optional<std::uint32_t> machines)
    : loop_(loop),
      network_(network),
      etcd_(store),
      wire_version_(wire_version),
      machines_(machines),
      ticker_(loop, kPeriod, [this] { tick(); }) {
  load();
}

void Resumption::load() {
  is_calling_etcd_ = true;
  etcd_.load(map_, life_.guard([this](std::optional<StoredMap> map) {
    is_calling_etcd_ = false;
    if (!map) return;
    if (map->history.now() != map_.history.now()) {
      calls_.clear();
      ready_.clear();
      ticks_ = 0;
    }
    map_ = std::move(*map);
    std::erase_if(rivals_, [&](MachineId id) { return id >= map_.machines.size() || map_.phase == Phase::paused; });
    has_read_ = true;
    is_done_ = why_barred(map_, wire_version_).empty();
  }));
}

void Resumption::tick() {
  if (is_done_ || is_calling_etcd_) return;
  if (!has_read_ || ++ticks_ % kTicksPerLoad == 1) load();
  for (MachineId id = 0; id < map_.machines.size(); ++id) {
    const bool is_due = !calls_.contains(id) || ticks_ % kTicksPerRedial == 0;
    if (is_due && !ready_.contains(id) && map_.standing(id) != Standing::forgotten) ask(id);
  }
  if (!is_calling_etcd_ && may_write()) write();
}

void Resumption::ask(MachineId id) {
  Connection& call = *(calls_[id] = network_.dial(map_.machines[id].address, Lane::control));
  call.on_message = [this, id](const Message& message) {
    expect<AskReady>(message);
    ready_.insert(id);
    rivals_.erase(id);
  };
  call.on_close = [this, id, &call](const std::string& reason) {
    rivals_.erase(id);
    if (call.rejection == Rejection::wrong_version && map_.phase != Phase::paused) rivals_.insert(id);
    errors_[id] = reason;
    ready_.erase(id);
    calls_.erase(id);
  };
  send(call, AskReady{map_.machines[id].name, map_.history.now()});
}

std::map<std::string, std::string> Resumption::awaited() const {
  if (is_done_ && at_write_) return at_write_->awaited;
  std::map<std::string, std::string> reasons;
  for (MachineId id = 0; id < map_.machines.size(); ++id) {
    if (!map_.machines[id].up || ready_.contains(id) || map_.standing(id) == Standing::forgotten) continue;
    reasons[map_.machines[id].name] = errors_.contains(id) ? errors_.at(id) : "it does not answer";
  }
  return reasons;
}

bool Resumption::may_write() const {
  if (map_.phase != Phase::paused && (!rivals_.empty() || ticks_ < kTicksForRivals)) return false;
  return machines_ ? ready_.size() >= *machines_ : awaited().empty();
}

// The record still names the last coordinator, so the agents start as they do after a power cut.
void Resumption::write() {
  Proposal next{map_};
  if (next.phase == Phase::paused) next.phase = Phase::normal;
  if (map_.damaged) {
    next.phase = Phase::suspended;
    next.history.disown(loop_.random());
  }
  next.wire_version = wire_version_;
  next.history.begin_term(loop_.random());
  at_write_ = Roll{ready(), awaited()};
  is_calling_etcd_ = true;
  etcd_.commit(map_, std::move(next), life_.guard([this](const std::optional<StoredMap>& written, const auto&) {
    is_calling_etcd_ = false;
    is_done_ = written.has_value();
    if (!is_done_) load();
  }));
}

}  // namespace tidelock
