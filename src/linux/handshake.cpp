#include "linux/handshake.hpp"

#include <fmt/format.h>

namespace tidelock {
namespace {

constexpr std::string_view kWrongKey = "wrong key";
constexpr std::string_view kWrongVersion = "wire version mismatch";

}  // namespace

bool is_refusal(std::string_view close_reason) {
  return close_reason.starts_with(kWrongKey) || close_reason.starts_with(kWrongVersion);
}

namespace handshake {
namespace {

// The role is signed too, so that neither end's signature can be reflected back at it.
Digest sign(const ClusterKey& key, std::string_view role, const Challenge& challenge, Response response) {
  response.signature = {};
  const struct {
    Challenge challenge;
    Response response;
  } transcript{challenge, response};
  return key.sign(role, bytes_of(transcript));
}

}  // namespace

Response respond(const ClusterKey& key, const Challenge& challenge, Lane lane) {
  well_formed(challenge.preamble.magic == Preamble{}.magic, "the peer is not a Tidelock agent");
  if (challenge.preamble.version != kWireVersion) {
    throw Malformed(fmt::format("{}: the peer speaks version {} and this program {}; install one release everywhere",
                                kWrongVersion, challenge.preamble.version, kWireVersion));
  }
  Response response{.lane = lane, .may_write = key.may_write(), .nonce = random_digest()};
  response.signature = sign(key, "dialer", challenge, response);
  return response;
}

void confirm(const ClusterKey& key, const Challenge& challenge, const Response& response, const Verdict& verdict) {
  if (!equal_in_constant_time(verdict.signature, sign(key, "listener", challenge, response))) {
    throw Malformed(fmt::format("{}: the peer holds another; use the cluster's key file", kWrongKey));
  }
}

std::optional<Verdict> judge(const ClusterKey& key, const Challenge& challenge, const Response& response) {
  if (response.preamble != Preamble{} || static_cast<std::size_t>(response.lane) >= kLaneCount) return {};
  const ClusterKey claimed = response.may_write != 0 ? key : key.read_only();
  if (!equal_in_constant_time(response.signature, sign(claimed, "dialer", challenge, response))) return {};
  return Verdict{sign(claimed, "listener", challenge, response)};
}

}  // namespace handshake
}  // namespace tidelock
