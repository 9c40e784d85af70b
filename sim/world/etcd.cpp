#include "world/etcd.hpp"

#include "world/world.hpp"

namespace tidelock::sim {

// Requests travel outside the process, so they arrive even if it is paused or killed meanwhile.
class Etcd::Client final : public Store {
 public:
  Client(Etcd& etcd, Process& process) : etcd_(etcd), world_(etcd.world_), process_(process) {}

  void get(const std::string& key, Revision known, std::function<void(std::optional<Stored>)> done) override {
    world_.after(latency(), [this, key, known, done = std::move(done)]() mutable {
      if (!reachable() || unlucky()) return give_up([done] { done(std::nullopt); });
      Stored stored = etcd_.peek(key);
      if (stored.revision == known) stored.value = {};
      count(stored.value.size());
      answer([done = std::move(done), stored = std::move(stored)] { done(stored); });
    });
  }

  void scan(const Scan& scan, std::function<void(std::optional<Page>)> done) override {
    world_.after(latency(), [this, scan, done = std::move(done)]() mutable {
      if (!reachable() || unlucky()) return give_up([done] { done(std::nullopt); });
      Page page = etcd_.peek(scan);
      std::size_t bytes = 0;
      for (const auto& [key, value] : page.values) bytes += key.size() + value.size();
      count(bytes);
      answer([done = std::move(done), page = std::move(page)] { done(page); });
    });
  }

  void commit(const std::string& key, Buffer value, Revision expected, std::vector<Change> also,
              Written done) override {
    std::size_t bytes = value.size();
    for (const Change& change : also) bytes += change.key.size() + change.value.size();
    TL_ASSERT(bytes <= kMaxValueBytes && also.size() <= kMostChanges);
    if (!process_.alive()) return;
    count(bytes);
    const auto apply = [this, key, value, expected, also] { return etcd_.put(key, value, expected, also); };
    world_.after(latency(), [this, apply, done = std::move(done), was_reachable = reachable()] {
      if (reachable() && !unlucky()) return answer([done, result = apply()] { done(result.first, result.second); });
      if (was_reachable) leave_in_doubt(apply);
      give_up([done] { done(PutResult::unknown, kAbsent); });
    });
  }

 private:
  bool reachable() const { return etcd_.up_ && !etcd_.cut_off_.contains(process_.computer().index()); }
  void count(std::size_t bytes) { etcd_.load_ = {etcd_.load_.calls + 1, etcd_.load_.bytes + bytes}; }
  bool unlucky() { return world_.random().chance(world_.weather().etcd_silence_chance); }
  Duration latency() { return world_.weather().etcd.draw(world_.random()); }

  void answer(Task task) { world_.at(world_.now() + latency(), process_, std::move(task)); }

  // A refusal comes at once and a timeout late.
  void give_up(Task task) {
    world_.at(world_.now() + world_.random().any_scale(1ms, world_.weather().etcd_timeout), process_, std::move(task));
  }

  void leave_in_doubt(const Task& apply) {
    switch (world_.random().below(3)) {
      case 0: return apply();
      case 1:
        return world_.after(world_.random().any_scale(1ms, 3 * world_.weather().etcd_timeout),
                            etcd_.history_.guard(apply));
      default: return;
    }
  }

  Etcd& etcd_;
  World& world_;
  Process& process_;
};

std::unique_ptr<Store> Etcd::store_for(Process& process) { return std::make_unique<Client>(*this, process); }

void Etcd::set_reachable(const Computer& from, bool reachable) {
  if (reachable) {
    cut_off_.erase(from.index());
  } else {
    cut_off_.insert(from.index());
  }
}

void Etcd::heal_all() {
  up_ = true;
  cut_off_.clear();
}

Stored Etcd::peek(const std::string& key) const {
  const auto it = keys_.find(key);
  return it == keys_.end() ? Stored{} : it->second;
}

void Etcd::restore(const Image& image) {
  keys_ = image.keys;
  revision_ = image.revision;
  history_.renew();
}

Page Etcd::peek(const Scan& scan) const {
  Page page{revision_};
  auto entry = scan.after.empty() ? keys_.lower_bound(scan.prefix) : keys_.upper_bound(scan.after);
  for (; entry != keys_.end() && entry->first.starts_with(scan.prefix) && page.next.empty(); ++entry) {
    if (entry->second.revision > scan.since) page.values[entry->first] = entry->second.value;
    if (page.values.size() == scan.most) page.next = entry->first;
  }
  return page;
}

std::pair<PutResult, Revision> Etcd::put(const std::string& key, const Buffer& value, Revision expected,
                                         const std::vector<Change>& also) {
  const Revision present = peek(key).revision;
  if (expected != kAnyRevision && expected != present) return {PutResult::conflict, present};
  const auto is_unmet = [&](const Change& each) {
    return each.kind == Change::Kind::require && !keys_.contains(each.key);
  };
  if (std::ranges::any_of(also, is_unmet)) return {PutResult::conflict, present};
  const Stored stored = keys_[key] = {++revision_, value};
  for (const auto& [kind, name, bytes] : also) {
    TL_ASSERT(peek(name).revision != revision_);
    if (kind == Change::Kind::put) keys_[name] = {revision_, bytes};
    if (kind == Change::Kind::remove) keys_.erase(name);
    if (kind == Change::Kind::remove_prefix) keys_.erase(keys_.lower_bound(name), keys_.lower_bound(name + '\x7f'));
  }
  if (on_write) on_write(key, stored);
  return {PutResult::ok, stored.revision};
}

}  // namespace tidelock::sim
