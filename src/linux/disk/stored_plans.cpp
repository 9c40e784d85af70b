#include "linux/disk/stored_plans.hpp"

#include <fmt/format.h>

#include <set>

#include "agent/folder/folder_label.hpp"
#include "cluster/plan_file.hpp"
#include "core/checked_file.hpp"
#include "linux/disk/file_io.hpp"
#include "linux/disk/folder.hpp"

namespace tidelock {

namespace fs = std::filesystem;

namespace {

std::string resumption_path(RunId run) { return fmt::format("status/{:016x}.resumed", run); }

// That format stood for several encodings, and only the plans tell the last from the others.
bool has_only_earlier_plans(const fs::path& folder) {
  try {
    return std::ranges::all_of(entries_of(folder / PlanFileName::kFolder), [](const fs::path& path) {
      const std::optional<PlanFile> file = decode_plan_file(read_if_possible(path));
      return !file || file->is_of_earlier_format;
    });
  } catch (const Failure&) {
    return false;
  }
}

}  // namespace

std::vector<fs::path> entries_of(const fs::path& folder) {
  std::error_code ignored;
  return {fs::directory_iterator(folder, ignored), fs::directory_iterator()};
}

void check_format_of_machine(const fs::path& folder) {
  const std::optional<FolderLabel> label = decode_label(read_if_possible(folder / FolderLabel::kPath, 0, kMiB));
  if (label &&
      (!label->is_read() || (label->format == FolderLabel::kEarlierFormat && !has_only_earlier_plans(folder)))) {
    throw Failure(fmt::format("the folder {} has format {}, and this tidelock reads {}; use the one that wrote it",
                              folder.string(), label->format, FolderLabel::kFormat));
  }
  if (label) return;
  // It is about to get a new label, which must not be put on old plans. Those have a version of their own.
  for (const fs::path& path : entries_of(folder / PlanFileName::kFolder)) decode_plan_file(read_if_possible(path));
}

void check_format_of_cluster(const fs::path& dir) {
  for (const fs::path& machine : entries_of(dir)) check_format_of_machine(machine);
}

std::vector<Plan> stored_plans(const fs::path& dir) {
  check_format_of_cluster(dir);
  std::multimap<PlanFileName, fs::path, std::greater<>> files;
  for (const fs::path& machine : entries_of(dir)) {
    for (const fs::path& path : entries_of(machine / PlanFileName::kFolder)) {
      if (const auto name = PlanFileName::parse(path.filename())) files.emplace(*name, path);
    }
  }
  std::map<ClusterId, std::set<fs::path>> disks;
  for (const auto& [name, path] : files) {
    if (name.is_established) disks[name.cluster].insert(path.parent_path());
  }
  const auto most = std::ranges::max_element(disks, {}, [](const auto& cluster) { return cluster.second.size(); });

  std::vector<Plan> plans;
  for (const auto& [name, path] : files) {
    if (name.is_established && name.cluster != most->first) continue;  // That folder is another cluster's.
    if (plans.empty() || plans.back().run != name.run) {
      if (auto file = decode_plan_file(read_if_possible(path))) plans.push_back(std::move(file->plan));
    } else if (Plan& plan = plans.back(); !plan.seen.includes(plan.stamp_at(name.version))) {
      // It is of another history, which may have more. Only a recovery can tell.
      for (LogLayout& log : plan.logs) log.tail.recovered = true;
    }
  }
  std::erase_if(plans, [](const Plan& plan) { return plan.state == RunState::deleted; });
  std::ranges::sort(plans, {}, &Plan::submitted_at);
  for (Plan& plan : plans) {
    if (plan.ended() && decode_file<Position>(read_if_possible(dir / resumption_path(plan.run))) == plan.version)
      plan.state = plan.has_started() ? RunState::running : RunState::starting;
  }
  return plans;
}

void note_resumption(const fs::path& dir, const std::string& name) {
  for (const Plan& plan : stored_plans(dir)) {
    if (plan.name != name || !plan.ended()) continue;
    if (Folder(dir).replace(resumption_path(plan.run), encode_file(plan.version)) != DiskResult::ok)
      throw Failure(fmt::format("cannot write in {}: {}", dir.string(), error_text()));
  }
}

Plan stored_plan(const fs::path& dir, const RunChoice& choice) {
  std::vector<Plan> plans = stored_plans(dir);
  if (choice.run != 0) std::erase_if(plans, [&](const Plan& plan) { return plan.run != choice.run; });
  if (!choice.name.empty()) std::erase_if(plans, [&](const Plan& plan) { return plan.name != choice.name; });
  if (plans.empty())
    throw BadInput(dir.string() +
                   (choice.name.empty() ? " holds no observation" : " holds no run named " + choice.name));
  if (choice.run != 0 || !choice.name.empty()) return plans.back();
  const auto latest =
      std::find_if(plans.rbegin(), plans.rend(), [](const Plan& plan) { return plan.options.may_be_latest(); });
  if (latest != plans.rend()) return *latest;
  throw BadInput(
      fmt::format("{} holds only imports and re-runs; name one, as in --run {}", dir.string(), plans.back().name));
}

}  // namespace tidelock
