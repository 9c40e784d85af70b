#include "linux/disk/stored_run.hpp"

#include "cluster/plan_file.hpp"
#include "core/checksum.hpp"
#include "linux/disk/file_io.hpp"
#include "linux/disk/stored_plans.hpp"

namespace tidelock {

std::optional<StoredRun> StoredRun::in(const std::filesystem::path& folder, RunId run) {
  PlanFileName newest;
  for (const std::filesystem::path& path : entries_of(folder / PlanFileName::kFolder)) {
    if (const auto name = PlanFileName::parse(path.filename()); name && name->run == run)
      newest = std::max(newest, *name);
  }
  if (newest.run == 0) return std::nullopt;
  std::optional<PlanFile> file = decode_plan_file(read_if_possible(folder / newest.path()));
  const Buffer blob = read_if_possible(folder / graph_path(run));
  if (!file || sha256(blob.view()) != file->plan.graph.sha256) return std::nullopt;
  return StoredRun{std::move(file->plan), graph_in(blob)};
}

}  // namespace tidelock
