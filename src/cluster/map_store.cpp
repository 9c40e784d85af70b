#include "cluster/map_store.hpp"

#include "cluster/invariants.hpp"
#include "cluster/versions.hpp"
#include "core/codec.hpp"

namespace tidelock {
namespace {
constexpr std::size_t kBatchBytes = Store::kMaxValueBytes / 4;
constexpr std::size_t kBatchChanges = Store::kMostChanges / 2;
constexpr std::uint64_t kLoadsPerFullRead = 16;  // After a restore, the same revision may have another record.

// What a recovery needs to know of the machines. It goes to the disks with each open run.
bool same_members(const ClusterRecord& one, const ClusterRecord& other) {
  return one.standings == other.standings && one.unheard == other.unheard && one.given_up == other.given_up &&
         one.released == other.released &&
         std::ranges::equal(one.machines, other.machines, {}, &Machine::disk, &Machine::disk);
}

void note_disturbances(const ClusterRecord& base, ClusterRecord& next) {
  for (MachineId id = 0; id < next.machines.size(); ++id) {
    const bool same =
        id < base.machines.size() && base.machines[id] == next.machines[id] && base.standing(id) == next.standing(id);
    if (!same) next.disturbed_at[id] = next.sequence();
  }
}

// The difference between two maps, as etcd's keys.
struct Difference {
  Records added;                           // They mean nothing until the cluster's record names them.
  std::map<std::string, Change> together;  // With that record.
  std::vector<std::string> unused;

  void remove(const std::string& key, Change::Kind kind) { together.try_emplace(key, Change{kind, key}); }

