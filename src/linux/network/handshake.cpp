#include "linux/network/handshake.hpp"

#include <fmt/format.h>

namespace tidelock {
namespace {

constexpr std::string_view kCipherAdvice = "start no agent with --no-encrypt, or else all of them";
constexpr const char* kPlainVariable = "TIDELOCK_NO_ENCRYPT";

bool is_plain_agent = false;

constexpr std::uint8_t kWireVersion = 15;

// The number stands once in the program's file, behind a label. So a test can make a release of another wire from it.
struct WireMark {
  std::array<char, 16> label{"tidelock wire: "};
  std::uint8_t version = kWireVersion;
};
constinit const volatile WireMark kWireMark;

}  // namespace

std::uint8_t wire_version() { return kWireMark.version; }

void allow_plain_peers(bool allow) {
  is_plain_agent = allow;
  allow ? setenv(kPlainVariable, "1", 1) : unsetenv(kPlainVariable);  // NOLINT(*mt-unsafe)
}

namespace handshake {
namespace {

// All that is said, less the proofs. Each proof also names its role, so that none can be reflected back.
struct Transcript {
  Transcript(const Challenge& challenge, const Response& response, const Digest& listeners_nonce = {})
      : challenge(challenge), response(response), listeners_nonce(listeners_nonce) {
    this->response.signature = {};
  }
  Challenge challenge;
  Response response;
  Digest listeners_nonce;
};

// A new lane is for agents only, until it is listed here. Readers need checkpoints to export an observation.
bool is_open_to_readers(Lane lane) { return lane == Lane::control || lane == Lane::log || lane == Lane::checkpoint; }

std::optional<SessionKeys> agree(const Digest& secret, const Digest& theirs, const Transcript& said, bool dialer) {
  const auto shared = x25519::agree(secret, theirs);
  if (!shared) return std::nullopt;
  const Digest out = hmac(*shared, "from the dialer", bytes_of(said));
  const Digest back = hmac(*shared, "from the listener", bytes_of(said));
  return dialer ? SessionKeys{out, back} : SessionKeys{back, out};
}

}  // namespace

void check_encrypts(const Challenge& challenge) {
  // Such a peer would refuse to dial back.
  if (challenge.encrypt != 0 && is_plain_agent)
    throw Rejected(Rejection::cipher_mismatch, fmt::format("the peer encrypts; {}", kCipherAdvice));
  if (challenge.encrypt != 0) return;
  // Lets a client talk to agents that have --no-encrypt; its own gain was not measured. Off, since an impostor could
  // then ask for no cipher. Set it only for such a cluster. See journal/bugs/214-local-user-takes-over.md.
  const char* allowed = std::getenv(kPlainVariable);  // NOLINT(*mt-unsafe)
  if (allowed != nullptr && allowed == std::string_view("1")) return;
  throw Rejected(Rejection::cipher_mismatch,
                 fmt::format("the peer does not encrypt; {}, and give clients {}=1", kCipherAdvice, kPlainVariable));
}

Response respond(const ClusterKey& key, const Challenge& challenge, Lane lane, const Digest& secret) {
  well_formed(challenge.preamble.magic == Preamble{}.magic, "the peer is not a Tidelock agent");
  if (challenge.preamble.version != wire_version()) {
    throw Rejected(
        Rejection::wrong_version,
        fmt::format(
            "wire version mismatch: the peer speaks version {} and this program {}; install one release everywhere",
            challenge.preamble.version, wire_version()));
  }
  Response response{
      .lane = lane, .rights = key.rights(), .nonce = challenge.encrypt != 0 ? x25519::public_key(secret) : secret};
  response.signature = key.sign("dialer", bytes_of(Transcript(challenge, response)));
  return response;
}

std::optional<SessionKeys> confirm(const ClusterKey& key, const Challenge& challenge, const Response& response,
                                   const Verdict& verdict, const Digest& secret) {
  const Transcript said(challenge, response, verdict.nonce);
  if (!equal_in_constant_time(verdict.signature, key.sign("listener", bytes_of(said))) ||
      !(key.may_write() || key.is_certified("listener", bytes_of(said), verdict.certificate))) {
    throw Rejected(Rejection::wrong_key, "wrong key: the peer holds another; use the cluster's key file");
  }
  if (challenge.encrypt == 0) return std::nullopt;
  const auto keys = agree(secret, verdict.nonce, said, true);
  well_formed(keys.has_value(), "the peer offered a weak key");
  return keys;
}

std::optional<Admission> judge(const ClusterKey& key, const Challenge& challenge, const Response& response) {
  if (response.preamble != Preamble{} || static_cast<std::size_t>(response.lane) >= kLaneCount) return {};
  if (response.rights > Rights::astronomer) return {};
  const bool reader = response.rights != Rights::full;
  if (reader && !is_open_to_readers(response.lane)) return {};
  const ClusterKey claimed = key.lowered_to(response.rights);
  Transcript said(challenge, response);
  if (!equal_in_constant_time(response.signature, claimed.sign("dialer", bytes_of(said)))) return {};

  Admission admission;
  if (challenge.encrypt != 0) {
    const Digest secret = random_digest();
    said.listeners_nonce = x25519::public_key(secret);
    admission.keys = agree(secret, response.nonce, said, false);
    if (!admission.keys) return {};
  }
  admission.verdict = {claimed.sign("listener", bytes_of(said)), said.listeners_nonce,
                       reader ? key.certify("listener", bytes_of(said)) : Signature{}};
  return admission;
}

}  // namespace handshake
}  // namespace tidelock
