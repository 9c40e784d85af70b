// How two ends prove to each other that they hold the cluster's key, in three records of fixed size:
//
//     listener -> dialer   Challenge: a nonce, and whether to encrypt
//     dialer -> listener   Response:  a nonce, the lane, and a signature over all of that and the challenge
//     listener -> dialer   Verdict:   the listener's signature over the same
//
// The dialer signs first, so a stranger who connects gets nothing to test guessed keys against. To a reader
// the verdict is also certified, since every reader could make the signature. To encrypt, the two send X25519 keys that
// are made for the connection, so no other holder of the cluster's key, then or later, can work out its keys.
#pragma once

#include <optional>

#include "core/error.hpp"
#include "core/network.hpp"
#include "linux/keys/cipher.hpp"
#include "linux/keys/cluster_key.hpp"

namespace tidelock {

inline constexpr std::size_t kLaneCount = static_cast<std::size_t>(Lane::shared_log) + 1;

std::uint8_t wire_version();

struct Rejected : Malformed {
  Rejected(Rejection why, const std::string& reason) : Malformed(reason), why(why) {}
  Rejection why;
};

// Without encryption nothing ties a connection to its handshake, so whoever is dialled can pass the proof on, and take
// the dialer's place. It takes TIDELOCK_NO_ENCRYPT=1 to risk that. This sets it, for child processes too, so call it
// before there are threads.
void allow_plain_peers(bool allow);

namespace handshake {

inline constexpr Duration kTimeout = 5s;

// Starts the first record in each direction, in every version.
struct Preamble {
  std::array<char, 8> magic{'T', 'I', 'D', 'E', 'L', 'O', 'C', 'K'};
  std::uint8_t version = wire_version();
  bool operator==(const Preamble&) const = default;
};

struct Challenge {
  Preamble preamble;
  Digest nonce{};
  std::uint8_t encrypt = 0;
};

struct Response {
  Preamble preamble;
  Lane lane{};
  Rights rights{};  // Which of the keys signed.
  Digest nonce{};   // To encrypt, an X25519 key.
  Digest signature{};
};

struct Verdict {
  Digest signature{};  // Zeros refuse the response.
  Digest nonce{};      // To encrypt, an X25519 key.
  Signature certificate{};
};

struct Admission {
  Verdict verdict;
  std::optional<SessionKeys> keys;
};

// Throws Rejected if the listener does not encrypt, and that has not been allowed.
void check_encrypts(const Challenge& challenge);

// The dialer's two steps, with one fresh `secret` for both. They throw Malformed, with the reason for closing.
Response respond(const ClusterKey& key, const Challenge& challenge, Lane lane, const Digest& secret = random_digest());
std::optional<SessionKeys> confirm(const ClusterKey& key, const Challenge& challenge, const Response& response,
                                   const Verdict& verdict, const Digest& secret = {});

// The listener's step. Gives nothing unless the response proves a key that is good for its lane.
std::optional<Admission> judge(const ClusterKey& key, const Challenge& challenge, const Response& response);

template <class Record>
ByteView bytes_of(const Record& record) {
  static_assert(std::has_unique_object_representations_v<Record>);
  return std::as_bytes(std::span(&record, 1));
}

}  // namespace handshake
}  // namespace tidelock
