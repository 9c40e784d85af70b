#include "linux/graph/known_code.hpp"

#include <sys/stat.h>

#include "core/checksum.hpp"
#include "linux/graph/stage_code.hpp"
#include "linux/keys/signing_key.hpp"
#include "linux/os/fd.hpp"

namespace tidelock {
namespace {

std::filesystem::path known_folder() { return user_folder() / "code"; }

bool is_known(const std::string& sha256) {
  std::error_code ignored;
  return is_own_code({{.sha256 = sha256}}) || is_regular_file(known_folder() / sha256, ignored);
}

}  // namespace

void remember_code(const Graph& graph) {
  std::error_code ignored;
  create_directories(user_folder(), ignored);
  mkdir(known_folder().c_str(), 0700);
  for (const std::string& hash : code_to_vouch_for(graph, true))
    const Fd made(open((known_folder() / hash).c_str(), O_WRONLY | O_CREAT | O_EXCL | O_CLOEXEC, 0600));
}

std::vector<std::string> code_to_vouch_for(const Graph& graph, bool all) {
  std::vector<std::string> hashes;
  for (const std::vector<Plugin>* kind : {&graph.built_in, &graph.plugins}) {
    for (const Plugin& plugin : *kind) {
      if (std::string hash = sha256(plugin.code.view()); all || is_known(hash)) hashes.push_back(std::move(hash));
    }
  }
  return hashes;
}

bool may_run_freely(const archive::Manifest& manifest, const std::string& sha256) {
  return !manifest.vouched || std::ranges::count(*manifest.vouched, sha256) > 0 || is_known(sha256);
}

}  // namespace tidelock
