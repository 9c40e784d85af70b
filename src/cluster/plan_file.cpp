#include "cluster/plan_file.hpp"

#include <fmt/format.h>
#include <cinttypes>
#include <cstdio>
#include "core/checked_file.hpp"

namespace tidelock {
namespace {

struct Content {
  Buffer cluster;
  Buffer plan;
  std::string machine;
  TL_FIELDS(cluster, plan, machine)
};

}  // namespace

std::string PlanFileName::path() const {
  return fmt::format("{}/{:016x}-{}-{:016x}-{:x}-{:d}-{:08x}.{}", kFolder, run, version.sequence, version.term, cluster,
                     is_established, checksum(encode(*this).view()), deleted ? "deleted" : "plan");
}

std::optional<PlanFileName> PlanFileName::parse(const std::string& name) {
  PlanFileName file{.deleted = name.ends_with(".deleted")};
  int is_established = 0;
  std::sscanf(name.c_str(), "%" SCNx64 "-%" SCNu64 "-%" SCNx64 "-%" SCNx64 "-%d", &file.run, &file.version.sequence,
              &file.version.term, &file.cluster, &is_established);
  file.is_established = is_established != 0;
  return file.run != 0 && file.path() == fmt::format("{}/{}", kFolder, name) ? std::optional(file) : std::nullopt;
}

Buffers encode_plan_file(const ClusterRecord& cluster, const Plan& plan, DiskId disk) {
  const auto owner = std::ranges::find(cluster.machines, disk, &Machine::disk);
  return encode_file(Content{encode(cluster), encode(plan), owner == cluster.machines.end() ? "" : owner->name});
}

std::optional<PlanFile> decode_plan_file(const Buffer& bytes) {
  const auto content = decode_file<Content>(bytes);
  if (!content) return std::nullopt;
  bool is_earlier = false;
  try {
    is_earlier = format_of_record(content->cluster) == kEarlierRecordFormat;
    PlanFile file{decode_record(content->cluster), decode<Plan>(content->plan), is_earlier, content->machine};
    file.plan.machines = file.cluster.machines;
    file.plan.list_earlier_sources();
    check_plan(file.plan);
    return file;
  } catch (const Malformed&) {
    // Its checksum is sound. Until the graph's file got its present form, a plan's peaks had another type.
    if (is_earlier) refuse_record_format(kEarlierRecordFormat);
    return std::nullopt;
  }
}

}  // namespace tidelock
