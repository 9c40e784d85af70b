#include "linux/etcd/signed_store.hpp"

#include <spdlog/spdlog.h>

#include "cluster/records.hpp"
#include "linux/etcd/envelope.hpp"

namespace tidelock {
namespace {

constexpr std::int64_t kDeepest = 32;  // How many bad writes over the cluster's record are looked under.

}  // namespace

SignedStore::SignedStore(Loop& loop, EtcdAccess access, const ClusterKey& key)
    : etcd_(loop, std::move(access)), key_(key) {}

void SignedStore::get(const std::string& key, Revision known, Found done) {
  etcd_.look_up(key, known, [=, this](const std::optional<Entry>& entry) {
    if (!entry) return done(std::nullopt);
    if (entry->revision == known || entry->revision == kAbsent) return done(Stored{entry->revision});
    if (key == kClusterKey) return dig(*entry, *entry, done);
    const auto value = unwrap(key_, key, {}, entry->value);
    done(value ? Stored{entry->revision, *value} : Stored{});
  });
}

// Looks for the record at `entry`, and then further under `top`, which is what etcd has now.
void SignedStore::dig(const Entry& top, const Entry& entry, const Found& done) {
  if (const auto root = unwrap(key_, kClusterKey, entry.slot, entry.value))
    return trust(top, *root, entry.slot != top.slot, done);
  const bool is_between_keys = unwrap(key_, kRecordLeavingKey, entry.slot, entry.value) ||
                               unwrap(key_, kRecordBetweenKeys, entry.slot, entry.value);
  if (is_between_keys || entry.slot.writes <= std::max<std::int64_t>(1, top.slot.writes - kDeepest))
    return give_up(why_unsound(key_, top), done);
  etcd_.look_back(
      kClusterKey, entry.revision - 1, [=, this, writes = entry.slot.writes](const std::optional<Entry>& older) {
        older && older->slot.writes == writes - 1 ? dig(top, *older, done) : give_up(why_unsound(key_, top), done);
      });
}

// One that was buried is given the present revision, since that is what the next write has to expect.
void SignedStore::trust(const Entry& top, const Buffer& root, bool was_buried, const Found& done) {
  distrust_.clear();
  std::tie(revision_, slot_) = std::pair(top.revision, top.slot);
  if (was_buried && key_.may_write()) {
    spdlog::warn("somebody without the cluster's key wrote over the cluster's record in etcd; putting it back");
    put_root(root, top.revision, top.slot, {}, [](PutResult, Revision) {});
  }
  done(Stored{top.revision, root});
}

void SignedStore::give_up(std::string reason, const Found& done) {
  if (revision_ == kAbsent) throw Failure(reason);
  if (reason != distrust_) spdlog::error("{}; going on as if etcd were down", reason);
  distrust_ = std::move(reason);
  done(std::nullopt);
}

void SignedStore::scan(const Scan& scan, std::function<void(std::optional<Page>)> done) {
  etcd_.scan(scan, [this, done = std::move(done)](std::optional<Page> page) {
    if (!page) return done(std::nullopt);
    for (const auto& [key, stored] : std::exchange(page->values, {})) {
      if (const auto value = is_named_by_hash(key) ? stored : unwrap(key_, key, {}, stored)) page->values[key] = *value;
    }
    done(std::move(page));
  });
}

void SignedStore::commit(const std::string& key, Buffer value, Revision expected, std::vector<Change> also,
                         Written done) {
  for (Change& change : also) {
    if (change.kind != Change::Kind::put || is_named_by_hash(change.key)) continue;
    change.value = wrap(key_, change.key, {}, change.value);
  }
  if (key != kClusterKey)
    return etcd_.commit(key, wrap(key_, key, {}, value), expected, std::move(also), std::move(done));
  TL_ASSERT(expected != kAnyRevision);
  if (expected == kAbsent || expected == revision_) {
    return put_root(value, expected, expected == kAbsent ? Slot{} : slot_, std::move(also), done);
  }
  // The caller had this revision from the coordinator, and not from here.
  etcd_.look_up(key, kAbsent, [=, this](const std::optional<Entry>& entry) {
    if (!entry) return done(PutResult::unknown, kAbsent);
    entry->revision == expected ? put_root(value, expected, entry->slot, also, done)
                                : done(PutResult::conflict, entry->revision);
  });
}

void SignedStore::put_root(const Buffer& root, Revision expected, Slot present, std::vector<Change> also,
                           const Written& done) {
  const Slot next{present.created, present.writes + 1};
  const auto note = [=, this](PutResult result, Revision revision) {
    if (result == PutResult::ok) {
      revision_ = revision;
      slot_ = {expected == kAbsent ? revision : next.created, next.writes};
    }
    done(result, revision);
  };
  etcd_.commit(kClusterKey, wrap(key_, kClusterKey, next, root), expected, std::move(also), note);
}

}  // namespace tidelock
