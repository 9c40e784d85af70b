#include "cluster/records.hpp"

#include <fmt/format.h>
#include "core/checksum.hpp"
#include "core/codec.hpp"

namespace tidelock {
namespace {
constexpr std::size_t kDigestDigits = 32;
// By epoch and not by count, so that trimming changes only the first page.
constexpr std::uint32_t kEpochsPerPage = 512;
constexpr std::size_t kPageBytes = 32 * kKiB;  // A scan gives a thousand records at a time.

struct LogRecord {
  LogLayout layout;  // With only the last page of its segments.
  std::vector<RecordHash> pages;
  TL_FIELDS(layout, pages)
};

struct RunRecord {
  Plan plan;  // Without its logs and peaks.
  std::vector<RecordHash> logs;
  RecordHash peaks;
  TL_FIELDS(plan, logs, peaks)
};

RecordHash digest_of(const Buffer& bytes) { return sha256(bytes.view()).substr(0, kDigestDigits); }

RecordHash add_bytes(Records& records, const std::string& kind, const Buffer& bytes) {
  const RecordHash digest = digest_of(bytes);
  records[kind + digest] = bytes;
  return digest;
}

Buffer find_bytes(const Records& records, const std::string& kind, const RecordHash& digest) {
  const auto found = records.find(kind + digest);
  well_formed(found != records.end() && digest_of(found->second) == digest, "a record is missing");
  return found->second;
}

template <class Record>
RecordHash add(Records& records, const std::string& prefix, const char* kind, const Record& record) {
  Buffer bytes = encode(record);
  while (bytes.size() > kPageBytes) {
    std::vector<RecordHash> pages;
    for (std::size_t at = 0; at < bytes.size(); at += kPageBytes)
      pages.push_back(add_bytes(records, prefix + "page-", bytes.slice(at, kPageBytes)));
    bytes = mark_as_paged(encode(pages));
  }
  return add_bytes(records, prefix + kind, bytes);
}

template <class Record>
Record find(const Records& records, const std::string& prefix, const char* kind, const RecordHash& digest) {
  Buffer bytes = find_bytes(records, prefix + kind, digest);
  while (is_paged(bytes)) {
    Buffers pages;
    for (const RecordHash& page : decode<std::vector<RecordHash>>(bytes.slice(1)))
      pages.push_back(find_bytes(records, prefix + "page-", page));
    bytes = Buffer::join(pages);
  }
  return decode<Record>(bytes);
}

LogRecord split(LogLayout layout, const std::string& prefix, Records& records) {
  LogRecord record{std::move(layout)};
  std::vector<Segment>& page = record.layout.sealed;
  for (Segment& segment : std::exchange(page, {})) {
    if (!page.empty() && number_of(page.back().epoch) / kEpochsPerPage != number_of(segment.epoch) / kEpochsPerPage) {
      record.pages.push_back(add(records, prefix, "segments-", std::exchange(page, {})));
    }
    page.push_back(std::move(segment));
  }
  return record;
}

LogLayout join(LogRecord record, const std::string& prefix, const Records& records) {
  std::vector<Segment> older;
  for (const RecordHash& page : record.pages) {
    std::ranges::move(find<std::vector<Segment>>(records, prefix, "segments-", page), std::back_inserter(older));
  }
  record.layout.sealed.insert(record.layout.sealed.begin(), older.begin(), older.end());
  return std::move(record.layout);
}

}  // namespace

std::string records_prefix(RunId run) { return fmt::format("runs/{:016x}/", run); }
std::string term_key(const History& history) { return fmt::format("terms/{:016x}", history.now().term); }
std::string progress_key(RunId run) { return fmt::format("progress/{:016x}", run); }
std::string peaks_key(RunId run) { return fmt::format("peaks/{:016x}", run); }

RecordHash to_records(const Plan& plan, Records& records) {
  const std::string prefix = records_prefix(plan.run);
  RunRecord record{plan};
  for (LogLayout& log : std::exchange(record.plan.logs, {})) {
    record.logs.push_back(add(records, prefix, "log-", split(std::move(log), prefix, records)));
  }
  if (!plan.peaks.by_writer.empty())
    record.peaks = add(records, prefix, "peaks-", std::exchange(record.plan.peaks, {}));
  return add(records, prefix, "plan-", record);
}

std::optional<Plan> from_records(RunId run, const RecordHash& digest, const Records& records) {
  const std::string prefix = records_prefix(run);
  try {
    auto record = find<RunRecord>(records, prefix, "plan-", digest);
    well_formed(record.plan.run == run, "another run's record");
    for (const RecordHash& log : record.logs) {
      record.plan.logs.push_back(join(find<LogRecord>(records, prefix, "log-", log), prefix, records));
    }
    if (!record.peaks.empty()) record.plan.peaks = find<Peaks>(records, prefix, "peaks-", record.peaks);
    record.plan.list_earlier_sources();
    return std::move(record.plan);
  } catch (const Malformed&) {
    return std::nullopt;
  }
}

}  // namespace tidelock
