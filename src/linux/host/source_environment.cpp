#include "linux/host/source_environment.hpp"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/stat.h>

#include <nlohmann/json.hpp>
#include <sstream>

namespace tidelock {

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(EtcdAccess, urls, ca_file, cert_file, cert_key_file, login_file)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(SourceJob, run, feeds, machine, token, address, incarnation)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(SourceEnvironment, etcd, key_file, job)

namespace {

constexpr const char* kVariable = "TIDELOCK_SOURCE";
constexpr const char* kPipeVariable = "TIDELOCK_SOURCE_PIPE";

std::optional<SourceEnvironment> read_variable() {
  const char* text = std::getenv(kVariable);  // NOLINT(*mt-unsafe)
  if (text == nullptr) return std::nullopt;
  try {
    return nlohmann::json::parse(text).get<SourceEnvironment>();
  } catch (const nlohmann::json::exception&) {
    throw BadInput(std::string(kVariable) + " was not set by an agent of this version; unset it");
  }
}

// The agent may have closed the pipe, and given its number to a file. So that is not opened until it is known.
Fd open_agents_pipe() {
  const char* text = std::getenv(kPipeVariable);  // NOLINT(*mt-unsafe)
  std::string path;
  ino_t inode = 0;
  if (text == nullptr || !(std::istringstream(text) >> path >> inode)) return {};
  const Fd place(open(path.c_str(), O_PATH | O_CLOEXEC));
  struct stat info {};
  if (!place || fstat(place.get(), &info) != 0 || !S_ISFIFO(info.st_mode) || info.st_ino != inode) return {};
  Fd pipe(open(fmt::format("/proc/self/fd/{}", place.get()).c_str(), O_WRONLY | O_NONBLOCK | O_CLOEXEC));
  if (pipe) fcntl(pipe.get(), F_SETFL, 0);
  return pipe;
}

}  // namespace

void tell_agent(std::string_view line) {
  static const Fd kPipe = open_agents_pipe();
  const std::string text = std::string(line) + '\n';
  std::ignore = TEMP_FAILURE_RETRY(write(kPipe ? kPipe.get() : STDERR_FILENO, text.data(), text.size()));
}

std::string setting_to_tell(const Fd& pipe) {
  struct stat info {};
  or_fail(fstat(pipe.get(), &info), "look at a pipe");
  return fmt::format("{}=/proc/{}/fd/{} {}", kPipeVariable, getpid(), pipe.get(), info.st_ino);
}

std::string SourceEnvironment::setting() const {
  return std::string(kVariable) + "=" +
         nlohmann::json(*this).dump(-1, ' ', false, nlohmann::json::error_handler_t::replace);
}

const SourceEnvironment* SourceEnvironment::of_this_process() {
  static const std::optional<SourceEnvironment> kEnvironment = read_variable();
  return kEnvironment ? &*kEnvironment : nullptr;
}

}  // namespace tidelock
