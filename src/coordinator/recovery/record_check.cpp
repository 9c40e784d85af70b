#include "coordinator/recovery/record_check.hpp"

#include <spdlog/spdlog.h>
#include "core/codec.hpp"

namespace tidelock {
namespace {
constexpr Duration kRetry = 200ms;

std::optional<IndexEntry> entry_in(const Stored& stored) {
  try {
    return stored.revision == kAbsent ? std::nullopt : std::optional(decode<IndexEntry>(stored.value));
  } catch (const Malformed&) {
    return std::nullopt;
  }
}

}  // namespace

RecordCheck::RecordCheck(Loop& loop, Store& store, ClusterRecord cluster, std::vector<IndexEntry> runs)
    : loop_(loop), store_(store), cluster_(std::move(cluster)), runs_(std::move(runs)) {
  std::ranges::sort(runs_, {}, [](const IndexEntry& entry) { return entry.graph.sha256; });
  check_entry();
}

void RecordCheck::check_entry() {
  if (runs_.empty()) return read_record([this] { verdict_ = Verdict::sound; });
  get(runs_.back().key(), [this](const Stored& stored) {
    const std::optional<IndexEntry> entry = entry_in(stored);
    if (!entry || entry->run != runs_.back().run) return suspect();
    check_records(cluster_.open.contains(entry->run) ? cluster_.open.at(entry->run) : entry->digest);
  });
}

void RecordCheck::check_records(const RecordHash& digest) {
  scan({records_prefix(runs_.back().run)}, {}, [this, digest](const Records& records) {
    from_records(runs_.back().run, digest, records) ? check_graph() : suspect();
  });
}

void RecordCheck::check_graph() {
  if (runs_.back().graph == sound_graph_) return pass();
  scan({blob_prefix(runs_.back().graph)}, {}, [this](const Records& chunks) {
    if (!is_whole(runs_.back().graph, chunks)) return suspect();
    sound_graph_ = runs_.back().graph;
    pass();
  });
}

void RecordCheck::pass() {
  runs_.pop_back();
  check_entry();
}

// The run may have been changed or deleted while it was being read. Either changes the cluster's record too.
void RecordCheck::suspect() {
  get(IndexEntry::key_of_deleted(runs_.back().run), [this](const Stored& tombstone) {
    if (tombstone.revision != kAbsent) return pass();
    read_record([this, before = cluster_.history.now()] {
      if (cluster_.history.now() != before) return check_entry();
      spdlog::error("etcd has lost some of what it had of run {}", runs_.back().name);
      verdict_ = Verdict::damaged;
    });
  });
}

// An etcd that has gone back gets no verdict. The agents are about to notice it.
void RecordCheck::read_record(Task done) {
  get(kClusterKey, [this, done = std::move(done)](const Stored& stored) {
    if (stored.revision == kAbsent) return retry();
    ClusterRecord found = decode_record(stored.value);
    if (found.phase != Phase::normal || !found.history.includes(cluster_.history.now())) return retry();
    cluster_ = std::move(found);
    done();
  });
}

void RecordCheck::retry() {
  loop_.after(kRetry, life_.guard([this] { check_entry(); }));
}

void RecordCheck::get(const std::string& key, std::function<void(const Stored&)> done) {
  store_.get(key, kAbsent, life_.guard([this, done = std::move(done)](const std::optional<Stored>& stored) {
    stored ? done(*stored) : retry();
  }));
}

void RecordCheck::scan(const Scan& range, Records found, std::function<void(const Records&)> done) {
  store_.scan(range, life_.guard([this, range, found = std::move(found),
                                  done = std::move(done)](const std::optional<Page>& page) mutable {
    if (!page) return retry();
    found.insert(page->values.begin(), page->values.end());
    page->next.empty() ? done(found) : scan({range.prefix, range.since, page->next}, std::move(found), done);
  }));
}

}  // namespace tidelock
