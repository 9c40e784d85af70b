#include "linux/etcd/key_change.hpp"

#include "cluster/records.hpp"
#include "linux/etcd/envelope.hpp"

namespace tidelock {
namespace {

constexpr std::size_t kValuesPerPage = 32;  // Each may have a megabyte.

class KeyChange {
 public:
  KeyChange(EventLoop& loop, EtcdStore& etcd, const ClusterKey& from, const ClusterKey& to)
      : loop_(loop), etcd_(etcd), from_(from), to_(to) {}

  void run() {
    EtcdStore::Entry stored = read_record();
    if (stored.revision == kAbsent) throw BadInput("this etcd has no cluster");
    if (unwrap(to_, kClusterKey, stored.slot, stored.value)) return;
    std::optional<Buffer> record = unwrap(to_, kRecordBetweenKeys, stored.slot, stored.value);
    // Without the old key, the values that are left would all be passed over.
    const std::string proof = "changed from " + from_.read_only_file();
    if (record) {
      record = unwrap(to_, proof, {}, *record);
      if (!record) throw BadInput("this change was begun from another key; give that one as --key");
    } else {
      record = unwrap(from_, kClusterKey, stored.slot, stored.value);
      if (!record) record = unwrap(from_, kRecordLeavingKey, stored.slot, stored.value);
      if (!record) throw Failure(why_unsound(from_, stored));
      if (decode_record(*record).phase != Phase::paused)
        throw BadInput("the cluster is not paused; give `tidelock pause` first");
      write_record(from_, kRecordLeavingKey, *record, stored);
      write_record(to_, kRecordBetweenKeys, wrap(to_, proof, {}, *record), stored);
    }
    sign_the_rest();
    write_record(to_, kClusterKey, *record, stored);
  }

 private:
  template <class Result>
  Result await(const std::function<void(std::function<void(std::optional<Result>)>)>& call) {
    std::optional<std::optional<Result>> answer;
    call([&](std::optional<Result> result) {
      answer.emplace(std::move(result));
      loop_.stop();
    });
    while (!answer) loop_.run();
    if (!*answer) throw Failure("the key has not been changed in full; give the command again; " + etcd_.last_error());
    return std::move(**answer);
  }

  EtcdStore::Entry read_record() {
    return await<EtcdStore::Entry>([&](const auto& done) { etcd_.look_up(kClusterKey, kAbsent, done); });
  }

  Revision write(const std::string& name, const Buffer& value, Revision expected) {
    return await<Revision>([&](const auto& done) {
      etcd_.put(name, value, expected, [done](PutResult result, Revision revision) {
        done(result == PutResult::ok ? std::optional(revision) : std::nullopt);
      });
    });
  }

  void write_record(const ClusterKey& key, const std::string& name, const Buffer& value, EtcdStore::Entry& stored) {
    ++stored.slot.writes;
    stored.revision = write(kClusterKey, wrap(key, name, stored.slot, value), stored.revision);
  }

  // What the old key has not signed is signed already, or counts as absent, or is named by its hash.
  void sign_the_rest() {
    Scan scan{.most = kValuesPerPage};
    do {
      const Page page = await<Page>([&](const auto& done) { etcd_.scan(scan, done); });
      for (const auto& [name, stored] : page.values) {
        if (name == kClusterKey || is_named_by_hash(name)) continue;
        if (const auto value = unwrap(from_, name, {}, stored)) write(name, wrap(to_, name, {}, *value), kAnyRevision);
      }
      scan.after = page.next;
    } while (!scan.after.empty());
  }

  EventLoop& loop_;
  EtcdStore& etcd_;
  const ClusterKey& from_;
  const ClusterKey& to_;
};

}  // namespace

void change_key(EventLoop& loop, EtcdStore& etcd, const ClusterKey& from, const ClusterKey& to) {
  KeyChange(loop, etcd, from, to).run();
}

}  // namespace tidelock
