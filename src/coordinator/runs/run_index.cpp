#include "coordinator/runs/run_index.hpp"

#include <spdlog/spdlog.h>
#include "core/codec.hpp"

namespace tidelock {
namespace {
constexpr std::size_t kPageEntries = 64;  // Each has a signature to check, on the loop that a failover needs.
constexpr Duration kRetry = 200ms;
}  // namespace

void RunIndex::reload() {
  ready_ = false;
  life_.renew();
  read({kIndexPrefix, since_, {}, kPageEntries}, kAbsent);
}

void RunIndex::read(const Scan& scan, Revision began_at) {
  store_.scan(scan, life_.guard([this, scan, began_at](const std::optional<Page>& page) {
    if (!page) return loop_.after(kRetry, life_.guard([this, scan, began_at] { read(scan, began_at); }));
    for (const auto& [key, value] : page->values) {
      try {
        const auto entry = decode<IndexEntry>(value);
        entries_[entry.run] = entry;
      } catch (const Malformed& error) {
        spdlog::warn("{} in etcd cannot be read: {}", key, error.what());
      }
    }
    const Revision first = began_at == kAbsent ? page->revision : began_at;
    if (!page->next.empty()) return read({scan.prefix, scan.since, page->next, scan.most}, first);
    since_ = first;
    ready_ = true;
  }));
}

void RunIndex::note_written(const std::vector<IndexEntry>& entries) {
  for (const IndexEntry& entry : entries) entries_[entry.run] = entry;
  if (!ready_ && !entries.empty()) reload();  // A page that is on its way may have them as they were.
}

std::vector<IndexEntry> RunIndex::undeleted(const ClusterMap& map) const {
  std::vector<IndexEntry> all;
  for (const auto& [run, plan] : map.runs) all.push_back(IndexEntry::of(plan));
  for (const auto& [run, entry] : entries_) {
    if (!map.runs.contains(run)) all.push_back(entry);
  }
  std::erase_if(all, [](const IndexEntry& entry) { return entry.state == RunState::deleted; });
  return all;
}

RunId RunIndex::find(const std::string& name, const ClusterMap& map) const {
  const std::vector<IndexEntry> all = undeleted(map);
  const auto found = std::ranges::find(all, name, &IndexEntry::name);
  return found == all.end() ? 0 : found->run;
}

std::string RunIndex::name_after(const std::string& name, const ClusterMap& map) const {
  for (int number = 2;; ++number) {
    if (std::string next = name + "-" + std::to_string(number); find(next, map) == 0) return next;
  }
}

RunId RunIndex::submitted_last(const ClusterMap& map) const {
  std::vector<IndexEntry> all = undeleted(map);
  std::erase_if(all, std::not_fn(&IndexEntry::is_original));
  return all.empty() ? 0 : std::ranges::max(all, {}, &IndexEntry::submitted_at).run;
}

}  // namespace tidelock
