#include "radio/ms/stand_in.hpp"

#include <fcntl.h>

#include <cstdio>
#include <fstream>

#include "linux/os/fd.hpp"

namespace tidelock::radio {
namespace {

namespace fs = std::filesystem;

// The headers of the tables that get more rows.
bool is_rewritten(const fs::path& file) {
  const std::string name = file.filename();
  const fs::path table = file.parent_path();
  return (table.empty() || table == "FIELD" || table == "HISTORY") && !name.starts_with("table.f0") &&
         name.find("_TSM") == std::string::npos;
}

int swap_names(const fs::path& one, const fs::path& other) {
  return renameat2(AT_FDCWD, one.c_str(), AT_FDCWD, other.c_str(), RENAME_EXCHANGE);
}

bool can_link_and_swap(const fs::path& scratch) {
  fs::remove_all(scratch);
  for (const fs::path& folder : {scratch, scratch / "a", scratch / "b"}) fs::create_directory(folder);
  std::ofstream(scratch / "file").close();
  const bool can = link((scratch / "file").c_str(), (scratch / "a/file").c_str()) == 0 &&
                   swap_names(scratch / "a", scratch / "b") == 0;
  fs::remove_all(scratch);
  return can;
}

}  // namespace

StandIn::StandIn(const fs::path& set)
    : set_(fs::absolute(set)), aside_(set_.parent_path() / ("." + set_.filename().string() + ".writing")) {
  if (!can_link_and_swap(aside_)) aside_ = set_;
}

void StandIn::take_its_place() const {
  fs::create_directory(aside_);
  for (const fs::directory_entry& entry : fs::recursive_directory_iterator(set_)) {
    const fs::path file = entry.path().lexically_relative(set_);
    if (entry.is_directory()) {
      fs::create_directory(aside_ / file);
    } else if (is_rewritten(file)) {
      fs::copy_file(entry, aside_ / file);
    } else {
      fs::create_hard_link(entry, aside_ / file);
    }
  }
  or_fail(swap_names(set_, aside_), "move " + set_.string());
}

void StandIn::during(const std::function<void()>& write) const {
  if (aside_ == set_) return write();
  const bool is_new = !fs::exists(set_);
  try {
    if (!is_new) take_its_place();
    write();
  } catch (const std::exception&) {
    std::error_code ignored;
    fs::remove_all(aside_, ignored);
    throw;
  }
  if (is_new) return fs::rename(aside_, set_);
  or_fail(swap_names(set_, aside_), "move " + set_.string());
  fs::remove_all(aside_);
}

}  // namespace tidelock::radio
