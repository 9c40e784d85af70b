#include "linux/host/source_environment.hpp"

#include <nlohmann/json.hpp>

namespace tidelock {

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(EtcdAccess, urls, ca_file, cert_file, cert_key_file, login_file)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(SourceJob, run, feeds, machine, token)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(SourceEnvironment, etcd, key_file, job)

namespace {

constexpr const char* kVariable = "TIDELOCK_SOURCE";

std::optional<SourceEnvironment> read_variable() {
  const char* text = std::getenv(kVariable);  // NOLINT(*mt-unsafe)
  if (text == nullptr) return std::nullopt;
  try {
    return nlohmann::json::parse(text).get<SourceEnvironment>();
  } catch (const nlohmann::json::exception&) {
    throw BadInput(std::string(kVariable) + " was not set by an agent of this version; unset it");
  }
}

}  // namespace

std::string SourceEnvironment::setting() const {
  return std::string(kVariable) + "=" +
         nlohmann::json(*this).dump(-1, ' ', false, nlohmann::json::error_handler_t::replace);
}

const SourceEnvironment* SourceEnvironment::of_this_process() {
  static const std::optional<SourceEnvironment> kEnvironment = read_variable();
  return kEnvironment ? &*kEnvironment : nullptr;
}

}  // namespace tidelock