  // etcd has `before` under the hash `stored`. If that is of an earlier format, none of its records can be built upon.
  RecordHash replace(const Plan* before, const RecordHash& stored, const Plan& after, bool rewrite) {
    Records old;
    Records fresh;
    if (before != nullptr) rewrite |= to_records(*before, old) != stored;
    RecordHash digest = to_records(after, fresh);
    for (const auto& [key, value] : old) {
      if (!fresh.contains(key)) unused.push_back(key);
      if (!rewrite) fresh.erase(key);
    }
    added.merge(fresh);
    return digest;
  }
};

Difference stamp(const ClusterMap& base, Proposal& next) {
  next.history.sequence = std::max(base.sequence() + 1, next.leap_to);
  note_disturbances(base, next);
  if (next.id == 0) next.id = next.history.now().term;
  next.share_machines();
  std::erase_if(next.open, [&](const auto& entry) { return !next.runs.contains(entry.first); });
  Difference difference;
  const bool members_changed = !same_members(base, next);
  for (auto& [run, plan] : next.runs) {
    const Plan* before = base.find(run);
    const bool unchanged =
        before != nullptr ? before->fields() == plan.fields() && !members_changed : next.open.contains(run);
    if (unchanged) continue;
    plan.version = next.history.now();
    plan.numbering = Numbering::of(next.machines);
    note_own_version(plan);
    next.is_established |= plan.has_started();
    // A recovery does not take it that etcd still has what it was given.
    const bool rewrite = before == nullptr || before->fenced_at != plan.fenced_at;
    next.open[run] = difference.replace(before, base.open.contains(run) ? base.open.at(run) : "", plan, rewrite);
    if (!rewrite && IndexEntry::of(*before) == IndexEntry::of(plan)) continue;
    if (before != nullptr) difference.remove(IndexEntry::of(*before).key(), Change::Kind::remove);
    next.entries.push_back(IndexEntry::of(plan));
  }
  for (const IndexEntry& entry : next.entries) {
    difference.together[entry.key()] = {Change::Kind::put, entry.key(), encode(entry)};
    if (entry.state != RunState::deleted || next.runs.contains(entry.run)) continue;
    difference.remove(records_prefix(entry.run), Change::Kind::remove_prefix);
    for (const std::string& key : {progress_key(entry.run), peaks_key(entry.run)})
      difference.remove(key, Change::Kind::remove_prefix);  // With its pages.
  }
  if (term_key(next.history) != term_key(base.history)) {
    difference.remove(term_key(base.history), Change::Kind::remove);
    difference.together[term_key(next.history)] = {Change::Kind::put, term_key(next.history)};
  }
  for (const BlobName& graph : next.unused_graphs) difference.remove(blob_prefix(graph), Change::Kind::remove_prefix);
  for (const BlobName& graph : next.needed_graphs)
    difference.together[first_key_of(graph)] = {Change::Kind::require, first_key_of(graph)};
  return difference;
}

}  // namespace

void MapStore::load(const StoredMap& known, Loaded done) {
  load_life_.renew();
  const auto refused = std::exchange(refused_, std::nullopt);
  const Revision asked = ++loads_ % kLoadsPerFullRead == 0 || refused ? kAbsent : known.revision;
  store_.get(kClusterKey, asked,
             load_life_.guard([this, &known, asked, refused, done](const std::optional<Stored>& stored) {
               if (!stored) return done(std::nullopt);
               if (stored->revision == asked && asked != kAbsent)
                 return done(known.revision == asked ? std::optional(known) : std::nullopt);
               if (stored->revision == kAbsent) return done(StoredMap{});
               StoredMap map{{decode_record(stored->value)}, stored->revision};
               if (refused == std::pair(map.revision, map.history.now())) lacks_term_key_ = map.history.now();
               for (const auto& [run, digest] : map.open) {
                 if (known.open.contains(run) && known.open.at(run) == digest) map.runs[run] = known.runs.at(run);
               }
               std::erase_if(loaders_, [&](const auto& loader) { return !map.open.contains(loader.first); });
               load_runs(std::move(map), done);
             }));
}

void MapStore::load_runs(StoredMap map, const Loaded& done) {
  const auto missing = std::ranges::find_if(map.open, [&](const auto& open) { return !map.runs.contains(open.first); });
  if (missing == map.open.end()) {
    map.share_machines();
    for (const auto& [run, plan] : map.runs) check_plan(plan);
    return done(std::move(map));
  }
  const auto [run, digest] = *missing;
  PlanLoader& loader = loaders_.try_emplace(run, store_, run).first->second;
  loader.load(digest, load_life_.guard(
                          [this, &loader, run = run, map = std::move(map), done](std::optional<Plan> plan) mutable {
                            if (!plan && !loader.damaged()) return done(std::nullopt);
                            if (plan && !plan->numbering.fits(map.machines)) plan.reset();
                            map.damaged |= !plan;
                            plan ? void(map.runs[run] = std::move(*plan)) : void(map.open.erase(run));
                            load_runs(std::move(map), done);
                          }));
}

void MapStore::commit(const StoredMap& base, Proposal next, Committed done) {
  check_sequel(base, next);
  Difference difference = stamp(base, next);
  const bool lacks_term_key = std::exchange(lacks_term_key_, std::nullopt) == base.history.now();
  if (const std::string key = term_key(next.history); lacks_term_key)
    difference.together[key] = {Change::Kind::put, key};
  // All but the last write the record as it is, so that none can land once another has taken over.
  std::deque<Transaction> transactions(1);
  std::size_t bytes = 0;
  for (const auto& [key, value] : difference.added) {
    if (bytes > 0 && (bytes + value.size() > kBatchBytes || transactions.back().changes.size() == kBatchChanges)) {
      transactions.back().record = encode<ClusterRecord>(base);
      transactions.emplace_back();
      bytes = 0;
    }
    transactions.back().changes.push_back({Change::Kind::put, key, value});
    bytes += key.size() + value.size();
  }
  Transaction& last = transactions.back();
  last.record = encode<ClusterRecord>(next);
  for (const auto& [key, change] : difference.together) last.changes.push_back(change);
  for (Transaction& each : transactions) {
    if (!base.history.terms.empty() && !lacks_term_key)
      each.changes.push_back({Change::Kind::require, term_key(base.history)});
  }
  // Any that do not fit go when their run does.
  for (const std::string& key : difference.unused) {
    if (last.changes.size() < Store::kMostChanges) last.changes.push_back({Change::Kind::remove, key});
  }
  write(std::move(transactions), base.revision,
        [this, from = std::pair(base.revision, base.history.now()), next = std::move(next), done = std::move(done)](
            PutResult result, Revision revision) {
          if (result == PutResult::conflict) refused_ = from;
          done(result == PutResult::ok ? std::optional(StoredMap{next, revision}) : std::nullopt, next.entries);
        });
}

void MapStore::write(std::deque<Transaction> rest, Revision expected, Store::Written done) {
  Transaction first = std::move(rest.front());
  rest.pop_front();
  store_.commit(
      kClusterKey, first.record, expected, std::move(first.changes),
      life_.guard([this, rest = std::move(rest), done = std::move(done)](PutResult result, Revision revision) {
        result != PutResult::ok || rest.empty() ? done(result, revision) : write(rest, revision, done);
      }));
}

}  // namespace tidelock
