// Finds the runs in machines' folders, when no cluster is running on them.
#pragma once

#include <filesystem>
#include "client/cluster_view.hpp"

namespace tidelock {

// Throws Failure if another version wrote that machine's folder. It changes nothing.
void check_format_of_machine(const std::filesystem::path& folder);
// The same for all that are inside `dir`.
void check_format_of_cluster(const std::filesystem::path& dir);

// etcd is about to hear that the run of that name is resumed. Until a machine has, its plan here would say otherwise.
void note_resumption(const std::filesystem::path& dir, const std::string& name);

// The latest plan of each run that any of the machine folders inside `dir` has, oldest run first. Deleted ones are left
// out.
std::vector<Plan> stored_plans(const std::filesystem::path& dir);

// Throws BadInput if there is no such run.
Plan stored_plan(const std::filesystem::path& dir, const RunChoice& choice = {});

// Nothing if the folder cannot be read.
std::vector<std::filesystem::path> entries_of(const std::filesystem::path& folder);

}  // namespace tidelock
